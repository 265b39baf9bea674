// Package xfail marks the assertions that an open bug breaks. They state the
// correct behavior and really run. Set-up uses the test's own testing.T, so its
// failures still fail the test. The package imports nothing of Plenum, so that
// any test can use it.
package xfail

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// ExpectFailure runs assertions, logs their failures, and fails t if there is none.
func ExpectFailure(t testing.TB, assertions func(t require.TestingT)) {
	t.Helper()
	if !runAssertions(t, assertions) {
		t.Errorf("unexpected pass: if the bug is fixed, remove this mark and its line under Known issues in README.md")
	}
}

// AllowFailure is ExpectFailure for a race or a bug that depends on timing. A pass is only logged.
func AllowFailure(t testing.TB, assertions func(t require.TestingT)) {
	t.Helper()
	if !runAssertions(t, assertions) {
		t.Logf("unexpected pass: the bug depends on timing, and did not occur in this run")
	}
}

// recorder is the require.TestingT of marked assertions. Only their goroutine may use it.
type recorder struct {
	test      testing.TB
	hasFailed bool
}

func (r *recorder) Errorf(format string, arguments ...any) {
	r.hasFailed = true
	r.test.Logf("expected failure: %s", fmt.Sprintf(format, arguments...))
}

func (r *recorder) FailNow() {
	r.hasFailed = true
	panic(r)
}

func runAssertions(t testing.TB, assertions func(t require.TestingT)) (hasFailed bool) {
	r := &recorder{test: t}
	defer func() {
		if value := recover(); value != nil && value != r {
			panic(value)
		}
		hasFailed = r.hasFailed
	}()
	assertions(r)
	return r.hasFailed
}
