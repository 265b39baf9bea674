#!/usr/bin/env bash
# One step of the scale test on one server. See README.md.
#
#   host.sh DIRECTORY STEP [ARGUMENT...]
#
# DIRECTORY has the node's plenum.toml. The programs plenum (built with the tag
# testhooks) and scale are on PATH.
set -euo pipefail

readonly directory=${1:?usage: host.sh DIRECTORY STEP [ARGUMENT...]} step=${2:?missing STEP}
readonly config=$directory/plenum.toml
shift 2

# Prints the port of the listen key in a section of the configuration file.
get_port() { sed -n "/^\[$1\]/,/^listen/s/^listen.*:\([0-9]*\).$/\1/p" "$config"; }
get_time() { date +%s.%3N; }
get_metrics() { curl --silent --fail --max-time 5 "http://127.0.0.1:$(get_port admin)/metrics"; }
# A killed process holds its lock and ports until its last thread has ended.
has_threads() { ps -L -o stat= -p "$1" | grep --invert-match '^Z' >/dev/null; }
is_running() { [[ -s $directory/pid ]] && has_threads "$(<"$directory/pid")"; }

start_node() {
  PLENUM_REPLICA_SOCKET=$directory/socket plenum serve --config "$config" >>"$directory/log" 2>&1 </dev/null &
}

# Sends a signal, TERM by default, and waits until the process has ended.
stop_node() {
  if is_running; then
    local pid
    pid=$(<"$directory/pid")
    kill "-${1:-TERM}" "$pid"
    while has_threads "$pid"; do sleep 0.05; done
  fi
}

wait_until_voting() {
  local url deadline=$((SECONDS + 3600))
  url=http://127.0.0.1:$(get_port s3)/-/voting
  until curl --silent --fail --max-time 5 --output /dev/null "$url"; do
    ((SECONDS < deadline)) || { echo "timeout: $url does not answer 200" >&2 && return 1; }
    sleep 0.05
  done
}

# Prints the time from kill -9 until the node votes again.
measure_restart() {
  local started
  started=$(get_time)
  stop_node KILL
  start_node
  wait_until_voting
  awk -v started="$started" -v now="$(get_time)" 'BEGIN { printf "restart_seconds=%.2f\n", now - started }'
}

# Prints one line of the metrics that the scale targets name, summed over peers.
print_sample() {
  get_metrics | awk -v now="$(get_time)" '
    /^plenum_(voting|objects|tombstones|disk_(used|free)_bytes|catch_up_remaining_records|process_(resident_memory_bytes|cpu_seconds_total))[ {]/ ||
    /^plenum_(repair_(throttle_ratio|passes|pulled|exchanged)|store_(index|segment|live_segment|cache|log_written|sync|commits))/ ||
    /^plenum_peer_(sent|received)_bytes.*lane="repair"/ {
      name = $1; sub(/^plenum_/, "", name); sub(/{.*/, "", name); sub(/_total$/, "", name); sub(/^peer_/, "repair_lane_", name)
      if (!(name in sums)) names[++count] = name
      sums[name] += $NF
    }
    END { printf "time=%s", now; for (i = 1; i <= count; i++) printf " %s=%.12g", names[i], sums[names[i]]; print "" }'
}

# Prints a sample every INTERVAL seconds until END_TIME, and one after it.
watch_node() {
  while ((EPOCHSECONDS < $2)); do
    print_sample || true
    sleep "$1"
  done
  print_sample || true
}

# Times COUNT consecutive ListObjectsV2 requests with the given sorted query.
measure_listing() {
  local -r credentials=$(sed -n "s/^root_.*key.* = .\(.*\).$/\1/p" "$config" | paste -sd:)
  curl --silent --fail --fail-early --max-time 60 --config <(echo "user = $credentials") --aws-sigv4 aws:amz:us-east-1:s3 \
    --header x-amz-content-sha256:UNSIGNED-PAYLOAD --output /dev/null --write-out '%{time_total}\n' \
    "http://127.0.0.1:$(get_port s3)/plenum-bench?$2#[1-$1]" | sort -n |
    awk -v query="$2" '{ ms[NR] = 1000 * $1 }
      END { printf "%s count=%d p50_ms=%.1f p99_ms=%.1f max_ms=%.1f\n", query, NR, ms[int((NR + 1) / 2)], ms[NR - int(NR / 100)], ms[NR] }'
}

case $step in
  start) start_node ;;
  stop) stop_node "$@" ;;
  signal) kill "-$1" "$(<"$directory/pid")" ;;
  wait) wait_until_voting ;;
  restart) measure_restart ;;
  list) measure_listing "$@" ;;
  metrics) get_metrics ;;
  sample) print_sample ;;
  watch) watch_node "$@" ;;
  plant) scale plant --config "$config" --socket "$directory/socket" "$@" ;;
  seed | scan | converge) scale "$step" --config "$config" "$@" ;;
  *) echo "unknown step: $step" >&2 && exit 2 ;;
esac
