#!/usr/bin/env bash
# Usage: gateway_operations.sh OUTPUT_DIRECTORY
# Prints the median time of each operation of one client, directly and through a gateway. Needs curl and jq.
# cluster.sh lists more variables.
#
#   CASES        OPERATION:SIZE of plenum bench, separated by spaces
#   RUN_SECONDS  length of each of their measurements (default 0.5)
set -euo pipefail
: "${CLUSTER_SIZE:=3}"
source "$(dirname "$0")/cluster.sh"
source "$(dirname "$0")/nodes.sh"
source "$(dirname "$0")/front_ends.sh"
: "${CASES:=$(echo {get,put,copy}:{100,90KB,700KB,6MB,70MB} range:70MB \
  {head,not-found,put-if-absent,delete,delete-objects,list,list-one,list-delimiter,multipart}:100)}"
address=127.0.0.1:$((BASE_PORT + 90))

# Usage: time_case ENDPOINT OPERATION SIZE. Prints milliseconds.
time_case() {
  local report=$output_directory/$2-$3-${1##*:}.json key_count=1500 operation=$2
  [[ $2 != put ]] || operation=overwrite # This bounds the data.
  [[ $3 == 100 ]] || key_count=2
  "${generator[@]}" --endpoints "$1" --mix "$2" --sizes "$3" --keys "$key_count" --skip-etags --prefill-only --connections 16 2>/dev/null
  "${generator[@]}" --endpoints "$1" --mix "$operation" --sizes "$3" --keys "$key_count" --skip-etags --skip-prefill --connections 1 \
    --warmup 0.2s --duration "${RUN_SECONDS:-0.5}s" --output "$report" >/dev/null 2>>"$output_directory/generator.log"
  get_figure "$report" total p50_ms
}

# Usage: time_request ENDPOINT METHOD TARGET [BODY]. Prints milliseconds. Each [1-41] in TARGET takes those values in turn.
time_request() {
  local url=$1/$3
  [[ $url == *\[* ]] || url+="#[1-41]"
  curl --silent --fail --noproxy '*' --aws-sigv4 aws:amz:us-east-1:s3 --user "$AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY" --request "$2" \
    --header "x-amz-content-sha256: UNSIGNED-PAYLOAD" --header "Content-MD5: $(printf %s "${4:-}" | openssl md5 -binary | base64)" \
    ${4:+--data-binary "$4"} --write-out '%{stderr}%{time_total} %{http_code}\n' "$url" 2>&1 >/dev/null |
    sort -n | awk 'NR == 21 { print $2 < 300 ? $1 * 1000 : "status-" $2 }'
}

# Prints METHOD TARGET [BODY] of the other operations.
list_requests() {
  local subresource
  echo "PUT other-[1-41]"
  echo "PUT other-1/key text"
  echo "PUT other-1/key?tagging= <Tagging><TagSet><Tag><Key>a</Key><Value>b</Value></Tag></TagSet></Tagging>"
  echo "PUT other-1?cors= <CORSConfiguration><CORSRule><AllowedOrigin>*</AllowedOrigin><AllowedMethod>GET</AllowedMethod></CORSRule></CORSConfiguration>"
  echo "PUT other-1?lifecycle= <LifecycleConfiguration><Rule><Filter/><Status>Enabled</Status><Expiration><Days>9</Days></Expiration></Rule></LifecycleConfiguration>"
  echo "POST other-2/key?uploads="
  for subresource in "" other-1/key\?{tagging,acl}= other-1\?{cors,lifecycle,acl,location,versioning}= other-2\?uploads= other-1\?versions=; do
    echo "GET $subresource"
  done
  for subresource in other-1/key\?tagging= other-1\?{cors,lifecycle}= other-1/key "other-[1-41]"; do echo "DELETE $subresource"; done
}

prepare_nodes "$@"
create_cluster "$CLUSTER_SIZE"
divide_cpus
start_nodes "$CLUSTER_SIZE"
start_gateway "$PLENUM" --drain-delay 0s 2>"$output_directory/gateway.log" &
wait_until curl --silent --fail --noproxy '*' --max-time 1 --output /dev/null "http://$address/-/ready"
for endpoint in "${PLENUM_ENDPOINTS%%,*}" "http://$address"; do
  list_requests | while read -r method target body; do
    echo "$method:/$target $(time_request "$endpoint" "$method" "$target" "$body")"
  done >"$output_directory/requests-${endpoint##*:}.txt"
done
paste "$output_directory"/requests-{"$BASE_PORT","${address##*:}"}.txt | awk '{ print "case=" $1, "direct_ms=" $2, "gateway_ms=" $4 }'
for case in $CASES; do
  echo "case=$case direct_ms=$(time_case "${PLENUM_ENDPOINTS%%,*}" "${case%:*}" "${case#*:}")" \
    "gateway_ms=$(time_case "http://$address" "${case%:*}" "${case#*:}")"
done
