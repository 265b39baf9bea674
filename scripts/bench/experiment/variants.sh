#!/usr/bin/env bash
# Usage: source variants.sh, then "measure BINARY [KNOB=VALUE]...". Variables: N, DIR, SC, GC, CONN, DUR, PERF, F (flags).
measure() (
  binary=$1; shift
  for knob in "$@"; do export "PLENUM_KNOB_$knob"; done
  W=$(mktemp -d -p "${DIR:-/dev/shm}"); N=${N:-7}
  taskset -c "${SC:-0-21}" "$binary" dev --nodes "$N" --dir "$W/c" >"$W/log" 2>&1 & P=$!
  trap 'kill $P; wait; rm -rf $W; sync' EXIT
  until grep -qs 'is ready' "$W/log"; do sleep 0.1; kill -0 $P || exit; done
  . "$W/c/env"; PF=$(ls "$W"/c/node-*/pid | paste -sd,)
  for f in "$W"/c/node-*/pid; do cat "$f"; echo; done | xargs | tr ' ' , >/var/tmp/pids
  [ -z "$PERF" ] || (sleep 1.1; perf record -q -e cpu-clock -g -F 299 -o /var/tmp/perf.data -C "${SC:-0-21}" -- sleep 1.5) &
  (sleep 1; a=$(cat /sys/block/vda/stat); sleep "${DUR:-2}"; echo "$a $(cat /sys/block/vda/stat)" | awk -v d="${DUR:-2}" '{printf "w/s %.0f MB/s %.0f f/s %.0f", ($22-$5)/d, ($24-$7)/d/2000, ($33-$16)/d}' >"$W/disk") &
  taskset -c "${GC:-24-31}" "${GEN:-../candidate/plenum}" bench --sizes lab --keys 10 --mix put --skip-etags --connections "${CONN:-112}" --warmup 1s --duration "${DUR:-2}s" --server-pids "$PF" $F 2>"$W/err" |
    awk -v n="$N" -v b="$*" '$1=="total"{r=$3;mb=$4;p50=$5;p99=$6;e=$10} $1=="server"{c=$3} END{printf "%s: %.0f/s %.0fMB p50 %.1f c %.1f %.2f/GB e%s ",b,r,mb,p50,c,1000*c/mb/n,e}'
  [ -z "$IO" ] || cat "$W/disk"; echo
  [ -z "$PERF" ] || python3 ../candidate/scripts/bench/experiment/profile.py
)
bare() (
  W=$(mktemp -d -p "$DIR"); taskset -c 0-21 ../candidate/bare serve 127.0.0.1:9400 "$W" & P=$!
  trap 'kill $P; wait; rm -rf $W; sync' EXIT
  sleep 0.3
  echo -n "bare $*: "; taskset -c 24-31 ../candidate/bare transfer --bytes 100000000000 --duration 2s --connections "$1" --request-bytes "$2" 127.0.0.1:9400
)
touch_memory() { seq "$1" | xargs -P 16 -I{} dd if=/dev/zero of=/dev/shm/touch-{} bs=4M count=256 status=none; rm /dev/shm/touch-*; }
