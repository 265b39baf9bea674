# shellcheck shell=bash
# Sourced by cluster.sh: the roles of a script that is started on several machines at the same time, with equal variables
# apart from HOST_INDEX. Each host runs one node, except the last, which generates the load and prints the results.
# They exchange barriers and settings through files on the generator's bare server, so the network must be trusted.
# Without HOSTS this one process has every role.
#
#   HOSTS       names of the hosts, separated by spaces. Their clocks should agree within 0.1 s.
#   HOST_INDEX  index of this host in HOSTS
#   CLIENT_HOST_COUNT  hosts at the end of HOSTS that run no node (default 1)
#   BARE        binary of ./bare (default: built)

read -ra hosts <<<"${HOSTS:-}"
readonly EXCHANGE_BYTES=4096
barrier_count=0 listen_host=127.0.0.1
if [[ -n ${HOSTS:-} ]]; then
  : "${HOST_INDEX:?}"
  CLUSTER_SIZE=$((${#hosts[@]} - ${CLIENT_HOST_COUNT:-1}))
  [[ ${hosts[0]} == "${hosts[-1]}" ]] || listen_host='' SERVER_CPUS=0-$((cpu_count - 1)) GENERATOR_CPUS=0-$((cpu_count - 1))
fi

has_hosts() { [[ -n ${HOSTS:-} ]]; }

is_local_node() { ! has_hosts || ((HOST_INDEX == $1)); }

is_generator() { is_local_node $((${#hosts[@]} - 1)); }

# Usage: exchange_file NAME OFFSET LENGTH [flags of curl]
exchange_file() {
  curl --silent --fail --max-time 10 --noproxy '*' "${@:4}" "http://${hosts[-1]}:$((BASE_PORT + 399))/$1?offset=$2&length=$3"
}

# Usage: publish_text NAME TEXT
publish_text() { exchange_file "$1" 0 "$EXCHANGE_BYTES" --request PUT --data-binary "$(printf "%-${EXCHANGE_BYTES}s" "$2")"; }

# Usage: fetch_text NAME
fetch_text() { exchange_file "$1" 0 "$EXCHANGE_BYTES" | sed 's/ *$//'; }

have_all_arrived() { [[ $(exchange_file "barrier-$barrier_count" 0 ${#hosts[@]} | tr -cd x | wc -c) == "${#hosts[@]}" ]]; }

# Returns once every host has called it as often as this one.
wait_for_hosts() {
  has_hosts || return 0
  barrier_count=$((barrier_count + 1))
  wait_until exchange_file "barrier-$barrier_count" "$HOST_INDEX" 1 --request PUT --data x
  POLL_SECONDS=0.3 READY_TIMEOUT_SECONDS=900 wait_until have_all_arrived
}

# Usage: share_variable NAME. Sets the variable on every host to its value on the generator.
share_variable() {
  has_hosts || return 0
  local name=variable-$barrier_count
  ! is_generator || publish_text "$name" "${!1}"
  wait_for_hosts
  local value
  value=$(wait_until fetch_text "$name")
  printf -v "$1" %s "$value"
}

start_exchange() {
  BARE=${BARE:-$(build_program scripts/bench/bare)}
  if is_generator; then
    mkdir "$work_directory/exchange"
    "$BARE" serve "$listen_host:$((BASE_PORT + 399))" "$work_directory/exchange" &
  fi
  wait_for_hosts
  run_id=$EPOCHREALTIME
  ! is_generator || publish_text run "$run_id"
  share_variable run_id
}

# A request that times out (status 28) does not show that the generator has exited.
is_generator_running() {
  local current_run_id
  current_run_id=$(fetch_text run) || (($? == 28)) || return 1
  [[ ${current_run_id:-$run_id} == "$run_id" ]]
}

# Returns only on the generator. Every other host reports its node's peak memory until the generator exits, and then exits.
continue_on_generator() {
  ! is_generator || return 0
  while is_generator_running; do
    publish_text "peak-memory-$HOST_INDEX" "$(get_peak_memory_mib "$HOST_INDEX" 2>/dev/null)" || true
    sleep 0.5
  done
  exit 0
}
