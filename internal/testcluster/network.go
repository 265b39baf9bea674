package testcluster

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"plenum/internal/recycle"
	"plenum/internal/replica"
	"plenum/internal/wire"
)

// lossTimeout is how long a caller waits for a lost message before it gets
// replica.ErrUnreachable, as it would from a transport's keep-alive check.
const lossTimeout = 5 * time.Second

// Link is the condition of the network in one direction between two nodes. The
// zero Link delivers each message once, with no delay.
type Link struct {
	// Cut makes calls fail at once with replica.ErrUnreachable. A call whose
	// reply meets the cut has taken effect.
	Cut bool
	// Each message takes Delay plus a random duration below Jitter.
	Delay, Jitter time.Duration
	// Loss is the probability that a message is discarded with no notice to the
	// caller. A Loss of 1 is a silent partition.
	Loss float64
	// Duplication is the probability that a request is delivered a second time,
	// up to DuplicateDelay later.
	Duplication    float64
	DuplicateDelay time.Duration
}

// Network connects the nodes of a Cluster. A message that has been sent is
// delivered even if its caller gives up or crashes, and to whichever process
// the receiver runs by then.
type Network struct {
	nodes  []*Node
	seed   uint64
	closed <-chan struct{}
	// tasks has the messages in transit and the shutdowns of crashed processes.
	tasks sync.WaitGroup

	mutex sync.Mutex
	links [][]Link
	rules []*Rule
}

func newNetwork(nodes []*Node, seed uint64, closed <-chan struct{}) *Network {
	network := &Network{nodes: nodes, seed: seed, closed: closed}
	for range nodes {
		network.links = append(network.links, make([]Link, len(nodes)))
	}
	return network
}

// SetLink sets the condition of the requests and replies that from sends to to.
func (n *Network) SetLink(from, to int, link Link) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.links[from][to] = link
}

// SetAllLinks sets the condition of every link.
func (n *Network) SetAllLinks(link Link) {
	for from := range n.nodes {
		for to := range n.nodes {
			n.SetLink(from, to, link)
		}
	}
}

// Partition cuts the links between members and all other nodes, in both
// directions. Earlier cuts stay.
func (n *Network) Partition(members ...int) {
	for _, member := range members {
		for other := range n.nodes {
			if !slices.Contains(members, other) {
				n.SetLink(member, other, Link{Cut: true})
				n.SetLink(other, member, Link{Cut: true})
			}
		}
	}
}

// Heal resets every link. Rules stay.
func (n *Network) Heal() { n.SetAllLinks(Link{}) }

// transit is the outcome of a link's random draws for one message.
type transit struct {
	cut, lost, duplicated bool
	delay, duplicateDelay time.Duration
}

// drawTransit derives the outcome from the seed, the link, the method and the time.
// A shared random source would make it depend on the order in which goroutines
// send at one instant.
func (n *Network) drawTransit(from, to int, method string) transit {
	if from == to {
		return transit{}
	}
	n.mutex.Lock()
	link := n.links[from][to]
	n.mutex.Unlock()
	hash := xxh3.HashStringSeed(method, n.seed<<8|uint64(from<<4|to))
	random := rand.New(rand.NewPCG(hash, (hash|1)*uint64(time.Now().UnixNano())))
	return transit{
		cut:            link.Cut,
		lost:           random.Float64() < link.Loss,
		duplicated:     random.Float64() < link.Duplication,
		delay:          link.Delay + time.Duration(random.Float64()*float64(link.Jitter)),
		duplicateDelay: time.Duration(random.Float64() * float64(link.DuplicateDelay)),
	}
}

// sleep reports whether the network is still open after duration.
func (n *Network) sleep(duration time.Duration) bool {
	if duration == 0 {
		return true
	}
	timer := time.NewTimer(duration)
	defer timer.Stop()
	select {
	case <-timer.C:
		return true
	case <-n.closed:
		return false
	}
}

// transmit carries message over its link and through the rules, and reports
// whether it arrived.
func (n *Network) transmit(message *Message, outcome transit) bool {
	switch {
	case outcome.cut:
		return false
	case outcome.lost:
		n.sleep(lossTimeout)
		return false
	}
	return n.sleep(outcome.delay) && n.applyRules(message)
}

// handler runs one request on a process.
type handler func(target *process) (replica.Reply, error)

// call runs a request of the process caller and returns its reply.
func (n *Network) call(ctx context.Context, caller *process, request Message, handle handler) (replica.Reply, error) {
	caller.pendingCalls.Add(1)
	defer caller.pendingCalls.Add(-1)
	replies := make(chan Message, 1)
	caller.startTask(&n.tasks, func() {
		reply, arrived := n.exchange(caller, request, handle)
		if !arrived {
			reply = Message{Err: replica.ErrUnreachable}
		}
		replies <- reply
	})
	select {
	case reply := <-replies:
		return reply.Reply, reply.Err
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-caller.ctx.Done():
		return nil, replica.ErrUnreachable
	}
}

func (n *Network) exchange(caller *process, request Message, handle handler) (reply Message, arrived bool) {
	if !caller.waitUntilRunning() {
		return reply, false
	}
	outcome := n.drawTransit(request.From, request.To, request.Method)
	if !n.transmit(&request, outcome) {
		return reply, false
	}
	if request.Err != nil {
		return request, true
	}
	target := caller
	if request.From != request.To {
		target = n.nodes[request.To].getProcess()
	}
	if outcome.duplicated {
		n.tasks.Go(func() {
			if n.sleep(outcome.duplicateDelay) {
				n.nodes[request.To].getProcess().serve(request, handle)
			}
		})
	}
	reply, arrived = target.serve(request, handle)
	return reply, arrived && n.transmit(&reply, n.drawTransit(request.To, request.From, request.Method)) && caller.waitUntilRunning()
}

// serveTransport is the replica.Transport that ends at a replica in this process.
type serveTransport struct {
	target  replica.Replica
	version int
}

func (t serveTransport) RoundTrip(ctx context.Context, _ replica.Lane, request [][]byte) ([]byte, error) {
	buffer := recycle.GetBuffer(wire.GetSize(request))
	encoded := (*buffer)[:0]
	for _, part := range request {
		encoded = append(encoded, part...)
	}
	reply, content := replica.ServeRecyclable(ctx, t.target, encoded)
	defer content.Release()
	if ctx.Err() == nil {
		// The peer server too recycles the request before it sends the reply. The
		// overwrite makes a retained alias fail in every build.
		copy(encoded, bytes.Repeat([]byte{0xdb}, len(encoded)))
		recycle.PutBuffer(buffer)
	}
	return bytes.Join(reply, nil), nil
}

func (t serveTransport) GetProtocolVersion() int { return t.version }
