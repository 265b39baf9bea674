#!/usr/bin/env bash
# Usage: tiles.sh rate|cpu|scan
# Measures a temporary local cluster at the lab's tile sizes, and prints one line:
#   rate  GET/s of a closed loop with 10 GETs per PUT
#   cpu   core-seconds per GB of closed loops: PUTs, on each node, and then GETs, on all nodes together
#   scan  MB/s and core-seconds per GB on each node of multipart uploads
# cluster.sh lists the environment variables. These are additional:
#   SECONDS_PER_RUN     length of each measurement (default 3). A run stores CLUSTER_SIZE copies of all that it writes.
#   KEY_COUNT           number of tiles that are read (default 2000)
#   PUT_RATE, GET_RATE  requests per second of "cpu" (default 0, a closed loop)
#   TOUCH_GIB           memory to write and free first, for a virtual machine that maps it on first use (default 0)
set -euo pipefail
source "$(dirname "$0")/cluster.sh"

[[ $# -eq 1 && $1 =~ ^(rate|cpu|scan)$ ]] || exit_with_error "usage: $0 rate|cpu|scan"
output_directory=$(mktemp -d)
start_cluster
trap 'stop_cluster; rm -rf "$output_directory"' EXIT
pid_files=("$cluster_directory"/node-*/pid)
tiles=(--sizes lab --keys "${KEY_COUNT:-2000}")

touch_memory() {
  seq "${TOUCH_GIB:-0}" | xargs -r -P 8 -I{} dd if=/dev/zero of="$work_directory/touch-{}" bs=4M count=256 status=none
  rm -f "$work_directory"/touch-*
}

# Runs the generator with the given flags. Prints the first operation's rate, and MB/s, core-seconds per GB and the
# count of errors for all operations.
measure_load() {
  "${generator[@]}" --skip-prefill --warmup 1s --duration "${SECONDS_PER_RUN:-3}s" \
    --server-pids "$(IFS=,; echo "${pid_files[*]}")" "$@" >"$output_directory/report" ||
    exit_with_error "plenum bench failed: $(<"$output_directory/report")"
  awk '$1 == "operation" { getline; rate = $3 }
    $1 == "total" { megabytes = $4; errors = $10 }
    $1 == "server" { cores = $3 }
    END { print rate, megabytes, 1000 * cores / megabytes, errors }' "$output_directory/report"
}

[[ $1 == scan ]] || "${generator[@]}" "${tiles[@]}" --prefill-only 2>/dev/null
touch_memory
case $1 in
rate)
  measure_load "${tiles[@]}" --mix get=10,put=1 --connections 256 |
    awk '{ printf "%.0f GET/s, %.0f MB/s in all, %.2f core-s/GB, %s errors\n", $1, $2, $3, $4 }'
  ;;
cpu)
  writes=$(measure_load "${tiles[@]}" --mix put --rate "${PUT_RATE:-0}" --connections 112)
  reads=$(measure_load "${tiles[@]}" --mix get --rate "${GET_RATE:-0}" --connections 256)
  awk -v node_count="$CLUSTER_SIZE" '{
    printf "writes %.2f core-s/GB at %.0f MB/s, reads %.2f core-s/GB at %.0f MB/s, %s + %s errors\n",
      $3 / node_count, $2, $7, $6, $4, $8 }' <<<"$writes $reads"
  ;;
scan)
  measure_load --mix multipart --multipart-size 32MiB --part-size 8MiB --connections 7 |
    awk -v node_count="$CLUSTER_SIZE" '{ printf "%.0f MB/s, %.2f core-s/GB, %s errors\n", $2, $3 / node_count, $4 }'
  ;;
esac
