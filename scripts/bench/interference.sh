#!/usr/bin/env bash
# Usage: interference.sh OUTPUT_DIRECTORY [flags of plenum bench, such as --scale 0.5]
# Runs the lab load against a temporary local cluster, alternately alone and beside other work that goes as fast as the
# cluster lets it. Prints, for each kind of work, its rate and the GET p99 with and without it. Also writes
# interference.json, interference.svg, events.txt and phases.txt. cluster.sh and timeline.sh list more environment variables.
#
#   WORK         any of: nothing listing mass_delete scan_upload scan_download (default: all)
#   ROUND_COUNT  measurements of each (default 3)
#   WORK_CPUS    taskset list for the clients of that work (default: GENERATOR_CPUS)
set -euo pipefail
source "$(dirname "$0")/cluster.sh"
source "$(dirname "$0")/timeline.sh"
: "${WORK:=nothing listing mass_delete scan_upload scan_download}" "${ROUND_COUNT:=3}" "${WORK_CPUS:=$GENERATOR_CPUS}"

readonly SCAN_MB=64 DELETE_KEY_COUNT=1000 LISTING_KEY_COUNT=1000 BUCKET=plenum-bench
# The time from a delete to the end of its collection.
readonly COLLECTION_SECONDS=15

# Usage: send_request ENDPOINT PATH [flags of curl]
send_request() {
  curl --silent --show-error --fail --output /dev/null --aws-sigv4 aws:amz:us-east-1:s3 \
    --user "$AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY" --header 'x-amz-content-sha256: UNSIGNED-PAYLOAD' "${@:3}" "$1/$BUCKET$2"
}

# Each of these takes an endpoint, does one step, and prints its size in keys or MB.
run_nothing() { sleep 0.1 && echo 0; }
run_listing() { send_request "$1" '?list-type=2' && echo "$LISTING_KEY_COUNT"; }
run_scan_upload() { send_request "$1" "/~scan-${1##*:}" --upload-file "$work_directory/scan" && echo "$SCAN_MB"; }
run_scan_download() { send_request "$1" '/~scan' && echo "$SCAN_MB"; }
run_mass_delete() {
  local document
  document="<Delete>$(seq --format "<Object><Key>~deleted/$EPOCHREALTIME/%g</Key></Object>" "$DELETE_KEY_COUNT")</Delete>"
  send_request "$1" '?delete=' --data-binary "$document" \
    --header "Content-MD5: $(printf %s "$document" | openssl md5 -binary | base64)" && echo "$DELETE_KEY_COUNT"
}

# Usage: start_work NAME. One client on each node works for two phases, and logs "TIME SIZE" for each step.
start_work() {
  local endpoint end_time=$((EPOCHSECONDS + 2 * PHASE_SECONDS))
  for endpoint in ${PLENUM_ENDPOINTS//,/ }; do
    {
      taskset --cpu-list --pid "$WORK_CPUS" "$BASHPID" >/dev/null
      while ((EPOCHSECONDS < end_time)); do
        size=$("run_$1" "$endpoint") && echo "$EPOCHREALTIME $size"
      done
    } >>"$output_directory/steps.txt" &
  done
}

# The first phase of the work lets the scheduler find its speed, and the second is measured.
plan_phases() {
  local round name seconds
  for ((round = 0; round < ROUND_COUNT; round++)); do
    for name in $WORK; do
      PHASES+=("healthy:true" "start:start_work $name" "$name:true" "end:true")
      for ((seconds = PHASE_SECONDS; seconds < COLLECTION_SECONDS; seconds += PHASE_SECONDS)); do
        [[ $name != mass_delete ]] || PHASES+=("collection:true")
      done
    done
  done
}

# Usage: get_phase_p99 PHASE_INDEX
get_phase_p99() {
  get_read_p99 "$output_directory/interference.json" --from $(($1 * PHASE_SECONDS)) --to $((($1 + 1) * PHASE_SECONDS))
}

print_ratios() {
  local phase_index=0 start_time name healthy_p99
  while read -r start_time name; do
    case $name in
    healthy) healthy_p99=$(get_phase_p99 "$phase_index") ;;
    start | end | collection) ;;
    *)
      awk -v name="$name" -v start="$start_time" -v seconds="$PHASE_SECONDS" -v healthy="$healthy_p99" \
        -v loaded="$(get_phase_p99 "$phase_index")" '$1 >= start && $1 < start + seconds { sum += $2 }
        END { printf "work=%s rate=%d healthy_p99=%s p99=%s ratio=%.2f\n", name, sum / seconds, healthy, loaded, loaded / healthy }' \
        "$output_directory/steps.txt"
      ;;
    esac
    phase_index=$((phase_index + 1))
  done <"$output_directory/events.txt"
}

create_output_directory "$@"
shift
: >"$output_directory/steps.txt"
start_cluster
head --bytes "${SCAN_MB}MB" /dev/urandom >"$work_directory/scan"
send_request "${PLENUM_ENDPOINTS%%,*}" '' --request PUT
send_request "${PLENUM_ENDPOINTS%%,*}" '/~scan' --upload-file "$work_directory/scan"
PHASES=()
plan_phases
run_timeline interference "Lab load beside other work" "" "$@" >/dev/null
print_ratios
