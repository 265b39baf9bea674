#!/usr/bin/env bash
# Usage: body_disks.sh OUTPUT_DIRECTORY
# Emulates disks of equal, limited write speed with loop devices and the block I/O cgroup, which needs root. Alternately
# measures PUTs of real tile sizes into one node with one disk and with six. It then replaces one of the six disks of a
# node of three under load, and prints the share that was copied. cluster.sh and nodes.sh list more variables.
#
#   BASELINE            another binary, which is measured in turn with its data directory on one such disk
#   DISK_MB_PER_SECOND  write speed of each disk (default 100)
#   RUN_SECONDS         length of each measurement (default 10); all disks together hold about 8 GB by default
#   REPEAT_COUNT        measurements of each configuration (default 3)
set -euo pipefail
: "${DISK_MB_PER_SECOND:=100}" "${RUN_SECONDS:=10}" "${REPEAT_COUNT:=3}"
source "$(dirname "$0")/cluster.sh"
source "$(dirname "$0")/nodes.sh"

readonly DISK_COUNT=6 DISK_SIZE=$((DISK_MB_PER_SECOND * (RUN_SECONDS + 10)))M

mount_limited_disk() {
  mount_disk "$DISK_SIZE" "$1"
  limit_disk "$1" $((DISK_MB_PER_SECOND * 1000000)) 0
}

# Usage: start_limited_cluster CLUSTER_SIZE DISK_COUNT. Only node 0 has limited disks.
start_limited_cluster() {
  create_cluster "$1"
  set_body_directories 0 "$2" mount_limited_disk
  start_nodes "$1"
  join_cgroup "${node_pids[0]}"
}

# Usage: measure_puts DISK_COUNT. Sets rate in MB/s.
measure_puts() {
  local report=$output_directory/disks-$1-run-$run.json
  start_limited_cluster 1 "$1"
  "${generator[@]}" --sizes lab --keys 1 --mix put --connections 128 --warmup 2s --duration "${RUN_SECONDS}s" \
    --output "$report" >>"$output_directory/generator.log" 2>&1
  rate=$(get_figure "$report" total megabytes_per_second)
}

is_copied_back() { [[ ! -e $1/NEW-DISK ]] && sleep 3 && (($(get_metric 0 damaged_records) == 0)); }

replace_disk_under_load() {
  local directory=$cluster_directory/node-0/disk-0 load_pid pulled_bytes start_time
  local flags=(--sizes lab --keys $((DISK_MB_PER_SECOND * RUN_SECONDS * 6)))
  start_limited_cluster 3 "$DISK_COUNT"
  "${generator[@]}" "${flags[@]}" --connections 8 --endpoints "$AWS_ENDPOINT_URL" --prefill-only \
    2>>"$output_directory/generator.log"
  wait_until has_as_many_objects 0 1
  "${generator[@]}" "${flags[@]}" --skip-prefill --mix get=30,put=1 --rate 600 --warmup 0s --duration 1h \
    >"$output_directory/replace.txt" &
  load_pid=$!
  sleep 5
  pulled_bytes=$(get_metric 0 repair_pulled_bytes_total) start_time=$SECONDS
  unmount_disk "$directory"
  mount_limited_disk "$directory"
  touch "$directory/NEW-DISK"
  wait_until is_copied_back "$directory"
  kill "$load_pid"
  wait "$load_pid" || exit_with_error "the load failed; see $output_directory/replace.txt"
  pulled_bytes=$(($(get_metric 0 repair_pulled_bytes_total) - pulled_bytes))
  echo "phase=replace seconds_with_detection=$((SECONDS - start_time))" \
    "copied_share=$(calculate %.3f "$pulled_bytes / $(get_metric 0 live_bytes)") share_of_one_disk=0.167"
  print_total "$output_directory/replace.txt"
}

prepare_nodes "$@"
create_cgroup blkio
for ((run = 1; run <= REPEAT_COUNT; run++)); do
  line="phase=put run=$run disk_mb_s=$DISK_MB_PER_SECOND"
  if [[ -n ${BASELINE:-} ]]; then
    PLENUM=$BASELINE measure_puts 0
    line+=" baseline_mb_s=$rate"
  fi
  measure_puts 1
  single_rate=$rate
  measure_puts "$DISK_COUNT"
  echo "$line one_disk_mb_s=$single_rate six_disks_mb_s=$rate ratio=$(calculate %.2f "$rate / $single_rate")"
done
replace_disk_under_load
