#!/usr/bin/env bash
# Measures what clients see behind deploy/haproxy.cfg while seven local nodes are
# healthy, restarted in turn, killed and paused. Fails if a read fails or takes
# over a second, or if any answer is wrong. Needs haproxy, curl and jq.
# Usage: scripts/failover.sh [OUTPUT_DIRECTORY]
# Environment: PLENUM (binary; default: built), BASE_PORT (19000), SCALE (share of
# the lab load, 0.1), SCENARIOS ("healthy restart kill pause").
set -euo pipefail

repository=$(cd "$(dirname "$0")/.." && pwd)
work_directory=$(mktemp -d)
output_directory=${1:-$work_directory}
base_port=${BASE_PORT:-19000}
proxy_port=$((base_port + 50))
node_indexes=(0 1 2 3 4 5 6)
node_pids=()

stop_processes() {
    # shellcheck disable=SC2046 # One argument per pid.
    kill -KILL $(jobs -p) 2>/dev/null || true
    wait 2>/dev/null
    rm -rf "$work_directory"
}
trap stop_processes EXIT

wait_for_url() {
    for _ in $(seq 600); do
        curl --silent --fail --noproxy '*' --max-time 1 --output /dev/null "$1" && return
        sleep 0.1
    done
    echo "timeout waiting for $1" >&2
    exit 1
}

start_node() {
    "$PLENUM" serve --config "$work_directory/node-$1/plenum.toml" 2>>"$output_directory/node-$1.log" &
    node_pids[$1]=$!
}

wait_for_node() {
    wait_for_url "http://127.0.0.1:$((base_port + $1))/-/voting"
    wait_for_url "http://127.0.0.1:$((base_port + $1))/-/ready"
}

run_bench() {
    "$PLENUM" bench --endpoints "http://127.0.0.1:$proxy_port" --lab --scale "${SCALE:-0.1}" --keys 20000 "$@"
}

inject_healthy() { :; }

inject_restart() {
    for index in "${node_indexes[@]}"; do
        kill -TERM "${node_pids[index]}"
        wait "${node_pids[index]}"
        start_node "$index"
        wait_for_node "$index"
    done
}

inject_kill() {
    kill -KILL "${node_pids[3]}"
    wait "${node_pids[3]}" 2>/dev/null || true
    sleep 5
    start_node 3
    wait_for_node 3
}

inject_pause() {
    kill -STOP "${node_pids[5]}"
    sleep 5
    kill -CONT "${node_pids[5]}"
}

mkdir -p "$output_directory"
if [[ -z ${PLENUM:-} ]]; then
    PLENUM=$work_directory/plenum
    go build -C "$repository" -o "$PLENUM" ./cmd/plenum
fi
members=()
for index in "${node_indexes[@]}"; do
    members+=(--node "node-$index=127.0.0.1:$((base_port + index))")
    export "PLENUM_NODE_$index=127.0.0.1:$((base_port + index))"
done
"$PLENUM" init --dir "$work_directory" "${members[@]}" >/dev/null
# shellcheck disable=SC1091 # Written by plenum init.
source "$work_directory/env"
for index in "${node_indexes[@]}"; do start_node "$index"; done
for index in "${node_indexes[@]}"; do wait_for_node "$index"; done
PLENUM_BIND=127.0.0.1:$proxy_port PLENUM_USER=$(id -un) PLENUM_GROUP=$(id -gn) \
    haproxy -db -f "$repository/deploy/haproxy.cfg" 2>"$output_directory/haproxy.log" &
wait_for_url "http://127.0.0.1:$proxy_port/-/ready"
run_bench --prefill-only

exit_status=0
for scenario in ${SCENARIOS:-healthy restart kill pause}; do
    echo "== $scenario"
    duration=12
    [[ $scenario == restart ]] && duration=25
    result=$output_directory/$scenario.json
    run_bench --skip-prefill --warmup 2s --duration "${duration}s" --output "$result" &
    bench_pid=$!
    sleep 4
    "inject_$scenario"
    if ! kill -0 "$bench_pid" 2>/dev/null; then
        echo "FAILED: the load ended before the scenario did"
        exit_status=1
    fi
    wait "$bench_pid" || exit_status=1
    if ! jq --exit-status '[.summary[] | select(.operation | test("^(get|head|range|not-found)"))]
            | length > 0 and all(.errors == null and .max_ms <= 1000)' "$result" >/dev/null; then
        echo "FAILED: a read failed or took over 1 s"
        exit_status=1
    fi
done
exit "$exit_status"
