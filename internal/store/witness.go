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
)

// Witness remembers, outside the data directory, the hash of the log up to the
// last commit that a voting member may have acknowledged. It survives a process
// restart and never a reboot. Zero means that there is no witness.
type Witness interface {
	Load() uint64
	Store(history uint64)
}

// MemoryWitness is a Witness for stores that are reopened within one process.
// A new one stands for a reboot.
type MemoryWitness struct{ atomic.Uint64 }

// NewMemoryWitness returns an empty witness.
func NewMemoryWitness() *MemoryWitness { return new(MemoryWitness) }

const (
	bootIDPath      = "/proc/sys/kernel/random/boot_id"
	witnessMagic    = "plenum witness 1\n"
	witnessFileSize = 128
)

// fileWitness is a shared mapping of the history word, then witnessMagic and
// the boot ID. An update is one store instruction, so it cannot be torn.
type fileWitness struct{ history *atomic.Uint64 }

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
	witness := &fileWitness{history: (*atomic.Uint64)(unsafe.Pointer(&mapping[0]))}
	runtime.AddCleanup(witness, func(mapping []byte) { _ = unix.Munmap(mapping) }, mapping)
	if label := append([]byte(witnessMagic), bootID...); !bytes.HasPrefix(mapping[8:], label) {
		witness.Store(0)
		copy(mapping[8:], label)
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
	runtime.KeepAlive(w)
}
