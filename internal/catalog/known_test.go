package catalog_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/catalog"
	"plenum/internal/quorum"
	"plenum/internal/testcluster"
)

var availablePolicy = &catalog.Policy{PublicRead: true, AllowsAvailable: true, Document: []byte(`{"Statement": {
	"Effect": "Allow", "Principal": "*", "Action": ["s3:GetObject", "plenum:ReadAvailable"],
	"Resource": "arn:aws:s3:::tiles/*"}}`)}

// readAvailable reads through node 2.
func (f *fixture) readAvailable(accessKeyID string) error {
	caller := &catalog.Caller{AccessKeyID: accessKeyID, Consistency: quorum.ConsistencyAvailable}
	return getLastError(f.readObject(2, caller, "key"))
}

func (f *fixture) createReader(allowsAvailable bool) (accessKeyID string) {
	rights := map[string]catalog.Right{bucket: catalog.RightRead}
	return f.createKey(catalog.AccessKey{Rights: rights, AllowsAvailable: allowsAvailable}).AccessKeyID
}

func TestAvailableModeMustBeEnabled(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.putObject(0, "key", tile))
		reader, enabled := f.createReader(false), f.createReader(true)
		for _, subject := range []struct {
			name, accessKeyID string
			policy            *catalog.Policy
			// expected is empty for success.
			expected string
		}{
			{"root", testcluster.RootAccessKeyID, nil, ""},
			{"enabled key", enabled, nil, ""},
			{"key", reader, nil, "--allow-available"},
			{"key in a public bucket", reader, publicPolicy, "--allow-available"},
			{"key in an enabled bucket", reader, availablePolicy, ""},
			{"anonymous in a private bucket", "", nil, "^access denied$"},
			{"anonymous in a public bucket", "", publicPolicy, "plenum:ReadAvailable"},
			{"anonymous in an enabled bucket", "", availablePolicy, ""},
			{"anonymous, list only", "", &catalog.Policy{PublicList: true, AllowsAvailable: true}, "^access denied$"},
		} {
			require.NoError(t, f.getCatalog(0).SetPolicy(f.ctx, newRoot(), bucket, subject.policy))
			f.waitForReplicas()
			withMajority := f.readAvailable(subject.accessKeyID)
			f.Partition(2)
			for _, err := range []error{withMajority, f.readAvailable(subject.accessKeyID)} {
				if subject.expected == "" {
					require.NoError(t, err, subject.name)
				} else {
					require.ErrorIs(t, err, catalog.ErrAccessDenied, subject.name)
					require.Regexp(t, subject.expected, err.Error(), subject.name)
				}
			}
			f.Heal()
		}

		caller := &catalog.Caller{AccessKeyID: reader, Consistency: quorum.ConsistencyAvailable}
		require.ErrorIs(t, getError(f.getCatalog(0).ListBuckets(f.ctx, caller)), catalog.ErrAccessDenied)
		f.Partition(2)
		caller = &catalog.Caller{AccessKeyID: enabled}
		require.ErrorIs(t, getLastError(f.readObject(2, caller, "key")), quorum.ErrNoQuorum)
	})
}

func TestNodeNeverForgetsARevocationThatItHasSeen(t *testing.T) {
	for name, subject := range map[string]struct {
		isAnonymous bool
		revoke      func(f *fixture, accessKeyID string) error
		expected    error
	}{
		"key": {false, func(f *fixture, id string) error {
			return f.getCatalog(0).RevokeAccessKey(f.ctx, id)
		}, catalog.ErrNoSuchAccessKey},
		"policy": {true, func(f *fixture, _ string) error {
			return f.getCatalog(0).SetPolicy(f.ctx, newRoot(), bucket, nil)
		}, catalog.ErrAccessDenied},
		"bucket": {true, func(f *fixture, _ string) error {
			return errors.Join(f.deleteObjects(0, "key"), f.deleteBucket(0))
		}, catalog.ErrAccessDenied},
	} {
		for suffix, isStored := range map[string]bool{"after a restart": true, "only in memory": false} {
			t.Run(name+", "+suffix, func(t *testing.T) {
				runFixture(t, func(t *testing.T, f *fixture) {
					require.NoError(t, f.putObject(0, "key", tile))
					require.NoError(t, f.getCatalog(0).SetPolicy(f.ctx, newRoot(), bucket, availablePolicy))
					accessKeyID := ""
					if !subject.isAnonymous {
						accessKeyID = f.createReader(true)
					}
					f.waitForReplicas()
					require.NoError(t, f.readAvailable(accessKeyID))

					f.Drop(testcluster.Requests("Apply").From(0).To(2))
					if !isStored {
						f.Drop(testcluster.Requests("Fetch").From(2))
					}
					require.NoError(t, subject.revoke(f, accessKeyID))
					require.ErrorIs(t, f.readAvailable(accessKeyID), subject.expected)
					f.Partition(2)
					if isStored {
						f.Nodes[2].Restart()
					}
					require.ErrorIs(t, f.readAvailable(accessKeyID), subject.expected)
				})
			})
		}
	}
}

// The policy on the disk of node 2 stands for one of a discarded history.
func TestPolicyOnADiskThatDoesNotVoteGrantsNothing(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.putObject(0, "key", tile))
		require.NoError(t, f.getCatalog(0).SetPolicy(f.ctx, newRoot(), bucket, publicPolicy))
		f.waitForReplicas()
		dropped := f.Drop(selectWrites("p").To(0, 1))
		require.ErrorIs(t, f.getCatalog(2).SetPolicy(f.ctx, newRoot(), bucket, availablePolicy), quorum.ErrNoQuorum)
		time.Sleep(time.Second) // The write fails without waiting for node 2 to store it.
		dropped.Disable()
		node := f.Nodes[2]
		node.LosePower()
		node.Start()
		f.Nodes[1].Kill()
		require.False(t, node.IsVoting())
		require.ErrorIs(t, f.readAvailable(""), quorum.ErrNoQuorum)
		require.NoError(t, f.readAvailable(testcluster.RootAccessKeyID))
		require.Equal(t, f.listLocalRecords(0, "p")[0].Version, f.getCatalog(2).GetKnownVersion("p"+bucket))
	})
}
