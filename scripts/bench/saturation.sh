#!/usr/bin/env bash
# Usage: saturation.sh OUTPUT_DIRECTORY
# The last of three nodes misses small writes, and catches up while the nodes' CPUs are saturated: by clients in a closed
# loop, and by other programs beside clients at a fixed rate. Prints the GET figures of the other two nodes before and during
# the catch-up, and the records that it has copied. Needs curl and jq. cluster.sh lists more variables.
#
#   WRITE_COUNT      writes that the node misses (default 600000)
#   FIXED_RATE       requests per second beside the other programs (default 4000)
#   WINDOW_SECONDS   length of each measurement (default 8)
set -euo pipefail
CLUSTER_SIZE=3
source "$(dirname "$0")/cluster.sh"
source "$(dirname "$0")/nodes.sh"
: "${WINDOW_SECONDS:=8}"

# Usage: measure_window NAME [FLAG of plenum bench]...
measure_window() {
  "${generator[@]}" --skip-prefill --warmup 0s --duration "${WINDOW_SECONDS}s" --output "$output_directory/$1.json" "${@:2}" >/dev/null
  echo "$1 $(summarize_report "$output_directory/$1.json" get)"
}

count_pulled_records() {
  curl --silent --noproxy '*' "http://127.0.0.1:$((BASE_PORT + 202))/v1/status" | jq '.nodes[2].repair.counters.records_pulled // 0'
}

# Usage: measure_case NAME [FLAG of plenum bench]...
measure_case() {
  rm -rf "$cluster_directory/node-2"
  cp --archive "$work_directory/lagging" "$cluster_directory/node-2"
  measure_window "$1-control" "${@:2}"
  start_node 2
  echo "$(measure_window "$1-catch-up" "${@:2}") records_pulled=$(count_pulled_records)"
  kill_node 2
}

prepare_nodes "$@"
create_cluster "$CLUSTER_SIZE"
divide_cpus
start_nodes "$CLUSTER_SIZE"
generator+=(--endpoints "${PLENUM_ENDPOINTS%,*}" --sizes 16 --mix "get=10,put=1" --connections 256)
"${generator[@]}" --prefill-only 2>"$output_directory/generator.log"
kill_node 2
cp --archive "$cluster_directory/node-2" "$work_directory/lagging"
"${generator[@]}" --prefill-only --bucket missed --keys "${WRITE_COUNT:-600000}" 2>>"$output_directory/generator.log"

measure_case clients
for ((index = 0; index < 2 * $(taskset -c "$SERVER_CPUS" nproc); index++)); do taskset -c "$SERVER_CPUS" sh -c 'while :; do :; done' & done
measure_case programs --rate "${FIXED_RATE:-4000}"
