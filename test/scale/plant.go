package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"time"

	"plenum/internal/record"
	"plenum/internal/replica"
)

const (
	plantedKeyCount = 30
	// repairTimeout is the time within which P5 promises to find any divergence.
	repairTimeout = 5 * time.Minute
)

// The kinds of divergence. A planted key has the kind of its index modulo kindCount.
const (
	kindMissing = iota
	kindOlder
	kindUndeleted
	kindCount
)

// repairResult is the victim's view of the repair of the planted keys.
type repairResult struct {
	Seconds float64
	// ByteCount is its whole repair traffic during that time.
	ByteCount int64
}

// socketTransport reaches the replica hook of a binary built with the tag testhooks.
type socketTransport struct{ client http.Client }

func newSocketReplica(path string) replica.Replica {
	dial := func(ctx context.Context, _, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "unix", path)
	}
	return replica.NewClient(&socketTransport{http.Client{Transport: &http.Transport{DialContext: dial}, Timeout: time.Minute}})
}

func (s *socketTransport) RoundTrip(_ context.Context, _ replica.Lane, request [][]byte) ([]byte, error) {
	response, err := s.client.Post("http://replica/", "application/octet-stream", bytes.NewReader(bytes.Join(request, nil)))
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	return io.ReadAll(response.Body)
}

// getPlantedItems returns the writes that all nodes get, and those that the victim
// misses. Key i has its last version in the i-th thirtieth of the history.
func (h history) getPlantedItems(round uint64) (shared, missed []replica.Item) {
	objects, random := newDataset(fmt.Sprintf("planted/%d/", round)), rand.New(rand.NewPCG(round, 0))
	getVersion := func(position uint64) record.Version {
		return record.Version{Time: h.getVersion(position).Time, Writer: record.NewWriter(random.Uint64(), random.IntN(h.memberCount))}
	}
	stride := h.getLength() / plantedKeyCount
	for index := range uint64(plantedKeyCount) {
		position := index*stride + 1 + random.Uint64N(stride-1)
		if index%kindCount != kindMissing {
			shared = append(shared, newObjectItem(tileBucket, objects, index, 0, getVersion(random.Uint64N(position))))
		}
		if index%kindCount == kindUndeleted {
			missed = append(missed, newTombstoneItem(tileBucket, objects, index, getVersion(position)))
		} else {
			missed = append(missed, newObjectItem(tileBucket, objects, index, 1, getVersion(position)))
		}
	}
	return shared, missed
}

// plantDivergence makes keys differ on the victim. It writes to the stores directly, so neither
// the quorum layer nor the repair code hears of them. Only the victim has a result.
func (m *machine) plantDivergence(ctx context.Context) (result repairResult) {
	round := exchangeValues(ctx, m, rand.Uint64())[0]
	if m.server == nil {
		m.waitForMachines(ctx)
		return result
	}
	m.loadSeedTime()
	local := newSocketReplica(m.getNodePath("socket"))
	// A purge between the two calls refuses the epoch, and the writes are then repeated.
	applyItems := func(items []replica.Item) {
		m.exitOnError(pollUntil(ctx, repairTimeout, func() error {
			status, err := local.GetStatus(ctx, &replica.StatusRequest{})
			if err == nil {
				origin := replica.Origin{Member: m.index, Epoch: status.DiskEpoch}
				_, err = local.Apply(ctx, &replica.ApplyRequest{Origin: origin, Items: items})
			}
			if !errors.Is(err, replica.ErrFenced) {
				m.exitOnError(err)
			}
			return err
		}))
	}
	shared, missed := m.history.getPlantedItems(round)
	applyItems(shared)
	if !m.isVictim() {
		m.waitForMachines(ctx)
		applyItems(missed)
		return result
	}
	initialBytes := m.getRepairBytes(ctx)
	m.waitForMachines(ctx)
	started := time.Now()
	m.exitOnError(pollUntil(ctx, repairTimeout, func() error { return checkItemsHeld(ctx, local, missed) }))
	return repairResult{time.Since(started).Seconds(), m.getRepairBytes(ctx) - initialBytes}
}

// checkItemsHeld reads no peer, so it causes no read repair. A collected tombstone counts as held.
func checkItemsHeld(ctx context.Context, local replica.Replica, items []replica.Item) error {
	request := &replica.QueryRequest{}
	for _, item := range items {
		request.Keys = append(request.Keys, item.KeyVersion())
	}
	reply, err := local.Query(ctx, request)
	if err != nil {
		return err
	}
	for _, difference := range reply.Differences {
		if item := items[difference.Index]; !item.Tombstone || !difference.Entry.Version.IsZero() {
			return fmt.Errorf("key %q has version %s, expected %s", item.Key, difference.Entry.Version, item.Version)
		}
	}
	return nil
}

func (m *machine) getRepairBytes(ctx context.Context) (byteCount int64) {
	status, err := m.getStatus(ctx)
	m.exitOnError(err)
	for _, peer := range status.Nodes[m.index].Repair.Peers {
		byteCount += peer.BytesExchanged
	}
	return byteCount
}

// GetProtocolVersion implements replica.Transport.
func (*socketTransport) GetProtocolVersion() int { return replica.ProtocolVersion }
