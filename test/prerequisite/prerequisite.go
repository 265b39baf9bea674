// Package prerequisite decides what happens to a test that its machine cannot run.
// It imports nothing of Plenum, so that any test can use it.
package prerequisite

import (
	"os"
	"testing"
)

// ReportMissing skips the test, or fails it if PLENUM_REQUIRE_TOOLS is set.
func ReportMissing(t testing.TB, format string, arguments ...any) {
	t.Helper()
	if os.Getenv("PLENUM_REQUIRE_TOOLS") == "" {
		t.Skipf(format, arguments...)
	}
	t.Fatalf(format, arguments...)
}
