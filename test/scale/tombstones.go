package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http/httptrace"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
)

const (
	// maxTombstoneRatio bounds the time of a request over tombstones, relative to the same request without them.
	maxTombstoneRatio = 2
	// probeCount is the number of alternating pairs of requests, of which the medians are compared.
	probeCount = 21
	// probeTimeout bounds all pairs of one kind.
	probeTimeout = 20 * time.Second
)

// wrongAnswerError is a successful response that a correct cluster cannot give.
type wrongAnswerError struct{ error }

// probe sends a request that has the same answer for expiryBucket and controlBucket, and checks the answer.
type probe struct {
	name string
	send func(ctx context.Context, client *s3.Client, bucket string) error
}

var probes = []probe{
	{"page", func(ctx context.Context, client *s3.Client, bucket string) error {
		return listKeptObjects(ctx, client, bucket, pageLength)
	}},
	{"first key", func(ctx context.Context, client *s3.Client, bucket string) error {
		return listKeptObjects(ctx, client, bucket, 1)
	}},
	{"delimiter", func(ctx context.Context, client *s3.Client, bucket string) error {
		page, err := client.ListObjectsV2(ctx, &s3.ListObjectsV2Input{Bucket: &bucket, Delimiter: aws.String("/")})
		if err == nil && (len(page.CommonPrefixes) != 1 || *page.CommonPrefixes[0].Prefix != keptPrefix) {
			return wrongAnswerError{fmt.Errorf("%d common prefixes, expected only %s", len(page.CommonPrefixes), keptPrefix)}
		}
		return err
	}},
	{"DeleteBucket", func(ctx context.Context, client *s3.Client, bucket string) error {
		_, err := client.DeleteBucket(ctx, &s3.DeleteBucketInput{Bucket: &bucket})
		if err == nil {
			return wrongAnswerError{errors.New("a bucket with objects was deleted")}
		} else if hasErrorCode(err, "BucketNotEmpty") {
			return nil
		}
		return err
	}},
}

func listKeptObjects(ctx context.Context, client *s3.Client, bucket string, count int32) error {
	page, err := client.ListObjectsV2(ctx, &s3.ListObjectsV2Input{Bucket: &bucket, MaxKeys: &count})
	if err != nil {
		return err
	}
	for index, object := range page.Contents {
		if expected := keptObjects.GetKey(uint64(index)); *object.Key != expected {
			return wrongAnswerError{fmt.Errorf("key %d is %s, expected %s", index, *object.Key, expected)}
		}
	}
	if len(page.Contents) != int(count) {
		return wrongAnswerError{fmt.Errorf("%d keys, expected %d", len(page.Contents), count)}
	}
	return nil
}

// probeResult has the milliseconds of each request of one probe, up to the first error.
type probeResult struct {
	Name                    string
	OverTombstones, Control []float64
	Failure, WrongAnswer    string
}

func runProbes(ctx context.Context, client *s3.Client, situation string) (results []probeResult) {
	for _, p := range probes {
		result := probeResult{Name: situation + " " + p.name}
		ctx, cancel := context.WithTimeout(ctx, probeTimeout)
		timeRequest := func(bucket string, milliseconds *[]float64) error {
			// The client takes longer to parse a page than the server to make it, so the time ends at the first byte.
			var elapsed atomic.Int64
			started := time.Now()
			trace := &httptrace.ClientTrace{GotFirstResponseByte: func() { elapsed.Store(int64(time.Since(started))) }}
			err := p.send(httptrace.WithClientTrace(ctx, trace), client, bucket)
			*milliseconds = append(*milliseconds, cmp.Or(time.Duration(elapsed.Load()), time.Since(started)).Seconds()*1000)
			return err
		}
		var err error
		for index := 0; index < probeCount && err == nil; index++ {
			err = cmp.Or(timeRequest(controlBucket, &result.Control), timeRequest(expiryBucket, &result.OverTombstones))
		}
		cancel()
		if _, isWrong := errors.AsType[wrongAnswerError](err); isWrong {
			result.WrongAnswer = result.Name + ": " + err.Error()
		} else {
			result.Failure = describeError(err)
		}
		results = append(results, result)
	}
	return results
}

// runTombstones expires the expiring objects while the victim is down, so that their tombstones stay. It then sends
// requests that start at those keys: through a live node, through the returning victim, and beside it.
func (m *machine) runTombstones(ctx context.Context) {
	m.requireUnexpiredObjects(ctx)
	m.waitUntilSettled(ctx)
	if m.isVictim() {
		m.stopNode(syscall.SIGKILL)
	}
	m.waitForMachines(ctx)
	started := time.Now()
	if m.isCoordinator() {
		m.expirePrefixes(ctx, expiryBucket, expiringPrefix)
	} else if m.server != nil && !m.isVictim() {
		m.exitOnError(m.pollStatus(ctx, waitTimeout, checkExpired))
	}
	m.waitForMachines(ctx)
	v := &verdict{name: "tombstones"}
	v.addFigure("%d objects expired in %.0f s without load", m.history.cycleCount*expiringCount, time.Since(started).Seconds())

	var own []probeResult
	if m.isCoordinator() {
		own = runProbes(ctx, m.clients[0], "one down:")
	}
	if m.waitForMachines(ctx); m.isVictim() {
		m.startOwnNode(ctx)
	}
	if m.waitForMachines(ctx); m.isCoordinator() {
		own = append(own, runProbes(ctx, m.clients[m.getVictimIndex()], "through the returning node:")...)
		own = append(own, runProbes(ctx, m.clients[0], "beside it:")...)
	}
	judgeProbes(v, exchangeValues(ctx, m, own)[len(m.addresses)])
	var victimState string
	if m.isVictim() {
		status, err := m.getStatus(ctx)
		m.exitOnError(err)
		victimState = describeError(checkExpired(status))
	}
	v.addFigure("afterwards: %s", cmp.Or(exchangeValues(ctx, m, victimState)[m.getVictimIndex()], "the returning node had caught up"))
	m.printVerdict(v)
}

func judgeProbes(v *verdict, results []probeResult) {
	for _, result := range results {
		actual, control := getMedian(result.OverTombstones), getMedian(result.Control)
		name := fmt.Sprintf("%s %.1f ms (slowest %.0f) / %.1f ms =", result.Name, actual, slices.Max(result.OverTombstones), control)
		v.addLimit(name, actual/control, maxTombstoneRatio)
		v.addMiss(result.Failure)
		v.addWrongAnswers(result.WrongAnswer)
	}
}
