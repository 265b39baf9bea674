#!/usr/bin/env bash
# Usage: overload.sh OUTPUT_DIRECTORY [flags of plenum bench]
# For each case, measures the highest rate of a new cluster in a closed loop, and then offers a multiple of that on 9,000
# connections. Prints one row, which passes if 80% of the highest rate is served, and a further viewer with free
# connections gets each tile or SlowDown with a p99 within MAX_P99_MS. The p99 of the load also has the wait for one of
# its connections, and its timeouts are mostly requests that never got one. The generator needs about twice the CPUs of the
# nodes: a row is void if its pacer is late. control_share is the closed loop again afterwards.
# cluster.sh lists more variables.
#
#   CASES           SIZES:MIX of each case (default: get, put and both at 10:1, with 4KiB and with lab)
#   LOAD_FACTOR     offered rate, as a multiple of the highest (default 2)
#   RUN_SECONDS     length of the measured overload (default 5)
#   WARMUP_SECONDS  overload before its measurement (default 6)
#   MAX_P99_MS      default 2000
set -euo pipefail
source "$(dirname "$0")/cluster.sh"
source "$(dirname "$0")/nodes.sh"
: "${CASES:=4KiB:get 4KiB:put 4KiB:get=10,put=1 lab:get lab:put lab:get=10,put=1}"

# Usage: measure_load NAME [flags of plenum bench]. The row shows any failure.
measure_load() {
  "${generator[@]}" --keys 1000 --skew 0 --duration "${RUN_SECONDS:-5}s" --timeout 5s --output "$output_directory/$1.json" "${@:2}" \
    >"$output_directory/$1.txt" 2>>"$output_directory/generator.log" || true
}

# Usage: measure_case SIZES:MIX [flags of plenum bench]
measure_case() {
  local name=$1 flags=(--sizes "${1%%:*}" --mix "${1#*:}" "${@:2}") count schedule maximum_rate memory_mib
  create_cluster "$CLUSTER_SIZE"
  start_nodes "$CLUSTER_SIZE"
  measure_load "$name-prefill" "${flags[@]}" --mix get --prefill-only
  # Which of these is faster depends on the sizes and the machine.
  for count in 32 128; do measure_load "$name-maximum-$count" "${flags[@]}" --duration 3s --connections $((count * CLUSTER_SIZE)); done
  maximum_rate=$(jq --slurp 'map(.summary[-1].rate) | max' "$output_directory/$name"-maximum-*.json)
  local offered_rate="${LOAD_FACTOR:-2} * $maximum_rate"
  flags+=(--skip-prefill) schedule=(--warmup "${WARMUP_SECONDS:-6}s" --start-at $((EPOCHSECONDS + 4)))
  measure_load "$name-probe" "${flags[@]}" "${schedule[@]}" --mix get --connections 98 --rate "$(calculate %d "20 + $maximum_rate / 1000")" &
  # A node closes a connection that sends no first request within 10 s.
  measure_load "$name" "${flags[@]}" "${schedule[@]}" --rate "$(calculate %d "$offered_rate")" \
    --connections "$(calculate %d "$offered_rate < 1800 ? 5 * $offered_rate : 9000")"
  wait $!
  measure_load "$name-control" "${flags[@]}" --duration 3s --connections $((128 * CLUSTER_SIZE))
  memory_mib=$(for index in "${!node_pids[@]}"; do get_peak_memory_mib "$index"; done | sort -n | tail -n 1)
  jq --slurp --raw-output --arg name "$name" --argjson maximum "$maximum_rate" --arg memory "$memory_mib" \
    --argjson limit "${MAX_P99_MS:-2000}" --argjson pacer "$(awk '/pacer delay/ { print $8 }' "$output_directory/$name.txt")" '
    map(.summary[-1]) as [$load, $probe, $control] | ($load.rate / $maximum) as $share
    | ([.[].wrong_answer_count, (($load.errors | del(.timeout)), $probe.errors | del(.["503 SlowDown"]) | .[]?)] | add) as $failed
    | (if $pacer > 100 then "void" elif $share >= 0.8 and $failed == 0 and $probe.p99_ms <= $limit then "pass" else "FAIL" end) as $verdict
    | "case=\($name) maximum_rate=\($maximum | round) control_share=\($control.rate / $maximum * 100 | floor / 100)"
      + " served_share=\($share * 100 | floor / 100) probe_p99_ms=\($probe.p99_ms | round)"
      + " probe_errors=\([$probe.errors[]?] | add // 0)"
      + " load_p99_ms=\($load.p99_ms | round) slow_down=\($load.errors["503 SlowDown"] // 0) timeouts=\($load.errors.timeout // 0)"
      + " failures=\($failed) peak_memory_mib=\($memory) verdict=\($verdict)"' "$output_directory/$name"{,-probe,-control}.json
}

prepare_nodes "$@"
shift
for case in $CASES; do measure_case "$case" "$@"; done
