#!/usr/bin/env bash
# Usage: maximum.sh OUTPUT_DIRECTORY [flags of plenum bench, such as --sizes lab]
# Measures the highest rate of the lab's mix in a closed loop. Prints it, and the --scale that offers half of it.
# cluster.sh lists the environment variables.
set -euo pipefail
source "$(dirname "$0")/cluster.sh"
source "$(dirname "$0")/nodes.sh"

readonly LAB_RATE=44000

create_output_directory "$@"
shift
start_cluster
continue_on_generator
"${generator[@]}" --lab --rate 0 --connections 1024 --warmup 2s --duration 6s --output "$output_directory/maximum.json" "$@" \
  >"$output_directory/generator.log" 2>&1
maximum_rate=$(get_figure "$output_directory/maximum.json" total rate)
echo "half_scale=$(calculate %.3f "$maximum_rate / 2 / $LAB_RATE")" \
  "megabytes_per_second=$(get_figure "$output_directory/maximum.json" total megabytes_per_second)" \
  "$(summarize_report "$output_directory/maximum.json" total)"
