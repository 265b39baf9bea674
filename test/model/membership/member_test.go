package membership

import "plenum/internal/cluster"

const (
	maxMembers = 6
	// epochsPerIncarnation exceeds the confirmations of one run.
	epochsPerIncarnation = 1000
)

// configuration is immutable, except for successor, which stands for a write-once register.
type configuration struct {
	cluster.Configuration
	leaving cluster.Set
	// isFenced marks the joint configuration in which the transfer runs.
	isFenced        bool
	minIncarnations [maxMembers]int
	successor       *configuration
}

// record has the value 0 if it is a tombstone or absent.
type record struct {
	version, value           int
	isTentative, isConfirmed bool
}

// disk is the durable state of a member.
type disk struct {
	record
	configuration *configuration
	transferred   uint32
	// clock is at least each version that the member has seen.
	clock, incarnation, epoch int
	minEpochs, incarnations   [maxMembers]int
}

type member struct {
	disk
	index    int
	isVoting bool
	promised int
	// hasLostData lasts until the member has recovered.
	hasLostData bool
	// donors has the incarnation of each donor of the current recovery or transfer, or 0.
	donors [maxMembers]int
	// donorClock is the highest clock of those donors.
	donorClock int
	image      *disk
}

type origin struct{ member, epoch int }

type reply struct {
	record
	standing     cluster.Standing
	incarnation  int
	incarnations [maxMembers]int
	isAccepted   bool
}

func (m *member) getOrigin() origin {
	return origin{m.index, max(m.epoch, m.incarnation*epochsPerIncarnation)}
}

func (m *member) isFenced(o origin) bool { return o.epoch < m.minEpochs[o.member] }
func (m *member) isStale() bool          { return m.epoch < m.minEpochs[m.index] }

func (m *member) getStanding() cluster.Standing {
	return cluster.Standing{Number: m.configuration.Number, MinNumber: m.configuration.MinNumber, Transferred: m.transferred}
}

func (m *member) clearProgress() { m.donors, m.donorClock = [maxMembers]int{}, 0 }

// apply stores r, and reports whether that is a vote.
func (m *member) apply(r record, o origin) (isVote bool) {
	if m.isFenced(o) {
		return false
	}
	if r.isConfirmed && m.isVoting && m.version == 0 {
		return true
	}
	m.clock = max(m.clock, r.version)
	isVote = r.isConfirmed || m.isVoting && r.version >= m.promised || m.version == r.version && !m.isTentative
	if m.version < r.version {
		m.record = record{version: r.version, value: r.value, isTentative: !isVote}
	} else if m.version == r.version && isVote {
		m.isTentative = false
	}
	return isVote
}

// adopt stores c unless the member has a later configuration.
func (y *system) adopt(m *member, c *configuration) {
	if c.Number <= m.configuration.Number {
		return
	}
	m.configuration = c
	m.clearProgress()
	for index, minimum := range c.minIncarnations {
		if c.Members.Contains(index) || y.mutation != acceptRemovedOrigin {
			m.minEpochs[index] = max(m.minEpochs[index], minimum*epochsPerIncarnation)
		}
		m.incarnations[index] = max(m.incarnations[index], minimum)
	}
	if m.transferred < c.RequiredTransfer && y.mutation == voteWithoutTransfer {
		m.transferred = c.RequiredTransfer
	}
	if m.transferred < c.RequiredTransfer || !c.Members.Contains(m.index) {
		m.isVoting = false
	}
}

// exchangeGossip is the registration of m with donor. It reports whether donor can then be used.
func (y *system) exchangeGossip(m, donor *member) bool {
	if !donor.configuration.Members.Contains(m.index) && donor.configuration.Number >= m.configuration.Number {
		return false
	}
	y.adopt(donor, m.configuration)
	y.adopt(m, donor.configuration)
	for index := range maxMembers {
		known := max(m.incarnations[index], donor.incarnations[index])
		m.incarnations[index], donor.incarnations[index] = known, known
	}
	return donor.isVoting && m.configuration.GetVoters().Contains(donor.index)
}

// mergeFences makes an added member that has never voted stale after a purge that it took no part in.
func (y *system) mergeFences(m, donor *member) {
	hasRisen, minimums := false, &m.configuration.minIncarnations
	for index, epoch := range donor.minEpochs {
		hasRisen = hasRisen || epoch > m.minEpochs[index] && epoch/epochsPerIncarnation > minimums[index]
		m.minEpochs[index] = max(m.minEpochs[index], epoch)
	}
	if minimum := minimums[m.index]; hasRisen && minimum > 0 && max(m.epoch, m.minEpochs[m.index])/epochsPerIncarnation <= minimum &&
		y.mutation != ignoreEarlierPurges {
		m.minEpochs[m.index]++
	}
}

// selectDonors returns the donors of m that have kept their incarnations.
func (m *member) selectDonors() (donors cluster.Set) {
	for index, incarnation := range m.donors {
		if incarnation != 0 && incarnation >= m.incarnations[index] {
			donors.Add(index)
		}
	}
	return donors
}

// selectVoters returns the members that count in a round of m, and whose records satisfy condition.
func (y *system) selectVoters(m *member, condition func(record) bool) (voters cluster.Set) {
	for index := range m.configuration.GetVoters().All() {
		if other := y.members[index]; y.isConnected(m, other) && other.isVoting && m.configuration.Accepts(other.getStanding()) && condition(other.record) {
			voters.Add(index)
		}
	}
	return voters
}

func (y *system) selectHolders(m *member) cluster.Set {
	return y.selectVoters(m, func(r record) bool { return r.version == m.version && !r.isTentative })
}

// recoverFrom takes one step of a recovery from a cover of voters.
func (y *system) recoverFrom(m, donor *member) {
	if m.donors == [maxMembers]int{} {
		m.incarnation = y.nextIncarnation()
		m.incarnations[m.index] = m.incarnation
	}
	if !y.exchangeGossip(m, donor) || !m.configuration.Members.Contains(m.index) || m.incarnations[m.index] > m.incarnation {
		return
	}
	c := m.configuration
	if y.mergeFences(m, donor); m.isStale() {
		y.dropRecord(m)
		return
	}
	m.apply(donor.record, donor.getOrigin())
	m.donors[donor.index], m.donorClock = donor.incarnation, max(m.donorClock, donor.clock)
	if !c.IsCover(m.selectDonors()) {
		return
	}
	if m.hasLostData {
		m.isTentative = m.version != 0 && (m.isTentative || !c.IsCover(y.selectHolders(m)))
	} else if m.transferred < c.RequiredTransfer && y.mutation != keepVotesAfterMissedTransfer {
		m.isTentative = m.version != 0 && (m.isTentative || y.selectHolders(m) == 0)
	}
	m.clock = max(m.clock, m.donorClock)
	m.promised, m.transferred = m.clock+1, max(m.transferred, c.RequiredTransfer)
	m.epoch, m.isVoting, m.hasLostData = m.incarnation*epochsPerIncarnation, true, false
	m.clearProgress()
}

// dropRecord is the drop pass of a stale disk.
func (y *system) dropRecord(m *member) {
	m.clearProgress()
	voters := y.selectVoters(m, func(record) bool { return true })
	minimum := m.minEpochs[m.index]
	for index := range voters.All() {
		if y.members[index].configuration != m.configuration {
			return
		}
		y.mergeFences(m, y.members[index])
	}
	if !m.configuration.IsCover(voters) {
		return
	}
	if y.selectVoters(m, func(r record) bool { return r.version == m.version }) == 0 {
		m.record = record{}
	}
	m.epoch, m.hasLostData = minimum, true
}

// transferFrom takes one step of the transfer of the voter m. donor may be m itself.
func (y *system) transferFrom(m, donor *member) {
	c := m.configuration
	if !c.isFenced || !c.NewVoters.Contains(m.index) || !y.exchangeGossip(m, donor) || m.configuration != c {
		return
	}
	if y.mutation != skipTransferOfRecords {
		m.apply(donor.record, donor.getOrigin())
	}
	m.donors[donor.index], m.donorClock = donor.incarnation, max(m.donorClock, donor.clock)
	if !c.OldVoters.HasMajority(m.selectDonors()) {
		return
	}
	if y.mutation != skipTransferOfPromises {
		m.clock, m.promised = max(m.clock, m.donorClock), max(m.promised, m.donorClock+1)
	}
	if y.mutation != keepVotesInTransfer && m.version != 0 && m.version <= m.donorClock && !m.isConfirmed {
		m.isTentative = m.isTentative || !c.OldVoters.HasMajority(y.selectHolders(m))
	}
	m.transferred = c.Number
	m.clearProgress()
}
