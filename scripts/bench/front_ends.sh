# shellcheck shell=bash
# Sourced after nodes.sh. Each function replaces its shell by a front end of the cluster that listens on $address.

: "${THREAD_COUNT:=$(taskset -c "$SERVER_CPUS" nproc)}"

start_nginx() {
  cat >"$work_directory/nginx.conf" <<CONFIG
daemon off; worker_processes $THREAD_COUNT; pid $work_directory/nginx.pid; events { worker_connections 16384; }
http {
  access_log off; keepalive_requests 100000000;
  upstream nodes { hash \$uri consistent; $(sed -E 's|http://([^,]*),?|server \1; |g' <<<"$PLENUM_ENDPOINTS") keepalive 512; keepalive_requests 100000000; }
  server {
    listen $address reuseport;
    location / {
      proxy_pass http://nodes; proxy_http_version 1.1; proxy_set_header Connection ""; proxy_set_header Host \$http_host;
      proxy_buffering off; proxy_buffer_size 256k; proxy_buffers 4 256k;
    }
  }
}
CONFIG
  exec taskset -c "$SERVER_CPUS" nginx -e stderr -c "$work_directory/nginx.conf"
}

start_haproxy() {
  local index
  for ((index = 0; index < CLUSTER_SIZE; index++)); do export "PLENUM_NODE_$index=127.0.0.1:$((BASE_PORT + index))"; done
  printf 'global\n  nbthread %d\n' "$THREAD_COUNT" >"$work_directory/threads.cfg"
  PLENUM_BIND=$address PLENUM_USER=$(id -un) PLENUM_GROUP=$(id -gn) \
    exec taskset -c "$SERVER_CPUS" haproxy -db -f "$work_directory/threads.cfg" -f "$(dirname "$0")/../../test/harness/testdata/haproxy.cfg"
}

# Usage: start_gateway [BINARY [FLAG]...]
start_gateway() { GOMAXPROCS=$THREAD_COUNT exec taskset -c "$SERVER_CPUS" "${1:-$PLENUM}" gateway --listen "$address" --nodes "$PLENUM_ENDPOINTS" "${@:2}"; }
