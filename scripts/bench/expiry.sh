#!/usr/bin/env bash
# Usage: expiry.sh OUTPUT_DIRECTORY
# Expires two acquisitions of 16-byte objects on a temporary local cluster: one with all nodes up and under load, and one
# while the last node is down. It then lists a page behind the second one's tombstones, also through the returning node.
# Prints one line for each phase. cluster.sh lists more environment variables.
#
#   OBJECT_COUNT  objects of each acquisition (default 2000000)
#   LOAD_SCALE    fraction of the lab load during the first expiry, or 0 (default 0.5)
set -euo pipefail
: "${OBJECT_COUNT:=2000000}" "${LOAD_SCALE:=0.5}"
source "$(dirname "$0")/cluster.sh"

readonly LAST_NODE=$((CLUSTER_SIZE - 1)) BUCKET=acquisitions
READY_TIMEOUT_SECONDS=3600

# Usage: send_request INDEX QUERY [CURL_ARGUMENT]...
send_request() {
  curl --silent --fail --aws-sigv4 "aws:amz:$AWS_REGION:s3" --user "$AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY" \
    --header 'x-amz-content-sha256: UNSIGNED-PAYLOAD' "http://127.0.0.1:$((BASE_PORT + $1))/$BUCKET?$2" "${@:3}"
}

is_prefix_empty() { [[ $(send_request 0 "list-type=2&max-keys=1&prefix=$1") == *'<KeyCount>0<'* ]]; }

has_no_tombstones() { (($(get_metric 0 tombstones) == 0)); }

is_last_node_voting() { (($(get_metric "$LAST_NODE" voting))); }

# Prints the CPU seconds of all nodes.
get_cpu_seconds() {
  for index in $(seq 0 "$LAST_NODE"); do get_metrics "$index"; done | awk '$1 == "plenum_process_cpu_seconds_total" { sum += $2 } END { print sum }'
}

# Usage: format_cpu START_SECONDS. Prints the microseconds for each object on each node, which include those of the load.
format_cpu() { awk -v copies=$((OBJECT_COUNT * CLUSTER_SIZE)) -v start="$1" -v end="$(get_cpu_seconds)" 'BEGIN { printf "%.1f", 1e6 * (end - start) / copies }'; }

# Usage: format_rate START_TIME
format_rate() { awk -v count="$OBJECT_COUNT" -v start="$1" -v end="$EPOCHREALTIME" 'BEGIN { printf "%.0f", count / (end - start) }'; }

# Usage: expire_prefix PREFIX. Sets start_time.
expire_prefix() {
  start_time=$EPOCHREALTIME
  send_request 0 lifecycle= --request PUT --data-binary "<LifecycleConfiguration><Rule><Prefix>$1</Prefix><Status>Enabled</Status>
    <Expiration><Date>2000-01-01T00:00:00Z</Date></Expiration></Rule></LifecycleConfiguration>"
  POLL_SECONDS=0.5 wait_until is_prefix_empty "$1"
}

# Usage: time_listing INDEX PREFIX. Prints the median milliseconds of 21 pages.
time_listing() {
  for _ in {1..21}; do
    send_request "$1" "list-type=2&prefix=$2" --output /dev/null --write-out '%{time_total}\n'
  done | sort -n | awk 'NR == 11 { printf "%.1f", 1000 * $1 }'
}

create_output_directory "$@"
start_cluster
for prefix in first second-a; do
  "${generator[@]}" --bucket "$BUCKET" --prefix "$prefix/" --sizes 16 --keys "$OBJECT_COUNT" --prefill-only 2>/dev/null
done
"${generator[@]}" --bucket "$BUCKET" --prefix second-b/ --sizes 16 --keys 2000 --prefill-only 2>/dev/null

if [[ $LOAD_SCALE != 0 ]]; then
  "${generator[@]}" --lab --scale "$LOAD_SCALE" --prefill-only 2>/dev/null
  "${generator[@]}" --lab --scale "$LOAD_SCALE" --skip-prefill --duration 10s | sed -n '/ operation /p; s/^ *get /healthy get /p'
  "${generator[@]}" --lab --scale "$LOAD_SCALE" --skip-prefill --warmup 0s --duration 1h >"$output_directory/load.txt" &
  load_pid=$!
fi
start_cpu=$(get_cpu_seconds)
expire_prefix first
expiry_rate=$(format_rate "$start_time")
wait_until has_no_tombstones
echo "phase=all_nodes objects_per_second=$expiry_rate with_collection=$(format_rate "$start_time") cpu_us=$(format_cpu "$start_cpu")"
if [[ $LOAD_SCALE != 0 ]]; then
  kill "$load_pid"
  wait "$load_pid"
  sed -n 's/^ *get /expiring get /p' "$output_directory/load.txt"
fi

kill -KILL "$(<"$cluster_directory/node-$LAST_NODE/pid")"
expire_prefix second-a
echo "phase=one_node_down objects_per_second=$(format_rate "$start_time") tombstones=$(get_metric 0 tombstones)"
sleep 2
echo "phase=listing control_ms=$(time_listing 0 second-b) over_tombstones_ms=$(time_listing 0 second)"
taskset -c "$SERVER_CPUS" "$PLENUM" serve --config "$cluster_directory/node-$LAST_NODE/plenum.toml" >/dev/null 2>&1 &
wait_until is_last_node_voting
echo "phase=listing_through_returning_node over_tombstones_ms=$(time_listing "$LAST_NODE" second)" \
  "control_ms=$(time_listing "$LAST_NODE" second-b) objects_there=$(get_metric "$LAST_NODE" objects)"
