#!/usr/bin/env bash
# Usage: copy_rate.sh OUTPUT_DIRECTORY
# Measures how fast the last node of a temporary cluster copies tiles of real sizes with default settings: after an
# outage, onto empty disks, and after losing five of its six body disks. The rate counts from the first copied byte.
# cluster.sh and nodes.sh list more environment variables.
#
#   DATA_GB       size of the tiles, which each node stores (default 10)
#   GET_RATE      GET/s on the other nodes meanwhile, whose latency is printed beside that without a copy (default 0)
#   REPEAT_COUNT  measurements of the last two cases (default 3)
set -euo pipefail
: "${DATA_GB:=10}" "${GET_RATE:=0}" "${REPEAT_COUNT:=3}"
source "$(dirname "$0")/cluster.sh"
source "$(dirname "$0")/nodes.sh"

readonly LAST_NODE=$((CLUSTER_SIZE - 1)) DISK_COUNT=6

# Usage: start_reads NAME
start_reads() {
  ((GET_RATE > 0)) || return 0
  "${generator[@]}" "${flags[@]}" --skip-prefill --mix get --rate "$GET_RATE" --warmup 0s --duration 1h \
    --output "$output_directory/$1.json" >"$output_directory/$1.txt" &
  load_pid=$! load_start_time=$EPOCHREALTIME
  sleep 8 # The throttles measure their baselines.
}

# Usage: stop_reads NAME START_TIME. Prints the reads since then, and those of the seconds before.
stop_reads() {
  ((GET_RATE > 0)) || return 0
  kill "$load_pid"
  wait "$load_pid" || exit_with_error "the load failed; see $output_directory/$1.txt"
  print_total <("$PLENUM" bench merge "$output_directory/$1.json" --from 2 --to 8) | sed '2s/ total/before/'
  print_total <("$PLENUM" bench merge "$output_directory/$1.json" --from "$(calculate %d "$2 - $load_start_time")") |
    sed '1d; s/ total/during/'
}

# Prints the content that the last node has written, which unlike its status is current at each scrape.
get_written_bytes() { get_metric "$LAST_NODE" store_body_written_bytes_total; }

has_written() { (($(get_written_bytes) >= $1)); }

is_complete() {
  is_ready "$LAST_NODE" && has_as_many_objects "$LAST_NODE" 0 && (($(get_metric "$LAST_NODE" damaged_records) == 0))
}

# Usage: measure_copy NAME EXPECTED_BYTES. Starts the last node, and kills it when it is complete.
measure_copy() {
  local start_time first_bytes byte_count seconds
  start_reads "$1"
  start_node "$LAST_NODE"
  wait_until has_written 1
  start_time=$EPOCHREALTIME first_bytes=$(get_written_bytes)
  wait_until has_written $(($2 * 98 / 100))
  seconds=$(calculate %.2f "$EPOCHREALTIME - $start_time") byte_count=$(($(get_written_bytes) - first_bytes))
  echo "phase=$1 gb=$(calculate %.1f "$byte_count / 1e9") seconds=$seconds" \
    "gb_per_second=$(calculate %.2f "$byte_count / 1e9 / $seconds")"
  stop_reads "$1" "$start_time"
  wait_until is_complete
  lost_bytes=$(get_metrics "$LAST_NODE" | awk '/^plenum_body_disk_used_bytes/ && !/disk-0"/ { sum += $NF }
    END { printf "%.0f", 0.99 * sum }') # Without the padding.
  kill_node "$LAST_NODE"
}

replace_directory() {
  rm -r "$1"
  mkdir "$1"
  touch "$1/NEW-DISK"
}

create_output_directory "$@"
((CLUSTER_SIZE >= 3)) || exit_with_error "CLUSTER_SIZE is $CLUSTER_SIZE, expected at least 3"
prepare_work_directory
trap 'delete_cluster; stop_cluster' EXIT
create_cluster "$CLUSTER_SIZE"
readonly last_directory=$cluster_directory/node-$LAST_NODE
readonly flags=(--sizes lab --keys $((DATA_GB * 3000)) --endpoints "${PLENUM_ENDPOINTS%,*}")
set_body_directories "$LAST_NODE" "$DISK_COUNT"
start_nodes "$CLUSTER_SIZE"
kill_node "$LAST_NODE"
"${generator[@]}" "${flags[@]}" --connections 32 --prefill-only 2>"$output_directory/generator.log"
# The first use of a virtual machine's memory is slow.
head --bytes "${DATA_GB}GB" /dev/zero >"$work_directory/touched"
rm "$work_directory/touched"
sleep 2 # The metrics are sampled.
data_bytes=$(get_metric 0 live_bytes)
measure_copy outage "$data_bytes"
for ((run = 1; run <= REPEAT_COUNT; run++)); do
  rm -r "${last_directory:?}"/{data,witness}
  set_body_directories "$LAST_NODE" "$DISK_COUNT" replace_directory
  measure_copy "empty-$run" "$data_bytes"
  for directory in "$last_directory"/disk-[1-9]; do replace_directory "$directory"; done
  measure_copy "copy-back-$run" "$lost_bytes"
done
