# shellcheck shell=bash
# Sourced by the scripts beside it: a temporary local cluster on one set of CPUs, and a generator on another.
#
#   PLENUM          binary (default: built from this checkout)
#   GENERATOR       binary that generates the load (default: PLENUM)
#   SERVER_CPUS     taskset list for the nodes (default: the lower half of the CPUs)
#   GENERATOR_CPUS  taskset list for the generator (default: the upper half)
#   CLUSTER_SIZE    number of nodes (default 7)
#   BASE_PORT       S3 port of node 0 (default 9000)
#   TMPDIR          parent of the cluster's data, so it selects the disk under test
#
# exchange.sh lists those for separate machines.

READY_TIMEOUT_SECONDS=120 POLL_SECONDS=0.1 DISTANT_ADDRESS=127.0.9.1
cpu_count=$(nproc)
: "${SERVER_CPUS:=0-$(((cpu_count - 1) / 2))}" "${GENERATOR_CPUS:=$((cpu_count / 2))-$((cpu_count - 1))}" "${BASE_PORT:=9000}"
: "${CLUSTER_SIZE:=7}"
source "$(dirname "${BASH_SOURCE[0]}")/exchange.sh"

exit_with_error() {
  echo "$(basename "$0"): $*" >&2
  exit 1
}

# Sets output_directory from the first argument.
create_output_directory() {
  [[ $# -ge 1 && $1 != -* ]] || exit_with_error "usage: $0 OUTPUT_DIRECTORY [FLAG]..."
  output_directory=$1
  mkdir -p "$output_directory"
}

# Usage: get_metrics INDEX. Prints nothing for a stopped node.
get_metrics() { curl --silent --max-time 5 "http://${hosts[$1]:-127.0.0.1}:$((BASE_PORT + 200 + $1))/metrics" || true; }

# Usage: get_metric INDEX NAME. Prints the sum of its series.
get_metric() {
  get_metrics "$1" | awk -v name="plenum_$2" '$1 ~ "^" name "({|$)" { sum += $NF } END { printf "%.0f\n", sum }'
}

# Usage: signal_nodes SIGNAL INDEX...
signal_nodes() {
  local node_index
  for node_index in "${@:2}"; do
    ! is_local_node "$node_index" || kill "-$1" "$(<"$cluster_directory/node-$node_index/pid")"
  done
}

# Usage: has_as_many_objects INDEX OTHER_INDEX
has_as_many_objects() { (($(get_metric "$1" objects) >= $(get_metric "$2" objects))); }

# Usage: get_read_p99 RESULT_FILE [flags of plenum bench merge]. Prints milliseconds.
get_read_p99() { "$PLENUM" bench merge "$@" | awk '$1 == "get" { print $6 }'; }

# Ends this shell's background jobs and deletes the cluster.
stop_cluster() {
  local pid
  for pid in $(jobs -pr); do
    kill "$pid" || true
  done
  wait
  rm -rf "$work_directory"
}

# Retries a command until it succeeds.
wait_until() {
  local deadline=$((SECONDS + READY_TIMEOUT_SECONDS))
  until "$@"; do
    kill -0 "${dev_pid:-$$}" 2>/dev/null || exit_with_error "plenum dev exited: $(<"$output_directory/dev.log")"
    ((SECONDS < deadline)) || exit_with_error "'$*' did not succeed within $READY_TIMEOUT_SECONDS s"
    sleep "$POLL_SECONDS"
  done
}

# Usage: build_program PACKAGE_DIRECTORY. Prints the path of the binary.
build_program() {
  local path
  path=$(realpath -m "$work_directory/$(basename "$1")")
  go build -C "$(dirname "${BASH_SOURCE[0]}")/../.." -o "$path" "./$1" && echo "$path"
}

# Usage: start_delay ROUND_TRIP_MS [FLAG]... Makes DISTANT_ADDRESS a distant alias of 127.0.0.1. Needs a network namespace of its own.
start_delay() {
  "${DELAY_PROGRAM:-$(build_program scripts/bench/delay)}" --round-trip "$1ms" "${@:2}" &
  wait_until has_distant_address
}

has_distant_address() { [[ -n $(ip route show table local "$DISTANT_ADDRESS") ]]; }

# Sets work_directory, cluster_directory, PLENUM, GENERATOR and generator, which does nothing on a host that runs a node.
prepare_work_directory() {
  work_directory=$(mktemp -d)
  cluster_directory=$work_directory/cluster
  trap stop_cluster EXIT
  PLENUM=${PLENUM:-$(build_program cmd/plenum)}
  GENERATOR=${GENERATOR:-$PLENUM}
  generator=(taskset -c "$GENERATOR_CPUS" "$GENERATOR" bench)
  is_generator || generator=(true)
  if has_hosts; then start_exchange; fi
}

# Starts the cluster, and exports its endpoints and credentials. With HOSTS it needs nodes.sh.
start_cluster() {
  if has_hosts; then
    prepare_nodes "$output_directory"
    create_cluster "$CLUSTER_SIZE"
    start_nodes "$CLUSTER_SIZE"
    return
  fi
  prepare_work_directory
  : >"$output_directory/dev.log"
  taskset -c "$SERVER_CPUS" "$PLENUM" dev --nodes "$CLUSTER_SIZE" --dir "$cluster_directory" --base-port "$BASE_PORT" \
    >"$output_directory/dev.log" 2>&1 &
  dev_pid=$!
  wait_until grep -q 'Plenum is ready' "$output_directory/dev.log"
  # shellcheck source=/dev/null
  source "$cluster_directory/env"
}

# Usage: get_figure REPORT_FILE OPERATION NAME. Prints a figure of a JSON report; "errors" is the sum of all kinds.
get_figure() {
  jq --arg operation "$2" --arg name "$3" \
    '.summary[] | select(.operation == $operation) | .errors |= ([.[]?] | add // 0) | .[$name] * 100 | round / 100' "$1"
}

# Usage: summarize_report REPORT_FILE OPERATION. Prints the figures of one operation, and the errors of all.
summarize_report() {
  jq --raw-output --arg operation "$2" '(.summary[] | select(.operation == $operation) | map_values((numbers | . * 100 | round / 100) // .)
      | "\($operation)_rate=\(.rate | round) p50_ms=\(.p50_ms) p99_ms=\(.p99_ms) worst_second_p99_ms=\(.worst_second_p99_ms) max_ms=\(.max_ms)")
    + " failed_reads=\([.summary[] | select(.operation | test("^(get|head|range|not-found)")) | .errors[]?] | add // 0)"
    + " errors=\(.summary[-1].errors // 0)"' "$1"
}
