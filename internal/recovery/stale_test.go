package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"plenum/internal/record"
	"plenum/internal/replica"
)

const localTime = 20

func newEntry(time uint64) *replica.Entry {
	return &replica.Entry{Record: record.Record{Version: record.Version{Time: time}}}
}

// newEntries takes one letter for each member: the entry is absent (.), older (<), equal
// (=), newer (>), equal and damaged (d), newer and damaged (D), an older tombstone (t), or
// suspect of localTime (?).
func newEntries(letters string) *Entries {
	var entries Entries
	times := map[rune]uint64{'<': localTime - 1, 't': localTime - 1, '=': localTime, 'd': localTime, '>': localTime + 1, 'D': localTime + 1}
	for member, letter := range letters {
		entries[member] = newEntry(times[letter])
		entries[member].Damaged = letter == 'd' || letter == 'D'
		entries[member].Tombstone = letter == 't'
		if letter == '?' {
			entries[member].Suspect.Time = localTime
		}
	}
	return &entries
}

func TestClassifyRecord(t *testing.T) {
	for name, test := range map[string]struct {
		disks, entries                        string
		isAbovePurges, isTombstone, isVouched bool
		expected                              RecordAction
	}{
		"held by one voter":            {disks: "SV-", entries: "==.", expected: RecordKeep},
		"suspect on one voter":         {disks: "SVV", entries: "=.?", expected: RecordKeep},
		"lacked by a cover":            {disks: "SVV", entries: "=..", expected: RecordDrop},
		"overwritten":                  {disks: "SVV", entries: "=>.", isAbovePurges: true, expected: RecordDrop},
		"held only by a stale peer":    {disks: "SSVVV", entries: "==...", expected: RecordDrop},
		"lacked by less than a cover":  {disks: "SV-", entries: "=..", isVouched: true, expected: RecordWait},
		"intact peers do not vote yet": {disks: "SII", entries: "=..", isAbovePurges: true, expected: RecordWait},
		"newer than all purges":        {disks: "SVV", entries: "=..", isAbovePurges: true, expected: RecordKeep},

		"lost majority: newer than all purges":  {disks: "SSV", entries: "==.", isAbovePurges: true, expected: RecordKeep},
		"lost majority: in doubt":               {disks: "SSV", entries: "==.", expected: RecordWait},
		"lost majority: in doubt and vouched":   {disks: "SSV", entries: "==.", isVouched: true, expected: RecordQuarantine},
		"lost majority: overwritten":            {disks: "SSI", entries: "==>", expected: RecordDrop},
		"lost majority: overwrite is damaged":   {disks: "SSV", entries: "==D", expected: RecordWait},
		"lost majority: older record was kept":  {disks: "SSV", entries: "==<", isVouched: true, expected: RecordKeep},
		"lost majority: older tombstone":        {disks: "SSI", entries: "==t", expected: RecordWait},
		"lost majority: tombstone":              {disks: "SSV", entries: "==.", isTombstone: true, expected: RecordKeep},
		"lost majority: held by a cleared disk": {disks: "SRV", entries: "==.", expected: RecordKeep},
	} {
		v, local := newView(test.disks), newEntry(localTime)
		local.Tombstone = test.isTombstone
		if !test.isAbovePurges {
			for member := range v.SelectReachable().All() {
				v.States[member].Status.ClockFloor = localTime
			}
		}
		if test.isVouched {
			v.acceptLoss()
		}
		require.Equal(t, test.expected, v.ClassifyRecord(local, newEntries(test.entries)), name)
	}
}

func TestPlanDropPass(t *testing.T) {
	keep, emptyRebuild := func(*View) {}, replica.StatusReply{IndexRebuilt: true}
	for name, test := range map[string]struct {
		disks      string
		change     func(*View)
		donors     []int
		isUnneeded bool
	}{
		"voters":             {"SIVV", keep, []int{2, 3}, false},
		"no voter yet":       {"SII", keep, nil, false},
		"lost majority":      {"SRSI", keep, []int{1, 3}, false},
		"cleared peer":       {"SRS", func(v *View) { v.States[1].Status.Cleared = true }, nil, false},
		"empty peer":         {"SRS", func(v *View) { v.States[1].Status.DiskEpoch = record.Epoch{} }, nil, false},
		"all stale":          {"SS", keep, nil, false},
		"all stale, vouched": {"SS", func(v *View) { v.acceptLoss() }, nil, true},
		"no records":         {"S--", func(v *View) { v.States[0].Status.Digest.Count = 0 }, nil, true},
		"no records left":    {"S", func(v *View) { *v.States[0].Status = emptyRebuild }, nil, false},
	} {
		v := newView(test.disks)
		test.change(v)
		donors, isUnneeded := v.PlanDropPass()
		require.Equal(t, test.donors, donors, name)
		require.Equal(t, test.isUnneeded, isUnneeded, name)
	}
}

func TestJoiningDiskKeepsOnlyWhatACurrentDiskHolds(t *testing.T) {
	for name, test := range map[string]struct {
		disks, entries string
		expected       RecordAction
	}{
		"held by one voter":            {"SVV", "=.=", RecordKeep},
		"newer than all purges":        {"SVV", "=..", RecordQuarantine},
		"overwritten":                  {"SVV", "=>>", RecordQuarantine},
		"too few voters":               {"SV-", "=..", RecordWait},
		"held by the reset disk":       {"SIS", "==.", RecordKeep},
		"held by a joining disk":       {"SIS", "=.=", RecordQuarantine},
		"a member is absent at reset":  {"SI-", "=..", RecordWait},
		"every member joins a history": {"SSS", "===", RecordWait},
	} {
		v := newView(test.disks)
		for member := range v.Select(DiskStale).All() {
			v.States[member].Status.Joining = true
		}
		require.Equal(t, test.expected, v.ClassifyRecord(newEntry(localTime), newEntries(test.entries)), name)
		v.States[0].Status.Digest.Count = 0
		donors, isUnneeded := v.PlanDropPass()
		require.Equal(t, test.expected == RecordWait, len(donors) == 0, name)
		require.False(t, isUnneeded, name)
	}
}
