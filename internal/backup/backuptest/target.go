// Package backuptest has a target in memory, and reads checkpoints, for tests. It works inside a testing/synctest bubble.
package backuptest

import (
	"bytes"
	"context"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"sync"

	"plenum/internal/backup/target"
)

// MemoryTarget is a target.Store whose files a test may change.
type MemoryTarget struct {
	mutex sync.Mutex
	files map[string][]byte
}

// NewMemoryTarget returns an empty target.
func NewMemoryTarget() *MemoryTarget { return &MemoryTarget{files: map[string][]byte{}} }

// Clone returns an independent copy.
func (m *MemoryTarget) Clone() *MemoryTarget {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return &MemoryTarget{files: maps.Clone(m.files)}
}

// ListNames returns the names that start with prefix, ascending.
func (m *MemoryTarget) ListNames(prefix string) []string {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(m.files)), func(name string) bool { return !strings.HasPrefix(name, prefix) })
}

// CountBytes returns the size of the files whose names start with prefix.
func (m *MemoryTarget) CountBytes(prefix string) (size int) {
	for _, name := range m.ListNames(prefix) {
		data, _ := m.Read(context.Background(), name) // A file that is gone has no bytes.
		size += len(data)
	}
	return size
}

// ChangeFile replaces a file by the result of change, which gets a copy, or deletes it if that is nil.
func (m *MemoryTarget) ChangeFile(name string, change func([]byte) []byte) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.files[name] = change(bytes.Clone(m.files[name])); m.files[name] == nil {
		delete(m.files, name)
	}
}

// Create implements target.Store.
func (m *MemoryTarget) Create(_ context.Context, name string, data []byte) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.files[name] != nil {
		return fs.ErrExist
	}
	m.files[name] = append([]byte{}, data...)
	return nil
}

// Read implements target.Store.
func (m *MemoryTarget) Read(_ context.Context, name string) ([]byte, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.files[name] == nil {
		return nil, fs.ErrNotExist
	}
	return bytes.Clone(m.files[name]), nil
}

// ReadAt implements target.Store.
func (m *MemoryTarget) ReadAt(ctx context.Context, name string, output []byte, offset int64) (int, error) {
	data, err := m.Read(ctx, name)
	return copy(output, data[min(offset, int64(len(data))):]), err
}

// List implements target.Store.
func (m *MemoryTarget) List(ctx context.Context, directory, after string, visit func(name string, size int64) error) error {
	for _, name := range m.ListNames(directory) {
		if data, err := m.Read(ctx, name); err == nil && name > after {
			if err := visit(name, int64(len(data))); err != nil {
				return err
			}
		}
	}
	return nil
}

// Delete implements target.Store.
func (m *MemoryTarget) Delete(_ context.Context, name string) error {
	m.ChangeFile(name, func([]byte) []byte { return nil })
	return nil
}

// Close implements target.Store.
func (m *MemoryTarget) Close() error { return nil }

func (m *MemoryTarget) String() string { return "the target" }

// InterceptedTarget passes each call that changes Store to Intercept, which may run it.
type InterceptedTarget struct {
	target.Store
	Intercept func(ctx context.Context, name string, run func() error) error
}

// Create implements target.Store.
func (t InterceptedTarget) Create(ctx context.Context, name string, data []byte) error {
	data = bytes.Clone(data) // Intercept may run the call after it has returned.
	return t.Intercept(ctx, name, func() error { return t.Store.Create(ctx, name, data) })
}

// Delete implements target.Store.
func (t InterceptedTarget) Delete(ctx context.Context, name string) error {
	return t.Intercept(ctx, name, func() error { return t.Store.Delete(ctx, name) })
}
