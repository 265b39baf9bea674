#!/usr/bin/env bash
# Usage: backup_lag.sh OUTPUT_DIRECTORY OBJECT_COUNT
# Seeds a temporary cluster with objects of 8 bytes, and prints one line for each of these: the first pass of a follower, with its memory over time;
# three passes after 10 new objects, 10 overwrites and 10 deletes whose tombstones have been purged; and alternating periods of the lab's
# load without and with the follower, with its highest lag. Needs jq and GNU time. cluster.sh lists more environment variables.
#
#   LOAD_SCALE    fraction of the lab load (default 0.1). Its writes overwrite tiles of any age.
#   LOAD_SECONDS  length of a period (default 25)
#   ROUND_COUNT   pairs of periods (default 3)
#   CLUSTER_SIZE  number of nodes (default 3)
#   FOLLOWER_CPUS taskset list for the follower (default: GENERATOR_CPUS, where it delays the generator)
set -euo pipefail
: "${CLUSTER_SIZE:=3}" "${LOAD_SCALE:=0.1}" "${LOAD_SECONDS:=25}" "${ROUND_COUNT:=3}"
source "$(dirname "$0")/cluster.sh"
source "$(dirname "$0")/nodes.sh"

readonly object_count=$2

# Usage: send_request METHOD PATH [CURL_FLAG]...
send_request() {
  curl --silent --fail --aws-sigv4 aws:amz:us-east-1:s3 --user "$AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY" \
    --header x-amz-content-sha256:UNSIGNED-PAYLOAD --request "$1" "$AWS_ENDPOINT_URL/$2" "${@:3}"
}

# Usage: format_key INDEX. Prints a key of the bucket expiry, whose indexes cover all ages.
format_key() {
  local key='expiring/image-######.ome.zarr/0/0/#/#/##/##' digits=$1
  while [[ $key == *#* ]]; do key=${key%#*}$((digits % 10))${key##*#} digits=$((digits / 10)); done
  echo "$key"
}

get_status() { "$PLENUM" status --json --config "$cluster_directory/node-0/plenum.toml"; }

is_collected() { get_status | jq --exit-status '[.nodes[].tombstone_count] | add == 0' >/dev/null; }

# Usage: run_once NAME
run_once() {
  local summary
  summary=$(command time --format '%e %M' --output "$work_directory/time" "${follower[@]}" --once 2>>"$output_directory/follower.log")
  echo "phase=$1 $(awk '{ printf "seconds=%s peak_mib=%d", $1, $2 / 1024 }' "$work_directory/time") ${summary#*Z: }"
}

# Prints the resident MiB of one pass, as the highest in each tenth of its duration.
run_first_pass() {
  local started=$SECONDS
  "${follower[@]}" --once >>"$output_directory/follower.log" 2>&1 &
  local pid=$!
  while awk '$1 == "VmRSS:" { print int($2 / 1024) }' "/proc/$pid/status" 2>/dev/null; do sleep 0.2; done >"$output_directory/memory"
  wait "$pid"
  echo "phase=first seconds=$((SECONDS - started)) peak_mib_by_tenth=$(jq --slurp --compact-output \
    '[range(10) as $tenth | .[length * $tenth / 10 | floor:length * ($tenth + 1) / 10 | ceil] | max]' "$output_directory/memory")"
}

# Usage: run_load NAME
run_load() {
  "${generator[@]}" --bucket load --lab --scale "$LOAD_SCALE" --skip-prefill --duration "${LOAD_SECONDS}s" --json >"$output_directory/$1.json" &
  local reader_pid=$!
  "${generator[@]}" --bucket tiles --prefix live/ --sizes 8 --keys $((object_count / 2)) --skip-prefill --skew 0 --mix overwrite \
    --rate "$(calculate %d "1000 * $LOAD_SCALE")" --connections 16 --duration "${LOAD_SECONDS}s" >/dev/null
  wait "$reader_pid"
}

prepare_nodes "$@"
scale=$(build_program test/scale)
create_cluster "$CLUSTER_SIZE"
start_nodes "$CLUSTER_SIZE"
for bucket in tiles expiry control; do send_request PUT "$bucket"; done
"${generator[@]}" --bucket load --lab --prefill-only 2>/dev/null
seed_pids=() recent_start=$((EPOCHSECONDS - 3600))
for ((node_index = 0; node_index < CLUSTER_SIZE; node_index++)); do kill_node "$node_index"; done
for ((node_index = 0; node_index < CLUSTER_SIZE; node_index++)); do
  "$scale" seed-node --config "$cluster_directory/node-$node_index/plenum.toml" --objects "$object_count" --recent-start "$recent_start" \
    >/dev/null 2>>"$output_directory/seed.log" &
  seed_pids+=($!)
done
for pid in "${seed_pids[@]}"; do wait "$pid"; done
start_nodes "$CLUSTER_SIZE"
"$PLENUM" backup init --config "$cluster_directory/node-0/plenum.toml" --dir "$work_directory/follower" --to "$work_directory/target" >/dev/null
follower=(taskset -c "${FOLLOWER_CPUS:-$GENERATOR_CPUS}" "$PLENUM" backup run --config "$work_directory/follower/backup.toml")

run_first_pass
echo "phase=space index_mib=$(du -sm "$work_directory/follower" | cut -f 1) manifest_mib=$(du -sm "$work_directory/target/manifest-parts" | cut -f 1)"
wait_until is_collected
run_once settle >/dev/null
for round in 1 2 3; do
  for ((index = 0; index < 10; index++)); do
    position=$((object_count * 2 / 9 / 10 * index + 1000 * round))
    overwritten=$(format_key "$position") deleted=$(format_key $((position + object_count / 100)))
    send_request PUT "expiry/new-$round-$index" --data-binary new
    send_request PUT "expiry/$overwritten" --data-binary replaced
    send_request DELETE "expiry/$deleted"
  done
  wait_until is_collected
  run_once changes
done

for ((round = 1; round <= ROUND_COUNT; round++)); do
  run_load without
  echo "phase=without $(summarize_report "$output_directory/without.json" get)"
  "${follower[@]}" 2>>"$output_directory/follower.log" &
  follower_pid=$!
  until get_status | jq --exit-status '.backups[0].lag_seconds < 5' >/dev/null; do sleep 0.5; done
  while sleep 0.5; do get_status | jq '.backups[0].lag_seconds'; done >"$output_directory/lag" &
  sampler_pid=$!
  run_load with
  kill "$sampler_pid" "$follower_pid"
  wait "$sampler_pid" "$follower_pid" || true
  echo "phase=with $(summarize_report "$output_directory/with.json" get) max_lag_seconds=$(jq --slurp 'max * 10 | round / 10' "$output_directory/lag")"
done
