# shellcheck shell=bash
# Sourced by interference.sh: nodes with the limited memory and disks of cold_run.sh, whose variables apply.
# It needs PLENUM, DISK_EMULATOR and IMAGE_DIRECTORY. Nodes have more memory, for the index, and lose their page cache
# before each window instead.

: "${MEMORY_MIB:=1024}" "${DATA_RATIO:=5}" "${DISK_MBPS:=30}" "${DISK_IOPS:=200}" "${READ_AHEAD_KIB:=128}"
: "${IMAGE_DIRECTORY:?}" "${PLENUM:?}" "${DISK_EMULATOR:?}"
source "$script_directory/cold_nodes.sh"

is_disk_emulated() { true; }

# Usage: create_cold_images OUTPUT_DIRECTORY
create_cold_images() {
  export MEMORY_MIB DATA_RATIO
  RUN=prefill PROGRAM=${PREFILL_PROGRAM:-$PLENUM} FAULT=none "$script_directory/cold_run.sh" "$1"
}

attach_cold_disks() {
  local key_count directory
  key_count=$(calculate %.0f "$DATA_RATIO * $MEMORY_MIB * 1048576 / 333000")
  directory=$IMAGE_DIRECTORY/$(basename "${PREFILL_PROGRAM:-$PLENUM}")-lab-sparse-$key_count-$CLUSTER_SIZE
  directory+=${HOST_INDEX:+-host-$HOST_INDEX}
  data_flags=(--sizes lab-sparse --keys "$key_count") limit_flags=(--disk-bytes $((DISK_MBPS * 1000000)))
  [[ $DISK != operations ]] || limit_flags=(--disk-operations "$DISK_IOPS")
  trap 'release_nodes; clean_up' EXIT
  cp --archive --sparse=always "$directory"/* "$work_directory"
  divide_cpus
  run_for_nodes limit_node_memory
  run_for_nodes attach_image "$work_directory"
  run_for_nodes set_memory_keys
  # shellcheck source=/dev/null
  source "$cluster_directory/env"
}

# A mass delete fills the memtables, which release 0.2.0 takes from the index cache whatever its size.
set_memory_keys() {
  set_key "$1" memory_limit "'$((MEMORY_MIB * 3 / 4))MiB'"
  set_key "$1" index_cache_size "'$((MEMORY_MIB / 4))MiB'"
}

limit_cold_disks() { run_for_nodes signal_disk USR1; }

evict_node_bodies() {
  local directory
  for directory in "$cluster_directory/node-$1"/disk/data/{bodies,blobs}; do evict_files "$directory"; done
}

# Every window has the same requests, which must not find the tiles of the previous one in the page cache.
evict_bodies() { run_for_nodes evict_node_bodies; }
