package simulation

import (
	"time"

	"plenum/internal/replica"
	"plenum/internal/testcluster"
)

// getBodyDiskFaults returns no faults if the nodes keep their bodies in the data directory.
func (f *injector) getBodyDiskFaults() []func() {
	if len(f.members[0].BodyDisks) == 0 {
		return nil
	}
	return []func(){
		f.failBodyDisk, f.failBodyDisk, f.loseBodyDisk, f.replaceBodyDisk, f.rollBackBodyDisk, f.rollBackBodyDisk,
		f.rollBackDataDirectory, f.fillBodyDisk,
	}
}

// selectBodyDiskForDataLoss spares each member's first disk, since a store needs one.
func (f *injector) selectBodyDiskForDataLoss() (*member, *testcluster.BodyDisk) {
	m := f.selectMemberForDataLoss()
	m.hasCorruptBodies = true
	return m, m.BodyDisks[1+f.random.IntN(len(m.BodyDisks)-1)]
}

// interruptSoon may kill m or cut its power, while its store deals with the last fault.
func (f *injector) interruptSoon(m *member) {
	if f.random.IntN(2) == 0 {
		f.sleepBetween(time.Millisecond, time.Second)
		if f.random.IntN(3) == 0 {
			f.addNote("FAULT kill node %d", m.Member)
			m.Kill()
		} else {
			f.cutPowerOf([]int{m.Member})
		}
	}
	if f.random.IntN(2) == 0 {
		f.startNodes()
	}
}

func (f *injector) failBodyDisk() {
	m, disk := f.selectBodyDiskForDataLoss()
	f.addNote("FAULT %s of node %d fails with EIO", disk.Path, m.Member)
	disk.SetFailed(true)
	f.interruptSoon(m)
}

func (f *injector) loseBodyDisk() {
	m, disk := f.selectBodyDiskForDataLoss()
	f.addNote("FAULT %s of node %d is an empty mount point", disk.Path, m.Member)
	disk.Lose()
	f.interruptSoon(m)
}

func (f *injector) replaceBodyDisk() {
	m, disk := f.selectBodyDiskForDataLoss()
	f.addNote("FAULT replace %s of node %d", disk.Path, m.Member)
	disk.Replace()
	f.interruptSoon(m)
}

// takeRecentCopy returns a copy of the disks of m, once it is somewhat old.
func (f *injector) takeRecentCopy(m *member) testcluster.Disk {
	backup := m.CopyDisk()
	f.sleepBetween(50*time.Millisecond, 3*time.Second)
	return backup
}

// rollBackBodyDisk may use a copy from before a replacement, or from before a wipe of the node.
func (f *injector) rollBackBodyDisk() {
	m, disk := f.selectBodyDiskForDataLoss()
	backup := f.takeRecentCopy(m)
	if len(m.copies) > 0 && f.random.IntN(2) == 0 {
		backup = m.copies[f.random.IntN(len(m.copies))].disk
	}
	f.addNote("FAULT restore %s of node %d", disk.Path, m.Member)
	m.RestoreDirectory(disk.Path, backup)
	f.startNodes()
	f.interruptSoon(m)
}

// rollBackDataDirectory leaves records whose bodies the newer body disks have reclaimed.
func (f *injector) rollBackDataDirectory() {
	m := f.selectMemberForDataLoss()
	backup := f.takeRecentCopy(m)
	f.addNote("FAULT restore only the data directory of node %d", m.Member)
	m.RestoreDirectory(testcluster.DataDirectory, backup)
	m.FreeDisk()
	f.restartAfterDiskChange(m, corruption{hasCorruptBodies: true, hasCorruptIndex: m.hasCorruptIndex})
}

// fillBodyDisk leaves the member healthy, because its first disk has space.
func (f *injector) fillBodyDisk() {
	m := f.members[f.random.IntN(len(f.members))]
	disk, freeBytes := m.BodyDisks[1+f.random.IntN(len(m.BodyDisks)-1)], []int64{0, 64 << 10}[f.random.IntN(2)]
	f.addNote("FAULT leave %d bytes free on %s of node %d", freeBytes, disk.Path, m.Member)
	disk.Fill(freeBytes)
}

// endBodyDiskFaults replaces some of the disks that the store has given up. The others work
// again, from the next start on, or stay absent.
func (f *injector) endBodyDiskFaults(m *member) {
	for _, disk := range m.BodyDisks {
		disk.SetFailed(false)
		if f.random.IntN(2) == 0 || !m.IsRunning() {
			continue
		}
		if state := disk.GetStatus().State; state == replica.DiskFailed || state == replica.DiskMissing {
			f.addNote("FAULT end: replace %s of node %d, which is %s", disk.Path, m.Member, state)
			disk.Replace()
		}
	}
}
