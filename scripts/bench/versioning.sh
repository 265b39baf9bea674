#!/usr/bin/env bash
# Usage: versioning.sh OUTPUT_DIRECTORY unversioned|versioned|undelete
# Measures one bucket on a temporary local cluster, and prints one line. The first two cases have the rates of the same
# requests. The third deletes an acquisition, and brings it back while viewers read. cluster.sh lists more environment variables.
#
#   OBJECT_COUNT  16-byte objects of the acquisition (default 200000, or 1000000 for undelete)
#   DURATION      of each rate (default 5s)
#   VIEWER_RATE   GETs per second during undelete (default 2000)
set -euo pipefail
readonly CASE=${2:?usage: versioning.sh OUTPUT_DIRECTORY unversioned|versioned|undelete} BUCKET=acquisitions
[[ $CASE != undelete ]] || : "${OBJECT_COUNT:=1000000}"
: "${OBJECT_COUNT:=200000}" "${DURATION:=5s}" "${VIEWER_RATE:=2000}"
source "$(dirname "$0")/cluster.sh"

# Usage: send_request QUERY [CURL_ARGUMENT]...
send_request() {
  curl --silent --show-error --fail --aws-sigv4 "aws:amz:$AWS_REGION:s3" --user "$AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY" \
    --header 'x-amz-content-sha256: UNSIGNED-PAYLOAD' "http://127.0.0.1:$BASE_PORT/$BUCKET?$1" "${@:2}"
}

# Usage: measure_rate MIX [FLAG]...
measure_rate() {
  "${generator[@]}" --bucket "$BUCKET" --mix "$1" --warmup 1s --duration "$DURATION" --output "$output_directory/$1.json" "${@:2}" >/dev/null 2>&1
  printf '%s=%.0f ' "$1" "$(get_figure "$output_directory/$1.json" "$1" rate)"
}

# Usage: format_seconds START_TIME
format_seconds() { awk -v start="$1" -v end="$EPOCHREALTIME" 'BEGIN { printf "%.1f", end - start }'; }

# Writes one DeleteObjects request for each page of the acquisition.
write_delete_requests() {
  local keys last_key='' page=0
  while keys=$(send_request "list-type=2&prefix=run%2Fa&start-after=${last_key//\//%2F}" | grep -o '<Key>[^<]*</Key>'); do
    last_key=${keys##*<Key>} last_key=${last_key%</Key>}
    echo "<Delete><Quiet>true</Quiet>$(sed 's|.*|<Object>&</Object>|' <<<"$keys")</Delete>" >"$work_directory/delete-$((page++)).xml"
  done
}

delete_acquisition() {
  local start_time=$EPOCHREALTIME
  export -f send_request
  # shellcheck disable=SC2016
  printf '%s\n' "$work_directory"/delete-*.xml |
    env BUCKET="$BUCKET" BASE_PORT="$BASE_PORT" xargs -P 8 -n 1 bash -c 'send_request delete= --data-binary "@$0" --output /dev/null'
  printf 'delete_seconds=%s ' "$(format_seconds "$start_time")"
}

# Usage: time_listing NAME. Prints the median time of 101 pages that start before the deleted keys.
time_listing() {
  for _ in {1..101}; do
    send_request "list-type=2&prefix=run" --output /dev/null --write-out '%{time_total}\n'
  done | sort -n | awk -v name="$1" 'NR == 51 { printf "%s=%.2f ", name, 1000 * $1 }'
}

has_no_tombstones() { (($(get_metric 0 tombstones) == 0)); }

create_output_directory "$@"
start_cluster
send_request '' --request PUT
if [[ $CASE != unversioned ]]; then
  send_request versioning= --request PUT --data-binary '<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>'
fi
"${generator[@]}" --bucket "$BUCKET" --prefix run/a/ --sizes 16 --keys "$OBJECT_COUNT" --prefill-only 2>/dev/null
"${generator[@]}" --bucket "$BUCKET" --prefix run/b/ --sizes 16 --keys 2000 --prefill-only 2>/dev/null
write_delete_requests
delete_acquisition
time_listing list_over_deleted_ms
wait_until has_no_tombstones
time_listing list_over_collected_ms

if [[ $CASE != undelete ]]; then
  measure_rate get
  measure_rate list --skip-prefill --connections 64
  measure_rate put --sizes 64KiB --keys 1 --connections 128
  measure_rate overwrite --sizes 64KiB --keys 5000 --skew 0 --connections 128
  echo
  exit
fi

viewers=("${generator[@]}" --bucket "$BUCKET" --mix get --rate "$VIEWER_RATE")
"${viewers[@]}" --duration 10s --output "$output_directory/before.json" >/dev/null 2>&1
"${viewers[@]}" --skip-prefill --warmup 0s --duration 1h --output "$output_directory/during.json" >/dev/null 2>&1 &
viewer_pid=$! start_time=$EPOCHREALTIME
taskset -c "$GENERATOR_CPUS" "$PLENUM" undelete "$BUCKET/run/a/" --since 1h --endpoint "http://127.0.0.1:$BASE_PORT" >"$output_directory/undelete.txt" 2>&1
echo "undelete_seconds=$(format_seconds "$start_time") $(grep -o 'back: [0-9]*' "$output_directory/undelete.txt" | sed 's/back: /objects=/')"
kill "$viewer_pid"
wait "$viewer_pid"
for phase in before during; do echo "$phase: $(summarize_report "$output_directory/$phase.json" get)"; done
