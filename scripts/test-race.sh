#!/usr/bin/env bash
# Runs the tests of the given packages under the race detector, on all cores.
#
# Usage: scripts/test-race.sh PACKAGE... [-- TEST_BINARY_FLAG...]
#
# Each test gets its own process with one thread. Tests that share a process slow each
# other down about fifty times, and in Go 1.26 the detector crashes when two threads fire
# timers of one synctest bubble at once. It finds races by ordering, not by overlap.
set -euo pipefail

packages=()
while (($# > 0)) && [[ $1 != -- ]]; do
	packages+=("$1")
	shift
done
shift || true
binary_directory=$(mktemp -d)
trap 'rm -rf "$binary_directory"' EXIT
go test -race -c -o "$binary_directory/" "${packages[@]}" >/dev/null

# run_test [FLAG...] "PACKAGE_DIRECTORY/TEST" prints one line, and the output of a failure.
run_test() {
	local directory=${!#} name output
	name=${directory##*/} directory=${directory%/*}
	cd "$directory"
	if output=$(GOMAXPROCS=1 "$binary_directory/${directory##*/}.test" -test.run "^$name\$" "${@:1:$#-1}" 2>&1); then
		echo "ok   ${directory##*/} $name ${SECONDS}s"
	else
		printf '%s\nFAIL %s %s %ss\n' "$output" "${directory##*/}" "$name" "$SECONDS"
		return 1
	fi
}
export -f run_test
export binary_directory

go list -f '{{if or .TestGoFiles .XTestGoFiles}}{{.Dir}}{{end}}' "${packages[@]}" | tac | while read -r directory; do
	"$binary_directory/${directory##*/}.test" -test.list '^(Test|Fuzz)' | while read -r name; do echo "$directory/$name"; done
done | xargs -d '\n' -n 1 -P "$(nproc)" bash -c 'run_test "$@"' run_test "$@"
