package clients_test

import (
	"net/http"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"plenum/test/harness"
)

// The bucket has neither a policy nor CORS rules.
func TestNeuroglancerRendersAPrivateImageThroughAShare(t *testing.T) {
	harness.RequireTool(t, "chromium")
	requireClient(t, "zarr")
	npmPrefix := os.Getenv("PLENUM_NEUROGLANCER_PREFIX")
	if npmPrefix == "" {
		harness.ReportMissingTool(t, "PLENUM_NEUROGLANCER_PREFIX must name the npm prefix that has neuroglancer and esbuild")
	}
	t.Parallel()
	d := newDeploymentOfSize(t, "http", 3)
	d.createBucket(t, "tiles")
	s, endpoint := d.newShell(t), d.startGateway(nil).GetEndpoint()
	s.runScript(`node "$TESTDATA/bundle_neuroglancer.js" "$1" . && cp "$TESTDATA/neuroglancer.html" index.html`, npmPrefix)
	renderImage := func(path string) (result struct {
		Levels []int
		Error  string
	}) {
		routes := http.NewServeMux()
		routes.Handle("GET /", http.FileServer(http.Dir(s.directory)))
		runPage(t, "chromium", routes, "/?source="+endpoint+path, &result)
		return result
	}
	var path string
	for _, layout := range []string{"chunked", "sharded"} {
		s.runScript(`python "$TESTDATA/ome_zarr.py" "s3://tiles/$1.zarr" "$1"`, layout)
		path = d.createShare(t, "tiles/"+layout+".zarr/")
		result := renderImage(path)
		require.Empty(t, result.Error)
		require.Equal(t, []int{60, 180, 240, 20}, result.Levels, layout)
	}
	runKeyCommand(t, d.Nodes[0], "revoke", path)
	require.NotEmpty(t, renderImage(path).Error)
}
