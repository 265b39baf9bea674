package simulation

import (
	"context"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"plenum/internal/catalog"
	"plenum/internal/gatewayprotocol"
	"plenum/internal/testcluster"
	"plenum/test/history"
)

const (
	// Seeds from firstHandoffSeed to firstReproposalSeed send each plain PUT and DELETE through a model of a gateway.
	firstHandoffSeed = 250_000
	maxAttemptCount  = 4
)

func TestHandoffSeeds(t *testing.T) { runSeeds(t, firstHandoffSeed, *seedCount/4) }

func isHandoffSeed(seed uint64) bool {
	return firstHandoffSeed <= seed && seed < firstReproposalSeed || isVersioningSeed(seed) && seed%2 == 1
}

// gatewayBackend moves plain writes to other nodes, also where a real gateway would keep waiting. No
// node learns that its attempt has been abandoned, except by the refusal of a release.
type gatewayBackend struct {
	*backend
	seed uint64
}

// gatewayWrite is what the gateway knows about one write.
type gatewayWrite struct {
	mutex sync.Mutex
	// attempt is the number of the only attempt that gets releases.
	attempt  int
	released catalog.HandoffState
}

// setAttempt returns the last released state.
func (w *gatewayWrite) setAttempt(attempt int) catalog.HandoffState {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.attempt = attempt
	return w.released
}

func (w *gatewayWrite) release(attempt int, state catalog.HandoffState) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.attempt == attempt {
		w.released = state
	}
	return w.attempt == attempt
}

func (g gatewayBackend) Send(ctx context.Context, operation *history.Operation, body []byte) []byte {
	isPlainWrite := operation.Kind == history.KindPut || operation.Kind == history.KindDelete && operation.Keys == nil
	// The checks of progress are about the nodes that they name.
	isCheck := strings.HasPrefix(operation.Key, "probe/") || strings.HasPrefix(operation.Key, "full/")
	if !isPlainWrite || operation.Condition != (history.Condition{}) || isCheck {
		return g.backend.Send(ctx, operation, body)
	}
	random, write := rand.New(rand.NewPCG(g.seed, g.requestCount.Add(1))), &gatewayWrite{}
	defer write.setAttempt(maxAttemptCount)
	// The first and the last attempt go to the client's endpoint.
	for attempt := range maxAttemptCount {
		previous, isLast := write.setAttempt(attempt), attempt == maxAttemptCount-1
		endpoint, timeout, releaseDelay := operation.Endpoint, requestTimeout, time.Duration(0)
		if attempt > 0 && !isLast {
			endpoint = random.IntN(len(g.cluster.Nodes))
		}
		if !isLast {
			timeout = history.DrawDuration(random, time.Millisecond, 300*time.Millisecond)
			releaseDelay = history.DrawDuration(random, 10*time.Microsecond, 2*gatewayprotocol.MaxReleaseDelay)
		}
		result := g.startAttempt(g.cluster.Nodes[endpoint].GetServer(), *operation, body, &catalog.Handoff{
			Previous: previous,
			Release: func(state catalog.HandoffState) (isReleased, isLate bool) {
				if isReleased = write.release(attempt, state); isReleased {
					time.Sleep(releaseDelay)
				}
				return isReleased, releaseDelay > gatewayprotocol.MaxReleaseDelay
			},
		})
		select {
		case answer := <-result:
			// A refusal says nothing about an earlier attempt.
			if !previous.First.IsZero() && answer.Status/100 == 4 {
				answer.Status, answer.Code = http.StatusServiceUnavailable, "ServiceUnavailable"
			}
			if isResponseDropped := random.IntN(4) == 0; isLast || answer.Status != http.StatusServiceUnavailable && !isResponseDropped {
				*operation = answer
				return nil
			}
			time.Sleep(timeout / 2)
		case <-time.After(timeout):
		case <-ctx.Done():
		}
		if ctx.Err() != nil {
			break
		}
	}
	operation.Error = "abandoned"
	return nil
}

// startAttempt returns a channel that gets the answer, unless the server crashes.
func (g gatewayBackend) startAttempt(
	server testcluster.Server, operation history.Operation, body []byte, handoff *catalog.Handoff,
) <-chan history.Operation {
	result := make(chan history.Operation, 1)
	h := &handler{Operation: operation, ctx: server.GetLifetime(), catalog: server.GetCatalog(), caller: testcluster.NewRootCaller()}
	h.caller.Handoff = handoff
	g.handlers.Go(func() {
		if server.WaitUntilRunning() {
			h.serve(body)
		}
		if server.WaitUntilRunning() {
			result <- h.Operation
		}
	})
	return result
}
