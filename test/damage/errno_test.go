package damage

import (
	"cmp"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// These are the errors of ext4 and XFS that do not depend on the arguments of a call. ENOENT is a
// case of TestDamagedFile, and Go repeats a call after EINTR.
var (
	// The file systems name EUCLEAN and EBADMSG EFSCORRUPTED and EFSBADCRC.
	commonErrnos = []unix.Errno{unix.EIO, unix.ENOMEM, unix.EUCLEAN, unix.EBADMSG}
	lookupErrnos = []unix.Errno{unix.EACCES, unix.ESTALE}
	openErrnos   = []unix.Errno{unix.EMFILE, unix.ENFILE}
	changeErrnos = []unix.Errno{unix.ENOSPC, unix.EDQUOT, unix.EROFS, unix.EPERM}
	// XFS and direct I/O pass on the errors of the block layer.
	deviceErrnos = []unix.Errno{unix.ENODATA, unix.EILSEQ, unix.ETIMEDOUT, unix.ENOLINK, unix.EREMOTEIO, unix.EBADE}
	writeErrnos  = slices.Concat(changeErrnos, deviceErrnos, []unix.Errno{unix.EFBIG})
)

// systemCall is a kind of file operation. It can fail with errnos and with commonErrnos.
type systemCall struct {
	name   string
	errnos []unix.Errno
}

var systemCalls = map[errorfs.OpKind]systemCall{
	errorfs.OpCreate:          {"creat", slices.Concat(lookupErrnos, openErrnos, changeErrnos)},
	errorfs.OpOpen:            {"open", slices.Concat(lookupErrnos, openErrnos, []unix.Errno{unix.EROFS, unix.EPERM})},
	errorfs.OpOpenDir:         {"opendir", slices.Concat(lookupErrnos, openErrnos)},
	errorfs.OpList:            {"readdir", slices.Concat(lookupErrnos, openErrnos)},
	errorfs.OpRemove:          {"unlink", slices.Concat(lookupErrnos, changeErrnos, []unix.Errno{unix.EBUSY})},
	errorfs.OpRemoveAll:       {"rmdir", slices.Concat(lookupErrnos, changeErrnos, []unix.Errno{unix.EBUSY})},
	errorfs.OpRename:          {"rename", slices.Concat(lookupErrnos, changeErrnos, []unix.Errno{unix.EBUSY})},
	errorfs.OpLink:            {"link", slices.Concat(lookupErrnos, changeErrnos, []unix.Errno{unix.EMLINK})},
	errorfs.OpMkdirAll:        {"mkdir", slices.Concat(lookupErrnos, changeErrnos, []unix.Errno{unix.EMLINK})},
	errorfs.OpLock:            {"lock", slices.Concat(lookupErrnos, openErrnos, []unix.Errno{unix.ENOLCK, unix.EAGAIN})},
	errorfs.OpStat:            {"stat", lookupErrnos},
	errorfs.OpGetDiskUsage:    {"statfs", lookupErrnos},
	errorfs.OpFileStat:        {"fstat", nil},
	errorfs.OpFileRead:        {"read", deviceErrnos},
	errorfs.OpFileReadAt:      {"pread", deviceErrnos},
	errorfs.OpFileWrite:       {"write", writeErrnos},
	errorfs.OpFileWriteAt:     {"pwrite", writeErrnos},
	errorfs.OpFilePreallocate: {"fallocate", slices.Concat(changeErrnos, []unix.Errno{unix.EFBIG, unix.EOPNOTSUPP})},
	errorfs.OpFileSync:        {"fsync", writeErrnos},
	errorfs.OpFileSyncData:    {"fdatasync", writeErrnos},
	errorfs.OpFileSyncTo:      {"sync_file_range", writeErrnos},
}

// callSite is the calls of one kind, on one kind of file, in one phase of runPhases.
type callSite struct {
	phase, fileKind string
	operation       errorfs.OpKind
}

func (s callSite) String() string {
	return fmt.Sprintf("%s,%s,%s", s.fileKind, systemCalls[s.operation].name, s.phase)
}

// faultDuration outlasts runPhases, unless the store waits for space, memory or descriptors.
const faultDuration = 2 * checkInterval

// fault fails the call with the index callIndex at a call site. A lasting fault then fails all calls
// of that kind on that file for faultDuration. The zero value fails nothing.
type fault struct {
	callSite
	callIndex int
	errno     unix.Errno
	isLasting bool
}

// injector counts the file operations of the subject, and injects one fault.
type injector struct {
	fault fault

	mutex      sync.Mutex
	phase      string
	callCounts map[callSite]int
	failedPath string
	faultEnd   time.Time
}

func (i *injector) setPhase(phase string) {
	synctest.Wait()
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.phase = phase
}

func (i *injector) interceptCall(operation errorfs.Op) error {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	site := callSite{i.phase, getFileKind(operation.Path), operation.Kind}
	isFirst := site == i.fault.callSite && i.callCounts[site] == i.fault.callIndex
	i.callCounts[site]++
	if isFirst {
		i.failedPath, i.faultEnd = operation.Path, time.Now().Add(faultDuration)
	}
	isRepeated := operation.Kind == i.fault.operation && operation.Path == i.failedPath
	if isFirst || isRepeated && i.fault.isLasting && time.Now().Before(i.faultEnd) {
		return &fs.PathError{Op: systemCalls[operation.Kind].name, Path: operation.Path, Err: i.fault.errno}
	}
	return nil
}

// injectionCounts counts the cases that have run, and those among them that have injected no fault.
type injectionCounts struct{ all, missed atomic.Int64 }

func TestFailedFileOperation(t *testing.T) {
	var counts injectionCounts
	t.Cleanup(func() { // It runs after the parallel cases.
		require.LessOrEqual(t, counts.missed.Load(), 3+counts.all.Load()/20, "cases without an injected fault, of %d", counts.all.Load())
	})
	runSweep(t, func(h *history) (cases []sweepCase) {
		for _, mode := range []startMode{modeRestart, modeReboot, modeRebuild} {
			var callCounts map[callSite]int
			synctest.Test(t, func(t *testing.T) { callCounts = h.checkFault(t, *seed, fault{}, mode).callCounts })
			sites := slices.SortedFunc(maps.Keys(callCounts), func(a, b callSite) int {
				return cmp.Compare(a.String(), b.String())
			})
			for _, site := range sites {
				require.Contains(t, systemCalls, site.operation)
				cases = append(cases, h.listFaultCases(site, callCounts[site], mode, &counts)...)
			}
		}
		return cases
	})
}

func TestFailedRebuildNamesItsCause(t *testing.T) {
	h := makeHistory(t, historyKinds[0])
	for _, f := range []fault{
		{callSite: callSite{"start", "data:index", errorfs.OpStat}, errno: unix.EACCES},
		{callSite: callSite{"start", "data:index.corrupt", errorfs.OpRemoveAll}, errno: unix.EUCLEAN},
	} {
		synctest.Test(t, func(t *testing.T) { require.NotEmpty(t, h.checkFault(t, *seed, f, modeRebuild).failedPath) })
	}
}

// listFaultCases returns a case for each errno and duration. Its seed selects one of the callCount calls.
func (h *history) listFaultCases(site callSite, callCount int, mode startMode, counts *injectionCounts) (cases []sweepCase) {
	for _, errno := range slices.Concat(commonErrnos, systemCalls[site.operation].errnos) {
		for _, duration := range []string{"once", "lasting"} {
			cases = append(cases, sweepCase{
				class: fmt.Sprint(site.fileKind, " ", site.operation),
				name:  fmt.Sprintf("%s,%s,%s,%s,%s", site, unix.ErrnoName(errno), duration, h.name, mode),
				run: func(t *testing.T, seed uint64) {
					counts.all.Add(1)
					if !h.checkUntilInjected(t, seed, fault{site, int(seed % uint64(callCount)), errno, duration == "lasting"}, mode) {
						counts.missed.Add(1)
					}
				},
			})
		}
	}
	return cases
}

// checkUntilInjected repeats a run that had too few calls for f, with the seed of the run that counted
// them and a lower index. Each run is checked in full.
func (h *history) checkUntilInjected(t *testing.T, runSeed uint64, f fault, mode startMode) (isInjected bool) {
	const maxRunCount = 10
	for range maxRunCount {
		if h.checkFault(t, runSeed, f, mode).failedPath != "" {
			return true
		}
		runSeed, f.callIndex = *seed, f.callIndex/2
	}
	t.Logf("no fault was injected: whether this call occurs depends on goroutine scheduling, and %d runs lacked it", maxRunCount)
	return false
}

// checkFault lets the subject stop or refuse requests while f lasts, and requires that it recovers afterwards.
func (h *history) checkFault(t *testing.T, seed uint64, f fault, mode startMode) *injector {
	r, i := h.restoreRun(t, seed, mode, h.files), &injector{fault: f, callCounts: map[callSite]int{}}
	r.subject.SetDiskHook(i.interceptCall)
	r.runPhases(i)
	r.killSubject()
	r.subject.SetDiskHook(nil)
	if r.random.Uint64()%2 == 0 {
		r.subject.LosePower()
	}
	r.restartSubject()
	r.checkSubject(false)
	r.putEachKind("recovered")
	r.checkRepair()
	return i
}

// runPhases takes one process of the subject through all that accesses files.
func (r *run) runPhases(i *injector) {
	i.setPhase("start")
	if err := r.subject.TryStart(); err != nil {
		require.ErrorContains(r.t, err, i.fault.errno.Error(), "the refusal to start must name its cause")
		return
	}
	i.setPhase("write")
	r.writeMore()
	i.setPhase("read")
	_ = r.tryCheck(r.subject, true) // A refusal is correct.
	r.checkQuorumReads()
	i.setPhase("repair")
	r.cluster.StartRepair()
	time.Sleep(repairDuration)
	r.cluster.StopRepair()
	r.model.recordRepair()
	i.setPhase("close")
	r.putEachKind("closing")
	require.NoError(r.t, r.subject.GetStore().Close())
}
