#!/usr/bin/env bash
# Usage: overload.sh OUTPUT_DIRECTORY [flags of plenum bench]
# For each case, measures the highest rate of a new cluster in a closed loop, and then offers twice that on 9,000
# connections. Prints one row: it passes if 80% of the highest rate is served, all other requests get SlowDown, and the
# p99 from the scheduled send time is within MAX_P99_MS. The generator needs about twice the CPUs of the nodes: a row is
# void if its pacer is late. cluster.sh lists more variables.
#
#   CASES           SIZES:MIX of each case (default: get, put and both at 10:1, with 4KiB and with lab)
#   RUN_SECONDS     length of each measurement (default 5)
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
  local name=$1 flags=(--sizes "${1%%:*}" --mix "${1#*:}" "${@:2}") maximum_rate memory_mib
  create_cluster "$CLUSTER_SIZE"
  start_nodes "$CLUSTER_SIZE"
  measure_load "$name-maximum" "${flags[@]}" --connections $((128 * CLUSTER_SIZE))
  maximum_rate=$(get_figure "$output_directory/$name-maximum.json" total rate)
  measure_load "$name" "${flags[@]}" --skip-prefill --connections 9000 --warmup "${WARMUP_SECONDS:-6}s" \
    --rate "$(calculate %d "2 * $maximum_rate")"
  memory_mib=$(for index in "${!node_pids[@]}"; do get_peak_memory_mib "$index"; done | sort -n | tail -n 1)
  jq --raw-output --arg name "$name" --argjson maximum "$maximum_rate" --arg memory "$memory_mib" --argjson limit "${MAX_P99_MS:-2000}" \
    --argjson pacer "$(awk '/pacer delay/ { print $8 }' "$output_directory/$name.txt")" '.wrong_answer_count as $wrong | .summary[-1]
    | (.rate / $maximum) as $share | (.errors["503 SlowDown"] // 0) as $refused | ([.errors[]?] | add + 0 - $refused) as $failed
    | (if $pacer > 100 then "void" elif $share >= 0.8 and $failed + $wrong == 0 and .p99_ms <= $limit then "pass" else "FAIL" end) as $verdict
    | "case=\($name) maximum_rate=\($maximum | round) served_share=\($share * 100 | floor / 100) p50_ms=\(.p50_ms | round)"
      + " p99_ms=\(.p99_ms | round) slow_down=\($refused) other_errors=\($failed) peak_memory_mib=\($memory) verdict=\($verdict)"' \
    "$output_directory/$name.json"
}

prepare_nodes "$@"
shift
for case in $CASES; do measure_case "$case" "$@"; done
