package store

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"plenum/internal/record"
)

// Witness remembers, outside the data directory, the hash of the log up to the
// last commit that a voting member may have acknowledged. It survives a process
// restart and never a reboot. Zero means that there is no witness.
type Witness interface {
	Load() uint64
	Store(history uint64)
	// MergeCheckpoints raises the highest known checkpoint of each member, which is kept
	// also while the member does not vote. Its calls must not overlap.
	MergeCheckpoints(checkpoints *record.Epochs)
	GetCheckpoints() record.Epochs
}

// checkpointWords implements the methods of Witness for checkpoints.
type checkpointWords [record.MaxMembers]struct{ incarnation, counter atomic.Uint64 }

func (w *checkpointWords) GetCheckpoints() (checkpoints record.Epochs) {
	for member := range w {
		checkpoints[member] = record.Epoch{Incarnation: w[member].incarnation.Load(), Counter: w[member].counter.Load()}
	}
	return checkpoints
}

func (w *checkpointWords) MergeCheckpoints(checkpoints *record.Epochs) {
	for member, stored := range w.GetCheckpoints() {
		if next := checkpoints[member]; stored.Less(next) {
			// In this order, a killed process leaves no value above next.
			w[member].counter.Store(0)
			w[member].incarnation.Store(next.Incarnation)
			w[member].counter.Store(next.Counter)
		}
	}
}

// MemoryWitness is a Witness for stores that are reopened within one process.
// A new one stands for a reboot.
type MemoryWitness struct {
	atomic.Uint64
	checkpointWords
}

// NewMemoryWitness returns an empty witness.
func NewMemoryWitness() *MemoryWitness { return new(MemoryWitness) }

const (
	bootIDPath        = "/proc/sys/kernel/random/boot_id"
	witnessMagic      = "plenum witness 1\n"
	historyCopyOffset = 120
	checkpointsOffset = 128
	witnessFileSize   = checkpointsOffset + 16*record.MaxMembers
)

// fileWitness is a shared mapping of the history word, then witnessMagic and
// the boot ID, and the checkpoints. An update of a word is one store instruction, so it cannot be torn.
type fileWitness struct {
	history *atomic.Uint64
	// historyCopy differs from history after a release that does not maintain checkpoints has used the file.
	historyCopy *atomic.Uint64
	checkpoints *checkpointWords
}

// NewFileWitness opens or creates the witness file name in directory, which
// should be memory-backed. A file from another boot counts as empty.
func NewFileWitness(directory, name string) (Witness, error) {
	bootID, err := os.ReadFile(bootIDPath)
	if err != nil {
		return nil, fmt.Errorf("read boot ID: %w", err)
	}
	mapping, err := mapWitnessFile(directory, name)
	if err != nil {
		return nil, fmt.Errorf("open witness %q in %s: %w", name, directory, err)
	}
	witness := &fileWitness{
		history:     (*atomic.Uint64)(unsafe.Pointer(&mapping[0])),
		historyCopy: (*atomic.Uint64)(unsafe.Pointer(&mapping[historyCopyOffset])),
		checkpoints: (*checkpointWords)(unsafe.Pointer(&mapping[checkpointsOffset])),
	}
	runtime.AddCleanup(witness, func(mapping []byte) { _ = unix.Munmap(mapping) }, mapping)
	if label := append([]byte(witnessMagic), bootID...); !bytes.HasPrefix(mapping[8:], label) {
		clear(mapping)
		copy(mapping[8:], label)
	}
	if history := witness.Load(); history != witness.historyCopy.Load() {
		clear(mapping[checkpointsOffset:])
		witness.Store(history)
	}
	return witness, nil
}

func mapWitnessFile(directory, name string) ([]byte, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(filepath.Join(directory, name), os.O_RDWR|os.O_CREATE|unix.O_NOFOLLOW, 0o600)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	// A write allocates the page, so a full file system is an error here and not
	// a SIGBUS later.
	if _, err := file.WriteAt([]byte{0}, witnessFileSize-1); err != nil {
		return nil, err
	}
	return unix.Mmap(int(file.Fd()), 0, witnessFileSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
}

func (w *fileWitness) Load() uint64 {
	defer runtime.KeepAlive(w)
	return w.history.Load()
}

func (w *fileWitness) Store(history uint64) {
	w.history.Store(history)
	w.historyCopy.Store(history)
	runtime.KeepAlive(w)
}

func (w *fileWitness) GetCheckpoints() record.Epochs {
	defer runtime.KeepAlive(w)
	return w.checkpoints.GetCheckpoints()
}

func (w *fileWitness) MergeCheckpoints(checkpoints *record.Epochs) {
	w.checkpoints.MergeCheckpoints(checkpoints)
	runtime.KeepAlive(w)
}
