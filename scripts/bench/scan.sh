#!/usr/bin/env bash
# Usage: scan.sh OUTPUT_DIRECTORY
# Measures MB/s of one scan through node 0: up by multipart until every node has it, and down by ranges from a cold cache,
# in turn with a bare program that moves and syncs the same copies. The bare program's up_with_work adds an MD5,
# encryption and CRCs. hosts.sh lists more variables.
#
#   SCAN_MIB      size of the scan (default 5120)
#   PART_MIB      size of each part and range (default 8, as in the AWS CLI)
#   CONCURRENCY   concurrent parts and ranges (default 10, as in the AWS CLI)
#   TOUCH_MEMORY  with 1, each node writes and frees SCAN_MIB before an upload. It is for memory-backed disks on a
#                 virtual machine, which maps memory on first use.
set -euo pipefail
: "${SCAN_MIB:=5120}" "${PART_MIB:=8}" "${CONCURRENCY:=10}"
source "$(dirname "$0")/cluster.sh"
source "$(dirname "$0")/nodes.sh"
source "$(dirname "$0")/hosts.sh"

fill_memory() { dd if=/dev/zero of="$disk_directory/touched" bs=1M count=$((SCAN_MIB * 21 / 20)) status=none; }

touch_memory() {
  ((${TOUCH_MEMORY:-0})) || return 0
  run_on_nodes fill_memory
  run_on_nodes rm "$disk_directory/touched"
}

measure_bare_program() {
  local flags=(--bytes $((SCAN_MIB << 20)) --request-bytes $((PART_MIB << 20)) --connections "$CONCURRENCY")
  touch_memory
  run_on_generator measure_bare up_with_work "${flags[@]}" --work --replicas "$bare_replicas" "${bare_servers[0]}"
  run_on_nodes delete_data
  touch_memory
  run_on_generator measure_bare up "${flags[@]}" --replicas "$bare_replicas" "${bare_servers[0]}"
  run_on_nodes evict_files "$disk_directory"
  run_on_generator measure_bare down "${flags[@]}" --download "${bare_servers[0]}"
}

transfer_scan() {
  "${generator[@]}" scan --endpoints "$AWS_ENDPOINT_URL" --multipart-size "${SCAN_MIB}MiB" --part-size "${PART_MIB}MiB" \
    --connections "$CONCURRENCY" --json "$@" | jq '.megabytes_per_second | round'
}

upload_scan() {
  start_time=$EPOCHREALTIME
  figures+=" up_acknowledged=$(transfer_scan upload --skip-etags)" # The download verifies the ETag.
  acknowledged_time=$EPOCHREALTIME
  wait_for_copies 1
}

# A blob is renamed after its last sync. That time is exact, while the metrics are up to 2 s late.
publish_copy_time() {
  local copy_time
  copy_time=$(find "$disk_directory" -path '*/blobs/*' -type f -printf '%C@\n' | sort -n | tail -1)
  exchange_file copy-times $((HOST_INDEX * 32)) 32 --request PUT --data "$(printf %-32s "$copy_time")"
}

add_upload_rate() {
  local end_time
  end_time=$(echo "$(exchange_file copy-times 0 $((MEMBER_COUNT * 32))) $acknowledged_time" | xargs -n 1 | sort -n | tail -1)
  figures+=" up=$(calculate %.0f "$((SCAN_MIB << 20)) / 1e6 / ($end_time - $start_time)")"
}

measure_download() { figures+=" down=$(transfer_scan download)"; }

measure_plenum() {
  touch_memory
  run_on_generator upload_scan
  run_on_nodes publish_copy_time
  run_on_generator add_upload_rate
  run_on_nodes evict_files "$disk_directory"
  run_on_generator measure_download
}

prepare_hosts "$@"
compare_programs measure_bare_program measure_plenum
