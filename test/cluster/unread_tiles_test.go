package cluster_test

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"plenum/test/harness"
)

// A socket may refer to the pages of a response long after the node has sent it. If those belong to a file, a hole changes
// them, and if they belong to a buffer or to the tile cache, the next tile does. tmpfs would show only the latter.
func TestUnreadTilesSurviveHolesEvictionsAndBufferReuse(t *testing.T) {
	t.Parallel()
	for _, formatCommand := range []string{"mkfs.ext4 -q", "mkfs.xfs -q"} {
		t.Run(formatCommand, func(t *testing.T) {
			t.Parallel()
			checkUnreadTiles(t, mountImage(t, formatCommand, "loop"))
		})
	}
}

// unreadTile is a response whose body is still in the sockets.
type unreadTile struct {
	key      string
	expected []byte
	body     io.ReadCloser
}

// tileNode has a small tile cache, frequent garbage collections, and its bodies under mountPath.
type tileNode struct {
	harness.Bucket
	t          *testing.T
	mountPath  string
	metricsURL string
}

func startTileNode(t *testing.T, mountPath string) tileNode {
	cluster := harness.NewCluster(t, harness.Options{Size: 1, Configure: func(node *harness.Node) {
		node.Config.Storage.BodyDirectories = []string{mountPath}
		node.Config.MemoryLimit.Bytes = 288 << 20
	}})
	node := cluster.Nodes[0]
	require.NoError(t, node.Stop(syscall.SIGTERM))
	command := node.NewCommand("serve")
	command.Env = append(command.Environ(), "GOGC=10")
	node.StartCommand(command)
	cluster.WaitUntilVoting()
	n := tileNode{node.OpenBucket("tiles"), t, mountPath, "http://" + node.Config.Admin.Listen + "/metrics"}
	require.NoError(t, n.Create(t.Context()))
	return n
}

func (n tileNode) putTile(key string, size int) (content []byte) {
	content = make([]byte, size)
	_, _ = rand.Read(content) // It never fails.
	require.NoError(n.t, n.Put(n.t.Context(), key, content))
	return content
}

func (n tileNode) openTile(key string, offset int, expected []byte) unreadTile {
	byteRange := fmt.Sprintf("bytes=%d-%d", offset, offset+len(expected)-1)
	output, err := n.GetObject(n.t.Context(), &s3.GetObjectInput{Bucket: &n.Name, Key: &key, Range: &byteRange})
	require.NoError(n.t, err)
	return unreadTile{key, expected, output.Body}
}

func (u unreadTile) verify(pause time.Duration) error {
	defer u.body.Close()
	for expected := range slices.Chunk(u.expected, 64<<10) {
		received := make([]byte, len(expected))
		if _, err := io.ReadFull(u.body, received); err != nil {
			return fmt.Errorf("read %s: %w", u.key, err)
		} else if !bytes.Equal(expected, received) {
			return fmt.Errorf("the content of %s is wrong", u.key)
		}
		time.Sleep(pause)
	}
	return nil
}

// makePopular brings a range from the page cache into the tile cache.
func (n tileNode) makePopular(key string, offset int, expected []byte) {
	for range 8 {
		require.NoError(n.t, n.openTile(key, offset, expected).verify(0))
	}
}

func (n tileNode) visitBodyFiles(visit func(file *os.File)) {
	paths, err := filepath.Glob(filepath.Join(n.mountPath, "*.body"))
	require.NoError(n.t, err)
	require.NotEmpty(n.t, paths)
	for _, name := range paths {
		file, err := os.Open(name)
		require.NoError(n.t, err)
		visit(file)
		require.NoError(n.t, file.Close())
	}
}

func (n tileNode) fillPageCache() {
	n.visitBodyFiles(func(file *os.File) { _, _ = io.Copy(io.Discard, file) })
}

func (n tileNode) evictPageCache() {
	n.visitBodyFiles(func(file *os.File) { require.NoError(n.t, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)) })
}

// hasAnyTile reports whether a body file still has the start of one of tiles.
func (n tileNode) hasAnyTile(tiles []unreadTile) (isFound bool) {
	n.visitBodyFiles(func(file *os.File) {
		stored, err := io.ReadAll(file)
		require.NoError(n.t, err)
		isFound = isFound || slices.ContainsFunc(tiles, func(tile unreadTile) bool { return bytes.Contains(stored, tile.expected[:64]) })
	})
	return isFound
}

func checkUnreadTiles(t *testing.T, mountPath string) {
	n := startTileNode(t, mountPath)
	// The socket buffers take a whole tile of these sizes, and only the start of a large one.
	sizes, contents := []int{20_000, 70_000, 100_000, 200_000}, map[string][]byte{}
	sources := []string{"tile-cache", "page-cache", "disk"}
	for _, source := range sources {
		for index := range 4 * len(sizes) {
			key := fmt.Sprint(source, "/", index)
			contents[key] = n.putTile(key, sizes[index%len(sizes)])
			n.putTile("kept/"+key, 20_000) // The kernel zeroes a large folio that a hole covers only in part.
		}
		contents[source+"/large"] = n.putTile(source+"/large", 5<<20)
	}
	other := n.putTile("other", 1<<20)

	var unread []unreadTile
	var slowReaders errgroup.Group
	for _, source := range sources {
		if n.fillPageCache(); source == "disk" {
			n.evictPageCache()
		}
		for key, content := range contents {
			if path.Dir(key) != source {
				continue
			} else if source == "tile-cache" {
				n.makePopular(key, 0, content)
			}
			if tile := n.openTile(key, 0, content); path.Base(key) == "large" {
				slowReaders.Go(func() error { return tile.verify(100 * time.Millisecond) })
			} else {
				unread = append(unread, tile)
			}
			require.NoError(t, n.Delete(t.Context(), key))
		}
	}

	// Each offset is another entry of the tile cache, and 16 misses in a slot evict any entry.
	for offset := range 6000 {
		require.NoError(t, n.openTile("other", offset, other[offset:][:1]).verify(0))
	}
	for _, prepare := range []func(){n.evictPageCache, n.fillPageCache} {
		prepare()
		for offset := range 60 {
			n.makePopular("other", offset, other[offset:][:sizes[offset%len(sizes)]])
		}
	}
	for deadline := time.Now().Add(2 * time.Minute); n.hasAnyTile(unread); time.Sleep(500 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "the deleted tiles have not become holes")
	}
	for _, tile := range unread {
		assert.NoError(t, tile.verify(0))
	}
	require.NoError(t, slowReaders.Wait())

	// The garbage collector does not free the buffers of direct reads, whether their client reads them or leaves.
	n.evictPageCache()
	for offset := range 32 {
		require.NoError(t, n.openTile("other", offset, other[offset:]).body.Close())
	}
	require.Eventually(t, n.hasReleasedHugeBuffers, time.Minute, 50*time.Millisecond)
}

func (n tileNode) hasReleasedHugeBuffers() bool {
	response, err := http.Get(n.metricsURL)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	metrics, _ := io.ReadAll(response.Body)
	return bytes.Contains(metrics, []byte("\nplenum_huge_buffer_bytes 0\n"))
}
