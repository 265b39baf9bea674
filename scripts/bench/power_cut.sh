#!/usr/bin/env bash
# Usage: power_cut.sh OUTPUT_DIRECTORY [LAGGING_COUNT:STARTED_COUNT]...
# Measures how long a temporary local cluster takes to serve after a power cut. In each case the first STARTED_COUNT
# nodes start without their witnesses, and the last LAGGING_COUNT of those have missed the latest 44% of the writes, which
# include overwrites and deletes of random old objects. The default cases are 0:7 0:6 0:5 1:7 2:7. Prints one line for each case,
# and fails on a wrong answer. cluster.sh lists more environment variables.
#
#   OBJECT_COUNT     objects on a current node (default 18000000, which takes about 35 GB under TMPDIR and 20 GB of other memory)
#   SCALE            binary of test/scale, from the commit of PLENUM (default: built)
#   TIMEOUT_SECONDS  time after which a cluster counts as refusing (default 60)
set -euo pipefail
: "${OBJECT_COUNT:=18000000}" "${TIMEOUT_SECONDS:=60}"
source "$(dirname "$0")/cluster.sh"
source "$(dirname "$0")/nodes.sh"

# The recent writes begin after every node's proposal bound, and are 4 microseconds apart.
readonly BOUND_LEAD_SECONDS=12 OBJECTS_PER_SECOND=560000
# In this time each node verifies all others, as it does in service.
readonly PASS_SECONDS=12

# Usage: get_status_code INDEX METHOD PATH
get_status_code() {
  curl --silent --max-time 5 --output /dev/null --write-out '%{http_code}' --aws-sigv4 aws:amz:us-east-1:s3 \
    --user "$AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY" --header x-amz-content-sha256:UNSIGNED-PAYLOAD \
    --request "$2" "http://127.0.0.1:$((BASE_PORT + $1))$3" || true
}

kill_all_nodes() {
  local node_index
  for node_index in "${!node_pids[@]}"; do kill_node "$node_index"; done
}

# Usage: seed_nodes RECENT_START FIRST_LAGGING_INDEX END_LAGGING_INDEX. A node skips the writes that it has.
seed_nodes() {
  local node_index pid pids=()
  for ((node_index = 0; node_index < CLUSTER_SIZE; node_index++)); do
    taskset -c "$SERVER_CPUS" "$scale" seed-node --config "$cluster_directory/node-$node_index/plenum.toml" --objects "$OBJECT_COUNT" --scattered \
      --recent-start "$1" --lagging=$((node_index >= $2 && node_index < $3)) >"$work_directory/write-count-$node_index" 2>>"$output_directory/seed.log" &
    pids+=($!)
  done
  for pid in "${pids[@]}"; do wait "$pid" || exit_with_error "seeding failed; see $output_directory/seed.log"; done
}

# Replaces the cluster by a stopped one for the current case. Sets write_count and missed_count.
seed_cluster() {
  local bucket recent_start
  create_cluster "$CLUSTER_SIZE"
  start_nodes "$CLUSTER_SIZE"
  for bucket in tiles expiry control; do [[ $(get_status_code 0 PUT "/$bucket") == 200 ]]; done
  sleep 3 # All nodes store the buckets and each other's checkpoints.
  kill_all_nodes
  recent_start=$((EPOCHSECONDS + BOUND_LEAD_SECONDS))
  seed_nodes "$recent_start" 0 "$CLUSTER_SIZE"
  start_nodes "$CLUSTER_SIZE"
  sleep "$PASS_SECONDS"
  kill_all_nodes
  seed_nodes "$recent_start" $((started_count - lagging_count)) "$started_count"
  while ((EPOCHSECONDS <= recent_start + OBJECT_COUNT / OBJECTS_PER_SECOND)); do sleep 1; done
  write_count=$(<"$work_directory/write-count-0")
  missed_count=$((write_count - $(<"$work_directory/write-count-$((started_count - 1))")))
}

is_serving() {
  local node_index
  for ((node_index = 0; node_index < started_count; node_index++)); do
    [[ $(get_status_code "$node_index" GET /tiles/absent) == 404 ]] || return 1
  done
}

measure_case() {
  local node_index start_time result=refused deadline endpoints=
  rm -rf "$cluster_directory"/node-*/witness
  for ((node_index = 0; node_index < started_count; node_index++)); do
    endpoints+=,http://127.0.0.1:$((BASE_PORT + node_index))
  done
  start_time=$EPOCHREALTIME deadline=$((SECONDS + TIMEOUT_SECONDS))
  for ((node_index = 0; node_index < started_count; node_index++)); do start_node "$node_index"; done
  until is_serving || ((SECONDS >= deadline)); do sleep "$POLL_SECONDS"; done
  if ((SECONDS < deadline)); then
    result=$(calculate %.1f "$EPOCHREALTIME - $start_time")
    "${generator[@]}" --endpoints "${endpoints#,}" --bucket tiles --prefix live/ --sizes 8 --keys $((OBJECT_COUNT / 1440 * 8 * 140)) \
      --skew 0 --skip-prefill --mix get --duration 2s --warmup 0s >"$output_directory/reads-$lagging_count-$started_count.txt" ||
      exit_with_error "the reads failed; see $output_directory"
  fi
  echo "started=$started_count lagging=$lagging_count writes=$write_count missed=$missed_count seconds_to_service=$result"
  kill_all_nodes
}

prepare_nodes "$@"
cases=("${@:2}")
((${#cases[@]} > 0)) || cases=(0:7 0:6 0:5 1:7 2:7)
scale=${SCALE:-$(build_program test/scale)}
divide_cpus
for case in "${cases[@]}"; do
  [[ $case =~ ^[0-9]+:[1-9][0-9]*$ ]] || exit_with_error "expected LAGGING_COUNT:STARTED_COUNT, got $case"
  lagging_count=${case%:*} started_count=${case#*:}
  # Cases without lagging nodes share their data.
  ((lagging_count == 0 && ${missed_count:-1} == 0)) || seed_cluster
  measure_case
done
