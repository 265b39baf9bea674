#!/usr/bin/env bash
# Runs the whole scale test on seven servers and any number of generators. See README.md.
#
#   run.sh OUTPUT_DIRECTORY HOST_DIRECTORY SERVER[:PORT],... GENERATOR,...
#
# Hosts are reached with ssh, except for 127.0.0.1. HOST_DIRECTORY must not exist
# on them. It is kept, but the nodes are stopped at the end. The programs are
# built into OUTPUT_DIRECTORY/bin unless they are there already.
set -euo pipefail

(($# == 4)) || { sed -n '4s/^# */usage: /p' "$0" >&2 && exit 2; }
readonly output_directory=$1 host_directory=$2
IFS=, read -ra servers <<<"$3"
IFS=, read -ra generators <<<"$4"
((${#servers[@]} == 7)) || { echo "expected 7 servers, got ${#servers[@]}" >&2 && exit 2; }
export SCALE_OBJECTS=${SCALE_OBJECTS:-180000000} SCALE_GENERATORS=${#generators[@]}
readonly load=${SCALE_LOAD:-1} start_delay=${SCALE_START_DELAY_SECONDS:-10} victim=6
readonly hosts=("${servers[@]%:*}" "${generators[@]}") server_indexes=(0 1 2 3 4 5 6)
readonly binary_directory=$output_directory/bin

get_directory() { echo "$host_directory/host-$1"; }

# run_on INDEX COMMAND runs a shell command in the directory of hosts[INDEX].
run_on() {
  local -r directory=$(printf %q "$(get_directory "$1")")
  local -r command="$(declare -p "${!SCALE_@}"); set -e; mkdir -p $directory; cd $directory; PATH=\$PWD/bin:\$PATH; $2"
  if [[ ${hosts[$1]} == 127.0.0.1 ]]; then bash -c "$command"; else ssh "${hosts[$1]}" "bash -c $(printf %q "$command")"; fi
}

# run_parallel FUNCTION INDEX... calls FUNCTION INDEX for each, and fails if any call does.
run_parallel() {
  local function=$1 index pid pids=() exit_status=0
  shift
  for index; do
    $function "$index" &
    pids+=($!)
  done
  for pid in "${pids[@]}"; do wait "$pid" || exit_status=$?; done
  return $exit_status
}

run_step() { run_on "$1" "host.sh \"\$PWD\" ${*:2}"; }
start_node() { run_step "$1" start && run_step "$1" wait; }
stop_node() { run_step "$1" stop; }
seed_node() { run_step "$1" seed --objects "$SCALE_OBJECTS" "$( (($1 != victim)) || echo --base-only)"; }
scan_node() { run_step "$1" scan --objects "$SCALE_OBJECTS" >"$output_directory/scan-$1.json"; }

install_host() {
  local files=(-C "$output_directory/cluster" env)
  (($1 >= 7)) || files+=(-C "node-$1" plenum.toml)
  tar -c -C "$output_directory" bin | run_on "$1" "tar -x --keep-old-files"
  tar -c "${files[@]}" | run_on "$1" "tar -x"
}

# Reads name, start_time and arguments of run_scenario.
run_scenario_part() {
  local role="server $1" extension=samples
  (($1 < 7)) || role="generator $(($1 - 7))" extension=json
  run_on "$1" "scenario.sh $role \"\$PWD\" $name $start_time $arguments" >"$output_directory/$name-$1.txt"
  run_on "$1" "cat $name.$extension" >"$output_directory/$name-$1.$extension"
}

# run_scenario NAME SCENARIO [FLAG...] ends when all nodes have equal digests again.
run_scenario() {
  local -r name=$1 arguments="$2 --scale $load ${*:3}" start_time=$((EPOCHSECONDS + start_delay))
  echo "== $name"
  run_parallel run_scenario_part "${!hosts[@]}"
  "$binary_directory/plenum" bench merge "$output_directory/$name"-*.json
  cat "$output_directory/$name-$victim.txt"
  run_step 0 converge
}

[[ $output_directory == /* ]] || { echo "OUTPUT_DIRECTORY $output_directory: expected an absolute path" >&2 && exit 2; }
mkdir -p "$binary_directory"
cd "$(dirname "$0")"
[[ -x $binary_directory/scale ]] || CGO_ENABLED=0 go build -tags testhooks -o "$binary_directory" plenum/cmd/plenum plenum/test/scale
cp host.sh scenario.sh "$binary_directory"
members=()
for index in "${server_indexes[@]}"; do members+=(--node "node-$index=${servers[index]}"); done
"$binary_directory/plenum" init --dir "$output_directory/cluster" "${members[@]}" >/dev/null
run_parallel install_host "${!hosts[@]}"
trap 'for index in "${server_indexes[@]}"; do run_step "$index" stop KILL; done' EXIT

echo "== seed"
run_parallel start_node "${server_indexes[@]}"
run_step 0 converge
run_on 7 "source ./env; plenum bench --prefill-only --keys 1" # Creates the bucket.
run_step 0 converge
run_parallel stop_node "${server_indexes[@]}"
run_parallel seed_node "${server_indexes[@]}"
run_parallel start_node "${server_indexes[@]::victim}"

run_scenario missed-writes catch-up
run_scenario divergence divergence
run_scenario skewed tiny
run_scenario uniform tiny --skew 0
run_scenario tiles tiles
run_scenario listing tiny --mix get=40000,put=4000,list=50,list-one=200,list-delimiter=200
run_step 0 list 200 "'list-type=2&max-keys=1&prefix=deleted%2F'"
run_scenario failures failures
stop_node $victim
run_on $victim "rm -r data"
run_scenario empty-disk catch-up

echo "== scan"
run_parallel stop_node "${server_indexes[@]}"
run_parallel scan_node "${server_indexes[@]}"
sort -u "$output_directory"/scan-*.json | tee "$output_directory/scans.txt"
(($(wc -l <"$output_directory/scans.txt") == 1)) || { echo "the scans differ" >&2 && exit 1; }
