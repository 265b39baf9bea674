package clients_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The scripts come from docs/expiry.md. Each client also reads the rule that the other has set.
func TestManualDeletesAnAcquisitionAndSetsAnAgeRule(t *testing.T) {
	requireClient(t, "aws")
	requireClient(t, "mc")
	d := newDeploymentOfSize(t, "http", 3)
	bucket, s := d.createBucket(t, "tiles"), d.newShell(t)
	s.prelude = `mc alias set plenum "$AWS_ENDPOINT_URL" "$AWS_ACCESS_KEY_ID" "$AWS_SECRET_ACCESS_KEY" >/dev/null`
	kept := []string{"raw/0.png", "run-10/0.png"}
	for _, key := range append([]string{"run-1/0.png", "run-1/1/0.png"}, kept...) {
		require.NoError(t, bucket.Put(t.Context(), key, []byte("tile")))
	}

	steps := readSnippets(t, "expiry.md", "Delete an acquisition")
	s.runScript(steps[0].code)
	require.Contains(t, s.runScript(`mc ilm rule export plenum/tiles`), `"Date":"2000-01-01T00:00:00Z"`)
	s.runScript(steps[1].code + steps[2].code)
	require.Equal(t, kept, listKeys(t, bucket, ""))

	s.runScript(readSnippets(t, "expiry.md", "Expire by age")[0].code)
	require.Regexp(t, `Enabled +│ raw/ .* 30 `, s.runScript(`mc ilm rule list plenum/tiles`))
	const listRules = `aws s3api get-bucket-lifecycle-configuration --bucket tiles --output text \
		--query 'Rules[].[ID, Filter.Prefix, Expiration.Days]'`
	rule := strings.Fields(s.runScript(listRules))
	require.Equal(t, []string{"raw/", "30"}, rule[1:])

	var head struct {
		LastModified time.Time
		Expiration   string
	}
	require.Eventually(t, func() bool {
		output, err := s.tryScript(`aws s3api head-object --bucket tiles --key raw/0.png`)
		return err == nil && json.Unmarshal([]byte(output), &head) == nil && head.Expiration != ""
	}, time.Minute, time.Millisecond)
	date := head.LastModified.UTC().Truncate(24*time.Hour).AddDate(0, 0, 31)
	require.Equal(t, fmt.Sprintf(`expiry-date="%s", rule-id="%s"`, date.Format(http.TimeFormat), rule[0]), head.Expiration)

	s.runScript(`mc ilm rule remove --id "$1" plenum/tiles`, rule[0])
	_, err := s.tryScript(listRules)
	require.ErrorContains(t, err, "NoSuchLifecycleConfiguration")

	// mc adds a rule by writing all of them back.
	s.runScript(`aws s3api put-bucket-lifecycle-configuration --bucket tiles --lifecycle-configuration '{"Rules": [{
		"ID": "uploads", "Status": "Enabled", "Filter": {"Prefix": ""}, "AbortIncompleteMultipartUpload": {"DaysAfterInitiation": 3}}]}'
		mc ilm rule add --prefix raw/ --expire-days 30 plenum/tiles`)
	require.Equal(t, []string{"3", "None", "None", "30"}, strings.Fields(s.runScript(`aws s3api get-bucket-lifecycle-configuration \
		--bucket tiles --output text --query 'Rules[].[AbortIncompleteMultipartUpload.DaysAfterInitiation, Expiration.Days]'`)))
}
