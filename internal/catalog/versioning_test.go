package catalog_test

import (
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/catalog"
	"plenum/internal/record"
	"plenum/internal/testcluster"
)

func (f *fixture) enableVersioning() {
	require.NoError(f.t, f.getCatalog(0).EnableVersioning(f.ctx, newRoot(), bucket))
}

func (f *fixture) putVersion(member int, key string, body []byte) catalog.VersionID {
	f.t.Helper()
	object, err := f.getCatalog(member).PutObject(f.ctx, newRoot(), bucket, key, catalog.Attributes{}, newContent(body), catalog.Condition{})
	require.NoError(f.t, err)
	return object.VersionID
}

// runDeletes requires that all of deletes succeed.
func (f *fixture) runDeletes(member int, deletes ...catalog.ConditionalDelete) []catalog.ConditionalDelete {
	f.t.Helper()
	results, err := f.getCatalog(member).DeleteObjectsIf(f.ctx, newRoot(), bucket, deletes)
	require.NoError(f.t, err)
	require.Equal(f.t, make([]error, len(deletes)), results)
	return deletes
}

func (f *fixture) readVersion(member int, key string, id catalog.VersionID) ([]byte, error) {
	_, body, err := f.getCatalog(member).GetVersion(f.ctx, newRoot(), catalog.Source{Bucket: bucket, Key: key, Version: id, Select: selectAll})
	if body == nil {
		return nil, err
	}
	defer body.Close()
	return io.ReadAll(body)
}

// listVersions pages through a listing. It checks that the times of each key's versions fall.
func (f *fixture) listVersions(member int, options catalog.ListOptions) (versions []catalog.ListedVersion, commonPrefixes []string) {
	f.t.Helper()
	for afterID := (catalog.VersionID{}); ; {
		page, err := f.getCatalog(member).ListVersions(f.ctx, newRoot(), bucket, options, afterID)
		require.NoError(f.t, err)
		for _, version := range page.Items {
			if last := len(versions) - 1; last >= 0 && versions[last].Key == version.Key {
				require.Less(f.t, version.Modified, versions[last].Modified)
			}
			versions, afterID = append(versions, version), version.VersionID
		}
		if commonPrefixes = append(commonPrefixes, page.CommonPrefixes...); !page.Truncated {
			return versions, commonPrefixes
		}
		require.Equal(f.t, options.Limit, len(page.Items)+len(page.CommonPrefixes))
		options.StartAfter = page.Last
	}
}

func (f *fixture) listVersionIDs(prefix string) (ids []catalog.VersionID) {
	f.t.Helper()
	versions, _ := f.listVersions(1, catalog.ListOptions{Prefix: prefix, Limit: 1000})
	for _, version := range versions {
		ids = append(ids, version.VersionID)
	}
	return ids
}

// expectedVersion is a marker if body is nil.
type expectedVersion struct {
	id   catalog.VersionID
	body []byte
}

// versionModel has each key's versions, newest first.
type versionModel struct {
	*fixture
	random   *rand.Rand
	keys     []string
	versions map[string][]expectedVersion
}

func (m *versionModel) addVersion(key string, version expectedVersion) {
	m.versions[key] = slices.Insert(m.versions[key], 0, version)
}

func (m *versionModel) chooseKey() string { return m.keys[m.random.IntN(len(m.keys))] }

func (m *versionModel) putRandomObject(member int) {
	key, body := m.chooseKey(), generateBody(1+m.random.IntN([]int{200, 5000, 50_000}[m.random.IntN(3)]))
	m.addVersion(key, expectedVersion{m.putVersion(member, key, body), body})
}

func (m *versionModel) deleteRandomKeys(member int) {
	var deletes []catalog.ConditionalDelete
	for _, index := range m.random.Perm(len(m.keys))[:1+m.random.IntN(len(m.keys))/(1+3*m.random.IntN(2))] {
		deletes = append(deletes, catalog.ConditionalDelete{Key: m.keys[index]})
	}
	for _, deleted := range m.runDeletes(member, deletes...) {
		versions := m.versions[deleted.Key]
		require.Equal(m.t, len(versions) == 0 || versions[0].body == nil, deleted.MarkerID.IsZero())
		if !deleted.MarkerID.IsZero() {
			m.addVersion(deleted.Key, expectedVersion{id: deleted.MarkerID})
		}
	}
}

func (m *versionModel) removeRandomVersions(member int) {
	var deletes []catalog.ConditionalDelete
	divisor := []int{3, 10, 40}[m.random.IntN(3)]
	for _, key := range m.keys {
		m.versions[key] = slices.DeleteFunc(m.versions[key], func(version expectedVersion) bool {
			isRemoved := m.random.IntN(divisor) == 0
			if isRemoved {
				deletes = append(deletes, catalog.ConditionalDelete{Key: key, Version: version.id})
			}
			return isRemoved
		})
	}
	m.runDeletes(member, deletes...)
}

func (m *versionModel) checkRandomListing(member int) {
	options := catalog.ListOptions{
		Prefix: []string{"", "", "a", "a/", "a\x00"}[m.random.IntN(5)], Delimiter: []string{"", "", "/", "f", "\x00"}[m.random.IntN(5)],
		Limit: []int{1, 2, 5, 1000}[m.random.IntN(4)],
	}
	var expected, actual, expectedPrefixes []string
	for _, key := range slices.Sorted(maps.Keys(m.versions)) {
		rest, hasPrefix := strings.CutPrefix(key, options.Prefix)
		group, _, isGrouped := strings.Cut(rest, options.Delimiter)
		for index, version := range m.versions[key] {
			if hasPrefix && isGrouped && options.Delimiter != "" {
				expectedPrefixes = append(expectedPrefixes, options.Prefix+group+options.Delimiter)
			} else if hasPrefix {
				expected = append(expected, fmt.Sprint(key, version.id, index == 0, version.body == nil, len(version.body)))
			}
		}
	}
	versions, commonPrefixes := m.listVersions(member, options)
	for _, version := range versions {
		actual = append(actual, fmt.Sprint(version.Key, version.VersionID, version.IsLatest, version.IsDeleteMarker, version.Size))
	}
	require.Equal(m.t, expected, actual, "%+v", options)
	require.Equal(m.t, slices.Compact(expectedPrefixes), commonPrefixes, "%+v", options)
}

func (m *versionModel) checkBodies(member int, key string) {
	body, err := m.readVersion(member, key, catalog.VersionID{})
	if versions := m.versions[key]; len(versions) == 0 || versions[0].body == nil {
		require.ErrorIs(m.t, err, catalog.ErrNoSuchKey)
	} else {
		require.True(m.t, err == nil && slices.Equal(versions[0].body, body), "the current version of %q: %v", key, err)
	}
	for _, version := range m.versions[key] {
		body, err := m.readVersion(member, key, version.id)
		require.True(m.t, (err == nil) == (version.body != nil) && slices.Equal(version.body, body), "version %s of %q: %v", version.id, key, err)
	}
}

func TestVersionsFollowASequentialModelWhileNodesRestart(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				f := &fixture{Cluster: testcluster.New(t, testcluster.Options{Size: 3, Seed: seed}), t: t, ctx: t.Context()}
				m := &versionModel{fixture: f, random: rand.New(rand.NewPCG(seed, 0)), versions: map[string][]expectedVersion{}}
				m.keys = []string{"a", "a\x00", "a\x00b", "a\x01", "a/", "a/1", "a/f/2", "a/f/3", "a0", "b/1", "b/2", "cf", "d", strings.Repeat("\x00", 1024)}
				require.NoError(t, f.getCatalog(0).CreateBucket(f.ctx, newRoot(), bucket))
				for _, key := range m.keys[3:] {
					m.addVersion(key, expectedVersion{catalog.NullVersion, generateBody(20_000 + len(key))})
					f.putVersion(0, key, m.versions[key][0].body)
				}
				f.enableVersioning()
				stopped := -1
				for range 150 {
					member := (stopped + 1 + m.random.IntN(2)) % 3
					switch choice := m.random.IntN(20); {
					case choice < 11:
						m.putRandomObject(member)
					case choice < 14:
						m.deleteRandomKeys(member)
					case choice < 17:
						m.removeRandomVersions(member)
					case choice < 18:
						time.Sleep(15 * time.Second)
					case stopped < 0:
						stopped = (member + 1) % 3
						f.Nodes[stopped].Kill()
					default:
						f.Nodes[stopped].Start()
						f.WaitUntilVoting()
						stopped = (stopped + 1 + m.random.IntN(2)) % 3 // The returning node is needed before it has caught up.
						f.Nodes[stopped].Kill()
						member = (stopped + 1) % 3
					}
					m.checkRandomListing(member)
					m.checkBodies(member, m.chooseKey())
				}
				if stopped >= 0 {
					f.Nodes[stopped].Start()
				}
				f.WaitUntilCollected()
				for index, key := range m.keys {
					m.checkRandomListing(index % 3)
					m.checkBodies(index%3, key)
				}
			})
		})
	}
}

func TestUnversionedWriteInFlightNeverReplacesAVersion(t *testing.T) {
	for name, write := range map[string]func(f *fixture) error{
		"PUT":    func(f *fixture) error { return f.putObject(2, "key", []byte("late")) },
		"DELETE": func(f *fixture) error { return f.deleteObjects(2, "key") },
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(t *testing.T, f *fixture) {
				f.putVersion(0, "key", []byte("before"))
				f.Nodes[2].SetClockOffset(time.Hour)
				resume := f.holdCall(selectWrites("o").From(2), func() error { return write(f) })
				f.enableVersioning()
				id := f.putVersion(0, "key", []byte("version"))
				require.ErrorContains(t, resume(), "versioning was enabled")
				require.Equal(t, []catalog.VersionID{id, catalog.NullVersion}, f.listVersionIDs(""))
				f.requireBody("key", []byte("version"))
			})
		})
	}
}

func TestScanWithManyPartsComesBackWhole(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.enableVersioning()
		upload, parts := f.createUpload("scan", catalog.Checksum{}), slices.Repeat([][]byte{generateBody(minPartSize)}, 9)
		scan, err := f.completeUpload(0, upload, f.uploadParts(upload, parts...))
		require.NoError(t, err)
		marker := f.runDeletes(1, catalog.ConditionalDelete{Key: "scan"})[0].MarkerID
		source := catalog.Source{Bucket: bucket, Key: "scan", Version: scan.VersionID}
		require.NoError(t, f.getCatalog(2).SetTags(f.ctx, newRoot(), source, testAttributes.Tags))
		time.Sleep(blobCleanupTime)
		f.runDeletes(2, catalog.ConditionalDelete{Key: "scan", Version: marker})
		restored := f.requireBody("scan", slices.Concat(parts...))
		require.Equal(t, []any{scan.VersionID, scan.GetETag(), testAttributes.Tags}, []any{restored.VersionID, restored.GetETag(), restored.Tags})
		_, err = restored.Parts.FindRange(9)
		require.NoError(t, err)
	})
}

func TestNullVersionKeepsTheTagsOfFormatOne(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.putObjects("key")
		require.NoError(t, f.getCatalog(0).SetFormatOneTags(f.ctx, newRoot(), bucket, "key", testAttributes.Tags))
		f.enableVersioning()
		f.putObjects("key")
		object, err := f.getCatalog(1).GetTaggedVersion(f.ctx, newRoot(), catalog.Source{Bucket: bucket, Key: "key", Version: catalog.NullVersion})
		require.NoError(t, err)
		require.Equal(t, testAttributes.Tags, object.Tags)
	})
}

func TestDamagedVersionBlocksOverwritesUntilItIsRemoved(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.enableVersioning()
		body := generateBody(5000)
		intact := f.putVersion(0, "key", []byte("intact"))
		f.waitForReplicas() // A history record has no body, so a member needs the object first.
		damaged := f.putVersion(0, "key", body)
		f.waitForReplicas()
		for _, node := range f.Nodes {
			require.Positive(t, node.CorruptContent(body))
		}
		_, err := f.readVersion(0, "key", damaged)
		require.Error(t, err)
		require.Error(t, f.putObject(0, "key", []byte("refused")))
		require.Equal(t, []catalog.VersionID{damaged, intact}, f.listVersionIDs(""))
		f.runDeletes(0, catalog.ConditionalDelete{Key: "key", Version: damaged})
		f.requireBody("key", []byte("intact"))
	})
}

func TestLifecycleRulesAddMarkersAndRemoveNoncurrentVersions(t *testing.T) {
	runExpiryFixture(t, 3, func(t *testing.T, f *fixture) {
		f.enableVersioning()
		f.startSweepers()
		var kept []catalog.VersionID
		for range 4 {
			kept = slices.Insert(kept, 0, f.putVersion(0, "kept", []byte("content")))
		}
		expiring, old := f.putVersion(0, "expiring", nil), f.putVersion(0, "replaced", nil)
		f.putObjects("lone")
		f.runDeletes(0, catalog.ConditionalDelete{Key: "lone"})
		f.setRules(
			catalog.LifecycleRule{ID: "1", Prefix: "kept", NoncurrentDays: 1, NewerNoncurrentVersions: 2},
			catalog.LifecycleRule{ID: "2", Prefix: "expiring", Days: 1, NoncurrentDays: 1},
			catalog.LifecycleRule{ID: "3", Prefix: "replaced", NoncurrentDays: 1},
			catalog.LifecycleRule{ID: "4", Prefix: "lone", NoncurrentDays: 1, ExpiresLoneMarkers: true},
		)
		time.Sleep(testDay + testDay/2)
		require.Len(t, f.listVersionIDs(""), 8)
		replacing := f.putVersion(0, "replaced", nil)

		time.Sleep(testDay)
		require.Equal(t, kept[:3], f.listVersionIDs("kept"))
		require.Equal(t, []catalog.VersionID{replacing, old}, f.listVersionIDs("replaced"), "the days count from the replacement")
		f.requireAbsent("expiring")
		require.Equal(t, expiring, f.listVersionIDs("expiring")[1])
		require.Len(t, f.listVersionIDs("lone"), 1)

		time.Sleep(testDay)
		require.Equal(t, []catalog.VersionID{replacing}, f.listVersionIDs("replaced"))
		require.Empty(t, f.listVersionIDs("lone"))
		require.Len(t, f.listVersionIDs("expiring"), 2)

		time.Sleep(2 * testDay)
		require.Empty(t, f.listVersionIDs("expiring"))
		require.Len(t, f.listLocalRecords(0, string(record.HistoryKeySpace)), 2)
	})
}

func TestReplacedRuleRemovesNoFurtherVersion(t *testing.T) {
	runExpiryFixture(t, 3, func(t *testing.T, f *fixture) {
		f.enableVersioning()
		f.putObjects("key")
		f.runDeletes(0, catalog.ConditionalDelete{Key: "key"})
		expected := f.listVersionIDs("")
		time.Sleep(2 * testDay)
		held := f.Hold(selectWrites("o"))
		f.setRules(catalog.LifecycleRule{ID: "1", NoncurrentDays: 1})
		f.startSweeper(1)
		f.WaitForMessages(held, len(f.Nodes))
		held.Disable()
		f.setRules()
		held.Release()
		time.Sleep(testDay)
		require.Equal(t, expected, f.listVersionIDs(""))
	})
}

func TestListingThatOverlapsTheStartOfVersioningHasTheNullVersion(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.putObjects("key")
		f.waitForReplicas()
		held := f.Hold(testcluster.Requests("List").From(2))
		var page *catalog.Page[catalog.ListedVersion]
		listed := startCall(func() (err error) {
			page, err = f.getCatalog(2).ListVersions(f.ctx, newRoot(), bucket, catalog.ListOptions{Limit: 10}, catalog.VersionID{})
			return err
		})
		f.WaitForMessages(held, 1)
		f.enableVersioning()
		id := f.putVersion(0, "key", []byte("version"))
		held.Disable()
		held.Release()
		require.NoError(t, <-listed)
		require.Len(t, page.Items, 2)
		require.Equal(t, []catalog.VersionID{id, catalog.NullVersion}, []catalog.VersionID{page.Items[0].VersionID, page.Items[1].VersionID})
	})
}

func TestOverwriteSucceedsBesideAFastMemberThatStoresNothing(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.enableVersioning()
		f.waitForReplicas()
		f.Drop(testcluster.Requests("Apply").To(2))
		f.SetLink(0, 1, testcluster.Link{Delay: 50 * time.Millisecond})
		var expected []catalog.VersionID
		for range 20 {
			start := time.Now()
			expected = slices.Insert(expected, 0, f.putVersion(0, "key", []byte("content")))
			require.Less(t, time.Since(start), time.Second)
		}
		require.Equal(t, expected, f.listVersionIDs("key"))
	})
}
