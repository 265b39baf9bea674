// Package xfail marks the assertions that an open bug breaks. They state the
// correct behavior and really run. Set-up uses the test's own testing.T, so its
// failures still fail the test. The package imports nothing of Plenum, so that
// any test can use it.
package xfail

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// ExpectFailure runs assertions, and logs the failures whose messages contain symptom. It fails t for any other
// failure, and if there is none.
func ExpectFailure(t testing.TB, symptom string, assertions func(t require.TestingT)) {
	t.Helper()
	if !runAssertions(t, symptom, assertions) {
		t.Errorf("unexpected pass: if the bug is fixed, remove this mark and its line under Known issues in README.md")
	}
}

// AllowFailure is ExpectFailure for a race or a bug that depends on timing. A pass is only logged.
func AllowFailure(t testing.TB, symptom string, assertions func(t require.TestingT)) {
	t.Helper()
	if !runAssertions(t, symptom, assertions) {
		t.Logf("unexpected pass: the bug depends on timing, and did not occur in this run")
	}
}

// recorder is the require.TestingT of marked assertions. Only their goroutine may use it.
type recorder struct {
	test      testing.TB
	symptom   string
	hasFailed bool
}

func (r *recorder) Errorf(format string, arguments ...any) {
	r.hasFailed = true
	if message := fmt.Sprintf(format, arguments...); r.symptom != "" && strings.Contains(message, r.symptom) {
		r.test.Logf("expected failure: %s", message)
	} else {
		r.test.Errorf("unexpected failure, which lacks the symptom %q: %s", r.symptom, message)
	}
}

func (r *recorder) FailNow() {
	r.hasFailed = true
	panic(r)
}

func runAssertions(t testing.TB, symptom string, assertions func(t require.TestingT)) (hasFailed bool) {
	r := &recorder{test: t, symptom: symptom}
	defer func() {
		if value := recover(); value != nil && value != r {
			panic(value)
		}
		hasFailed = r.hasFailed
	}()
	assertions(r)
	return r.hasFailed
}
