package xfail

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

type mockTest struct {
	testing.TB
	errorCount int
}

func (m *mockTest) Errorf(string, ...any) { m.errorCount++ }

func TestOnlyAnUnexpectedPassOrAnotherSymptomFailsTheTest(t *testing.T) {
	countErrors := func(mark func(testing.TB, string, func(require.TestingT)), assertions func(require.TestingT)) int {
		mock := &mockTest{TB: t}
		mark(mock, "the symptom", assertions)
		return mock.errorCount
	}
	require.Equal(t, 1, countErrors(ExpectFailure, func(require.TestingT) {}))
	require.Zero(t, countErrors(AllowFailure, func(require.TestingT) {}))
	require.Equal(t, 1, countErrors(ExpectFailure, func(t require.TestingT) { require.Fail(t, "another bug") }))
	require.Equal(t, 1, countErrors(AllowFailure, func(t require.TestingT) { require.Fail(t, "another bug") }))
	require.Zero(t, countErrors(ExpectFailure, func(t require.TestingT) { assert.Fail(t, "it shows the symptom") }))
	require.Zero(t, countErrors(ExpectFailure, func(marked require.TestingT) {
		require.Fail(marked, "it shows the symptom")
		t.Error("FailNow returned")
	}))
}

func TestPanicIsNoExpectedFailure(t *testing.T) {
	require.PanicsWithValue(t, "set-up", func() { ExpectFailure(t, "set-up", func(require.TestingT) { panic("set-up") }) })
}
