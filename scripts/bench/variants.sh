#!/usr/bin/env bash
# Usage: variants.sh OUTPUT_DIRECTORY EXPERIMENT...
# Alternates the variants of internal/variant on one cluster of separate hosts. EXPERIMENT is batching, seed, index,
# slow_start or turns, or on one machine batching_windows, periods or index_windows. Those of the index and slow_start need seed.
set -euo pipefail
export TMPDIR=${TMPDIR:-/var/tmp} PLENUM_VARIANT_FILE=/dev/shm/plenum-variant
: "${KEY_COUNT:=4000000}" "${SCALE:=0.3}" "${INDEX_CACHE:=32MiB}" "${GET_RATE:=10000}"
source "$(dirname "$0")/cluster.sh"
source "$(dirname "$0")/nodes.sh"
: >"$PLENUM_VARIANT_FILE"

# Usage: measure CASE FLAG...
measure() {
  is_generator || return 0
  local file=$output_directory/report.json figures=
  "${generator[@]}" --skip-prefill --json "${@:2}" >"$file" 2>>"$output_directory/generator.log" || figures=" status=$?"
  echo "case=$1 variant=${variant// /+} run=$run$figures $(jq -r '[.summary[] | select(.operation | test("^(get|put)$")) |
    "\(.operation)_rate=\(.rate | round) \(.operation)_p50=\(.p50_ms) \(.operation)_p99=\(.p99_ms)"] | join(" ")' "$file")" \
    "errors=$(get_figure "$file" total errors)"
}

# Usage: alternate FUNCTION VARIANT... Each run starts with another variant.
alternate() {
  local variants=("${@:2}") index
  for run in 1 2 3; do
    for ((index = 0; index < ${#variants[@]}; index++)); do
      variant=${variants[(index + run) % ${#variants[@]}]}
      echo "$variant" >"$PLENUM_VARIANT_FILE"
      wait_for_hosts
      "$1"
      wait_for_hosts
    done
  done
  : >"$PLENUM_VARIANT_FILE"
}

# Usage: interleave CASE FLAG... Changes to another of variants every 2 s of one load, and counts the second second.
# Prints the medians of each third of the windows.
interleave() {
  local start=$((EPOCHSECONDS + 3)) order index file=$output_directory/$1.json
  mapfile -t order < <(for _ in {1..15}; do shuf -e "${variants[@]}"; done)
  "${generator[@]}" --skip-prefill --json --start-at "$start" --warmup 4s --duration "$((2 * ${#order[@]}))s" "${@:2}" \
    >"$file" 2>>"$output_directory/generator.log" &
  for index in "${!order[@]}"; do
    sleep "$(calculate %.3f "$start + 4 + 2 * $index - $EPOCHREALTIME")"
    echo "${order[index]}" >"$PLENUM_VARIANT_FILE"
  done
  wait $! || true
  jq -r --arg name "$1" '$ARGS.positional as $order | def median: sort | .[length / 2 | floor];
    [.series[] | select(.second % 2 == 1 and .second < 2 * ($order | length)) | (.second / 2 | floor) as $index | .rows[]
      | select(.operation | test("^(get|put)$")) | . + {variant: $order[$index], run: (3 * $index / ($order | length) | floor)}]
    | group_by([.operation, .variant])[] | group_by(.run) as $runs
    | "\($name) \(.[0].operation) \(.[0].variant)" + (["rate", "p50_ms", "p99_ms"]
      | map(. as $key | " \($key)=\($runs | map(map(.[$key]) | median | tostring) | join(","))") | add)' "$file" --args "${order[@]}"
  echo "$1 errors=$(get_figure "$file" total errors)"
}

run_batching_windows() {
  local variants=(all no-query-period no-write-period no-extra-pacing)
  prefill --lab
  interleave lab --lab --scale "$SCALE"
  interleave few-callers --lab --rate 0 --connections $((4 * CLUSTER_SIZE)) --mix get=10,put=1
  interleave saturated --lab --rate 0 --connections 512
}

run_periods() {
  local variants=(all "no-query-period no-write-period") scale
  prefill --lab
  for scale in $SCALE; do interleave "lab-$scale" --lab --scale "$scale"; done
  [[ -z ${SATURATE:-} ]] || interleave saturated --lab --rate 0 --connections 512 --mix get=10,overwrite=1
}

run_index_windows() {
  local variants=(all no-slots no-entry-cache)
  interleave uniform "${many_keys[@]}" --mix get --skew 0
  interleave zipf "${many_keys[@]}" --mix get
  interleave few --sizes 300B --keys 2000 --mix get
}

prefill() {
  "${generator[@]}" --prefill-only "$@" 2>>"$output_directory/generator.log"
  wait_for_hosts
}

measure_batching() {
  local brief=(--warmup 1s --duration 3s)
  measure lab --lab --scale "$SCALE" --warmup 2s --duration 8s
  measure get-saturated --mix get --connections 512 "${brief[@]}"
  measure put-saturated --mix put --sizes 512B --keys 1 --connections 512 "${brief[@]}"
  measure get-28 --mix get --connections 28 "${brief[@]}"
  measure put-28 --mix put --sizes 512B --keys 1 --connections 28 "${brief[@]}"
}

run_batching() {
  prefill --lab
  prefill --sizes 4KiB
  alternate measure_batching all no-query-period no-write-period no-extra-pacing
}

many_keys=(--sizes 300B --keys "$KEY_COUNT")

run_seed() {
  prefill "${many_keys[@]}" --connections 2048
  sleep 15
}

measure_index() {
  measure uniform-saturated "${many_keys[@]}" --mix get --skew 0 --warmup 1s --duration 4s
  measure zipf-saturated "${many_keys[@]}" --mix get --warmup 2s --duration 4s
  measure zipf-open "${many_keys[@]}" --mix get=10,put=1 --rate "$GET_RATE" --connections 2100 --warmup 1s --duration 6s
  measure few-saturated --sizes 300B --keys 2000 --mix get --warmup 1s --duration 3s
}

run_index() { alternate measure_index all no-slots no-entry-cache "no-slots no-entry-cache"; }

# Usage: limit_reads OPERATIONS_PER_SECOND. Applies to node 0; 0 is no limit.
limit_reads() {
  is_local_node 0 || return 0
  local device
  device=$(findmnt --noheadings --output MAJ:MIN --raw --target "$TMPDIR")
  [[ ! -e /sys/dev/block/$device/partition ]] || device=$(<"/sys/dev/block/$device/../dev")
  if [[ -e $cgroup/io.max ]]; then
    echo "$device riops=${1/#0/max}" >"$cgroup/io.max"
  else
    echo "$device $1" >"$cgroup/blkio.throttle.read_iops_device"
  fi
}

start_evictions() { while sleep 0.2; do evict_files "$cluster_directory/node-${HOST_INDEX:-0}"; done >/dev/null & }

measure_slow_start() {
  local limit
  for limit in 0 20 1; do
    limit_reads "$limit"
    wait_for_hosts
    measure "iops-$limit" "${many_keys[@]}" --mix get --skew 0 --rate "$GET_RATE" --connections 2100 --warmup 1s \
      --duration 8s --exclude "$(seq -s , $((CLUSTER_SIZE - 1)))" --timeout 3s
    wait_for_hosts
  done
  limit_reads 0
  sleep 9 # A slow start ends.
}

run_slow_start() {
  ! is_local_node 0 || start_evictions
  alternate measure_slow_start all no-slow-start
}

measure_turns() {
  local limit
  for limit in 0 20; do
    limit_reads "$limit"
    wait_for_hosts
    measure "tiles-iops-$limit" --sizes lab --keys 6000 --mix get --skew 0 --rate "${TILE_RATE:-600}" --connections 700 \
      --warmup 3s --duration 10s --skip-etags
    wait_for_hosts
  done
  limit_reads 0
}

run_turns() {
  prefill --sizes lab --keys 6000 --connections 28 --skip-etags
  is_generator || start_evictions
  alternate measure_turns all no-turns no-tie-rotation
}

prepare_nodes "$@"
create_cluster "$CLUSTER_SIZE"
for ((index = 0; index < CLUSTER_SIZE; index++)); do set_key "$index" index_cache_size "'$INDEX_CACHE'"; done
start_nodes "$CLUSTER_SIZE"
if is_local_node 0; then
  create_cgroup blkio
  join_cgroup "${node_pids[0]}"
fi
for experiment in "${@:2}"; do
  echo "$(date +%T) $experiment"
  "run_$experiment"
  get_metrics 1 >"$output_directory/$experiment.metrics"
done
sleep 2
