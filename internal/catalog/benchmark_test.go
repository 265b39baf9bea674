package catalog_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/catalog"
	"plenum/internal/testcluster"
)

// BenchmarkGetObject uses one node, so that it measures no peer traffic.
func BenchmarkGetObject(b *testing.B) {
	c, ctx := testcluster.New(b, testcluster.Options{Size: 1, ManualRepair: true}).Nodes[0].GetCatalog(), b.Context()
	require.NoError(b, c.CreateBucket(ctx, newRoot(), bucket))
	require.NoError(b, c.SetPolicy(ctx, newRoot(), bucket, publicPolicy))
	require.NoError(b, getError(c.PutObject(ctx, newRoot(), bucket, "key", newTile().Attributes, newContent(generateBody(16<<10)), catalog.Condition{})))
	key, err := c.CreateAccessKey(ctx, catalog.AccessKey{Rights: map[string]catalog.Right{bucket: catalog.RightRead}})
	require.NoError(b, err)
	for _, subject := range []catalog.Pair{{Name: "root", Value: testcluster.RootAccessKeyID}, {Name: "key", Value: key.ID}, {Name: "anonymous"}} {
		b.Run(subject.Name, func(b *testing.B) {
			caller := &catalog.Caller{AccessKeyID: subject.Value}
			b.ReportAllocs()
			for b.Loop() {
				_, body, err := c.GetObject(ctx, caller, bucket, "key", selectAll)
				if err != nil {
					b.Fatal(err)
				}
				body.Close()
			}
		})
	}
}

// BenchmarkExpiry deletes b.N objects from seven nodes in this process. Run it with -benchtime 200000x.
func BenchmarkExpiry(b *testing.B) {
	f := newExpiryFixture(b, 7)
	f.plantObjects("acquisition/", b.N)
	f.setRules(catalog.LifecycleRule{Date: pastDate})
	f.startSweepers()
	time.Sleep(time.Second)
	b.ResetTimer()
	f.WaitUntil("all objects are deleted", func() bool { return f.Nodes[0].GetStatus().ObjectCount == 0 })
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "objects/s")
	metrics := f.Nodes[1].GetCoordinator().GetMetrics()
	b.Logf("%+v", metrics)
}
