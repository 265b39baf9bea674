#!/usr/bin/env bash
# Usage: overload.sh OUTPUT_DIRECTORY [flags of plenum bench, such as --sizes lab]
# Measures the highest rate of the lab's mix in a closed loop, and then offers twice that on 9,000 connections. Prints the
# share of the highest rate that is served, the latency of the successes, the errors and the peak memory. The generator needs
# more CPUs than usual: its pacer delay must stay small. cluster.sh lists more variables.
#
#   RUN_SECONDS  length of each measurement (default 10)
set -euo pipefail
source "$(dirname "$0")/cluster.sh"
source "$(dirname "$0")/nodes.sh"

# Usage: measure_load NAME [flags of plenum bench]
measure_load() {
  "${generator[@]}" --lab --duration "${RUN_SECONDS:-10}s" --timeout 5s --output "$output_directory/$1.json" "${@:2}" \
    >"$output_directory/$1.txt" 2>>"$output_directory/generator.log"
}

prepare_nodes "$@"
shift
create_cluster "$CLUSTER_SIZE"
start_nodes "$CLUSTER_SIZE"
measure_load maximum "$@" --rate 0 --connections 1024
maximum_rate=$(get_figure "$output_directory/maximum.json" total rate)
measure_load overload "$@" --skip-prefill --rate "$(calculate %d "2 * $maximum_rate")"
served_rate=$(get_figure "$output_directory/overload.json" total rate)
echo "maximum_rate=$maximum_rate served_share=$(calculate %.2f "$served_rate / $maximum_rate")" \
  "peak_memory_mib=$(for index in "${!node_pids[@]}"; do get_peak_memory_mib "$index"; done | sort -n | tail -n 1)" \
  "pacer_delay_p99_ms=$(awk '/pacer delay/ { print $8 }' "$output_directory/overload.txt")" \
  "$(summarize_report "$output_directory/overload.json" total)"
