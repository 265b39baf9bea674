#!/usr/bin/env bash
# Usage: read_cost.sh OUTPUT_DIRECTORY [flags of plenum bench]
# Measures the servers' CPU time per GB of uniform, verified GETs in a closed loop, with each program in turn.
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
#   RUN_SECONDS   length of each measurement (default 5)
#   REPEAT_COUNT  measurements of each program and case (default 3)
#   PROBE_COMMAND shell command that starts with each measurement, such as a profiler. It gets SERVER_PIDS and RUN_NAME.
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
  ssl_certificate $work_directory/certificate.pem; ssl_certificate_key $work_directory/key.pem;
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

evict_continuously() { while sleep 0.25; do evict_files "$cluster_directory"; done; }

# Usage: measure_case PROGRAM CASE RUN [FLAG]...
measure_case() {
  local name flags=(--sizes lab --keys "${KEY_COUNT:-3000}") warmup=3 pids eviction_pid=
  name=$(basename "$1")-$2-$3 cluster_directory=$work_directory/cluster PLENUM=$1
  case $2 in
    tile-cache) flags=(--sizes lab --keys 500) ;;
    page-cache | tls) ;;
    cold) cluster_directory=$disk_directory/cluster ;;
    small) flags=(--sizes 4KiB --keys 3000) ;;
    http2) flags+=(--http2) ;;
    http2-small) flags=(--sizes 4KiB --keys 3000 --http2) ;;
    *) exit_with_error "CASES has the unknown case $2" ;;
  esac
  flags+=(--mix get --skew 0 --skip-etags)
  [[ $1 != nginx ]] || PLENUM=$GENERATOR
  create_cluster "$CLUSTER_SIZE"
  enable_tls "$([[ $2 == @(tls|http2*) ]] && echo "$CLUSTER_SIZE" || echo 0)"
  [[ $2 == @(tls|http2*) ]] || PLENUM_ENDPOINTS=${PLENUM_ENDPOINTS//https:/http:}
  if [[ $1 == nginx ]]; then start_nginx "$2"; else start_nodes "$CLUSTER_SIZE"; fi
  "${generator[@]}" "${flags[@]}" --prefill-only --connections 14 &>>"$output_directory/generator.log"
  if [[ $2 == cold ]]; then
    evict_files "$cluster_directory"
    evict_continuously &
    eviction_pid=$!
  fi
  pids=$( (printf '%s\n' "${node_pids[@]}"; pgrep --parent "${node_pids[0]}" || true) | paste -s -d ,)
  (sleep "$warmup" && SERVER_PIDS=$pids RUN_NAME=$name env --chdir "$output_directory" bash -c "${PROBE_COMMAND:-}") &
  "${generator[@]}" "${flags[@]}" --skip-prefill --connections 112 --warmup "${warmup}s" --duration "${RUN_SECONDS:-5}s" \
    --server-pids "$pids" --output "$output_directory/$name.json" "${@:4}" >/dev/null 2>>"$output_directory/generator.log"
  wait $!
  echo "case=$2 program=$(basename "$1") $(jq --raw-output '.server_us_per_request as $time | .summary[-1]
    | "core_seconds_per_gb=\($time * .rate / .megabytes_per_second | round / 1000) cpu_us_per_get=\($time * 10 | round / 10)"
    + " rate=\(.rate | round) p99_ms=\(.p99_ms * 10 | round / 10) errors=\(.errors // 0)"' "$output_directory/$name.json")"
  [[ -z $eviction_pid ]] || kill "$eviction_pid"
  if [[ $1 == nginx ]]; then # Its workers would outlive SIGKILL.
    kill "${node_pids[0]}"
    wait "${node_pids[0]}"
  fi
  delete_cluster
}

prepare_nodes "$@"
create_disk_directory
divide_cpus
: "${PROGRAMS:=$PLENUM}"
for ((run = 1; run <= ${REPEAT_COUNT:-3}; run++)); do
  for case_name in ${CASES:-tile-cache page-cache cold small tls http2 http2-small}; do
    for program in $PROGRAMS; do measure_case "$program" "$case_name" "$run" "${@:2}"; done
  done
done
