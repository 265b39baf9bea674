package versioning

import (
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
)

type requestKind uint8

const (
	putRequest requestKind = iota
	deleteRequest
	deleteVersionRequest
	expireRequest
	retainRequest
	holdRequest
	releaseHoldRequest
	listRequest
	pullRequest
	purgeCurrentRequest
	purgeHistoryRequest
)

func (k requestKind) String() string {
	return [...]string{"PUT", "DELETE", "delete by ID", "expiry", "retention", "hold", "hold release", "listing", "pull", "purge", "history purge"}[k]
}

// request is a client's request or a background task. It outlives its operation if the gateway hands it off.
type request struct {
	kind        requestKind
	target      versionID
	retainUntil int
}

// statistics counts events, to show that the runs reach them.
type statistics struct {
	acknowledgedCounts                                          [releaseHoldRequest + 1]int
	promotionCount, currentPurgeCount, historyPurgeCount        int
	crashCount, handoffCount, foundHandoffCount, earlyLossCount int
}

// model is the state of one run.
type model struct {
	mutation   mutation
	random     *rand.Rand
	replicas   []*replica
	majority   int
	oracle     oracle
	statistics *statistics
	// now is the true time, in steps.
	now, lastVersion, clusterEpoch, operationCount int
	active                                         []*operation
	lateMessages                                   []message
	// startRate is the number of context switches in 1,000 that start a request.
	startRate int
	// spreadRate is the number of broadcasts in 1,000 that reach all replicas. The others cause reproposals.
	spreadRate int
	// trace is nil unless the run is logged.
	trace *[]string
}

// operation is one member's work on a request. It is a coroutine that yields before each delivery.
type operation struct {
	*model
	request    *request
	index      int
	lineageBit uint64
	epoch      int
	// handoffIDs are the versions that the gateway released to earlier members, and sentIDs those of this one.
	handoffIDs, sentIDs []versionID
	lastSent            int
	isAcknowledged      bool

	yield  func(struct{}) bool
	resume func() (struct{}, bool)
	stop   func()
}

// stopSignal unwinds the coroutine of a crashed operation.
type stopSignal struct{}

func (o *operation) yieldStep() {
	if o.yield != nil && !o.yield(struct{}{}) {
		panic(stopSignal{})
	}
}

func (o *operation) logStep(format string, argument any) {
	if o.trace != nil {
		*o.trace = append(*o.trace, fmt.Sprintf("%d: operation %d (%s %d) ", o.now, o.index, o.request.kind, o.request.target)+fmt.Sprintf(format, argument))
	}
}

// stampVersion returns an even version above all earlier ones. The odd version below it is that of an archived entry.
func (m *model) stampVersion() int {
	m.lastVersion += 2
	return m.lastVersion
}

func (m *model) newOperation(request *request) *operation {
	m.operationCount++
	return &operation{model: m, request: request, index: m.operationCount, lineageBit: 1 << m.operationCount, epoch: m.clusterEpoch}
}

func (o *operation) runRequest() {
	if o.mutation == handOffWithNewEpoch {
		o.epoch = o.clusterEpoch
	}
	o.logStep("starts in epoch %d", o.epoch)
	switch o.request.kind {
	case listRequest:
		o.listVersions()
	case pullRequest:
		o.pullRecords()
	case purgeCurrentRequest:
		o.purgeCurrent()
	case purgeHistoryRequest:
		o.purgeHistory()
	default:
		o.runWrite()
	}
}

func (m *model) startOperation(o *operation) {
	o.resume, o.stop = iter.Pull(func(yield func(struct{}) bool) {
		defer func() {
			if cause := recover(); cause != nil && cause != (stopSignal{}) {
				panic(cause)
			}
		}()
		o.yield = yield
		o.runRequest()
	})
	m.active = append(m.active, o)
}

// newRequest returns a request of that kind, on a committed version if it needs one.
func (m *model) newRequest(kind requestKind) *request {
	started := &request{kind: kind}
	if kind >= deleteVersionRequest && kind <= releaseHoldRequest {
		var candidates []versionID
		for index := range m.oracle.versions {
			if id := versionID(index); (m.oracle.committed &^ m.oracle.removed).contains(id) {
				candidates = append(candidates, id)
			}
		}
		if len(candidates) == 0 {
			started.kind = putRequest
		} else {
			started.target, started.retainUntil = candidates[m.random.IntN(len(candidates))], m.now+m.random.IntN(maxRetention>>(2*m.random.IntN(3)))
		}
	}
	m.oracle.recordStart(started)
	return started
}

// crashOperation ends the active operation at index. The gateway may hand its request off to another member.
func (m *model) crashOperation(index int) {
	crashed := m.active[index]
	crashed.logStep("crashes after sending the IDs %v", crashed.sentIDs)
	crashed.stop()
	m.active = slices.Delete(m.active, index, index+1)
	m.statistics.crashCount++
	released := slices.Concat(crashed.handoffIDs, crashed.sentIDs)
	if crashed.isAcknowledged || len(released) == 0 || m.operationCount >= maxHandoffOperationCount || m.random.IntN(4) == 0 {
		return
	}
	m.statistics.handoffCount++
	next := m.newOperation(crashed.request)
	switch m.mutation {
	case handOffAsNewWrite:
	case handOffLastVersionOnly:
		next.handoffIDs, next.epoch = released[len(released)-1:], crashed.epoch
	default:
		next.handoffIDs, next.epoch = released, crashed.epoch
	}
	m.startOperation(next)
}

const (
	maxRetention = 600
	// maxHandoffOperationCount leaves a lineage bit for each request of a run.
	maxHandoffOperationCount = 40
)

func newModel(random *rand.Rand, replicaCount int, mutation mutation, statistics *statistics) *model {
	m := &model{mutation: mutation, random: random, majority: replicaCount/2 + 1, statistics: statistics}
	m.oracle = oracle{versions: make([]versionState, 1), voters: map[int]idSet{}}
	for index := range replicaCount {
		m.replicas = append(m.replicas, &replica{index: index})
	}
	return m
}

// runSeed runs the schedule that seed selects, and returns its violations. trace may be nil.
func runSeed(seed uint64, mutation mutation, statistics *statistics, trace *[]string) []violation {
	random := rand.New(rand.NewPCG(seed, 0))
	m := newModel(random, []int{3, 3, 3, 5, 7}[random.IntN(5)], mutation, statistics)
	m.trace, m.spreadRate = trace, []int{0, 500, 900}[random.IntN(3)]
	// Only a minority has wrong clocks.
	for _, r := range m.replicas[m.majority:] {
		r.clockOffset = m.random.IntN(3*maxRetention) - maxRetention
	}
	workload := workloads[seed%uint64(len(workloads))]
	if mutation == deriveMarkers {
		// A derived marker has no entry that a delete by ID could remove. Without listings, only a lasting error counts.
		workload.setup, workload.mix = nil, []requestKind{putRequest, deleteRequest}
	}
	for _, kind := range workload.setup {
		m.newOperation(m.newRequest(kind)).runRequest()
	}
	m.runSchedule(workload.mix)
	m.checkFinalState()
	return m.oracle.violations
}

// runSchedule interleaves requests from mix with faults. It runs the last active operation, and preempts it at random.
func (m *model) runSchedule(mix []requestKind) {
	remainingCount := 6 + m.random.IntN(12)
	// The rates are for each 1,000 steps.
	preemptionRate, crashRate, lateRate := m.chooseRate(), m.chooseRate()/2, m.chooseRate()
	// A high rate suspends an operation while many later requests run.
	m.startRate = []int{300, 600, 900, 1000}[m.random.IntN(4)]
	lossTime := m.random.IntN(2000)
	for ; remainingCount > 0 || len(m.active) > 0; m.now++ {
		if m.now == lossTime {
			m.statistics.earlyLossCount++
			m.loseMinority()
		}
		last := len(m.active) - 1
		switch choice := m.random.IntN(1000); {
		case last < 0 || choice < preemptionRate:
			m.switchOperation(mix, &remainingCount)
		case choice < preemptionRate+crashRate:
			m.crashOperation(last)
			m.switchOperation(mix, &remainingCount)
		case choice < preemptionRate+crashRate+lateRate:
			m.deliverLateMessage()
		case choice >= 995:
			// A restart raises the promise to the replica's durable mark.
			m.chooseMajority()[0].promised = m.stampVersion()
		default:
			if _, isRunning := m.active[last].resume(); !isRunning {
				m.active = m.active[:last]
				m.switchOperation(mix, &remainingCount)
			}
		}
	}
}

func (m *model) chooseRate() int { return []int{10, 25, 60, 150}[m.random.IntN(4)] }

// switchOperation starts one of the remaining requests, or selects an active operation.
func (m *model) switchOperation(mix []requestKind, remainingCount *int) {
	if *remainingCount > 0 && (len(m.active) == 0 || m.random.IntN(1000) < m.startRate) {
		*remainingCount--
		m.startOperation(m.newOperation(m.newRequest(mix[m.random.IntN(len(mix))])))
	} else if last := len(m.active) - 1; last > 0 {
		index := m.random.IntN(len(m.active))
		m.active[index], m.active[last] = m.active[last], m.active[index]
	}
}

func (m *model) deliverLateMessage() {
	if len(m.lateMessages) > 0 {
		m.lateMessages[m.random.IntN(len(m.lateMessages))](m.chooseMajority()[0])
	}
}

func (m *model) loseMinority() {
	survivors := m.chooseMajority()
	for _, r := range m.replicas {
		r.isLost = !slices.Contains(survivors, r)
	}
}

// checkFinalState loses a minority, and lists the versions before and after late messages and a last PUT.
func (m *model) checkFinalState() {
	m.loseMinority()
	m.checkIdleKey()
	for range len(m.lateMessages) {
		m.deliverLateMessage()
	}
	m.checkIdleKey()
	hasFreeID := len(m.oracle.versions) < maxVersionCount
	put := m.newOperation(&request{kind: putRequest})
	if put.runRequest(); hasFreeID && !put.isAcknowledged {
		m.oracle.reportViolation(keyUnavailable, 0)
	}
	m.checkIdleKey()
	m.oracle.checkDuplicates()
	m.oracle.checkRefusals()
}

// checkIdleKey lists the versions while nothing else runs, and checks their bodies and the current record.
func (m *model) checkIdleKey() {
	entries, record := m.newOperation(&request{kind: listRequest}).listVersions()
	if entries == nil {
		m.oracle.reportViolation(keyUnavailable, 0)
		return
	}
	for _, entry := range entries {
		if entry.kind == objectEntry && !m.isBodyAvailable(entry.id) {
			m.oracle.reportViolation(bodyLost, entry.id)
		}
	}
	if newest := entries.findNewest(); newest.getBodyID() != record.id {
		m.oracle.reportViolation(wrongCurrentVersion, newest.id)
	}
}
