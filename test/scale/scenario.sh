#!/usr/bin/env bash
# One host's part of a scenario. All hosts run it with the same arguments, apart
# from ROLE and INDEX, and the start time synchronizes them. See README.md.
#
#   scenario.sh ROLE INDEX DIRECTORY OUTPUT_PREFIX START_TIME SCENARIO [flags of plenum bench]
#
# ROLE is server or generator. DIRECTORY has a server's plenum.toml, or a
# generator's env file. Results go to files that start with OUTPUT_PREFIX.
set -euo pipefail

(($# >= 6)) || { sed -n '5s/^# */usage: /p' "$0" >&2 && exit 2; }
readonly role=$1 index=$2 directory=$3 output_prefix=$4 start_time=$5 scenario=$6
shift 6
readonly object_count=${SCALE_OBJECTS:-180000000} generator_count=${SCALE_GENERATORS:-1}
readonly phase_seconds=${SCALE_PHASE_SECONDS:-30} warmup_seconds=${SCALE_WARMUP_SECONDS:-10}
# The victim is the server that fails, lags or diverges.
readonly victim=6
# These follow from history.go.
readonly cycle_count=$((object_count / 180 / 8 * 8))
readonly tiny_flags=(--prefix tiny/ --sizes 16 --keys $((cycle_count * 177)))
readonly tile_flags=(--prefix tiles/ --sizes 512-1536 --keys $((cycle_count * 3)))

run_step() { "$(dirname "$0")/host.sh" "$directory" "$@"; }
get_phase_start() { echo $((start_time + warmup_seconds + $1 * phase_seconds)); }
is_victim() { ((index == victim)); }

wait_for_phase() {
  local -r phase_start=$(get_phase_start "$1")
  while ((EPOCHSECONDS < phase_start)); do sleep 0.02; done
}

# Phases: healthy, killed, restarted, paused, resumed, three killed, three restarted.
inject_failures() {
  if is_victim; then
    wait_for_phase 1 && run_step stop KILL
    wait_for_phase 2 && run_step restart
    wait_for_phase 3 && run_step signal STOP
    wait_for_phase 4 && run_step signal CONT
  fi
  if ((index > victim - 3)); then
    wait_for_phase 5 && run_step stop KILL
    wait_for_phase 6 && run_step restart
  fi
}

# Phase 0 is healthy, and each later one starts with 30 new divergent keys.
plant_divergence() {
  local phase flags=(--objects "$object_count")
  ! is_victim || flags+=(--victim)
  for phase in 1 2 3; do
    run_step plant "${flags[@]}" --round "$(get_phase_start $phase)" --start-at "$(get_phase_start $phase)"
  done
}

phase_count=1 action=true data_flags=("${tiny_flags[@]}")
case $scenario in
  tiny) ;;
  tiles) data_flags=("${tile_flags[@]}") ;;
  failures) phase_count=7 action=inject_failures ;;
  divergence) phase_count=4 action=plant_divergence ;;
  catch-up) phase_count=${SCALE_CATCH_UP_PHASES:-40} ;;
  *) echo "unknown scenario: $scenario" >&2 && exit 2 ;;
esac

if [[ $role == server ]]; then
  # Before a catch-up the victim is stopped, with a lagging or an empty disk.
  if [[ $scenario == catch-up ]] && is_victim; then
    run_step start
    echo "started_at=$EPOCHREALTIME"
  fi
  wait_for_phase 0
  run_step watch 1 "$(get_phase_start "$phase_count")" >"$output_prefix.samples" &
  $action
  wait
else
  source "$directory/env"
  for endpoint in ${PLENUM_ENDPOINTS//,/ }; do
    for _ in {1..6000}; do curl --silent --max-time 5 --output /dev/null "$endpoint/-/ready" && break || sleep 0.1; done
  done
  # A single generator may start late, which plenum bench --start-at refuses.
  start_flags=(--start-at "$start_time")
  if ((generator_count == 1)); then
    start_flags=()
    while ((EPOCHSECONDS < start_time)); do sleep 0.02; done
  fi
  plenum bench --lab --skip-prefill "${data_flags[@]}" --generator-count "$generator_count" --generator-index "$index" \
    "${start_flags[@]}" --warmup "${warmup_seconds}s" --duration "$((phase_count * phase_seconds))s" \
    --output "$output_prefix.json" "$@"
fi
