# shellcheck shell=bash
# The adapter of cold_run.sh for Plenum. An adapter for another S3 store defines the same functions, which every host
# calls. The disk of node INDEX is $cluster_directory/node-INDEX/disk, and its processes must start with the words of
# node_wrappers[INDEX]. The rest of cluster_directory is kept with the disks, and restored under another path.
#
#   HEAP_MIB  memory_limit of each node (default: three quarters of MEMORY_MIB)

# Writes $cluster_directory/env, which exports PLENUM_ENDPOINTS and the credentials. The disks are not mounted yet.
configure_store() { create_cluster "$CLUSTER_SIZE"; }

# Returns when the store serves requests.
start_store() {
  local node_index
  for node_index in "${local_nodes[@]}"; do
    set_key "$node_index" data_directory "'disk/data'"
    set_key "$node_index" memory_limit "'${HEAP_MIB:-$((MEMORY_MIB * 3 / 4))}MiB'"
    set_key "$node_index" index_cache_size "'$((MEMORY_MIB / 16))MiB'"
  done
  start_nodes "$CLUSTER_SIZE"
}

# Usage: has_all_copies INDEX OBJECT_COUNT
has_all_copies() { (($(get_metric "$1" objects) >= $2)); }

# Usage: save_diagnostics INDEX. Called after the measurement.
save_diagnostics() { get_metrics "$1" >"$output_directory/node-$1.metrics"; }
