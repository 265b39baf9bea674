package catalog_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/catalog"
)

func TestEarlierRuleForAWholeBucketIsSuspendedUntilItIsWrittenAgain(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		c, past := f.getCatalog(0), time.Unix(0, 0).UTC()
		rules := []catalog.LifecycleRule{
			{ID: "misread", IsEnabled: true, HasFilter: true, Date: past}, // Release 0.2.0 stored this for <Filter Prefix="a/"/>.
			{ID: "scratch", Prefix: "scratch/", IsEnabled: true, Date: past},
		}
		require.NoError(t, f.putObject(0, "run-1/tile", tile))
		require.NoError(t, f.putObject(0, "scratch/tile", tile))
		require.NoError(t, c.SetUnverifiedLifecycle(f.ctx, newRoot(), bucket, rules))
		f.StartRepair()
		time.Sleep(2 * time.Minute)
		require.Zero(t, f.requireBody("run-1/tile", tile).Expiration)
		f.requireAbsent("scratch/tile")
		require.Contains(t, c.GetJobStates()[0].Cause, "suspended")
		stored, err := c.GetLifecycle(f.ctx, newRoot(), bucket)
		require.NoError(t, err)
		require.Equal(t, []bool{false, true}, []bool{stored[0].IsEnabled, stored[1].IsEnabled})

		require.NoError(t, c.SetLifecycle(f.ctx, newRoot(), bucket, rules))
		time.Sleep(2 * time.Minute)
		f.requireAbsent("run-1/tile")
		require.False(t, c.GetJobStates()[0].HasWork)
	})
}

func TestAmbiguousStatementOfAStoredPolicyGrantsNothing(t *testing.T) {
	const reads = `{"Effect": "Allow", "Principal": "*", "Action": "s3:GetObject", "Resource": "arn:aws:s3:::tiles/*"}`
	const listings = `"Effect": "Allow", "Principal": "*", "Action": "s3:ListBucket", "Resource": "arn:aws:s3:::tiles"}`
	runFixture(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.putObject(0, "key", tile))
		for statement, expected := range map[string]error{
			`{"Condition": {"StringEquals": {"s3:prefix": null}}, `:                      catalog.ErrAccessDenied,
			`{"Condition": {"StringLike": {"s3:prefix": ["public/*", null]}}, `:          catalog.ErrAccessDenied,
			`{"Condition": {"StringLike": {"s3:prefix": "public/*", "s3:prefix": ""}}, `: catalog.ErrAccessDenied,
			`{"Effect": "Deny", `: catalog.ErrAccessDenied,
			`{"Sid": null, `:      nil,
		} {
			// Release 0.2.0 stored these grants for each of the documents.
			stored := &catalog.Policy{PublicRead: true, PublicList: true, Document: []byte(`{"Statement": [` + reads + "," + statement + listings + "]}")}
			require.NoError(t, f.getCatalog(0).SetPolicy(f.ctx, newRoot(), bucket, stored))
			_, err := f.getCatalog(1).ListObjects(f.ctx, new(catalog.Caller), bucket, catalog.ListOptions{Limit: 1})
			require.ErrorIs(t, err, expected, statement)
			require.NoError(t, getLastError(f.readObject(1, new(catalog.Caller), "key")))
		}
	})
}

func TestStoredPolicyWithARepeatedStatementKeyGrantsNothing(t *testing.T) {
	const (
		denial = `"Statement": {"Effect": "Deny", "Principal": "*", "Action": "s3:GetObject", "Resource": "arn:aws:s3:::tiles/key*"}`
		grant  = `"Statement": {"Effect": "Allow", "Principal": "*", "Action": "s3:GetObject", "Resource": "arn:aws:s3:::tiles/*"}`
	)
	runFixture(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.putObject(0, "key", tile))
		for elements, expected := range map[string]error{
			denial:                           catalog.ErrAccessDenied,
			`"\u0053tatement": null`:         catalog.ErrAccessDenied,
			`"Id": "Statement", "Id": "two"`: nil,
		} {
			stored := &catalog.Policy{PublicRead: true, Document: []byte("{" + elements + "," + grant + "}")}
			require.NoError(t, f.getCatalog(0).SetPolicy(f.ctx, newRoot(), bucket, stored))
			require.ErrorIs(t, getLastError(f.readObject(1, new(catalog.Caller), "key")), expected, elements)
		}
	})
}
