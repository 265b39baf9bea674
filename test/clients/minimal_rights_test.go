package clients_test

import (
	"cmp"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestClientsWorkWithTheRightsThatTheManualNames(t *testing.T) {
	t.Parallel()
	d := newDeploymentOfSize(t, "http", 3)
	content := generateContent(7, 20_000)
	for _, client := range programs {
		newSession := func(t *testing.T, name, actions string) *session {
			t.Parallel()
			requireClient(t, client.name)
			s := d.newSession(t, client, client.name+"-"+name)
			s.key = d.createAccessKey(t, "--allow", actions+":"+s.bucket.Name+"/lab/rig-3/")
			return s
		}
		t.Run(client.name+"/download", func(t *testing.T) {
			s := newSession(t, "download", "get")
			require.NoError(t, s.bucket.Put(t.Context(), "lab/rig-3/tile", content))
			s.runScript(s.copy, s.getRemotePath("lab/rig-3/tile"), "tile")
			s.requireFile("tile", content)
		})
		t.Run(client.name+"/upload", func(t *testing.T) {
			s := newSession(t, "upload", cmp.Or(map[string]string{"rclone": "get,put"}[client.name], "put"))
			s.writeFile("tile", content)
			s.runScript(s.copy, "tile", s.getRemotePath("lab/rig-3/tile"))
			requireObject(t, s.bucket, "lab/rig-3/tile", content)
		})
		t.Run(client.name+"/sync", func(t *testing.T) {
			s := newSession(t, "sync", "get,list,put")
			s.writeFile("source/0/tile", content)
			s.runScript(s.sync, "source/", s.getRemotePath("lab/rig-3/"))
			s.runScript(s.sync, s.getRemotePath("lab/rig-3/"), "destination/")
			s.requireFile("destination/0/tile", content)
		})
	}
}

// After a 404, s3fs lists the key as a directory.
func TestZarrReadsASparseArrayWithoutTheRightToList(t *testing.T) {
	requireClient(t, "zarr")
	requireClient(t, "aws")
	t.Parallel()
	d := newDeploymentOfSize(t, "http", 3)
	d.createBucket(t, "tiles")
	s := d.newShell(t)
	s.runScript(`python -c 'import zarr; zarr.create_array("s3://tiles/sparse.zarr", shape=(8, 8), chunks=(4, 4), dtype="uint8")[:4, :4] = 1'`)
	const printSum = `python -c "import zarr; print(zarr.open_array('s3://tiles/sparse.zarr', mode='r', storage_options={'anon': $1})[:].sum())"`
	reader := d.newShell(t)
	reader.key = d.createAccessKey(t, "--allow", "get:tiles/sparse.zarr/")
	require.Equal(t, "16\n", reader.runScript(printSum, "False"))
	s.runScript(readSnippets(t, "s3-api.md", "Anonymous access and CORS")[0].code)
	require.Equal(t, "16\n", s.runScript(printSum, "True"))
}
