# shellcheck shell=bash
# The adapter of cold_run.sh for a bare program, whose rate with LOAD=max is the limit of disks that are not emulated.
# It answers only GETs, each with one direct read, and has no cache, checksum or quorum.
#
#   BARE  binary of ./bare (default: built)

get_address() { echo "${hosts[$1]:-127.0.0.1}:$((BASE_PORT + $1))"; }

configure_store() {
  local node_index endpoints=
  for ((node_index = 0; node_index < CLUSTER_SIZE; node_index++)); do endpoints+=,http://$(get_address "$node_index"); done
  mkdir -p "$cluster_directory"
  echo "export PLENUM_ENDPOINTS=${endpoints#,} AWS_ACCESS_KEY_ID=unused AWS_SECRET_ACCESS_KEY=unused" >"$cluster_directory/env"
}

start_store() {
  local node_index
  BARE=${BARE:-$(build_program scripts/bench/bare)}
  for node_index in "${local_nodes[@]}"; do
    # shellcheck disable=SC2086
    taskset -c "$SERVER_CPUS" ${node_wrappers[node_index]} "$BARE" tiles "$listen_host:$((BASE_PORT + node_index))" \
      "$cluster_directory/node-$node_index/disk/tiles" --sizes "$SIZES" --keys "$key_count" &
    disown
  done
  for node_index in "${local_nodes[@]}"; do
    wait_until curl --silent --fail --noproxy '*' "http://$(get_address "$node_index")/"
  done
}

has_all_copies() { true; }

save_diagnostics() { true; }
