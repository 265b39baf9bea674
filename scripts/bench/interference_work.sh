# shellcheck shell=bash
# Sourced by interference.sh: the kinds of work. measure_KIND does the work of the window that begins at window_start.
# It prints the rate, and the first and the last second of the window that had the work.
#
#   listing, abandoned_listing, scan_upload, scan_download, mass_delete
#                   One client on each node. The rate is in keys, requests or MB per second.
#   periodic_scans  One upload and one download of 32 MiB begin in each second. MB per second.
#   collection      Of the tombstones that a mass delete has left. Keys per second.
#   compaction      After overwrites, which must fill a segment of 256 MiB. MB per second on one node.
#   scrub           MB per second on one node.
#   catch_up        The last node misses the load's PUTs for OUTAGE_SECONDS (default 40). The rate is that time divided
#                   by the time from its start until it has 99% of them.
#   control         No work.
#
# The metrics on which collection and catch_up rest are up to 2 s late, so their rates are too low.

: "${OUTAGE_SECONDS:=40}"
readonly SCAN_MB=16 BATCH_KEY_COUNT=1000 BUCKET=plenum-bench LAST_NODE=$((CLUSTER_SIZE - 1)) PAUSED_SCRUB_RATE=1KiB
# A limited disk delivers fewer scans in one window, so each is read from it.
readonly SCAN_COUNT=28
# The time that a kind needs before its window.
declare -rA LEAD_SECONDS=([collection]=$WINDOW_SECONDS [compaction]=$WINDOW_SECONDS)

# Usage: send_request INDEX PATH [flags of curl]
send_request() {
  local endpoints
  IFS=, read -ra endpoints <<<"$PLENUM_ENDPOINTS"
  taskset -c "$GENERATOR_CPUS" curl --silent --show-error --fail --output /dev/null --aws-sigv4 aws:amz:us-east-1:s3 \
    --user "$AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY" --header 'x-amz-content-sha256: UNSIGNED-PAYLOAD' "${@:3}" \
    "${endpoints[$1]}/$BUCKET$2" 2>>"$work_log"
}

# Each of these takes a node's index and the number of the step, does one step, and prints its size.
send_listing() { send_request "$1" '?list-type=2' && echo "$BATCH_KEY_COUNT"; }

send_abandoned_listing() { send_request "$1" '?list-type=2' --max-time 0.003 || true && echo 1; }

send_scan_upload() { send_request "$1" "/~upload-$1" --upload-file "$work_directory/scan" && echo "$SCAN_MB"; }

send_scan_download() { send_request "$1" "/~scan-$(((4 * $1 + $2) % SCAN_COUNT))" && echo "$SCAN_MB"; }

send_mass_delete() {
  local document
  document=$(seq --format "<Object><Key>~deleted/$EPOCHREALTIME/%g</Key></Object>" "$BATCH_KEY_COUNT")
  document="<Delete>$document</Delete>"
  send_request "$1" '?delete=' --data-binary "$document" \
    --header "Content-MD5: $(printf %s "$document" | openssl md5 -binary | base64)" && echo "$BATCH_KEY_COUNT"
}

upload_scans() {
  local index
  truncate --size "${SCAN_MB}MB" "$work_directory/scan"
  truncate --size 32MiB "$work_directory/periodic-scan"
  send_request 0 /~periodic --upload-file "$work_directory/periodic-scan"
  [[ $WORK == *scan_download* ]] || return 0
  for ((index = 0; index < SCAN_COUNT; index++)); do
    send_request $((index % CLUSTER_SIZE)) "/~scan-$index" --upload-file "$work_directory/scan"
  done
}

# Prints the sum of the input's lines divided by the time since window_start, and the whole window.
print_rate() {
  local amount
  amount=$(awk '{ sum += $1 } END { print sum + 0 }')
  echo "$(calculate %.1f "$amount / ($EPOCHREALTIME - $window_start)") 0 $WINDOW_SECONDS"
}

# Usage: run_clients KIND END_TIME. Prints the size of each step.
run_clients() {
  local node_index step
  for ((node_index = 0; node_index < CLUSTER_SIZE; node_index++)); do
    for ((step = 0; EPOCHSECONDS < $2; step++)); do "send_$1" "$node_index" "$step" || true; done &
  done
  wait
}

measure_clients() {
  sleep_until_time "$window_start"
  run_clients "$1" $((window_start + WINDOW_SECONDS)) | print_rate
}

measure_listing() { measure_clients listing; }
measure_abandoned_listing() { measure_clients abandoned_listing; }
measure_scan_upload() { measure_clients scan_upload; }
measure_scan_download() { measure_clients scan_download; }
measure_mass_delete() { measure_clients mass_delete; }
measure_control() { echo "0 0 $WINDOW_SECONDS"; }
measure_none() { measure_control; }

measure_periodic_scans() {
  local second
  for ((second = 0; second < WINDOW_SECONDS; second++)); do
    sleep_until_time $((window_start + second))
    send_request $((second % CLUSTER_SIZE)) "/~upload-$second" --upload-file "$work_directory/periodic-scan" &&
      echo 33.55 &
    send_request $(((second + 3) % CLUSTER_SIZE)) /~periodic && echo 33.55 &
  done | print_rate
}

has_no_tombstones() { (($(get_metric 0 tombstones) + $(get_metric "$LAST_NODE" tombstones) == 0)); }

measure_collection() {
  local first_count=0 count=1
  run_clients mass_delete "$window_start" >/dev/null
  # The count falls only in the last step of a collection, so the rate covers all of it, also beyond the window.
  while ((count > 0 && EPOCHSECONDS < window_start + READY_TIMEOUT_SECONDS)); do
    sleep 0.5
    count=$(get_metric 0 tombstones)
    first_count=$((count > first_count ? count : first_count))
  done
  echo "$(calculate %.0f "($first_count - $count) / ($EPOCHREALTIME - $window_start)") 0" \
    "$((EPOCHSECONDS >= window_start + WINDOW_SECONDS ? WINDOW_SECONDS : EPOCHSECONDS + 1 - window_start))"
}

# Usage: measure_counter NAME. The metric counts bytes.
measure_counter() {
  local first_value
  sleep_until_time "$window_start"
  first_value=$(get_metric 0 "$1")
  sleep_until_time $((window_start + WINDOW_SECONDS))
  calculate %f "($(get_metric 0 "$1") - $first_value) / 1e6" | print_rate
}

measure_scrub() { measure_counter scrub_bytes_total; }

measure_compaction() {
  taskset -c "$GENERATOR_CPUS" "$GENERATOR" bench --bucket other-work --warmup 0s --mix overwrite=4,put=1 --keys 100 \
    --skew 0 --sizes 16KiB --connections 128 --duration "$((WINDOW_SECONDS - 1))s" >>"$work_log" 2>&1
  measure_counter store_relocated_bytes_total
}

interrupt_last_node() {
  sleep_until_time $((window_start - OUTAGE_SECONDS))
  kill_node "$LAST_NODE"
  sleep_until_time "$window_start"
  start_node "$LAST_NODE"
}

is_serving() { (($(get_metric "$LAST_NODE" ready))); }

# Prints the time and the records that the last node has pulled. Succeeds once that number has settled.
sample_catch_up() {
  local count
  count=$(get_metric "$LAST_NODE" repair_pulled_records_total)
  echo "$EPOCHREALTIME $count"
  ((100 * count <= 101 * ${settled_count:-0} && count > 0)) || settled_count=$count settled_time=$EPOCHSECONDS
  ((EPOCHSECONDS > settled_time + 4 && $(get_metric 0 objects) <= $(get_metric "$LAST_NODE" objects)))
}

measure_catch_up() {
  local first_second
  wait_until is_serving
  first_second=$((EPOCHSECONDS + 1 - window_start))
  POLL_SECONDS=0.25 READY_TIMEOUT_SECONDS=600 wait_until sample_catch_up >"$output_directory/catch_up.samples"
  awk -v start="$window_start" -v outage="$OUTAGE_SECONDS" -v first="$first_second" '
    { seconds[NR] = $1 - start; counts[NR] = $2 }
    END {
      for (line = 1; counts[line] < 0.99 * counts[NR]; line++);
      printf "%.2f %d %d\n", outage / seconds[line], first, (seconds[line] > first ? seconds[line] : first) + 1
    }' "$output_directory/catch_up.samples"
}
