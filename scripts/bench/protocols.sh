#!/usr/bin/env bash
# Usage: protocols.sh OUTPUT_DIRECTORY [flags of plenum bench, such as --burst 20-60 --rate 50]
# Measures one node's CPU time and write calls for cached GETs in an open loop, with each binary and protocol in turn.
# "ratio" compares the CPU time per GB with the first protocol's. cluster.sh lists more variables.
#
#   BASELINES     other binaries to measure before PLENUM
#   PROTOCOLS     default "http1 http1-tls http2-tls"
#   SIZES         object sizes (default lab)
#   RUN_SECONDS   length of each measurement (default 10)
#   REPEAT_COUNT  measurements of each binary and protocol (default 3)
set -euo pipefail
source "$(dirname "$0")/cluster.sh"
source "$(dirname "$0")/nodes.sh"

readonly tiles=(--sizes "${SIZES:-lab}" --keys 1000 --connections 64)

get_write_count() { awk '$1 == "syscw:" { print $2 }' "/proc/${node_pids[0]}/io"; }

# Usage: measure_protocol PROTOCOL REPORT_FILE [FLAG]... Sets reference_cost if it is empty.
measure_protocol() {
  local protocol=$1 report=$2 write_count microseconds cost
  create_cluster 1
  [[ $protocol != *-tls ]] || enable_tls 1
  start_nodes 1
  "${generator[@]}" "${tiles[@]}" --mix get --skew 0 --warmup 0s --duration 1s &>>"$output_directory/generator.log"
  write_count=$(get_write_count)
  "${generator[@]}" "${tiles[@]}" --mix get --skew 0 --warmup 0s --duration "${RUN_SECONDS:-10}s" --skip-prefill \
    --rate 2000 --http2="$([[ $protocol == http2-tls ]] && echo true || echo false)" \
    --server-pids "${node_pids[0]}" --output "$report" "${@:3}" >/dev/null
  write_count=$(($(get_write_count) - write_count))
  microseconds=$(jq .server_us_per_request "$report")
  cost=$(jq '.server_us_per_request / 1000 * (.summary[] | select(.operation == "get") | .rate / .megabytes_per_second)' \
    "$report")
  : "${reference_cost:=$cost}"
  echo "binary=$(basename "$PLENUM") protocol=$protocol core_seconds_per_gb=$(calculate %.3f "$cost")" \
    "ratio=$(calculate %.2f "$cost / $reference_cost") cpu_us_per_get=$(calculate %.0f "$microseconds")" \
    "writes_per_get=$(calculate %.1f "$write_count / $(get_figure "$report" get count)")" \
    "$(summarize_report "$report" "$([[ $* == *--burst* ]] && echo burst || echo get)")"
}

prepare_nodes "$@"
shift
read -r -a binaries <<<"${BASELINES:-}"
binaries+=("$PLENUM")
for ((run = 1; run <= ${REPEAT_COUNT:-3}; run++)); do
  for binary_index in "${!binaries[@]}"; do
    PLENUM=${binaries[binary_index]} reference_cost=
    for protocol in ${PROTOCOLS:-http1 http1-tls http2-tls}; do
      measure_protocol "$protocol" "$output_directory/$binary_index-$protocol-$run.json" "$@"
    done
  done
done
