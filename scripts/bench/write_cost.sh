#!/usr/bin/env bash
# Usage: write_cost.sh OUTPUT_DIRECTORY [flags of plenum bench]
# Measures the rate of PUTs in a closed loop and the CPU time per GB on each node, with each program in turn.
# Each run stores CLUSTER_SIZE copies of all that it writes. Needs jq. cluster.sh lists more variables.
#
#   PROGRAMS          Plenum binaries (default: built from this checkout)
#   CASES             default: all of
#                       tiles           the lab's sizes, on tmpfs
#                       signed          tiles with a signed SHA-256
#                       chunked         tiles in unsigned chunks with a CRC32
#                       signed-chunked  tiles in signed chunks
#                       mix             10 GETs of 3,000 tiles for each PUT. The CPU time is that of one node for all requests.
#                       lab             the lab's rates for each node with CLUSTER_SIZE=3, in an open loop (not by default)
#                       lab-maximum     that mix in a closed loop (not by default)
#                       4KiB, 16KiB     objects of that size
#                     A case with the prefix "disk-" runs under DISK_DIRECTORY (default /var/tmp).
#   CONNECTION_COUNT  default 112, but 256 for mix, 1,024 for lab, 512 for 4KiB and 64 for 16KiB
#   RUN_SECONDS       length of each measurement (default 3)
#   REPEAT_COUNT      measurements of each program and case (default 3)
set -euo pipefail
source "$(dirname "$0")/cluster.sh"
source "$(dirname "$0")/nodes.sh"

# Usage: measure_case PROGRAM CASE RUN [FLAG]...
measure_case() {
  local report flags=(--sizes lab --keys 1 --mix put) connection_count=112
  report=$output_directory/$(basename "$1")-$2-$3.json cluster_directory=$work_directory/cluster PLENUM=$1
  [[ $2 != disk-* ]] || cluster_directory=$disk_directory/cluster
  case ${2#disk-} in
    tiles) ;;
    signed) flags+=(--signed-payload) ;;
    chunked) flags+=(--chunked-payload) ;;
    signed-chunked) flags+=(--signed-payload --chunked-payload) ;;
    mix) flags+=(--keys 3000 --mix 'get=10,put=1') connection_count=256 ;;
    lab | lab-maximum)
      flags+=(--keys 3000 --skew 0 --skip-etags --mix 'get=17143,overwrite=4000') connection_count=1024
      [[ $2 == *maximum ]] || flags+=(--rate 21143)
      ;;
    4KiB) flags+=(--sizes 4KiB --keys 70000) connection_count=512 ;; # small_objects.sh has the reason for that count.
    16KiB) flags+=(--sizes 16KiB --keys 5000) connection_count=64 ;;
    *) exit_with_error "CASES has the unknown case $2" ;;
  esac
  create_cluster "$CLUSTER_SIZE"
  start_nodes "$CLUSTER_SIZE"
  "${generator[@]}" "${flags[@]}" --connections "${CONNECTION_COUNT:-$connection_count}" --warmup 1s --duration "${RUN_SECONDS:-3}s" \
    --server-pids "$(IFS=,; echo "${node_pids[*]}")" --output "$report" "${@:4}" >/dev/null 2>>"$output_directory/generator.log"
  echo "case=$2 program=$(basename "$1") $(jq --raw-output --argjson node_count "$CLUSTER_SIZE" '.server_us_per_request as $time | .summary[-1]
    | "core_seconds_per_gb=\($time * .rate / .megabytes_per_second / $node_count | round / 1000) rate=\(.rate | round)"
    + " megabytes_per_second=\(.megabytes_per_second | round) p99_ms=\(.p99_ms * 10 | round / 10) errors=\(.errors // 0)"' "$report")" \
    "$([[ $2 != *@(mix|lab)* ]] || summarize_report "$report" get)"
  delete_cluster
  sync --file-system "$disk_directory"
}

prepare_nodes "$@"
create_disk_directory
divide_cpus
: "${PROGRAMS:=$PLENUM}"
for ((run = 1; run <= ${REPEAT_COUNT:-3}; run++)); do
  for case_name in ${CASES:-tiles signed chunked signed-chunked mix 4KiB disk-tiles disk-16KiB}; do
    for program in $PROGRAMS; do measure_case "$program" "$case_name" "$run" "${@:2}"; done
  done
done
