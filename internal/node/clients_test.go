package node

import (
	"bytes"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"plenum/internal/admin"
	"plenum/internal/usage"
)

func TestTrafficIsShownByAccessKeyAndBucketOnlyWithTheToken(t *testing.T) {
	nodes := newCluster(t, 2)
	startNodes(nodes)
	observer, busy := nodes[0], nodes[1]
	busy.putTile()
	token := observer.settings.Cluster.AdminToken
	key, err := admin.NewClient(observer.settings.Admin.Listen, token).CreateAccessKey(t.Context(), admin.AccessKey{Name: "<rig>", Write: []string{"*"}})
	require.NoError(t, err)
	client, object := busy.newClient(key.ID, key.Secret), &s3.GetObjectInput{Bucket: new("tiles"), Key: new("scan")}
	_, err = client.PutObject(t.Context(), &s3.PutObjectInput{Bucket: object.Bucket, Key: object.Key, Body: bytes.NewReader(make([]byte, 9_000_000))})
	require.NoError(t, err)
	download, err := client.GetObject(t.Context(), object)
	require.NoError(t, err)
	_, err = io.Copy(io.Discard, download.Body)
	require.NoError(t, err)
	download.Body.Close()
	_, err = client.GetObject(t.Context(), &s3.GetObjectInput{Bucket: new("invented"), Key: object.Key})
	require.Error(t, err)
	_, err = busy.newClient("invented", key.Secret).GetObject(t.Context(), object)
	require.Error(t, err)

	isDownloadShown := func(rate usage.Entry) bool {
		return rate.AccessKeyID == key.ID && rate.Bucket == "tiles" && rate.SentBytes > 0
	}
	status := observer.waitForStatus(func(status *admin.Status) bool { return slices.ContainsFunc(status.ClientRates, isDownloadShown) })
	var text strings.Builder
	require.NoError(t, status.WriteText(&text))
	require.Regexp(t, `BUSIEST KEYS.*\n`+key.ID+` +"<rig>" +tiles `, text.String())

	labels := `{access_key_id="` + key.ID + `",bucket="tiles",key_name="<rig>"} `
	for path, expected := range map[string][]string{
		"/buckets": {"<td>" + key.ID + "</td>", "&lt;rig&gt;"}, "/v1/status": {key.ID},
		"/metrics": {
			"plenum_client_requests_total" + labels + "2\n", "plenum_client_sent_bytes_total" + labels + "9e+06\n",
			"plenum_client_received_bytes_total" + labels + "9e+06\n",
			`plenum_client_requests_total{access_key_id="` + key.ID + `",bucket="",key_name="<rig>"} 1`,
			`plenum_client_requests_total{access_key_id="no key",bucket="tiles",key_name=""} 1`,
		},
	} {
		_, body := fetchURL(http.MethodGet, "http://admin:"+token+"@"+busy.settings.Admin.Listen+path)
		for _, part := range expected {
			require.Contains(t, body, part)
		}
		require.NotContains(t, body, "invented")
		_, body = fetchURL(http.MethodGet, "http://"+busy.settings.Admin.Listen+path)
		require.NotContains(t, body, key.ID)
	}
}
