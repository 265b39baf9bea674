package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go"

	"plenum/internal/admin"
)

// minExpiryRate is in objects per second, collection included.
const minExpiryRate = 50_000

// expirePrefixes replaces the rules of bucket with ones that expire everything under prefixes now.
func (m *machine) expirePrefixes(ctx context.Context, bucket string, prefixes ...string) {
	var rules types.BucketLifecycleConfiguration
	for _, prefix := range prefixes {
		rules.Rules = append(rules.Rules, types.LifecycleRule{
			Status: types.ExpirationStatusEnabled, Filter: &types.LifecycleRuleFilter{Prefix: &prefix},
			Expiration: &types.LifecycleExpiration{Date: aws.Time(time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC))},
		})
	}
	m.exitOnError(m.callAnyNode(ctx, func(ctx context.Context, client *s3.Client) error {
		_, err := client.PutBucketLifecycleConfiguration(ctx, &s3.PutBucketLifecycleConfigurationInput{Bucket: &bucket, LifecycleConfiguration: &rules})
		return err
	}))
}

func hasErrorCode(err error, code string) bool {
	apiError, ok := errors.AsType[smithy.APIError](err)
	return ok && apiError.ErrorCode() == code
}

// hasExpiryRule reports whether this run or an earlier one has expired the objects of expiryBucket.
func (m *machine) hasExpiryRule(ctx context.Context) (hasRule bool) {
	m.exitOnError(m.callAnyNode(ctx, func(ctx context.Context, client *s3.Client) error {
		_, err := client.GetBucketLifecycleConfiguration(ctx, &s3.GetBucketLifecycleConfigurationInput{Bucket: aws.String(expiryBucket)})
		if hasRule = err == nil; hasErrorCode(err, "NoSuchLifecycleConfiguration") {
			return nil
		}
		return err
	}))
	return hasRule
}

func (m *machine) requireUnexpiredObjects(ctx context.Context) {
	if m.hasExpiryRule(ctx) {
		m.exitOnError(errors.New("the expiring objects are gone: a cluster can run only one of expiry and tombstones, once"))
	}
}

// checkExpired returns nil if the reporting node has no more objects in expiryBucket than the kept ones.
func checkExpired(status *admin.Status) error {
	if len(status.Buckets) == 0 {
		return fmt.Errorf("the status of %s has no buckets", status.Node)
	}
	for _, bucket := range status.Buckets {
		if bucket.Name == expiryBucket && bucket.ObjectCount > pageLength {
			return fmt.Errorf("%s has %d objects to expire", status.Node, bucket.ObjectCount-pageLength)
		}
	}
	return nil
}

// expiryResult is one node's view of an expiry.
type expiryResult struct {
	DeletedSeconds, CollectedSeconds float64
	// Unfinished, unless empty, is the state at the time limit.
	Unfinished string
}

// runExpiry expires the expiring objects under load, and measures the time until no node has a tombstone.
func (m *machine) runExpiry(ctx context.Context) {
	m.requireUnexpiredObjects(ctx)
	healthy := m.measureHealthyLoad(ctx)
	var own expiryResult
	load := m.measureLabLoad(ctx, m.getWarmUp(), func() {
		if m.isCoordinator() {
			m.expirePrefixes(ctx, expiryBucket, expiringPrefix)
		} else if started := time.Now(); m.server != nil {
			own.Unfinished = describeError(m.pollStatus(ctx, m.timeLimit, func(status *admin.Status) error {
				own.CollectedSeconds = time.Since(started).Seconds()
				err := checkExpired(status)
				if err != nil {
					own.DeletedSeconds = own.CollectedSeconds
				}
				if count := status.Nodes[m.index].TombstoneCount; count > 0 {
					return fmt.Errorf("%d tombstones remain (expiry: %s)", count, cmp.Or(describeError(err), "finished"))
				}
				return err
			}))
		}
	})
	v := judgeExpiry(m.history.cycleCount*expiringCount, exchangeValues(ctx, m, own), load, healthy)
	kept, err := m.listObjects(ctx, s3.ListObjectsV2Input{Bucket: aws.String(expiryBucket), Prefix: aws.String(keptPrefix)})
	if m.exitOnError(err); len(kept) != pageLength {
		v.addWrongAnswers(fmt.Sprintf("%d of the %d objects outside the rule's prefix remain", len(kept), pageLength))
	}
	m.printVerdict(v)
}

func judgeExpiry(objectCount uint64, results []expiryResult, load, healthy *measurement) *verdict {
	v := &verdict{name: "expiry"}
	slowest := slices.MaxFunc(results, func(a, b expiryResult) int { return cmp.Compare(a.CollectedSeconds, b.CollectedSeconds) })
	v.addLimit(fmt.Sprintf("%d objects deleted in %.0f s, and collected in s", objectCount, slowest.DeletedSeconds),
		slowest.CollectedSeconds, float64(objectCount)/minExpiryRate)
	v.addMiss(slowest.Unfinished)
	v.addLatencyRatio(-1, load, healthy)
	v.addFigure("peak memory %.2f GiB, index depth %.0f", load.getPeak(getMemoryGiB), load.getPeak(getIndexDepth))
	v.addLoad(load)
	v.addFailures(healthy)
	return v
}
