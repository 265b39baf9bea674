# shellcheck shell=bash
# Sourced after nodes.sh, by scripts that are started on several machines at the same time, with equal variables apart
# from HOST_INDEX. The last host generates the load and prints the results. The network must be trusted.
# Without HOSTS the script starts itself on this machine, for CLUSTER_SIZE nodes and the generator.
#
#   HOSTS           names of the hosts, separated by spaces
#   HOST_INDEX      index of this host in HOSTS
#   DISK_DIRECTORY  directory on the disk under test (default /var/tmp)
#   BASELINE        other binaries, which are measured in turn with PLENUM
#   BARE            binary of ./bare (default: built)
#   REPEAT_COUNT    measurements of each program (default 3)

if [[ -z ${HOSTS:-} ]]; then
  export HOSTS SERVER_CPUS GENERATOR_CPUS
  HOSTS=$(printf '127.0.0.1 %.0s' $(seq 0 "$CLUSTER_SIZE"))
  trap 'jobs -pr | xargs -r kill; wait' EXIT
  for ((host_index = 0; host_index <= CLUSTER_SIZE; host_index++)); do HOST_INDEX=$host_index "$0" "$@" & done
  for ((host_index = 0; host_index <= CLUSTER_SIZE; host_index++)); do wait -n; done
  exit
fi
read -ra hosts <<<"$HOSTS"
listen_host=${hosts[0]}
[[ ${hosts[0]} == "${hosts[-1]}" ]] || listen_host='' SERVER_CPUS=0-$((cpu_count - 1)) GENERATOR_CPUS=0-$((cpu_count - 1))
readonly MEMBER_COUNT=$((${#hosts[@]} - 1)) HOST_INDEX=${HOST_INDEX:?}
barrier_count=0 bare_servers=()
for ((host_index = 0; host_index < MEMBER_COUNT; host_index++)); do
  bare_servers+=("${hosts[host_index]}:$((BASE_PORT + 300 + host_index))")
done
bare_replicas=$(IFS=,; echo "${bare_servers[*]}")
# The hosts exchange barriers and configurations through files on the generator's bare server.
readonly EXCHANGE_PORT=$((BASE_PORT + 300 + MEMBER_COUNT)) EXCHANGE_BYTES=4096

is_generator() { ((HOST_INDEX == MEMBER_COUNT)); }

# Usage: exchange_file NAME OFFSET LENGTH [flags of curl]
exchange_file() { curl --silent --fail --noproxy '*' "${@:4}" "http://${hosts[-1]}:$EXCHANGE_PORT/$1?offset=$2&length=$3"; }

have_all_arrived() { [[ $(exchange_file "barrier-$barrier_count" 0 ${#hosts[@]} | tr -cd x | wc -c) == "${#hosts[@]}" ]]; }

# Returns once every host has called it as often as this one.
wait_for_hosts() {
  barrier_count=$((barrier_count + 1))
  wait_until exchange_file "barrier-$barrier_count" "$HOST_INDEX" 1 --request PUT --data x
  POLL_SECONDS=0.5 READY_TIMEOUT_SECONDS=900 wait_until have_all_arrived
}

# Usage: run_on_generator COMMAND..., run_on_nodes COMMAND... Each returns on all hosts when the command has ended.
run_on_generator() {
  if is_generator; then "$@"; fi
  wait_for_hosts
}

run_on_nodes() {
  if ! is_generator; then "$@"; fi
  wait_for_hosts
}

publish_configurations() {
  local node_index
  create_cluster "$MEMBER_COUNT"
  for ((node_index = 0; node_index < MEMBER_COUNT; node_index++)); do
    printf "%-${EXCHANGE_BYTES}s" "$(<"$cluster_directory/node-$node_index/plenum.toml")" >"$disk_directory/node-$node_index.toml"
  done
}

start_own_node() {
  mkdir -p "$cluster_directory/node-$HOST_INDEX"
  (umask 077 && exchange_file "node-$HOST_INDEX.toml" 0 "$EXCHANGE_BYTES" >"$cluster_directory/node-$HOST_INDEX/plenum.toml")
  set_key "$HOST_INDEX" data_directory "'$disk_directory/data'"
  sed -i "s|^listen = '127.0.0.1:|listen = '$listen_host:|" "$cluster_directory/node-$HOST_INDEX/plenum.toml" # The admin port
  start_node "$HOST_INDEX"
  [[ -z ${cgroup:-} ]] || join_cgroup "${node_pids[HOST_INDEX]}"
}

# Stops this host's node, and empties its disk.
delete_data() {
  delete_cluster
  find "$disk_directory" -mindepth 1 -delete
  sync --file-system "$disk_directory"
}

start_hosted_cluster() {
  run_on_generator publish_configurations
  run_on_nodes start_own_node
  run_on_nodes wait_until is_ready "$HOST_INDEX"
}

# Usage: prepare_hosts OUTPUT_DIRECTORY. Starts the bare servers, and sets bare_pid.
prepare_hosts() {
  prepare_nodes "$@"
  BARE=${BARE:-$(build_program scripts/bench/bare)}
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
