package peer

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const testKey = "cluster.admin_token"

// newTestAgreement returns the agreement of a member whose history and then own value are the letters of values.
func newTestAgreement(memberCount int, values string) *agreement {
	options := &Options{
		Names:    make([]string, memberCount),
		Settings: map[string]string{testKey: values[len(values)-1:]},
	}
	history := settingHistory{}
	for _, value := range values[:len(values)-1] {
		history[testKey] = append(history[testKey], computeFingerprint(string(value)))
	}
	return newAgreement(options, history)
}

func TestVerdictFollowsMajorityAndHistory(t *testing.T) {
	// The first word is this member, as for newTestAgreement. Of the others, "?" has never been heard, and "-" marks
	// one that has disconnected.
	for name, test := range map[string]struct {
		members  string
		expected verdict
	}{
		"single node":                       {"a", verdictCurrent},
		"just started":                      {"aa ? ? ? ?", verdictUndecided},
		"minority heard":                    {"aa aa ? ? ?", verdictUndecided},
		"majority heard":                    {"aa aa aa ? ?", verdictCurrent},
		"minority differs":                  {"aa aa aa b b", verdictCurrent},
		"cut off":                           {"aa -aa -aa -aa -b", verdictCurrent},
		"outdated agreement":                {"aa -aa -aa ab ab", verdictUndecided},
		"replaced host":                     {"a abb abb abb ?", verdictRetired},
		"replaced host, then cut off":       {"a -abb -abb -abb ?", verdictRetired},
		"replaced host, no history":         {"a b b b ?", verdictRetired},
		"replaced host of two":              {"a abb", verdictUndecided},
		"other host of two":                 {"abb a", verdictCurrent},
		"old file restored":                 {"aba bb bb bb bb", verdictRetired},
		"old file restored on a newer disk": {"ba abb bb bb bb", verdictRetired},
		"first of a rotation":               {"ab aa aa ? ?", verdictUndecided},
		"new or forgotten value":            {"ab aa aa aa aa", verdictRetired},
		"new or forgotten value of two":     {"ab aa", verdictUndecided},
		"new or forgotten value on half":    {"ab ab aa aa", verdictUndecided},
		"used value on half":                {"aa aa b b", verdictCurrent},
		"majority of a rotation":            {"ab ab ab aa aa", verdictCurrent},
		"first of a rotation, alone":        {"ab ? ? ? ?", verdictUndecided},
		"middle of a rotation":              {"aa ab ab aa aa", verdictCurrent},
		"last of a rotation":                {"aa ab ab ab aa", verdictRetired},
		"missed the second rotation":        {"ab acc acc acc ?", verdictRetired},
		"rotated back":                      {"aba aba aba abb abb", verdictCurrent},
	} {
		members := strings.Fields(test.members)
		own := newTestAgreement(len(members), members[0])
		for index, member := range members {
			values, isDisconnected := strings.CutPrefix(member, "-")
			if index == 0 || member == "?" {
				continue
			}
			own.markConnected(index, newTestAgreement(len(members), values).getFingerprints())
			if isDisconnected {
				own.markDisconnected(index)
			}
		}
		require.Equal(t, test.expected, verdict(own.settings[testKey].verdict.Load()), name)
	}
}

func TestDifferencesAreReportedWithoutValues(t *testing.T) {
	t.Parallel()
	options := newOptions(1, "")
	options.Settings = map[string]string{"equal": "value-1", "second": "value-2", "first": "value-3", "later": "value-4"}
	server, address := startServer(t, options, &stubReplica{})
	options = newOptions(0, address)
	options.Settings = map[string]string{"equal": "value-1", "second": "value-5", "first": "value-6"}
	options.HistoryPath = filepath.Join(t.TempDir(), "history")
	require.NoError(t, os.WriteFile(options.HistoryPath, []byte("damaged"), 0o600))
	client := startNode(t, options)
	waitUntil(t, func() bool { return client.log.countMatches(`member=b keys="[first second]"`) == 1 })
	require.Equal(t, []string{"first", "second"}, client.GetStats()[1].ConfigurationDifferences)
	require.Empty(t, client.GetStats()[0].ConfigurationDifferences)

	require.NoError(t, client.Close())
	history, err := readHistory(options.HistoryPath)
	require.NoError(t, err)
	require.Len(t, history["equal"], 1)
	require.NotContains(t, fmt.Sprint(history, server.agreement.getFingerprints()), "value-")
	require.Zero(t, client.log.countMatches("value-"))
}
