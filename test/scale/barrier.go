package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"path/filepath"
	"strconv"
	"sync"
	"syscall"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

// The machines synchronize through the cluster itself. At barrier number N of a run, each one writes
// the object RUN/N/INDEX to barrierBucket, and waits until a listing has one for every machine.
const (
	barrierBucket = "barriers"
	// failureName replaces INDEX when a machine has ended with an error.
	failureName = "failed"
)

func (m *machine) getBarrierPrefix(number int) string {
	return fmt.Sprintf("%s/%d/", filepath.Base(m.outputDirectory), number)
}

func (m *machine) getMachineCount() int { return len(m.addresses) + m.generatorCount }

func (m *machine) putObject(ctx context.Context, bucket, key string, body []byte) error {
	return m.callAnyNode(ctx, func(ctx context.Context, client *s3.Client) error {
		_, err := client.PutObject(ctx, &s3.PutObjectInput{Bucket: &bucket, Key: &key, Body: bytes.NewReader(body)})
		return err
	})
}

func (m *machine) listObjects(ctx context.Context, input s3.ListObjectsV2Input) (objects []types.Object, err error) {
	err = m.callAnyNode(ctx, func(ctx context.Context, client *s3.Client) error {
		page, err := client.ListObjectsV2(ctx, &input)
		if err == nil {
			objects = page.Contents
		}
		return err
	})
	return objects, err
}

func (m *machine) createBucket(ctx context.Context, name string) {
	m.exitOnError(m.callAnyNode(ctx, func(ctx context.Context, client *s3.Client) error {
		_, err := client.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: &name})
		if _, exists := errors.AsType[*types.BucketAlreadyOwnedByYou](err); exists {
			return nil
		}
		return err
	}))
}

// publishFailure ends the other machines at their next barrier, if the cluster is available.
func (m *machine) publishFailure() {
	ctx, cancel := context.WithTimeout(context.Background(), attemptTimeout)
	defer cancel()
	_ = m.putObject(ctx, barrierBucket, m.getBarrierPrefix(m.barrierCount+1)+failureName, nil) // The caller has logged the cause.
}

func (m *machine) passBarrier(ctx context.Context, body []byte) error {
	m.barrierCount++
	prefix := m.getBarrierPrefix(m.barrierCount)
	if err := m.putObject(ctx, barrierBucket, prefix+strconv.Itoa(m.index), body); err != nil {
		return err
	}
	return pollUntil(ctx, waitTimeout, func() error {
		objects, err := m.listObjects(ctx, s3.ListObjectsV2Input{Bucket: aws.String(barrierBucket), Prefix: &prefix})
		if err != nil {
			return err
		}
		if len(objects) > 0 && *objects[len(objects)-1].Key == prefix+failureName {
			m.exitOnError(errors.New("another machine has failed"))
		}
		if len(objects) < m.getMachineCount() {
			return fmt.Errorf("%d of %d machines have reached barrier %s", len(objects), m.getMachineCount(), prefix)
		}
		return nil
	})
}

// waitForMachines returns once all machines have called it.
func (m *machine) waitForMachines(ctx context.Context) { m.exitOnError(m.passBarrier(ctx, nil)) }

// exchangeValues is a barrier that returns each machine's value.
func exchangeValues[T any](ctx context.Context, m *machine, value T) []T {
	body, err := json.Marshal(value)
	m.exitOnError(err)
	m.exitOnError(m.passBarrier(ctx, body))
	values := make([]T, m.getMachineCount())
	for index := range values {
		input := s3.GetObjectInput{Bucket: aws.String(barrierBucket), Key: aws.String(m.getBarrierPrefix(m.barrierCount) + strconv.Itoa(index))}
		m.exitOnError(m.callAnyNode(ctx, func(ctx context.Context, client *s3.Client) error {
			object, err := client.GetObject(ctx, &input)
			if err != nil {
				return err
			}
			defer object.Body.Close()
			return json.NewDecoder(object.Body).Decode(&values[index])
		}))
	}
	return values
}

// joinCluster starts this machine's node, and waits for all others.
func (m *machine) joinCluster(ctx context.Context) {
	if m.server != nil {
		go m.collectSamples(ctx)
	}
	if m.startOwnNode(ctx); m.isCoordinator() {
		m.createBucket(ctx, barrierBucket)
	}
	if m.server == nil && m.gatewayPort != 0 {
		m.startGateway(ctx)
	}
	m.waitForMachines(ctx)
}

// startOwnNode starts this machine's node, if it has one.
func (m *machine) startOwnNode(ctx context.Context) {
	if m.server != nil {
		m.startNode()
		m.waitForProbe(ctx, m.addresses[m.index], "/-/ready")
	}
}

// stopCluster returns once all nodes have stopped serving. A machine may miss its last barrier, since
// the others then stop their nodes. So it first connects to each node, and watches those connections end.
func (m *machine) stopCluster(ctx context.Context) {
	m.waitForMachines(ctx)
	untilFirstStop, cancel := context.WithCancel(ctx)
	defer cancel()
	var connections sync.WaitGroup
	for _, address := range m.addresses {
		connection, err := net.DialTimeout("tcp", address, time.Minute)
		m.exitOnError(err)
		connections.Go(func() {
			defer connection.Close()
			_, _ = io.Copy(io.Discard, connection)
			cancel()
		})
	}
	if err := m.passBarrier(untilFirstStop, nil); untilFirstStop.Err() == nil {
		m.exitOnError(err)
	}
	if m.server != nil {
		m.stopNode(syscall.SIGTERM)
	}
	connections.Wait()
}
