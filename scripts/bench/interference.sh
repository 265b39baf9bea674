#!/usr/bin/env bash
# Usage: interference.sh OUTPUT_DIRECTORY [flags of plenum bench, such as --scale 0.5]
# Runs the lab load in alternating windows: alone, and beside other work that goes as fast as the cluster lets it. Each
# kind of work has a new cluster. Prints one line for each kind: the medians of its rate (keys or MB per second; for
# compaction and scrub on one node), of the GET p99 without and with it and of their ratio, the ratio's range, and the
# worst second's p99. Writes KIND.json and windows.txt, which has every pair. cluster.sh lists more variables.
#
#   WORK            any of: control listing abandoned_listing scan_upload scan_download mass_delete compaction scrub
#                   catch_up (default: all). mass_delete also measures collection. Kinds that are joined by + share
#                   a cluster, whose data grows by 34 MB/s on each node at the lab load.
#   ROUND_COUNT     pairs of windows (default 10)
#   WINDOW_SECONDS  length of a window (default 2). Those of collection, compaction and catch-up last as long as the work.
#   WRITE_SECONDS   length of the overwrites before a compaction (default 3). They must fill a segment of 256 MiB.
#   OUTAGE_SECONDS  time for which a node misses the load's own writes before a catch-up (default: 3 s of 16-byte writes)
#   WORK_CPUS       taskset list for the clients of the work (default: GENERATOR_CPUS)
#
# Real sizes need, for example, --sizes lab --keys 2000 --scale 0.1 --mix get=10,overwrite=1, which bounds the data.
set -euo pipefail
source "$(dirname "$0")/cluster.sh"
source "$(dirname "$0")/nodes.sh"
source "$(dirname "$0")/timeline.sh"
: "${WORK:=control listing abandoned_listing scan_upload scan_download mass_delete compaction scrub catch_up}"
: "${ROUND_COUNT:=10}" "${WINDOW_SECONDS:=2}" "${WORK_CPUS:=$GENERATOR_CPUS}"

readonly SCAN_MB=16 DELETE_KEY_COUNT=1000 LISTING_KEY_COUNT=1000 BUCKET=plenum-bench LAST_NODE=$((CLUSTER_SIZE - 1))
# A compaction pass starts every 5 s.
readonly COMPACTION_TIMEOUT_SECONDS=7

# Usage: send_request ENDPOINT PATH [flags of curl]
send_request() {
  curl --silent --fail --output /dev/null --aws-sigv4 aws:amz:us-east-1:s3 --user "$AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY" \
    --header 'x-amz-content-sha256: UNSIGNED-PAYLOAD' "${@:3}" "$1/$BUCKET$2"
}

# Each of these takes an endpoint, does one step, and prints its size in keys, requests or MB.
send_listing() { send_request "$1" '?list-type=2' && echo "$LISTING_KEY_COUNT"; }
send_abandoned_listing() { send_request "$1" '?list-type=2' --max-time 0.003 || true && echo 1; }
send_scan_upload() { send_request "$1" "/~scan-${1//[^0-9]/}" --upload-file "$work_directory/scan" && echo "$SCAN_MB"; }
send_scan_download() { send_request "$1" '/~scan' && echo "$SCAN_MB"; }
send_mass_delete() {
  local document
  document="<Delete>$(seq --format "<Object><Key>~deleted/$EPOCHREALTIME/%g</Key></Object>" "$DELETE_KEY_COUNT")</Delete>"
  send_request "$1" '?delete=' --data-binary "$document" \
    --header "Content-MD5: $(printf %s "$document" | openssl md5 -binary | base64)" && echo "$DELETE_KEY_COUNT"
}

# Sets window_start. The load reports whole seconds, so this waits for the next one unless one has just begun.
begin_window() {
  window_start=$(((${EPOCHREALTIME/[.,]/} + 850000) / 1000000))
  sleep_until "$window_start"
}

# Usage: end_window KIND AMOUNT [END_TIME]. AMOUNT is the work since window_start.
end_window() {
  is_generator || return 0
  echo "$1 $((healthy_start - load_start)) $((window_start - load_start)) $((${3:-$EPOCHSECONDS} - load_start))" \
    "$(calculate %.0f "($2) / ($EPOCHREALTIME - $window_start)")" >>"$work_directory/windows"
}

run_healthy_window() {
  begin_window
  healthy_start=$window_start
  sleep_until $((window_start + WINDOW_SECONDS))
}

# Usage: run_client_window KIND. One client on each node repeats its step. Sets amount.
run_client_window() {
  local endpoint
  begin_window
  amount=$(for endpoint in ${PLENUM_ENDPOINTS//,/ }; do
    {
      taskset --cpu-list --pid "$WORK_CPUS" "$BASHPID" >/dev/null
      chrt --idle --pid 0 "$BASHPID" # The generator may share these CPUs.
      while ((EPOCHSECONDS < window_start + WINDOW_SECONDS)); do "send_$1" "$endpoint" || true; done
    } &
  done | awk '{ sum += $1 } END { print sum + 0 }')
  end_window "$1" "$amount" $((window_start + WINDOW_SECONDS))
}

# Usage: run_writers [flags of plenum bench]. The last node may be down.
run_writers() {
  is_generator || return 0
  taskset -c "$WORK_CPUS" "$GENERATOR" bench --endpoints "${PLENUM_ENDPOINTS%,*}" --bucket other-work --warmup 0s "$@" \
    >>"$output_directory/writers.log" 2>&1
}

# Usage: restart_cluster SCRUB_BYTES_PER_SECOND. Only a start begins or resumes a scrub.
restart_cluster() {
  local node_index
  wait_for_hosts
  for ((node_index = 0; node_index < CLUSTER_SIZE; node_index++)); do
    kill_node "$node_index"
    set_key "$node_index" scrub_bytes_per_second "'$1'"
  done
  wait_for_hosts
  start_nodes "$CLUSTER_SIZE"
  sleep 2
}

has_no_tombstones() { (($(get_metric 0 tombstones) + $(get_metric "$LAST_NODE" tombstones) == 0)); }

is_serving() { (($(get_metric "$1" ready))); }

has_caught_up() { (($(get_metric 0 objects) <= $(get_metric "$LAST_NODE" objects))) && is_ready "$LAST_NODE"; }

get_relocated_bytes() { get_metric 0 store_relocated_bytes_total; }

# Each of these measures one pair of windows.
run_control_round() {
  run_healthy_window
  begin_window
  sleep_until $((window_start + WINDOW_SECONDS))
  end_window control 0
}

run_mass_delete_round() {
  run_healthy_window
  run_client_window mass_delete
  begin_window
  sleep 1
  wait_until has_no_tombstones
  end_window collection "$amount" $((EPOCHSECONDS + 1))
}

# Overwrites leave the log's newest segments mostly dead. The window has the seconds in which node 0 then moves bodies.
run_compaction_round() {
  local first before now earliest_start deadline
  run_healthy_window
  run_writers --mix overwrite=4,put=1 --keys 100 --skew 0 --sizes 16KiB --connections 128 --duration "${WRITE_SECONDS:-3}s"
  first=$(get_relocated_bytes) earliest_start=$((EPOCHSECONDS + 1)) deadline=$((SECONDS + COMPACTION_TIMEOUT_SECONDS))
  while ((SECONDS < deadline && $(get_relocated_bytes) == first)); do sleep "$POLL_SECONDS"; done
  window_start=$((EPOCHSECONDS > earliest_start ? EPOCHSECONDS : earliest_start)) before=$first
  sleep_until $((window_start + 1))
  while now=$(get_relocated_bytes) && ((now > before)); do before=$now && sleep 0.5; done
  end_window compaction "($now - $first) / 1e6"
}

run_scrub_round() {
  restart_cluster 1KiB
  run_healthy_window
  restart_cluster 50MB
  begin_window
  amount=$(get_metric 0 scrub_bytes_total)
  sleep_until $((window_start + WINDOW_SECONDS))
  end_window scrub "($(get_metric 0 scrub_bytes_total) - $amount) / 1e6"
}

run_catch_up_round() {
  run_healthy_window
  wait_for_hosts
  kill_node "$LAST_NODE"
  if [[ -n ${OUTAGE_SECONDS:-} ]]; then sleep "$OUTAGE_SECONDS"; else run_writers --mix put --sizes 16 --duration 3s; fi
  wait_for_hosts
  start_node "$LAST_NODE"
  is_generator || return 0
  wait_until is_serving "$LAST_NODE"
  sleep 0.3 # The viewers connect.
  begin_window
  amount=$(get_metric "$LAST_NODE" repair_pulled_records_total)
  sleep 1
  wait_until has_caught_up
  end_window catch_up "$(get_metric "$LAST_NODE" repair_pulled_records_total) - $amount"
  sleep 1
}

run_round() {
  is_generator || [[ $1 == scrub || $1 == catch_up ]] || return 0 # Only these two stop nodes.
  if declare -F "run_$1_round" >/dev/null; then
    "run_$1_round"
  else
    run_healthy_window
    run_client_window "$1"
  fi
}

# Usage: start_load NAME [flags of plenum bench]. Starts a cluster and its load, and returns after the warm-up.
start_load() {
  local node_index
  create_cluster "$CLUSTER_SIZE"
  for ((node_index = 0; node_index < CLUSTER_SIZE; node_index++)); do
    sed -i "/^\[repair\]/a tombstone_grace = '1s'\nscrub_bytes_per_second = '1KiB'" "$cluster_directory/node-$node_index/plenum.toml"
  done
  start_nodes "$CLUSTER_SIZE"
  is_generator || return 0
  "${generator[@]}" --lab --prefill-only "${@:2}" 2>>"$output_directory/writers.log"
  [[ $1 != *scan_download* ]] || send_request "${PLENUM_ENDPOINTS%%,*}" '/~scan' --upload-file "$work_directory/scan"
  load_start=$((EPOCHSECONDS + CONNECT_SECONDS + WARMUP_SECONDS))
  "${generator[@]}" --lab --skip-prefill --start-at $((load_start - WARMUP_SECONDS)) --warmup "${WARMUP_SECONDS}s" --duration 1h \
    --output "$output_directory/$1.json" "${@:2}" >"$output_directory/$1.txt" &
  load_pid=$!
  sleep_until "$load_start"
}

# Usage: stop_load NAME. Appends the pairs to windows.txt.
stop_load() {
  local kind healthy_from from to rate
  sleep_until $((EPOCHSECONDS + 1))
  kill "$load_pid"
  wait "$load_pid" || exit_with_error "the load failed; see $output_directory/$1.txt"
  while read -r kind healthy_from from to rate; do
    "$GENERATOR" bench merge "$output_directory/$1.json" --json --from "$from" --to "$to" >"$work_directory/window.json" &
    echo "$kind $from $rate $(get_read_p99 "$output_directory/$1.json" --from "$healthy_from" --to $((healthy_from + WINDOW_SECONDS)))" | tr '\n' ' '
    wait $!
    jq --raw-output '.summary[] | select(.operation == "get") | "\(.p99_ms) \(.worst_second_p99_ms) \([.errors[]?] | add // 0)"' "$work_directory/window.json"
  done <"$work_directory/windows" | tee -a "$output_directory/windows.txt" | print_summary
  rm "$work_directory/windows"
}

# Reads lines of windows.txt.
print_summary() {
  jq --raw-input --null-input --raw-output 'def median: sort | (.[(length - 1) / 2 | floor] + .[length / 2 | floor]) / 2;
    def short: . * 100 | round / 100;
    [inputs | split(" ") | [.[0]] + (.[1:] | map(tonumber))] | group_by(.[0])[] | map(.[4] / .[3]) as $ratios
    | "work=\(.[0][0]) rate=\(map(.[2]) | median | round) healthy_p99_ms=\(map(.[3]) | median | short) p99_ms=\(map(.[4]) | median | short)"
    + " ratio=\($ratios | median | short) min_ratio=\($ratios | min | short) max_ratio=\($ratios | max | short)"
    + " worst_second_p99_ms=\(map(.[5]) | max | short) failed_reads=\(map(.[6]) | add)"'
}

prepare_nodes "$@"
divide_cpus
shift
echo "work second rate healthy_p99_ms p99_ms worst_second_p99_ms failed_reads" >"$output_directory/windows.txt"
head --bytes "${SCAN_MB}MB" /dev/urandom >"$work_directory/scan"
for kind in ${WORK//+/ }; do
  [[ $(type -t "send_$kind" "run_${kind}_round") ]] || exit_with_error "WORK has the unknown kind $kind"
done
for kinds in $WORK; do
  start_load "$kinds" "$@"
  for kind in ${kinds//+/ }; do
    for ((round = 0; round < ROUND_COUNT; round++)); do run_round "$kind"; done
  done
  ! is_generator || stop_load "$kinds"
  [[ $kinds == "${WORK##* }" ]] || wait_for_hosts
done
continue_on_generator
