#!/usr/bin/env bash
# Usage: read_cost.sh OUTPUT_DIRECTORY [flags of plenum bench]
# Measures the servers' CPU time per GB of uniform, verified GETs in a closed loop, for each program.
# All programs of a case run at once, and get the load in short turns, because a virtual machine's speed changes within seconds.
# Needs jq, and nginx for that program. cluster.sh lists more variables.
#
#   PROGRAMS      Plenum binaries (default: built from this checkout), and "nginx", which serves files with sendfile
#   CASES         default: all of
#                   tile-cache  500 tiles, which fit the tile cache
#                   page-cache  KEY_COUNT tiles on tmpfs
#                   cold        KEY_COUNT tiles under DISK_DIRECTORY, which are evicted from the page cache continuously
#                   small       objects of 4 KiB
#                   tls, http2  page-cache with TLS, over HTTP/1.1 and HTTP/2
#                   http2-small small over HTTP/2
#   KEY_COUNT     default 3000, which is 1 GB for each node
#   ROUND_COUNT   turns of one second for each program (default 10)
#   PROBE_COMMAND shell command that starts with a program's last turn, such as a profiler. It gets SERVER_PIDS and RUN_NAME.
set -euo pipefail
source "$(dirname "$0")/cluster.sh"
source "$(dirname "$0")/nodes.sh"

# Usage: start_nginx CASE
start_nginx() {
  local listen=127.0.0.1:$BASE_PORT
  [[ $PLENUM_ENDPOINTS != https:* ]] || listen+=" ssl"
  [[ $1 != http2* ]] || listen+=" http2"
  cat >"$cluster_directory/nginx.conf" <<CONFIG
daemon off; user $(id -un); worker_processes $(taskset -c "$SERVER_CPUS" nproc); pid nginx.pid; events { worker_connections 4096; }
http {
  access_log off; sendfile on; tcp_nopush on; keepalive_requests 100000000; open_file_cache max=500;
  ${AWS_CA_BUNDLE:+ssl_certificate $AWS_CA_BUNDLE; ssl_certificate_key $work_directory/key.pem;}
  ssl_protocols TLSv1.3; ssl_conf_command Ciphersuites TLS_AES_128_GCM_SHA256;
  client_max_body_size 0; client_body_temp_path uploads; root files;
  server {
    listen $listen reuseport;
    location / { dav_methods PUT; create_full_put_path on; }
    location ~ ^/[^/]*/?$ { return 200; }
  }
}
CONFIG
  taskset -c "$SERVER_CPUS" nginx -e stderr -p "$cluster_directory" -c nginx.conf 2>>"$output_directory/nginx.log" &
  node_pids=($!) PLENUM_ENDPOINTS=${PLENUM_ENDPOINTS%%,*}
  wait_until curl --silent --insecure --fail --noproxy '*' --output /dev/null "$PLENUM_ENDPOINTS/"
}

evict_continuously() { while sleep 0.25; do evict_files "$disk_directory"; done; }

# Usage: start_program PROGRAM CASE DIRECTORY. Writes DIRECTORY/env for run_generator, and adds to server_pids.
start_program() {
  local pids
  cluster_directory=$3 PLENUM=$1 node_pids=() BASE_PORT=$((BASE_PORT + 300))
  [[ $1 != nginx ]] || PLENUM=$GENERATOR
  create_cluster "$CLUSTER_SIZE"
  [[ $2 != @(tls|http2*) ]] || enable_tls "$CLUSTER_SIZE"
  if [[ $1 == nginx ]]; then start_nginx "$2"; else start_nodes "$CLUSTER_SIZE"; fi
  pids=$( (printf '%s\n' "${node_pids[@]}"; pgrep --parent "${node_pids[0]}" || true) | paste -s -d ,)
  [[ -z ${AWS_CA_BUNDLE:-} ]] || cp "$AWS_CA_BUNDLE" "$3"
  echo "export PLENUM_ENDPOINTS=$PLENUM_ENDPOINTS SERVER_PIDS=$pids AWS_CA_BUNDLE=${AWS_CA_BUNDLE:+$3/certificate.pem}" >>"$3/env"
  server_pids+=("${node_pids[@]}")
  run_generator "$3" --prefill-only --connections 14
}

# Usage: run_generator DIRECTORY [FLAG]...
run_generator() (
  # shellcheck source=/dev/null
  source "$1/env"
  [[ -z ${RUN_NAME:-} ]] || env --chdir "$output_directory" bash -c "${PROBE_COMMAND:-}" &
  "${generator[@]}" --mix get --skew 0 --skip-etags --connections 112 --server-pids "$SERVER_PIDS" "${flags[@]}" "${@:2}" \
    >/dev/null 2>>"$output_directory/generator.log"
  wait
)

# Usage: measure_case CASE [FLAG]...
measure_case() {
  local flags=(--sizes lab --keys "${KEY_COUNT:-3000}") parent=$work_directory server_pids=() BASE_PORT=$BASE_PORT program round name
  case $1 in
    tile-cache) flags=(--sizes lab --keys 500) ;;
    page-cache | tls) ;;
    cold) parent=$disk_directory ;;
    small) flags=(--sizes 4KiB --keys 3000) ;;
    http2) flags+=(--http2) ;;
    http2-small) flags=(--sizes 4KiB --keys 3000 --http2) ;;
    *) exit_with_error "CASES has the unknown case $1" ;;
  esac
  for program in $PROGRAMS; do start_program "$program" "$1" "$parent/clusters/${program##*/}"; done
  if [[ $1 == cold ]]; then
    evict_continuously &
    server_pids+=($!)
  fi
  for ((round = 0; round <= ${ROUND_COUNT:=10}; round++)); do
    for program in $PROGRAMS; do
      name=${program##*/}-$1
      # Round 0 fills the caches.
      RUN_NAME=$( ((round < ROUND_COUNT)) || echo "$name") run_generator "$parent/clusters/${program##*/}" --skip-prefill \
        --warmup "$( ((round > 0)) && echo 200ms || echo 2s)" --duration 1s --output "$output_directory/$name.$round.json" "${@:2}"
    done
  done
  for program in $PROGRAMS; do
    name=${program##*/}-$1
    echo "case=$1 program=${program##*/} $(seq -f "$output_directory/$name.%g.json" "$ROUND_COUNT" | xargs jq --slurp --raw-output '
      def median: sort | (.[length / 2 | floor] + .[(length - 1) / 2 | floor]) / 2;
      map(.summary[-1] + {time: .server_us_per_request}) | map(.time * .rate / .megabytes_per_second) as $costs
      | "core_seconds_per_gb=\($costs | median | round / 1000) range=\($costs | min | round / 1000)-\($costs | max | round / 1000)"
      + " cpu_us_per_get=\(map(.time) | median | round) rate=\(map(.rate) | median | round) errors=\([.[].errors[]?] | add // 0)"')"
  done
  kill "${server_pids[@]}"
  wait
  node_pids=()
  rm -rf "$parent/clusters"
}

prepare_nodes "$@"
create_disk_directory
divide_cpus
: "${PROGRAMS:=$PLENUM}"
for case_name in ${CASES:-tile-cache page-cache cold small tls http2 http2-small}; do
  unset AWS_CA_BUNDLE
  measure_case "$case_name" "${@:2}"
done
