#!/usr/bin/env bash
# Removes each safeguard in turn from a copy of its source file, and requires that
# the interleaving tests or the simulation then fail. The checkout is not changed.
#
# Usage: scripts/check-safeguards.sh [SAFEGUARD...]
# SEEDS sets the number of simulation seeds for each safeguard (default 60).
set -euo pipefail
cd "$(dirname "$0")/.."

selected=("$@")
checked_count=0
exit_code=0
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT

# run_suites [GO_TEST_FLAG...] writes the output of each suite to work_directory.
run_suites() {
	go test "$@" ./test/interleaving >"$work_directory/interleaving" 2>&1 || true
	go test "$@" ./test/simulation -run Seeds -seeds "${SEEDS:-60}" >"$work_directory/simulation" 2>&1 || true
}

report_problem() {
	echo "  PROBLEM: $1"
	exit_code=1
}

# check_safeguard NAME FILE OLD NEW runs the suites with the text OLD, which must
# occur exactly once in FILE, replaced by NEW.
check_safeguard() {
	local name=$1 file=$2 old=$3 new=$4 source failed_tests failed_seeds
	if ((${#selected[@]} > 0)) && [[ " ${selected[*]} " != *" $name "* ]]; then
		return
	fi
	checked_count=$((checked_count + 1))
	echo "$name"
	source=$(<"$file")
	if [[ $source != *"$old"* || $source == *"$old"*"$old"* ]]; then
		report_problem "expected exactly one occurrence in $file of: $old"
		return
	fi
	printf '%s\n' "${source%%"$old"*}$new${source#*"$old"}" >"$work_directory/patched.go"
	printf '{"Replace": {"%s": "%s"}}\n' "$file" "$work_directory/patched.go" >"$work_directory/overlay.json"
	if ! go build -overlay "$work_directory/overlay.json" "./$(dirname "$file")"; then
		report_problem "the patched $file does not compile"
		return
	fi
	run_suites -overlay "$work_directory/overlay.json" -vet off
	failed_tests=$(sed -n 's/^--- FAIL: \(Test[A-Za-z]*\) .*/    \1/p' "$work_directory/interleaving")
	failed_seeds=$(sed -n 's|^ *--- FAIL: TestSeeds/\([0-9]*\) .*|\1|p' "$work_directory/simulation" | sort -n | xargs)
	echo "  failed interleaving tests: $(wc -w <<<"$failed_tests")${failed_tests:+$'\n'$failed_tests}"
	echo "  failed seeds: $(wc -w <<<"$failed_seeds") of ${SEEDS:-60}${failed_seeds:+ ($failed_seeds)}"
	if [[ -z $failed_tests$failed_seeds ]]; then
		report_problem "no test failed"
	fi
}

run_suites
for suite in interleaving simulation; do
	if ! grep -q '^ok' "$work_directory/$suite"; then
		cat "$work_directory/$suite"
		echo "test/$suite fails with every safeguard in place" >&2
		exit 1
	fi
done

check_safeguard version-query internal/quorum/write.go \
	'c.clock.stamp(w.floor)' 'c.clock.stamp(0)'
check_safeguard write-back internal/quorum/read.go \
	'return c.writeBackAll(ctx, unsettled)' 'return nil'
check_safeguard fsync internal/store/commit.go \
	'c.file.SyncData()' 'error(nil)'
check_safeguard epoch-check internal/store/apply.go \
	'origin.Epoch.Less(minimum)' 'false'
check_safeguard recovery-gate internal/repair/recovery.go \
	'return voterCount >= c.cluster.Cover() ||' 'return voterCount >= 0 ||'
check_safeguard stale-drop internal/repair/stale.go \
	'r.local.Drop(unheld)' 'r.local.Drop(nil)'
check_safeguard witness internal/store/membership.go \
	'm.voting, m.reason = reason == "", reason' 'm.voting, m.reason = reason == "" || position.commit > 0, reason'
check_safeguard incarnation-check internal/quorum/poll.go \
	'.Incarnation >= p.incarnations[voter]' '.Incarnation >= 0'
check_safeguard clock-floor internal/quorum/round.go \
	'r.replies[member].ClockFloor' '0*r.replies[member].ClockFloor'
check_safeguard purge-check internal/quorum/writeback.go \
	'if value.mayBePurged {' 'if false {'
check_safeguard ascending-pass internal/repair/recovery.go \
	'certifying: true' 'certifying: false'
check_safeguard suspect-mark internal/repair/session.go \
	'r.local.MarkSuspect(writes)' 'nil'
check_safeguard bucket-guard internal/store/apply.go \
	'guard.Version.Less(held)' 'false'

if ((checked_count < ${#selected[@]})); then
	echo "unknown safeguard among: ${selected[*]}" >&2
	exit 2
fi
exit "$exit_code"
