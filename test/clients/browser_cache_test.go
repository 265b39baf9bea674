package clients_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"plenum/test/harness"
)

// overwritePage reads a range of a tile and a whole shard, has its origin overwrite both, and reads a range of each.
const overwritePage = `<output></output><script type="module">
async function readTile(key, headers) {
  const response = await fetch(%q + key, { headers });
  return [response.status, (await response.text()).slice(0, 4), response.headers.get("cache-control")].join(" ");
}
const results = [await readTile("tile", { Range: "bytes=0-3" }), await readTile("shard")];
await fetch("/overwrite");
results.push(await readTile("tile", { Range: "bytes=50000-50003" }), await readTile("shard", { Range: "bytes=-4" }), await readTile("immutable"));
document.querySelector("output").textContent = encodeURIComponent(JSON.stringify(results));
</script>`

func TestBrowserCacheHidesNoOverwrite(t *testing.T) {
	harness.RequireTool(t, "chromium")
	requireClient(t, "aws")
	t.Parallel()
	d := newDeploymentOfSize(t, "http", 3)
	bucket := d.createBucket(t, "tiles")
	d.newShell(t).runScript(readSnippets(t, "s3-api.md", "Anonymous access and CORS")[0].code)
	for _, key := range []string{"tile", "shard"} {
		require.NoError(t, bucket.Put(t.Context(), key, []byte(strings.Repeat("old.", 25_000))))
	}
	_, err := bucket.PutObject(t.Context(), &s3.PutObjectInput{
		Bucket: &bucket.Name, Key: new("immutable"), Body: strings.NewReader("same"), CacheControl: new("max-age=60"),
	})
	require.NoError(t, err)
	origin := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/overwrite" {
			assert.NoError(t, bucket.Put(t.Context(), "tile", []byte(strings.Repeat("new.", 25_000))))
			assert.NoError(t, bucket.Put(t.Context(), "shard", []byte(strings.Repeat("new.", 25_100)+"end.")))
		}
		writer.Header().Set("Content-Type", "text/html")
		_, _ = fmt.Fprintf(writer, overwritePage, d.Nodes[0].GetEndpoint()+"/tiles/")
	}))
	defer origin.Close()

	var results []string
	d.readPageOutput(t, origin.URL, &results)
	require.Equal(t, []string{"206 old. no-store", "200 old. no-cache", "206 new. no-store", "206 end. no-store", "200 same max-age=60"}, results)
	head, err := bucket.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: &bucket.Name, Key: new("tile")})
	require.NoError(t, err)
	require.Nil(t, head.CacheControl, "a client that copies objects would store the default")
}
