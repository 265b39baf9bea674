#!/usr/bin/env bash
# Usage: scan.sh OUTPUT_DIRECTORY
# Measures MB/s of one scan through node 0: up by multipart until every node has it, and down by ranges from a cold cache,
# in turn with a bare program that moves and syncs the same copies. hosts.sh lists more variables.
#
#   SCAN_MIB     size of the scan (default 5120)
#   PART_MIB     size of each part and range (default 8, as in the AWS CLI)
#   CONCURRENCY  concurrent parts and ranges (default 10, as in the AWS CLI)
set -euo pipefail
: "${SCAN_MIB:=5120}" "${PART_MIB:=8}" "${CONCURRENCY:=10}"
source "$(dirname "$0")/cluster.sh"
source "$(dirname "$0")/nodes.sh"
source "$(dirname "$0")/hosts.sh"

measure_bare_program() {
  local flags=(--bytes $((SCAN_MIB << 20)) --request-bytes $((PART_MIB << 20)) --connections "$CONCURRENCY")
  run_on_generator measure_bare up "${flags[@]}" --replicas "$bare_replicas" "${bare_servers[0]}"
  run_on_nodes evict_files "$disk_directory"
  run_on_generator measure_bare down "${flags[@]}" --download "${bare_servers[0]}"
}

transfer_scan() {
  "${generator[@]}" scan --endpoints "$AWS_ENDPOINT_URL" --multipart-size "${SCAN_MIB}MiB" --part-size "${PART_MIB}MiB" \
    --connections "$CONCURRENCY" --json "$@" | jq '.megabytes_per_second | round'
}

measure_upload() {
  local start_time=$EPOCHREALTIME
  figures+=" up_acknowledged=$(transfer_scan upload --skip-etags)"
  wait_for_copies 1 # The download verifies the ETag.
  add_rate up $((SCAN_MIB << 20)) "$start_time"
}

measure_download() { figures+=" down=$(transfer_scan download)"; }

measure_plenum() {
  run_on_generator measure_upload
  run_on_nodes evict_files "$disk_directory"
  run_on_generator measure_download
}

prepare_hosts "$@"
compare_programs measure_bare_program measure_plenum
