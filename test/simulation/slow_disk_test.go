package simulation

import "time"

// stallDisks makes disks slow or hung for a while. If a majority is healthy, the clients of such a node must not notice.
func (f *injector) stallDisks() {
	wasHealthy := f.selectMembers((*member).isHealthy)
	indexes, operationTime := f.drawMembers(), []time.Duration{2 * time.Millisecond, 50 * time.Millisecond, time.Hour}[f.random.IntN(3)]
	f.addNote("FAULT each disk operation of %v takes %v", indexes, operationTime)
	for _, index := range indexes {
		f.members[index].SlowDisk(operationTime)
	}
	f.sleepBetween(20*time.Millisecond, 12*time.Second)
	if len(f.selectMembers((*member).isHealthy)) >= f.getMajority() {
		f.addNote("CHECK progress through %v", wasHealthy)
		f.requireProgress(func() error { return f.recorder.CheckProgress(f.t.Context(), wasHealthy, progressBounds) })
	}
	// The other faults restart nodes and stop their repair, and would wait for the disk.
	f.addNote("FAULT end: heal the disks of %v", indexes)
	for _, index := range indexes {
		f.members[index].HealDisk()
	}
}
