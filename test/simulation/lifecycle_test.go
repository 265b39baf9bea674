package simulation

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"plenum/internal/catalog"
	"plenum/internal/replica"
	"plenum/internal/testcluster"
	"plenum/test/history"
)

const (
	// Seeds from firstExpirySeed on run lifecycle rules against writes, rule changes and one wrong clock.
	firstExpirySeed = 1_000_000
	expiryDay       = 6 * time.Second
	// expiryTolerance covers the delay of a heartbeat, whose clock offset a cluster of three uses.
	expiryTolerance = 2 * time.Second
	expiringPrefix  = "expiring/"
)

func TestLifecycleSeeds(t *testing.T) { runSeeds(t, firstExpirySeed, *seedCount/3) }

// runExpiryClients uses few keys, at intervals that let some of their objects expire.
func (r *run) runExpiryClients(ctx context.Context, seed uint64) {
	var clients sync.WaitGroup
	defer clients.Wait()
	repeat := func(stream uint64, maxPause time.Duration, step func(random *rand.Rand)) {
		clients.Go(func() {
			for random := rand.New(rand.NewPCG(seed, 5<<32+stream)); ; step(random) {
				select {
				case <-ctx.Done():
					return
				case <-time.After(history.DrawDuration(random, maxPause/20, maxPause)):
				}
			}
		})
	}
	repeat(0, 12*expiryDay, func(random *rand.Rand) {
		if random.IntN(2) == 0 {
			r.writeAfterRuleRemoval(ctx, random)
		}
		r.changeRule(r.drawEndpoint(random), drawRule(random))
	})
	repeat(1, time.Second, func(random *rand.Rand) {
		r.recorder.List(ctx, history.Operation{Endpoint: r.drawEndpoint(random)}, []string{"", "/"}[random.IntN(2)], 1+random.IntN(20))
	})
	for index := range uint64(12) {
		key := fmt.Sprintf("%s%d/%d", []string{"kept/", expiringPrefix, expiringPrefix}[index%3], index%2, index)
		repeat(2+2*index, expiryDay, func(random *rand.Rand) {
			r.recorder.Read(ctx, history.Operation{Kind: history.KindGet, Endpoint: r.drawEndpoint(random), Key: key})
		})
		repeat(3+2*index, 5*expiryDay, func(random *rand.Rand) { r.writeNearExpiry(ctx, random, key) })
	}
}

// writeAfterRuleRemoval writes under a rule that the nodes may still have in memory.
func (r *run) writeAfterRuleRemoval(ctx context.Context, random *rand.Rand) {
	target := history.Target{Endpoint: r.drawEndpoint(random), Key: fmt.Sprintf("%slater/%d", expiringPrefix, random.Uint32())}
	r.changeRule(target.Endpoint, history.RuleChange{Prefix: target.Key, Date: time.Unix(0, 0)})
	time.Sleep(history.DrawDuration(random, 300*time.Millisecond, 1500*time.Millisecond))
	r.changeRule(target.Endpoint, history.RuleChange{})
	r.recorder.Put(ctx, target, drawSize(random))
	time.Sleep(2 * time.Second)
	r.recorder.Read(ctx, history.Operation{Kind: history.KindGet, Endpoint: target.Endpoint, Key: target.Key})
}

// writeNearExpiry often waits until a pass lists key, and so races with its delete.
func (r *run) writeNearExpiry(ctx context.Context, random *rand.Rand, key string) {
	if random.IntN(3) > 0 {
		started := make(chan struct{}, 1)
		rule := r.cluster.Observe(testcluster.Replies("List").And(func(message *testcluster.Message) bool {
			if isExpiryListing(message) {
				select {
				case started <- struct{}{}:
				default:
				}
			}
			return false
		}))
		select {
		case <-started:
		case <-time.After(2 * expiryDay):
		}
		rule.Disable()
	}
	target := history.Target{Endpoint: r.drawEndpoint(random), Key: key}
	switch random.IntN(8) {
	case 0:
		r.recorder.Delete(ctx, target)
		return
	case 1:
		target.Condition.IfAbsent = true
	case 2:
		read := r.recorder.Read(ctx, history.Operation{Kind: history.KindHead, Endpoint: target.Endpoint, Key: key})
		target.Condition.IfMatch = read.Value.ETag
	}
	r.recorder.Put(ctx, target, drawSize(random))
}

func isExpiryListing(message *testcluster.Message) bool {
	request := message.Request.(*replica.ListRequest)
	return strings.Contains(request.Prefix, expiringPrefix)
}

func drawRule(random *rand.Rand) history.RuleChange {
	change := history.RuleChange{Prefix: expiringPrefix + []string{"", "", "0/"}[random.IntN(3)]}
	switch random.IntN(6) {
	case 0:
	case 1:
		change.Date = time.Now().Truncate(expiryDay).Add(time.Duration(random.IntN(3)) * expiryDay)
	default:
		change.Days = 1 + random.IntN(2)
	}
	return change
}

// changeRule reports whether the change was acknowledged.
func (r *run) changeRule(member int, change history.RuleChange) bool {
	var rules []catalog.LifecycleRule
	if change.Days > 0 || !change.Date.IsZero() {
		rules = []catalog.LifecycleRule{{IsEnabled: true, Prefix: change.Prefix, Days: change.Days, Date: change.Date}}
	}
	server := r.cluster.Nodes[member].GetServer()
	ctx, cancel := context.WithTimeout(server.GetLifetime(), requestTimeout)
	defer cancel()
	change.Start = r.recorder.GetTime()
	err := server.GetCatalog().SetLifecycle(ctx, testcluster.NewRootCaller(), mainBucket, rules)
	change.End, change.IsAcknowledged = r.recorder.GetTime(), err == nil
	r.addNote("RULE via %d since %v: %+v: %v", member, change.Start, rules, err)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.expiry.Changes = append(r.expiry.Changes, change)
	return err == nil
}

// runExpiryEpisodes has the faults that delay, split or lose an expiry. Only one member's clock is ever wrong.
func (f *injector) runExpiryEpisodes() {
	wrongClock := f.members[f.random.IntN(len(f.members))]
	jumpClock := func() {
		offset := f.drawDuration(2*expiryDay, 48*time.Hour) * time.Duration(f.random.IntN(3)-1)
		f.addNote("FAULT clock offset of node %d is %v", wrongClock.Member, offset)
		wrongClock.SetClockOffset(offset)
	}
	faults := []func(){
		jumpClock, jumpClock, jumpClock, f.partitionNodes, f.dropWrites, f.dropSomeWrites, f.delayMessages, f.degradeLinks,
		f.pauseNode, f.killNodes, f.cutPower, f.wipeDisk, f.rollBackDisk, f.listOverMinorityTombstone, f.listOverMinorityTombstone,
	}
	for range 6 {
		backup := f.members[f.random.IntN(len(f.members))]
		backup.copies = append(backup.copies, diskCopy{disk: backup.CopyDisk()})
		f.sleepBetween(expiryDay, 3*expiryDay)
		f.scope = f.random.Perm(len(f.members))
		f.injectFaults(faults, func() { f.sleepBetween(100*time.Millisecond, 2*expiryDay) })
		f.endFaults()
		f.releaseMessages()
	}
}

// checkExpiryProgress requires a last rule to empty its prefix, and then removes that rule.
func (f *injector) checkExpiryProgress() {
	f.endFaults()
	f.waitUntilVoting()
	rule := history.RuleChange{Prefix: expiringPrefix, Days: 1}
	if len(f.members) == 3 {
		// While only two clocks answer, a write gets the later time.
		rule.Days, rule.Date = 0, time.Now().Truncate(expiryDay).Add(expiryDay)
	}
	f.waitUntil("the last rule is set", func() bool { return f.changeRule(0, rule) })
	f.waitUntil("all objects under the rule have expired", func() bool {
		listing := f.recorder.List(f.t.Context(), history.Operation{Key: expiringPrefix}, "", 1000)
		return listing.IsSuccess() && len(listing.Page.Entries) == 0
	})
	f.requireProgress(func() error {
		if !f.changeRule(0, history.RuleChange{}) {
			return errors.New("the removal of the last rule failed")
		}
		return nil
	})
}
