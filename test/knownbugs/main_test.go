// Package knownbugs_test reproduces the known issues of README.md on real processes. Each test is expected to fail.
package knownbugs_test

import (
	"testing"

	"plenum/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }
