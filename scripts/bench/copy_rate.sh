#!/usr/bin/env bash
# Usage: copy_rate.sh OUTPUT_DIRECTORY
# Measures how fast the last node of a temporary cluster copies tiles of real sizes with default settings: after an
# outage, onto empty disks, and after losing five of its six body disks. The rate counts from the first copied byte,
# and that of the second half leaves out the start.
# cluster.sh and nodes.sh list more environment variables.
#
#   DATA_GB       size of the tiles, which each node stores (default 10)
#   DISK_COUNT    body disks of the last node (default 6); with 0 it has only its data directory, and loses no disk
#   GET_RATE      GET/s on the other nodes meanwhile, whose latency is printed beside that without a copy (default 0)
#   REPEAT_COUNT  measurements of the last two cases (default 3)
set -euo pipefail
: "${DATA_GB:=10}" "${DISK_COUNT:=6}" "${GET_RATE:=0}" "${REPEAT_COUNT:=3}"
source "$(dirname "$0")/cluster.sh"
source "$(dirname "$0")/nodes.sh"

readonly LAST_NODE=$((CLUSTER_SIZE - 1))

# Usage: start_reads NAME
start_reads() {
  ((GET_RATE > 0)) || return 0
  "${generator[@]}" "${flags[@]}" --skip-prefill --mix get --rate "$GET_RATE" --warmup 0s --duration 1h \
    --output "$output_directory/$1.json" >"$output_directory/$1.txt" &
  load_pid=$! load_start_time=$EPOCHREALTIME
  sleep 8 # The caches fill.
}

# Usage: stop_reads NAME START_TIME. Prints the reads since then, and those of the seconds before.
stop_reads() {
  ((GET_RATE > 0)) || return 0
  kill "$load_pid"
  wait "$load_pid" || exit_with_error "the load failed; see $output_directory/$1.txt"
  print_total <("$GENERATOR" bench merge "$output_directory/$1.json" --from 2 --to 8) | sed '2s/ total/before/'
  print_total <("$GENERATOR" bench merge "$output_directory/$1.json" --from "$(calculate %d "$2 - $load_start_time")") |
    sed '1d; s/ total/during/'
}

# Prints the space of the last node's body directories, which unlike its metrics is always current.
get_written_bytes() { du --summarize --total -B1 "$last_directory"/disk-* | awk 'END { print $1 }'; }

has_written() { (($(get_written_bytes) >= $1)); }

is_complete() {
  is_ready "$LAST_NODE" && has_as_many_objects "$LAST_NODE" 0 && (($(get_metric "$LAST_NODE" damaged_records) == 0))
}

# Usage: sample_progress BYTES. Waits for that many bytes, and adds to times and byte_counts.
sample_progress() {
  wait_until has_written "$1"
  times+=("$EPOCHREALTIME") byte_counts+=("$(get_written_bytes)")
}

# Usage: format_rate FIRST_SAMPLE_INDEX
format_rate() { calculate %.2f "$((byte_counts[2] - byte_counts[$1])) / 1e9 / (${times[2]} - ${times[$1]})"; }

# Usage: measure_copy NAME. Starts the last node, and kills it when it is complete.
measure_copy() {
  local initial_bytes times=() byte_counts=()
  initial_bytes=$(get_written_bytes)
  start_reads "$1"
  start_node "$LAST_NODE"
  sample_progress $((initial_bytes + 1000000))
  sample_progress $(((initial_bytes + data_bytes) / 2))
  sample_progress $((data_bytes * 98 / 100))
  echo "phase=$1 gb=$(calculate %.1f "($data_bytes - $initial_bytes) / 1e9")" \
    "gb_per_second=$(format_rate 0) second_half_gb_per_second=$(format_rate 1)"
  stop_reads "$1" "${times[0]}"
  wait_until is_complete
  kill_node "$LAST_NODE"
}

replace_directory() {
  rm -r "$1"
  mkdir "$1"
  touch "$1/NEW-DISK"
}

prepare_nodes "$@"
((CLUSTER_SIZE >= 3)) || exit_with_error "CLUSTER_SIZE is $CLUSTER_SIZE, expected at least 3"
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
measure_copy outage
for ((run = 1; run <= REPEAT_COUNT; run++)); do
  rm -rf "${last_directory:?}"/{data,witness}
  set_body_directories "$LAST_NODE" "$DISK_COUNT" replace_directory
  measure_copy "empty-$run"
  ((DISK_COUNT > 1)) || continue
  for directory in "$last_directory"/disk-[1-9]; do replace_directory "$directory"; done
  measure_copy "copy-back-$run"
done
