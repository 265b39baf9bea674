# shellcheck shell=bash
# Sourced after nodes.sh: measures a bare program and Plenum in turn on the hosts of exchange.sh.
# Without HOSTS the script starts itself on this machine, for CLUSTER_SIZE nodes and the generator.
#
#   DISK_DIRECTORY  directory on the disk under test (default /var/tmp)
#   BASELINE        other binaries, which are measured in turn with PLENUM
#   REPEAT_COUNT    measurements of each program (default 3)

if [[ -z ${HOSTS:-} ]]; then
  export HOSTS SERVER_CPUS GENERATOR_CPUS
  HOSTS=$(printf '127.0.0.1 %.0s' $(seq 0 "$CLUSTER_SIZE"))
  trap 'jobs -pr | xargs -r kill; wait' EXIT
  for ((host_index = 0; host_index <= CLUSTER_SIZE; host_index++)); do HOST_INDEX=$host_index "$0" "$@" & done
  for ((host_index = 0; host_index <= CLUSTER_SIZE; host_index++)); do wait -n; done
  exit
fi
readonly MEMBER_COUNT=$CLUSTER_SIZE
bare_servers=()
for ((host_index = 0; host_index < MEMBER_COUNT; host_index++)); do
  bare_servers+=("${hosts[host_index]}:$((BASE_PORT + 300 + host_index))")
done
bare_replicas=$(IFS=,; echo "${bare_servers[*]}")

# Usage: run_on_generator COMMAND..., run_on_nodes COMMAND... Each returns on all hosts when the command has ended.
run_on_generator() {
  if is_generator; then "$@"; fi
  wait_for_hosts
}

run_on_nodes() {
  if ! is_generator; then "$@"; fi
  wait_for_hosts
}

start_own_node() {
  set_key "$HOST_INDEX" data_directory "'$disk_directory/data'"
  start_node "$HOST_INDEX"
  [[ -z ${cgroup:-} ]] || join_cgroup "${node_pids[HOST_INDEX]}"
}

# Stops this host's node, and empties its disk.
delete_data() {
  [[ -z ${node_pids[HOST_INDEX]:-} ]] || kill_node "$HOST_INDEX"
  rm -rf "$cluster_directory/node-$HOST_INDEX/witness"
  find "$disk_directory" -mindepth 1 -delete
  sync --file-system "$disk_directory"
}

start_hosted_cluster() {
  create_cluster "$MEMBER_COUNT"
  run_on_nodes start_own_node
  run_on_nodes wait_until is_ready "$HOST_INDEX"
}

# Usage: prepare_hosts OUTPUT_DIRECTORY. Starts the bare servers, and sets bare_pid.
prepare_hosts() {
  prepare_nodes "$@"
  create_disk_directory
  taskset -c "$SERVER_CPUS" "$BARE" serve "$listen_host:$((BASE_PORT + 300 + HOST_INDEX))" "$disk_directory" &
  bare_pid=$!
  wait_for_hosts
}

# Usage: compare_programs BARE_FUNCTION PLENUM_FUNCTION. Each function sets figures on the generator, as NAME=VALUE words.
compare_programs() {
  local run binary
  for ((run = 1; run <= ${REPEAT_COUNT:-3}; run++)); do
    figures=
    "$1"
    run_on_generator echo "run=$run program=bare$figures"
    run_on_nodes delete_data
    for binary in ${BASELINE:-} "$PLENUM"; do
      figures=
      PLENUM=$binary start_hosted_cluster
      PLENUM=$binary "$2"
      run_on_generator echo "run=$run program=$(basename "$binary")$figures"
      run_on_nodes delete_data
    done
  done
  if is_generator; then sleep 2; fi # The others still poll the last barrier.
}

# Usage: measure_bare NAME [arguments of bare transfer]
measure_bare() { figures+=" $1=$(taskset -c "$GENERATOR_CPUS" "$BARE" transfer "${@:2}")"; }

# Usage: add_rate NAME BYTES START_TIME
add_rate() { figures+=" $1=$(calculate %.0f "$2 / 1e6 / ($EPOCHREALTIME - $3)")"; }

# Usage: wait_for_copies OBJECT_COUNT
wait_for_copies() {
  local node_index
  for ((node_index = 0; node_index < MEMBER_COUNT; node_index++)); do wait_until has_objects "$node_index" "$1"; done
}

has_objects() { (($(get_metric "$1" objects) >= $2)); }
