package interleaving

import (
	"errors"
	"io"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/catalog"
	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/testcluster"
)

const bucketName = "tiles"

var (
	newRoot      = testcluster.NewRootCaller
	publicPolicy = &catalog.Policy{PublicRead: true, PublicList: true}
)

// catalogScript has the steps of a script on one bucket.
type catalogScript struct{ *script }

func runCatalogScript(t *testing.T, steps func(s catalogScript)) {
	t.Helper()
	runScript(t, 3, func(s *script) {
		catalogScript{s}.createBucket(nodeA)
		steps(catalogScript{s})
	})
}

func (s catalogScript) getCatalog(via int) *catalog.Catalog { return s.Nodes[via].GetCatalog() }

// requireSuccess takes the result of a write, and waits for its remaining copies.
func (s catalogScript) requireSuccess(err error) {
	s.t.Helper()
	require.NoError(s.t, err)
	time.Sleep(startDelay)
}

func (s catalogScript) createBucket(via int) {
	s.requireSuccess(s.getCatalog(via).CreateBucket(s.t.Context(), newRoot(), bucketName))
}

func (s catalogScript) deleteBucket(via int) error {
	return s.getCatalog(via).DeleteBucket(s.t.Context(), newRoot(), bucketName)
}

func (s catalogScript) publishBucket() error {
	return s.getCatalog(nodeB).SetPolicy(s.t.Context(), newRoot(), bucketName, publicPolicy)
}

// writeObject stores the only object of a script, or deletes it if content is absent.
func (s catalogScript) writeObject(via int, content string) error {
	c, ctx := s.getCatalog(via), s.t.Context()
	if content == absent {
		return c.DeleteObjects(ctx, newRoot(), bucketName, []string{"object"})
	}
	body := testcluster.NewContent([]byte(content))
	_, err := c.PutObject(ctx, newRoot(), bucketName, "object", catalog.Attributes{}, body, catalog.Condition{})
	return err
}

// readObject returns absent if the bucket has no object.
func (s catalogScript) readObject(via int, caller *catalog.Caller) (*catalog.Object, string) {
	s.t.Helper()
	selectAll := func(object *catalog.Object, _ bool) (catalog.Range, error) {
		return catalog.Range{Length: object.Size}, nil
	}
	object, body, err := s.getCatalog(via).GetObject(s.t.Context(), caller, bucketName, "object", selectAll)
	if errors.Is(err, catalog.ErrNoSuchKey) {
		return nil, absent
	}
	require.NoError(s.t, err)
	defer body.Close()
	content, err := io.ReadAll(body)
	require.NoError(s.t, err)
	return object, string(content)
}

// failWrite lets operation make skippedCount writes. Its next write reaches only A, which
// is then killed.
func (s catalogScript) failWrite(skippedCount int, operation func() error) {
	s.t.Helper()
	var mutex sync.Mutex
	var versions []record.Version
	rule := s.Drop(testcluster.Requests("Apply").From(nodeA).To(nodeB, nodeC).And(func(m *testcluster.Message) bool {
		mutex.Lock()
		defer mutex.Unlock()
		version := m.Request.(*replica.ApplyRequest).Items[0].Version
		if len(versions) < skippedCount && !slices.Contains(versions, version) {
			versions = append(versions, version)
		}
		return !slices.Contains(versions, version)
	}))
	require.Error(s.t, operation())
	time.Sleep(startDelay)
	s.Nodes[nodeA].Kill()
	rule.Release()
}

// spreadFailedWrite starts A, and runs repair until all nodes are equal.
func (s catalogScript) spreadFailedWrite() {
	s.Nodes[nodeA].Start()
	s.StartRepair()
	s.WaitUntilConverged()
	s.StopRepair()
}

// holdSelfCopy starts a copy of the object onto its own key, which stops after its first
// read of the source. resume returns its result.
func (s catalogScript) holdSelfCopy(options catalog.CopyOptions) (resume func() error) {
	resumed, result := make(chan struct{}), make(chan error, 1)
	source := catalog.Source{Bucket: bucketName, Key: "object"}
	source.Select = func(*catalog.Object, bool) (catalog.Range, error) {
		<-resumed
		return catalog.Range{}, nil
	}
	go func() {
		_, err := s.getCatalog(nodeA).CopyObject(s.t.Context(), newRoot(), bucketName, "object", source, options)
		result <- err
	}()
	time.Sleep(2 * time.Second) // Past the lifetime of any version that the copy has proposed.
	return func() error {
		close(resumed)
		return <-result
	}
}

func TestSelfCopyDoesNotUndoAConcurrentWrite(t *testing.T) {
	t.Parallel()
	headers := []catalog.Pair{{Name: "Content-Type", Value: "image/png"}}
	for name, expected := range map[string]string{"PUT": "new", "DELETE": absent} {
		t.Run(name, func(t *testing.T) {
			runCatalogScript(t, func(s catalogScript) {
				s.requireSuccess(s.writeObject(nodeA, "old"))
				resumeCopy := s.holdSelfCopy(catalog.CopyOptions{Headers: &headers, Tags: &[]catalog.Pair{}})
				s.requireSuccess(s.writeObject(nodeB, expected))
				copyError := resumeCopy()

				object, content := s.readObject(nodeC, newRoot())
				require.Equal(s.t, expected, content)
				if expected == absent {
					require.ErrorIs(s.t, copyError, catalog.ErrNoSuchKey)
				} else {
					require.NoError(s.t, copyError)
					require.Equal(s.t, headers, object.Headers)
				}
			})
		})
	}
}

func TestSelfCopyKeepsTagsThatAreSetBeforeItCommits(t *testing.T) {
	t.Parallel()
	runCatalogScript(t, func(s catalogScript) {
		ctx, tags := s.t.Context(), []catalog.Pair{{Name: "stain", Value: "DAPI"}}
		s.requireSuccess(s.writeObject(nodeA, "content"))
		commits := s.Hold(testcluster.Requests("Apply").From(nodeA))
		result := make(chan error, 1)
		go func() {
			source := catalog.Source{Bucket: bucketName, Key: "object"}
			options := catalog.CopyOptions{Headers: &[]catalog.Pair{}}
			_, err := s.getCatalog(nodeA).CopyObject(ctx, newRoot(), bucketName, "object", source, options)
			result <- err
		}()
		s.WaitForMessages(commits, len(s.Nodes))
		s.requireSuccess(s.getCatalog(nodeB).SetTags(ctx, newRoot(), catalog.Source{Bucket: bucketName, Key: "object"}, tags))
		commits.Release()
		require.NoError(s.t, <-result)

		actual, err := s.getCatalog(nodeC).GetTags(ctx, newRoot(), bucketName, "object")
		require.NoError(s.t, err)
		require.Equal(s.t, tags, actual)
	})
}

func TestFailedPutStaysOutOfARecreatedBucket(t *testing.T) {
	t.Parallel()
	runCatalogScript(t, func(s catalogScript) {
		for range 3 { // The keys of the first generation have another form.
			s.failWrite(0, func() error { return s.writeObject(nodeA, "private") })
			s.requireSuccess(s.deleteBucket(nodeB))
			s.createBucket(nodeB)
			s.requireSuccess(s.publishBucket())
			s.spreadFailedWrite()

			for via := range s.Nodes {
				_, content := s.readObject(via, new(catalog.Caller))
				require.Equal(s.t, absent, content)
				options := catalog.ListOptions{Limit: 1}
				page, err := s.getCatalog(via).ListObjects(s.t.Context(), newRoot(), bucketName, options)
				require.NoError(s.t, err)
				require.Empty(s.t, page.Items)
			}
		}
	})
}

func TestRetriedDeleteBucketStaysDeleted(t *testing.T) {
	t.Parallel()
	for name, skippedCount := range map[string]int{"failed mark": 0, "failed deletion": 1} {
		t.Run(name, func(t *testing.T) {
			runCatalogScript(t, func(s catalogScript) {
				for range 10 { // Random writer IDs order versions with equal times.
					s.requireSuccess(s.publishBucket())
					s.failWrite(skippedCount, func() error { return s.deleteBucket(nodeA) })
					s.requireSuccess(s.deleteBucket(nodeB))
					s.spreadFailedWrite()

					c, ctx := s.getCatalog(nodeC), s.t.Context()
					require.ErrorIs(s.t, c.HeadBucket(ctx, newRoot(), bucketName), catalog.ErrNoSuchBucket)
					s.createBucket(nodeB)
					require.ErrorIs(s.t, c.HeadBucket(ctx, new(catalog.Caller), bucketName), catalog.ErrAccessDenied)
				}
			})
		})
	}
}

func TestFailedDeleteBucketDoesNotUndoALaterWrite(t *testing.T) {
	t.Parallel()
	for name, write := range map[string]func(s catalogScript){
		"CreateBucket": func(s catalogScript) { s.createBucket(nodeB) },
		"PutObject":    func(s catalogScript) { s.requireSuccess(s.writeObject(nodeB, "content")) },
		"SetPolicy":    func(s catalogScript) { s.requireSuccess(s.publishBucket()) },
		"CreateUpload": func(s catalogScript) {
			c, ctx := s.getCatalog(nodeB), s.t.Context()
			_, err := c.CreateUpload(ctx, newRoot(), bucketName, "scan", catalog.Attributes{}, catalog.Checksum{})
			s.requireSuccess(err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCatalogScript(t, func(s catalogScript) {
				s.Nodes[nodeA].SetClockOffset(3 * time.Second)
				s.failWrite(1, func() error { return s.deleteBucket(nodeA) })
				write(s)
				s.spreadFailedWrite()
				require.NoError(s.t, s.getCatalog(nodeC).HeadBucket(s.t.Context(), newRoot(), bucketName))
			})
		})
	}
}

func TestFailedPolicyDoesNotReplaceThatOfARecreatedBucket(t *testing.T) {
	t.Parallel()
	runCatalogScript(t, func(s catalogScript) {
		s.Nodes[nodeA].SetClockOffset(time.Hour)
		s.failWrite(0, func() error { return s.getCatalog(nodeA).SetPolicy(s.t.Context(), newRoot(), bucketName, nil) })
		s.requireSuccess(s.deleteBucket(nodeB))
		s.createBucket(nodeB)
		s.requireSuccess(s.publishBucket())
		s.spreadFailedWrite()
		require.NoError(s.t, s.getCatalog(nodeC).HeadBucket(s.t.Context(), new(catalog.Caller), bucketName))
	})
}
