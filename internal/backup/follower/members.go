package follower

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"plenum/internal/backup/feed"
	"plenum/internal/cluster"
	"plenum/internal/recovery"
	"plenum/internal/replica"
	"plenum/internal/wire"
)

const (
	// stragglerTimeout is how long a pass waits for the other nodes once a cover has answered.
	stragglerTimeout = 250 * time.Millisecond
	// avoidanceTime is how long a member is the last choice after a failure. A first pass can take days.
	avoidanceTime = 5 * time.Minute
)

// ancestryVersion selects the encoding of archive.Segment.Ancestry.
const ancestryVersion = wire.Version(replica.Version5)

// ErrOtherHistory means that following the cluster could remove newer data from the latest checkpoint.
var ErrOtherHistory = errors.New("the cluster does not continue the history of this backup")

// Node is the peer port of one member.
type Node struct {
	// Name is for messages.
	Name string
	// Address, unless empty, is what Dial connects to.
	Address string
	Dial    func(ctx context.Context) (feed.Transport, error)
}

// member has the idle connections to one Node.
type member struct {
	Node
	// failureTime is nil unless a call has failed since the start of the pass.
	failureTime atomic.Pointer[time.Time]
	// exchangedBytes counts the requests and replies.
	exchangedBytes atomic.Int64

	mutex sync.Mutex
	idle  []idleClient
}

type idleClient struct {
	feed.Client
	since time.Time
}

func (m *member) hasFailedRecently() bool {
	failureTime := m.failureTime.Load()
	return failureTime != nil && time.Since(*failureTime) < avoidanceTime
}

// takeClient returns a connection, which the caller must pass to putClient or close.
func (m *member) takeClient(ctx context.Context) (client feed.Client, isReused bool, err error) {
	m.mutex.Lock()
	if count := len(m.idle); count > 0 && time.Since(m.idle[count-1].since) < feed.IdleTimeout/2 {
		client, m.idle = m.idle[count-1].Client, m.idle[:count-1]
	}
	m.mutex.Unlock()
	if client.Transport != nil {
		return client, true, nil
	}
	m.closeIdleClients()
	transport, err := m.Dial(ctx)
	return feed.Client{Transport: countingTransport{transport, &m.exchangedBytes}}, false, err
}

type countingTransport struct {
	feed.Transport
	byteCount *atomic.Int64
}

func (t countingTransport) RoundTrip(ctx context.Context, request [][]byte) ([]byte, error) {
	reply, err := t.Transport.RoundTrip(ctx, request)
	t.byteCount.Add(int64(wire.GetSize(request) + len(reply)))
	return reply, err
}

func (m *member) putClient(client feed.Client) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.idle = append(m.idle, idleClient{client, time.Now()})
}

func (m *member) closeIdleClients() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, client := range m.idle {
		_ = client.Close()
	}
	m.idle = nil
}

// openClient returns the connection on which use has succeeded. A reused one may have ended with the node's process, so that gets a second attempt.
func (m *member) openClient(ctx context.Context, use func(feed.Client) error) (feed.Client, error) {
	for {
		client, isReused, err := m.takeClient(ctx)
		if err == nil {
			if err = use(client); err == nil {
				return client, nil
			} else if errors.Is(err, feed.ErrGone) {
				m.putClient(client)
				return feed.Client{}, err
			}
			_ = client.Close()
		}
		if m.closeIdleClients(); !isReused || !errors.Is(err, feed.ErrDisconnected) {
			m.failureTime.Store(new(time.Now()))
			return feed.Client{}, fmt.Errorf("node %s: %w", m.Name, err)
		}
	}
}

func (m *member) call(ctx context.Context, use func(feed.Client) error) error {
	client, err := m.openClient(ctx, use)
	if err == nil {
		m.putClient(client)
	}
	return err
}

// voter is a member that counts in one pass.
type voter struct {
	*member
	state *feed.State
}

// voterSet has the voters of one pass, the best donors first.
type voterSet struct {
	voters        []voter
	configuration cluster.Configuration
	// membership is nil unless the members have changed.
	membership *replica.Membership
	nextDonor  atomic.Uint32
}

func decodeAncestry(encoded []byte) (*replica.Ancestry, error) {
	if len(encoded) == 0 {
		return nil, nil
	}
	ancestry := new(replica.Ancestry)
	return ancestry, ancestryVersion.Decode(encoded, ancestry)
}

// findConflict compares the ancestry of the last checkpoint, which may be nil, with that of a member.
func findConflict(known *replica.Ancestry, current replica.Ancestry) recovery.Conflict {
	if known == nil || current.History.Predecessor == known.History.ID || known.History.Predecessor == current.History.ID {
		return ""
	}
	return recovery.FindAncestryConflict(*known, current)
}

// pollMembers returns the members that vote, in the order of Options.Nodes, and the failures of the others.
func pollMembers(ctx context.Context, members []*member) (voters []voter, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	states, failures, finished := make([]*feed.State, len(members)), make([]error, len(members)), make(chan int)
	for index, m := range members {
		go func() {
			m.failureTime.Store(nil)
			failures[index] = m.call(ctx, func(client feed.Client) (err error) {
				states[index], err = client.GetState(ctx)
				return err
			})
			finished <- index
		}()
	}
	var healthy cluster.Set
	for range members {
		index := <-finished
		switch state := states[index]; {
		case failures[index] != nil:
		case !state.Voting:
			failures[index] = fmt.Errorf("node %s does not vote", members[index].Name)
		case !state.IsImpaired:
			if healthy.Add(state.Member); state.GetConfiguration().IsCover(healthy) {
				defer time.AfterFunc(stragglerTimeout, cancel).Stop()
			}
		}
	}
	for index, state := range states {
		if failures[index] == nil {
			voters = append(voters, voter{members[index], state})
		}
	}
	return voters, errors.Join(failures...)
}

// findVoters returns at least a cover of voters that continue known, which may be nil. If it finds too few, it returns those with the error.
func findVoters(ctx context.Context, members []*member, known *replica.Ancestry) (*voterSet, error) {
	voters, failure := pollMembers(ctx, members)
	if len(voters) == 0 {
		return nil, fmt.Errorf("no node serves the follower: %w", failure)
	}
	slices.SortStableFunc(voters, func(a, b voter) int { return compareFlags(a.state.IsImpaired, b.state.IsImpaired) })
	set := &voterSet{configuration: voters[0].state.GetConfiguration()}
	known = cmp.Or(known, &voters[0].state.Ancestry)
	var conflict recovery.Conflict
	for _, v := range voters {
		if found := findConflict(known, v.state.Ancestry); found != "" {
			conflict = found
		} else {
			set.voters = append(set.voters, v)
			if len(set.voters) == 1 || v.state.Standing.Number > set.configuration.Number {
				set.configuration, set.membership = v.state.GetConfiguration(), v.state.Ancestry.Membership
			}
		}
	}
	var counted cluster.Set
	set.voters = slices.DeleteFunc(set.voters, func(v voter) bool {
		if !(set.configuration.GetVoters() &^ counted).Contains(v.state.Member) || !v.state.CountsIn(set.configuration) {
			return true
		}
		counted.Add(v.state.Member)
		return false
	})
	switch coverSize := set.configuration.GetCoverSize(); {
	case set.configuration.IsCover(counted):
		return set, nil
	case conflict != "":
		return nil, fmt.Errorf("%w (%s): it is another cluster, or it was restored or has lost data", ErrOtherHistory, conflict)
	default:
		return set, fmt.Errorf("a pass needs %d voting nodes, and the follower reaches %d: %w",
			coverSize, len(set.voters), cmp.Or(failure, errors.New("its configuration lists too few")))
	}
}

// findCurrentVoters is findVoters for the nodes of f, and for those that the cluster has gained since its configuration was written.
func (f *Follower) findCurrentVoters(ctx context.Context, known *replica.Ancestry) (*voterSet, error) {
	if known != nil && f.membership == nil {
		f.followMembership(known.Membership)
	}
	for {
		set, err := findVoters(ctx, f.members, known)
		if set == nil || !f.followMembership(set.membership) || err == nil {
			return set, err
		}
	}
}

// followMembership replaces the nodes that f has learned by those of membership, which may be nil. It reports whether that is new.
func (f *Follower) followMembership(membership *replica.Membership) bool {
	if membership.GetNumber() <= f.membership.GetNumber() || f.options.DialAddress == nil {
		return false
	}
	f.membership = membership
	for _, learned := range f.members[len(f.options.Nodes):] {
		learned.closeIdleClients()
	}
	f.members = f.members[:len(f.options.Nodes):len(f.options.Nodes)]
	for _, slot := range membership.Slots {
		if slot.Address != "" && !slices.ContainsFunc(f.options.Nodes, func(node Node) bool { return node.Address == slot.Address }) {
			dial := func(ctx context.Context) (feed.Transport, error) { return f.options.DialAddress(ctx, slot.Address) }
			f.members = append(f.members, &member{Node: Node{Name: slot.Name, Address: slot.Address, Dial: dial}})
		}
	}
	return true
}

// countCover returns the length of the shortest prefix of the voters that is a cover.
func (s *voterSet) countCover() (count int) {
	for members := cluster.Set(0); !s.configuration.IsCover(members); count++ {
		members.Add(s.voters[count].state.Member)
	}
	return count
}

func compareFlags(a, b bool) int {
	switch {
	case a == b:
		return 0
	case b:
		return -1
	default:
		return 1
	}
}

// getAncestry returns the encoded ancestry of the best voter, less the checkpoints that not all voters know yet. A power loss may undo those.
func (s *voterSet) getAncestry() []byte {
	ancestry := s.voters[0].state.Ancestry
	for _, v := range s.voters {
		for member, checkpoint := range v.state.Ancestry.Checkpoints {
			if checkpoint.Less(ancestry.Checkpoints[member]) {
				ancestry.Checkpoints[member] = checkpoint
			}
		}
	}
	return slices.Concat(ancestryVersion.EncodeBuffers(nil, &ancestry)...)
}

// callAny runs use on one voter after another until it succeeds. The healthy ones take turns at being first.
// The error is feed.ErrGone only if no voter has failed in another way, or if a cover lacks the content.
func (s *voterSet) callAny(ctx context.Context, use func(feed.Client) error) error {
	var healthy, others []voter
	for _, v := range s.voters {
		if v.state.IsImpaired || v.hasFailedRecently() {
			others = append(others, v)
		} else {
			healthy = append(healthy, v)
		}
	}
	first := int(s.nextDonor.Add(1)) % max(len(healthy), 1)
	var failure, goneError error
	var gone cluster.Set
	for _, v := range slices.Concat(healthy[first:], healthy[:first], others) {
		switch err := v.call(ctx, use); {
		case err == nil || ctx.Err() != nil || errors.Is(err, feed.ErrRevoked):
			return err
		case errors.Is(err, feed.ErrGone):
			goneError, gone = err, gone|cluster.NewSet(v.state.Member)
		default:
			failure = cmp.Or(failure, err)
		}
	}
	if failure == nil || s.configuration.IsCover(gone) {
		return goneError
	}
	return failure
}

// checkHistory fails if the cluster has been replaced or restored since the start of the pass.
func (s *voterSet) checkHistory(ctx context.Context) error {
	known, err := decodeAncestry(s.getAncestry())
	if err != nil {
		return err
	}
	return s.callAny(ctx, func(client feed.Client) error {
		state, err := client.GetState(ctx)
		if err == nil && (!state.Voting || findConflict(known, state.Ancestry) != "") {
			return errors.New("it has stopped voting, or its history has changed during the pass")
		}
		return err
	})
}
