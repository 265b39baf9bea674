#!/usr/bin/env bash
# Usage: retention.sh OUTPUT_DIRECTORY
# Fills ext4 disks on loop devices, which needs root, to 85% with the acquisitions of eight concurrent rigs. Each rig
# then deletes its oldest acquisition for each new one, and finally every third rig's acquisitions are deleted. Prints
# the refused PUTs, the bytes written per byte stored, and how soon 95% of the deleted bytes are free. It needs s5cmd.
# cluster.sh and nodes.sh list more environment variables.
#
#   DISK_GIB      size of a node's disks together (default 4); 0.85 * CLUSTER_SIZE times that is used
#   DISK_COUNT    body disks of each node (default 2); with 0, the data directory is on the one disk
#   ROUND_COUNT   acquisitions of each rig after the fill (default 12); each round takes 10 s and writes 4% of the disks
#   CLUSTER_SIZE  number of nodes (default 3)
set -euo pipefail
: "${CLUSTER_SIZE:=3}" "${DISK_GIB:=4}" "${DISK_COUNT:=2}" "${ROUND_COUNT:=12}"
source "$(dirname "$0")/cluster.sh"
source "$(dirname "$0")/nodes.sh"
export AWS_EC2_METADATA_DISABLED=true

readonly RIG_COUNT=8 ROUND_SECONDS=10
readonly TILE_COUNT=$((DISK_GIB * 1074000000 * 4 / 100 / RIG_COUNT / 333000))
next_indexes=(0 0 0 0 0 0 0 0) oldest_indexes=(0 0 0 0 0 0 0 0)

get_free_bytes() {
  df --output=avail -B1 "$cluster_directory"/node-0/disk-* | awk '{ sum += $1 } END { printf "%.0f", sum }'
}

get_fullness() { calculate %.1f "100 - 100 * $(get_free_bytes) / $total_bytes"; }

# Prints the bytes that node 0's body disks have written, with the file systems' own writes.
get_device_bytes() {
  local directory
  for directory in "$cluster_directory"/node-0/disk-*; do cat "/sys/dev/block/${loop_devices[$directory]}/stat"; done |
    awk '{ sum += 512 * $7 } END { printf "%.0f", sum }'
}

# Usage: start_acquisition RIG [flags of plenum bench]. Adds to writer_pids.
start_acquisition() {
  local name=rig-$1/${next_indexes[$1]}
  "${generator[@]}" --sizes lab --prefix "$name/" --seed $((RIG_COUNT * next_indexes[$1] + $1 + 1)) \
    --connections $((2 * CLUSTER_SIZE)) "${@:2}" --json >>"$output_directory/rigs.json" 2>>"$output_directory/rigs.log" &
  writer_pids+=($!)
  next_indexes[$1]=$((next_indexes[$1] + 1))
}

wait_for_writers() {
  local pid
  for pid in "${writer_pids[@]}"; do
    # A rig whose PUTs are all refused is counted from its report.
    wait "$pid" || [[ $(tail -n 1 "$output_directory/rigs.log") == *succeed* ]] || exit_with_error "a rig failed: $(tail -n 1 "$output_directory/rigs.log")"
  done
  writer_pids=()
}

delete_prefix() { s5cmd --endpoint-url "$AWS_ENDPOINT_URL" rm "s3://plenum-bench/$1/*" >/dev/null; }

delete_oldest_acquisition() {
  delete_prefix "rig-$1/${oldest_indexes[$1]}"
  oldest_indexes[$1]=$((oldest_indexes[$1] + 1))
}

# Usage: fill_disks. The rigs keep histories of three lengths, so that what they delete has live neighbors.
fill_disks() {
  local round rig
  for ((round = 0; $(get_free_bytes) > total_bytes * 16 / 100; round++)); do
    for ((rig = 0; rig < RIG_COUNT; rig++)); do
      # The last rounds are smaller.
      (($(get_free_bytes) > total_bytes * 20 / 100 || rig < 2)) || break
      start_acquisition "$rig" --keys "$TILE_COUNT" --prefill-only
    done
    wait_for_writers
    for ((rig = 0; rig < RIG_COUNT && round < 4; rig++)); do
      ((round >= 2 * (rig % 3))) || delete_oldest_acquisition "$rig"
    done
    ((round != 3)) || sleep 20 # That space returns.
  done
}

rotate_acquisitions() {
  local round rig device_bytes stored_bytes peak=0
  device_bytes=$(get_device_bytes)
  for ((round = 0; round < ROUND_COUNT; round++)); do
    for ((rig = 0; rig < RIG_COUNT; rig++)); do
      start_acquisition "$rig" --keys 1 --mix put --rate $((TILE_COUNT / ROUND_SECONDS)) --warmup 0s \
        --duration "${ROUND_SECONDS}s"
    done
    for ((rig = 0; rig < RIG_COUNT; rig++)); do delete_oldest_acquisition "$rig"; done
    wait_for_writers
    peak=$(calculate %.1f "$(get_fullness) > $peak ? $(get_fullness) : $peak")
  done
  device_bytes=$(($(get_device_bytes) - device_bytes))
  stored_bytes=$(jq --slurp '[.[].samples[].completed_bytes] | add' "$output_directory/rigs.json")
  echo "phase=rotate written_percent_of_disks=$((100 * stored_bytes / total_bytes)) peak_full_percent=$peak" \
    "$(jq --slurp --raw-output '[.[].samples[]] | "puts=\(map(.count) | add) failed_puts=\([.[].errors[]?] | add // 0)"' \
      "$output_directory/rigs.json")" \
    "bytes_written_per_byte=$(calculate %.3f "$device_bytes / $stored_bytes")"
}

measure_reclaim() {
  local rig free_bytes deleted_bytes start_time freed_percent
  sleep 30 # The earlier deletes' space returns.
  free_bytes=$(get_free_bytes) deleted_bytes=$(get_metric 0 live_bytes) start_time=$SECONDS
  for ((rig = 0; rig < RIG_COUNT; rig += 3)); do delete_prefix "rig-$rig"; done
  sleep 3 # The metrics are sampled.
  deleted_bytes=$((deleted_bytes - $(get_metric 0 live_bytes)))
  until freed_percent=$((100 * ($(get_free_bytes) - free_bytes) / deleted_bytes)) &&
    ((freed_percent >= 95 || SECONDS - start_time >= 60)); do
    sleep 0.1
  done
  echo "phase=reclaim deleted_mb=$((deleted_bytes / 1000000)) freed_percent=$freed_percent seconds=$((SECONDS - start_time))"
}

prepare_nodes "$@"
command -v s5cmd >/dev/null || exit_with_error "s5cmd is not on PATH"
: >"$output_directory/rigs.json"
create_cluster "$CLUSTER_SIZE"
for ((node_index = 0; node_index < CLUSTER_SIZE; node_index++)); do
  set_body_directories "$node_index" "$DISK_COUNT" mount_disk "$((DISK_GIB * 1024 / (DISK_COUNT ? DISK_COUNT : 1)))M"
done
start_nodes "$CLUSTER_SIZE"
total_bytes=$(get_free_bytes) writer_pids=()
"${generator[@]}" --sizes 16 --keys 1 --prefill-only 2>"$output_directory/rigs.log" # Creates the bucket.
fill_disks
echo "phase=fill full_percent=$(get_fullness)"
rotate_acquisitions
measure_reclaim
