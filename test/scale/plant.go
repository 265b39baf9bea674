package main

import (
	"bytes"
	"context"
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

type plantOptions struct {
	socketPath       string
	round            uint64
	startUnixSeconds int64
	isVictim         bool
}

type plantResult struct {
	// DivergentCount is the number of keys that the victim lacked before the start time.
	// Less than 30 means that it started late, and that the measurement is void.
	DivergentCount int `json:"divergent_count"`
	// Seconds has, for each kind, the time until the victim held its last key.
	Seconds [kindCount]float64 `json:"seconds_missing_older_undeleted"`
	// BytesPerPeer is the victim's whole repair traffic during that time.
	BytesPerPeer map[string]int64 `json:"bytes_per_peer"`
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
	objects, random := newDataset(fmt.Sprintf("planted/%d/", round), "16"), rand.New(rand.NewPCG(round, 0))
	getVersion := func(position uint64) record.Version {
		return record.Version{Time: h.getVersion(position).Time, Writer: record.NewWriter(random.Uint64(), random.IntN(h.memberCount))}
	}
	stride := h.getLength() / plantedKeyCount
	for index := range uint64(plantedKeyCount) {
		position := index*stride + 1 + random.Uint64N(stride-1)
		if index%kindCount != kindMissing {
			shared = append(shared, newObjectItem(objects, index, 0, getVersion(random.Uint64N(position))))
		}
		if index%kindCount == kindUndeleted {
			missed = append(missed, newTombstoneItem(objects, index, getVersion(position)))
		} else {
			missed = append(missed, newObjectItem(objects, index, 1, getVersion(position)))
		}
	}
	return shared, missed
}

func (o *plantOptions) plantKeys(ctx context.Context, t target) (any, error) {
	local, start := newSocketReplica(o.socketPath), time.Unix(o.startUnixSeconds, 0)
	applyItems := func(items []replica.Item) error {
		status, err := local.GetStatus(ctx, &replica.StatusRequest{})
		if err == nil {
			origin := replica.Origin{Member: t.settings.GetMemberIndex(), Epoch: status.DiskEpoch}
			_, err = local.Apply(ctx, &replica.ApplyRequest{Origin: origin, Items: items})
		}
		return err
	}
	shared, missed := t.history.getPlantedItems(o.round)
	if err := applyItems(shared); err != nil {
		return nil, err
	}
	if o.isVictim {
		return measureRepair(ctx, t, local, missed, start)
	}
	time.Sleep(time.Until(start))
	return map[string]int{"applied_count": len(missed)}, applyItems(missed)
}

// findDivergentKeys returns the indexes of the items that local lacks. It reads no
// peer, so it causes no read repair. A collected tombstone counts as held.
func findDivergentKeys(ctx context.Context, local replica.Replica, items []replica.Item) (indexes []int, err error) {
	request := &replica.QueryRequest{}
	for _, item := range items {
		request.Keys = append(request.Keys, item.KeyVersion())
	}
	reply, err := local.Query(ctx, request)
	if err != nil {
		return nil, err
	}
	for _, difference := range reply.Differences {
		if !items[difference.Index].Tombstone || !difference.Entry.Version.IsZero() {
			indexes = append(indexes, difference.Index)
		}
	}
	return indexes, nil
}

// addRepairBytes adds sign times the node's repair traffic so far to byteCounts.
func (t target) addRepairBytes(ctx context.Context, byteCounts map[string]int64, sign int64) error {
	status, err := t.getStatus(ctx)
	if err != nil {
		return err
	}
	for _, peer := range status.Nodes[t.settings.GetMemberIndex()].Repair.Peers {
		byteCounts[peer.Name] += sign * peer.BytesExchanged
	}
	return nil
}

func measureRepair(ctx context.Context, t target, local replica.Replica, missed []replica.Item, start time.Time) (*plantResult, error) {
	divergent, err := findDivergentKeys(ctx, local, missed)
	if err != nil {
		return nil, err
	}
	result := &plantResult{DivergentCount: len(divergent), BytesPerPeer: map[string]int64{}}
	time.Sleep(time.Until(start))
	if err := t.addRepairBytes(ctx, result.BytesPerPeer, -1); err != nil {
		return nil, err
	}
	err = waitUntil(repairTimeout, func() error {
		remaining, err := findDivergentKeys(ctx, local, missed)
		if err != nil {
			return err
		}
		for _, index := range divergent {
			result.Seconds[index%kindCount] = time.Since(start).Seconds()
		}
		if divergent = remaining; len(divergent) > 0 {
			return fmt.Errorf("keys %v still differ", divergent)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return result, t.addRepairBytes(ctx, result.BytesPerPeer, 1)
}

// GetProtocolVersion implements replica.Transport.
func (*socketTransport) GetProtocolVersion() int { return replica.ProtocolVersion }
