package gateway

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAlertRulesAndManualMatchTheMetrics(t *testing.T) {
	t.Parallel()
	families, err := startCluster(t, 1, Options{}, func(*fakeAttempt) {}).gateway.GetMetrics().Gather()
	require.NoError(t, err)
	manual, err := os.ReadFile("../../docs/gateway.md")
	require.NoError(t, err)
	var names []string
	for _, family := range families {
		if name, isOwn := strings.CutPrefix(family.GetName(), metricPrefix); isOwn {
			names = append(names, family.GetName())
			require.True(t, strings.Contains(string(manual), "`"+name+"`"), "the manual lacks %s", name)
		}
	}
	rules, err := os.ReadFile("../../deploy/alerts.yml")
	require.NoError(t, err)
	_, gatewayRules, found := strings.Cut(string(rules), "- name: plenum-gateway")
	require.True(t, found)
	require.Subset(t, names, regexp.MustCompile(`plenum_\w+`).FindAllString(gatewayRules, -1))
}
