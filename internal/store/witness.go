package store

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"plenum/internal/replica"
	"plenum/internal/wire"
)

// Witness remembers, outside the data directory, the hash of the log up to the
// last commit that a voting member may have acknowledged. It survives a process
// restart and never a reboot. Zero means that there is no witness.
type Witness interface {
	Load() uint64
	Store(history uint64)
	// StoreGossip replaces the encoded gossip, which is kept also while the member does not vote. Its calls must not overlap.
	StoreGossip(encoded []byte)
	// LoadGossip returns nil if there is none.
	LoadGossip() []byte
}

func encodeWitnessedGossip(gossip *replica.Gossip) []byte {
	return slices.Concat(wire.Version(replica.Version5).EncodeBuffers(nil, gossip)...)
}

// decodeWitnessedGossip returns empty gossip unless encoded is valid.
func decodeWitnessedGossip(encoded []byte) *replica.Gossip {
	if gossip := new(replica.Gossip); wire.Version(replica.Version5).Decode(encoded, gossip) == nil {
		return gossip
	}
	return new(replica.Gossip)
}

// MemoryWitness is a Witness for stores that are reopened within one process.
// A new one stands for a reboot.
type MemoryWitness struct {
	atomic.Uint64
	gossip atomic.Value
}

// StoreGossip implements Witness.
func (w *MemoryWitness) StoreGossip(encoded []byte) { w.gossip.Store(encoded) }

// LoadGossip implements Witness.
func (w *MemoryWitness) LoadGossip() []byte {
	encoded, _ := w.gossip.Load().([]byte)
	return encoded
}

// NewMemoryWitness returns an empty witness.
func NewMemoryWitness() *MemoryWitness { return new(MemoryWitness) }

const (
	bootIDPath   = "/proc/sys/kernel/random/boot_id"
	witnessMagic = "plenum witness 1\n"
	// gossipOffset is beyond the bytes that earlier releases use.
	gossipOffset = 512
	// gossipSlotSize suffices for any gossip that fits into a handshake.
	gossipSlotSize  = 64 << 10
	witnessFileSize = gossipOffset + 8 + 2*gossipSlotSize
)

// fileWitness is a shared mapping of the history word, then witnessMagic and the boot ID, and from gossipOffset on the selector
// and two slots for gossip. An update of a word is one store instruction, so it cannot be torn.
type fileWitness struct {
	history *atomic.Uint64
	// selector is twice the size of the gossip, plus the index of its slot.
	selector *atomic.Uint64
	slots    []byte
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
		history:  (*atomic.Uint64)(unsafe.Pointer(&mapping[0])),
		selector: (*atomic.Uint64)(unsafe.Pointer(&mapping[gossipOffset])),
		slots:    mapping[gossipOffset+8:],
	}
	runtime.AddCleanup(witness, func(mapping []byte) { _ = unix.Munmap(mapping) }, mapping)
	if label := append([]byte(witnessMagic), bootID...); !bytes.HasPrefix(mapping[8:], label) {
		clear(mapping)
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
	// A write allocates the pages, so a full file system is an error here and not a SIGBUS later.
	size, err := file.Seek(0, io.SeekEnd)
	if err == nil {
		_, err = file.Write(make([]byte, max(0, witnessFileSize-size)))
	}
	if err != nil {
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

func (w *fileWitness) getSlot(index uint64) []byte {
	return w.slots[index*gossipSlotSize:][:gossipSlotSize]
}

func (w *fileWitness) LoadGossip() []byte {
	defer runtime.KeepAlive(w)
	selector := w.selector.Load()
	return append([]byte(nil), w.getSlot(selector % 2)[:min(selector/2, gossipSlotSize)]...)
}

// StoreGossip fills the unused slot first, so a killed process leaves the old or the new gossip.
func (w *fileWitness) StoreGossip(encoded []byte) {
	index := 1 - w.selector.Load()%2
	w.selector.Store(2*uint64(copy(w.getSlot(index), encoded)) + index)
	runtime.KeepAlive(w)
}
