package peer

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"plenum/internal/cluster"
	"plenum/internal/record"
	"plenum/internal/replica"
)

// ErrUndecided means that too few members have been heard to tell whether the cluster uses a setting's value.
var ErrUndecided = errors.New("too few members have confirmed this node's value")

// verdict says whether the cluster uses this member's value of a setting.
type verdict int32

const (
	verdictUndecided verdict = iota
	verdictCurrent
	verdictRetired
)

// ownSetting is this member's value of a setting.
type ownSetting struct {
	settingFingerprints
	// pairedKey, if set, is the other key under which a member may have this value.
	pairedKey string
	verdict   atomic.Int32
}

// memberSettings is what a member's latest hello said.
type memberSettings struct {
	byKey       map[string]settingFingerprints
	isConnected bool
}

// agreement compares this member's cluster-wide settings with those of the others. A member's settings change only
// with a restart, so each session's hello is valid for that session.
type agreement struct {
	options  *Options
	settings map[string]*ownSetting // The map is constant.
	// historyChanged is signaled when history needs to be saved.
	historyChanged chan struct{}

	mutex   sync.Mutex
	members []memberSettings // The element of this member is empty.
	history settingHistory
	// membership is the one that the verdicts follow, or nil.
	membership *replica.Membership
	// updated is closed and replaced after each update of the verdicts.
	updated chan struct{}
}

func newAgreement(options *Options, history settingHistory) *agreement {
	a := &agreement{
		options: options, membership: options.getMembership(), settings: map[string]*ownSetting{}, historyChanged: make(chan struct{}, 1),
		members: make([]memberSettings, record.MaxMembers), history: settingHistory{}, updated: make(chan struct{}),
	}
	for key, value := range options.Settings {
		current, used := computeFingerprint(value), history[key]
		retired := slices.DeleteFunc(slices.Clone(used), func(fingerprint string) bool { return fingerprint == current })
		a.settings[key] = &ownSetting{settingFingerprints: settingFingerprints{key: key, current: current, retired: retired}}
		a.history[key] = used
	}
	for key, secondaryKey := range options.SecondaryKeys {
		a.settings[key].pairedKey, a.settings[secondaryKey].pairedKey = secondaryKey, key
	}
	a.updateVerdicts()
	return a
}

// getFingerprints returns the settings for this member's hello.
func (a *agreement) getFingerprints() (all []settingFingerprints) {
	for _, setting := range a.settings {
		all = append(all, setting.settingFingerprints)
	}
	return all
}

// markConnected records the settings in the hello of the member with that index.
func (a *agreement) markConnected(index int, settings []settingFingerprints) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.members[index] = memberSettings{byKey: map[string]settingFingerprints{}, isConnected: true}
	for _, setting := range settings {
		a.members[index].byKey[setting.key] = setting
	}
	a.updateVerdicts()
}

func (a *agreement) markDisconnected(index int) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.members[index].isConnected = false
	a.updateVerdicts()
}

// followMembership is a tick that updates the verdicts after a change of the members.
func (a *agreement) followMembership() error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if latest := a.options.getMembership(); latest.GetNumber() != a.membership.GetNumber() {
		for index := range a.members {
			if a.options.getContact(index).name == "" {
				a.members[index] = memberSettings{}
			}
		}
		a.membership = latest
		a.updateVerdicts()
	}
	return nil
}

// getDifferences returns the sorted keys for which the member with that index last had another value.
func (a *agreement) getDifferences(index int) (keys []string) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for key, other := range a.members[index].byKey {
		if own := a.settings[key]; own != nil && own.current != other.current {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	return keys
}

func (a *agreement) updateVerdicts() {
	configuration := cluster.NewConfiguration(len(a.options.Names))
	if a.membership != nil {
		configuration = a.membership.Configuration
	}
	for _, setting := range a.settings {
		// Only a majority introduces a value, because a new one cannot be told from one that every history has lost.
		// Half of the members keep one in use: no majority can then have another.
		isEnough := configuration.IsMajority
		if a.isLatestInHistory(setting) && !slices.ContainsFunc(a.members, func(member memberSettings) bool {
			return slices.Contains(member.byKey[setting.key].retired, setting.current)
		}) {
			isEnough = configuration.IsCover
		}
		switch agreeing, disagreeing := a.compareMembers(setting); {
		case isEnough(agreeing):
			a.recordUse(setting)
			setting.verdict.Store(int32(verdictCurrent))
		case configuration.IsMajority(disagreeing):
			setting.verdict.Store(int32(verdictRetired))
		default:
			setting.verdict.Store(int32(verdictUndecided))
		}
	}
	close(a.updated)
	a.updated = make(chan struct{})
}

// compareMembers returns this member and those that have the value of setting as agreeing.
//
// A member that is down may have changed since. Its agreement counts only while no connected member disagrees. So a
// node that is cut off keeps its verdict, and one that can reach a majority never relies on outdated agreement.
func (a *agreement) compareMembers(setting *ownSetting) (agreeing, disagreeing cluster.Set) {
	disconnectedAgreeing, isDisputed := cluster.Set(0), false
	for index, member := range a.members {
		other, isKnown := member.byKey[setting.key]
		switch {
		case !isKnown:
		case other.current != setting.current && member.byKey[setting.pairedKey].current != setting.current:
			disagreeing.Add(index)
			isDisputed = isDisputed || member.isConnected
		case member.isConnected:
			agreeing.Add(index)
		default:
			disconnectedAgreeing.Add(index)
		}
	}
	if !isDisputed {
		agreeing |= disconnectedAgreeing
	}
	return agreeing | cluster.NewSet(a.options.Self), disagreeing
}

// isLatestInHistory reports whether the value of setting is the last that this member has seen confirmed.
func (a *agreement) isLatestInHistory(setting *ownSetting) bool {
	used := a.history[setting.key]
	return len(used) > 0 && used[len(used)-1] == setting.current
}

// recordUse makes the value of setting the latest in the history.
func (a *agreement) recordUse(setting *ownSetting) {
	if a.isLatestInHistory(setting) {
		return
	}
	used := slices.Concat(setting.retired, []string{setting.current})
	a.history[setting.key] = used[max(0, len(used)-maxHistoryLength):]
	select {
	case a.historyChanged <- struct{}{}:
	default:
	}
}

// saveHistory writes each change of the history, until Close. Without the file, this member only needs a majority
// where half of the members would suffice.
func (n *Network) saveHistory() {
	a := n.agreement
	for n.ctx.Err() == nil || len(a.historyChanged) > 0 {
		select {
		case <-n.ctx.Done():
		case <-a.historyChanged:
			a.mutex.Lock()
			history := maps.Clone(a.history)
			a.mutex.Unlock()
			if err := writeHistory(n.options.HistoryPath, history); err != nil {
				n.options.Logger.Warn("cannot save the history of the cluster-wide configuration", "error", err)
			}
		}
	}
}

// IsSettingCurrent reports whether the cluster uses this member's value of key, which must be in
// Options.Settings. It returns ErrUndecided if too few members have been heard, after waiting for the first sessions.
func (n *Network) IsSettingCurrent(ctx context.Context, key string) (bool, error) {
	a := n.agreement
	setting := a.settings[key]
	for {
		if known := verdict(setting.verdict.Load()); known != verdictUndecided {
			return known == verdictCurrent, nil
		}
		a.mutex.Lock()
		updated, isUndecided := a.updated, verdict(setting.verdict.Load()) == verdictUndecided
		a.mutex.Unlock()
		if !isUndecided {
			continue
		}
		select {
		case <-updated:
		case <-n.startup.Done():
			return false, ErrUndecided
		case <-ctx.Done():
			return false, ctx.Err()
		}
	}
}
