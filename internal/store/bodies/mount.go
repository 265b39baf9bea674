package bodies

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"plenum/internal/replica"
	"plenum/internal/store/filesystem"
)

// DefaultDiskNumber identifies Options.DefaultDirectory, which needs no identity file.
const DefaultDiskNumber = 1

// MountRecord says that a disk has been at a path. The caller stores the records, so that
// the empty mount point of an absent disk is never taken for a new disk.
type MountRecord struct {
	DiskNumber uint32 `json:"disk_number"`
	Path       string `json:"path"`
}

// directory is a path at which a disk is expected.
type directory struct {
	path       string
	isWritable bool
	// disk is nil while state and problem are set.
	disk    *disk
	state   replica.DiskState
	problem error
	// newNumber is reserved for the disk that the directory is about to become.
	newNumber uint32
	// hasHung means that the start has already waited hangTimeout for the directory.
	hasHung bool
	// isMounting means that the mount at the start has not returned.
	isMounting atomic.Bool
	calls      callTracker
}

// getDisk requires the mutex and a mounted disk.
func (r *directory) getDisk() Disk { return Disk{r.path, r.disk, r} }

func (r *directory) isUsable() bool { return r.isWritable && r.disk != nil }

// disk is one identity's files.
type disk struct {
	number uint32
	// directory is nil unless the disk is mounted, and mountingDirectory unless it is being mounted.
	directory, mountingDirectory *directory
	lock                         io.Closer
	// inode identifies the directory at the last mount. A copy of the disk has its identity, but another inode.
	inode filesystem.Inode
	// hungCallCount counts the operations of RunUnlessHung that have timed out and not returned.
	hungCallCount int
	// isHung is set before unmountHungDisk ends the last mount, so that concurrent calls spare one disk.
	isHung bool
	// failure is the I/O error that keeps the disk from being mounted again.
	failure error
	// unreadableRanges do not overlap.
	unreadableRanges []unreadableRange
	// usage is the sum over all files, and missing that over the missing ones.
	usage, missing Usage
	// deadBytes sums file.getDeadBytes.
	deadBytes    int64
	lastSequence uint32
	// mountNumber is the value of Set.mountCount after the disk's last mount.
	mountNumber int
	generation  diskGeneration

	writers []*writer
	// queue has the attempts that no round has taken, and queuedBytes is their size.
	queue       []*attempt
	queuedBytes int64
	// Of roundCount running rounds, smallRoundCount have less than largeRoundBytes.
	roundCount, smallRoundCount int
	// pendingBytes are assigned to the disk and not yet synced.
	pendingBytes int64
	syncCount    uint64
	writes       writeSample
	space        space
	// measurement is nil unless one is in progress.
	measurement *measurement
	lastNoSpace time.Time
	// lacksHoles means that the file system of the default directory cannot punch holes.
	lacksHoles bool
}

func (d *disk) getLostUsage() Usage {
	if d.directory == nil {
		return d.usage
	}
	return d.missing
}

// Mount finds the disks of owner, formats the new ones, and checks the sizes of their files. mounts
// is the last result of ListMounts. A directory that cannot be used is no error, unless
// none can.
func (s *Set) Mount(owner Owner, mounts []MountRecord) ([]Truncation, error) {
	paths := s.options.Directories
	if s.options.IsReadOnly && len(paths) == 0 {
		for _, mount := range slices.Backward(mounts) {
			paths = append(paths, mount.Path)
		}
	}
	directories := []*directory{{path: s.options.DefaultDirectory, isWritable: len(paths) == 0}}
	for position, resolved := range s.resolveAliases(paths) {
		path := filepath.Clean(cmp.Or(resolved, paths[position]))
		index := slices.IndexFunc(directories, func(r *directory) bool { return r.path == path })
		if index < 0 {
			index, directories = len(directories), append(directories, &directory{path: path, hasHung: resolved == ""})
		}
		directories[index].isWritable = true
	}
	s.mutex.Lock()
	s.owner, s.mounts, s.directories = owner, slices.Clone(mounts), directories
	for _, mount := range mounts {
		s.getDiskLocked(mount.DiskNumber)
	}
	s.mutex.Unlock()
	// A new disk gets its number once all others are known.
	if err := s.mountExistingDisks(); err != nil {
		return nil, err
	}
	for _, r := range s.directories {
		if err := s.mountAtStart(r, mountOptions{mayFormat: !s.options.IsReadOnly}); err != nil {
			return nil, err
		}
	}
	if s.options.IsReadOnly {
		return nil, nil
	}
	var truncations []Truncation
	for _, d := range s.listDisksWithMissingBodies() {
		found, err := RunUnlessHung(s, d, func(recordProgress func()) ([]Truncation, error) {
			return s.checkMountedFiles(s.findDirectory(d.Path), recordProgress)
		})
		if filesystem.IsTransient(err) {
			return nil, err
		}
		truncations = append(truncations, found...)
	}
	return truncations, s.waitForUsableDisk()
}

// ListDirectories returns the path of each directory that may have a disk. It must follow Mount.
func (s *Set) ListDirectories() (paths []string) {
	for _, r := range s.directories {
		paths = append(paths, r.path)
	}
	return paths
}

// findDirectory returns the directory of a result of ListDirectories.
func (s *Set) findDirectory(path string) *directory {
	return s.directories[slices.IndexFunc(s.directories, func(r *directory) bool { return r.path == path })]
}

// getMountedDisk returns the disk in r, or nil.
func (s *Set) getMountedDisk(r *directory) *disk {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return r.disk
}

// Check unmounts the disk that has left the directory at path, mounts one that has come, and
// finds missing and truncated files. It accesses no other directory. Its error is transient
// or ErrNoDisk, unless the store has stopped.
func (s *Set) Check(path string, recordProgress func()) ([]Truncation, error) {
	r := s.findDirectory(path)
	return runCall(s, r, Call[[]Truncation]{Kind: CallCheck, Run: func() ([]Truncation, error) { return s.checkDirectory(r, recordProgress) }})
}

func (s *Set) checkDirectory(r *directory, recordProgress func()) ([]Truncation, error) {
	if r.isMounting.Load() {
		return nil, nil
	}
	if d := s.getMountedDisk(r); d != nil {
		s.checkIdentity(d)
	}
	if err := s.tryMount(r, mountOptions{mayFormat: true, recordProgress: recordProgress}); err != nil {
		return nil, err
	}
	if d := s.getMountedDisk(r); d != nil {
		if err := s.advanceGeneration(d, r, false); err != nil {
			s.handleWriteError(d, err)
		}
	}
	truncations, err := s.checkMountedFiles(r, recordProgress)
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return truncations, cmp.Or(err, s.checkRecoverableLocked())
}

// checkMountedFiles returns only transient errors.
func (s *Set) checkMountedFiles(r *directory, recordProgress func()) ([]Truncation, error) {
	d := s.getMountedDisk(r)
	if d == nil {
		return nil, nil
	}
	truncations, err := s.checkFiles(d, r.path, recordProgress)
	if err != nil && !filesystem.IsTransient(err) {
		s.failDisk(d, err)
		return nil, nil
	}
	return truncations, err
}

func (s *Set) checkUsable() error {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.options.MayLackDisks {
		return s.checkRecoverableLocked()
	}
	return s.checkUsableLocked()
}

// checkRecoverableLocked is checkUsableLocked, except that it returns nil while a missing disk can still be mounted again.
func (s *Set) checkRecoverableLocked() error {
	if slices.ContainsFunc(s.directories, func(r *directory) bool { return r.isWritable && r.state == replica.DiskMissing }) {
		return nil
	}
	return s.checkUsableLocked()
}

// checkUsableLocked returns ErrNoDisk with each directory's problem, or nil.
func (s *Set) checkUsableLocked() error {
	if slices.ContainsFunc(s.directories, (*directory).isUsable) {
		return nil
	}
	err := ErrNoDisk
	for _, r := range s.directories {
		if r.isWritable {
			err = fmt.Errorf("%w; %s: %w", err, r.path, r.problem)
		}
	}
	return err
}

func (s *Set) listMounted() (disks []*disk) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for _, r := range s.directories {
		if r.disk != nil {
			disks = append(disks, r.disk)
		}
	}
	return disks
}

func (s *Set) getDiskPath(d *disk) (path string, isMounted bool) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if d.directory == nil {
		return "", false
	}
	return d.directory.path, true
}

// ListMounts returns where each disk has been, oldest first. The list only grows.
func (s *Set) ListMounts() []MountRecord {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return slices.Clone(s.mounts)
}

func (s *Set) checkIdentity(d *disk) {
	path, isMounted := s.getDiskPath(d)
	if !isMounted {
		return
	}
	switch number, err := s.readDiskNumber(path); {
	case errors.Is(err, fs.ErrNotExist), err == nil && number != d.number, s.confirmInode(d, path) != nil:
		s.unmount(d, replica.DiskMissing, fmt.Errorf("body disk %d %w", d.number, errLeft))
	case err != nil && !filesystem.IsTransient(err):
		s.failDisk(d, err)
	}
}

// errAbsent marks the problems of state replica.DiskMissing.
var errAbsent = errors.New("the disk is absent")

var errEmpty = fmt.Errorf("%w: the directory is empty; mount its disk, or create the file %s in it if the disk is new", errAbsent, NewDiskName)

// errLeft marks the problems that the next Check may end, although the directory has not changed since the last.
var errLeft = errors.New("has left the directory")

// IsRemountDue reports whether the disk at path has left it, and no Check has since tried to mount it with all its files closed.
func (s *Set) IsRemountDue(path string) bool {
	r := s.findDirectory(path)
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return errors.Is(r.problem, errLeft)
}

type mountOptions struct {
	mayFormat      bool
	recordProgress func()
	// onClaim, unless nil, is called once no other directory can take the disk's number.
	onClaim func()
}

// tryMount mounts r if it can, and otherwise notes why not. It returns only transient errors.
func (s *Set) tryMount(r *directory, options mountOptions) error {
	if s.getMountedDisk(r) != nil {
		return nil
	}
	number, err := s.findOrFormatDisk(r, options.mayFormat)
	if err == nil && number != 0 {
		err = s.mountDisk(r, number, options)
	}
	if err == nil || filesystem.IsTransient(err) {
		return err
	}
	state := replica.DiskFailed
	if errors.Is(err, errAbsent) || errors.Is(err, fs.ErrNotExist) {
		state = replica.DiskMissing
	}
	s.mutex.Lock()
	isNew := r.problem == nil || r.problem.Error() != err.Error()
	r.state, r.problem = state, err
	s.mutex.Unlock()
	if isNew && !s.options.IsReadOnly {
		s.options.Logger.Error("a body directory is not usable", "path", r.path, "error", err)
	}
	return nil
}

// formatDirectory makes a directory without an identity a new disk, if that is safe.
func (s *Set) formatDirectory(r *directory) (uint32, error) {
	path := r.path
	names, err := s.options.FS.List(path)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, fmt.Errorf("%w: the directory does not exist", errAbsent)
	} else if err := cmp.Or(err, s.checkNotReserved(path)); err != nil {
		return 0, err
	}
	s.mutex.RLock()
	wasUsed := slices.ContainsFunc(s.mounts, func(mount MountRecord) bool { return mount.Path == path })
	s.mutex.RUnlock()
	switch {
	case len(parseSequences(names)) > 0 || slices.Contains(names, BlobsName):
		return 0, errNoIdentity
	case s.options.IsReadOnly, wasUsed && !slices.Contains(names, NewDiskName):
		return 0, errEmpty
	}
	s.mutex.Lock()
	if r.newNumber == 0 {
		r.newNumber = slices.Max(append(slices.Collect(maps.Keys(s.disks)), DefaultDiskNumber)) + 1
		s.getDiskLocked(r.newNumber)
	}
	number := r.newNumber
	s.mutex.Unlock()
	s.options.Logger.Info("adding a body disk", "path", path, "disk_number", number)
	return number, s.writeIdentity(path, number)
}

func (s *Set) mountDisk(r *directory, number uint32, options mountOptions) (err error) {
	s.waitForMeasurement(number)
	s.mutex.Lock()
	d := s.getDiskLocked(number)
	err = d.failure
	switch other := cmp.Or(d.directory, d.mountingDirectory); {
	case other != nil:
		err = fmt.Errorf("the directory is a copy or another name of %s", other.path)
	case err != nil:
	case d.isUnresponsive(), d.hungCallCount > 0:
		err = errHung
	case len(d.writers) > 0, r.calls.hasDeferredAction():
		err = fmt.Errorf("%w: it %w, and earlier writes have not returned", errAbsent, errLeft)
	default:
		d.mountingDirectory = r
	}
	s.mutex.Unlock()
	if err != nil {
		return err
	}
	defer func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		d.mountingDirectory = nil
	}()
	if options.onClaim != nil {
		options.onClaim()
	}
	var lock io.Closer
	inode := filesystem.GetDirectoryInode(s.options.FS, r.path)
	if number != DefaultDiskNumber {
		if lock, err = s.lockDirectory(r.path); err != nil {
			return fmt.Errorf("lock the directory, which another process may be using (a stopped node keeps the lock until its writes return): %w", err)
		}
	}
	names, err := s.options.FS.List(r.path)
	// A killed process may have left directory entries that are not durable.
	if err == nil && !s.options.IsReadOnly && slices.Contains(names, BlobsName) {
		err = filesystem.SyncDirectory(s.options.FS, s.options.FS.PathJoin(r.path, BlobsName))
	}
	sequences := parseSequences(names)
	if err == nil && number == DefaultDiskNumber && d.inode != (filesystem.Inode{}) && inode != d.inode {
		err = s.acceptDefaultReplacement(names, d.inode, inode)
	}
	if err == nil && !s.options.IsReadOnly && (len(sequences) > 0 || slices.Contains(names, BlobsName)) {
		if err := filesystem.SyncFileSystem(s.options.FS, r.path); err != nil {
			s.options.Logger.Warn("syncing the file system failed", "path", r.path, "error", err)
		}
	}
	if err == nil && !s.options.IsReadOnly {
		err = s.checkGeneration(d, r.path)
	}
	if err == nil && !s.options.IsReadOnly {
		err = s.checkFilesBeforeMount(d, r.path, options.recordProgress)
	}
	if err != nil {
		closeLock(lock)
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	r.disk, r.state, r.problem, r.newNumber, d.directory, d.lock = d, "", nil, 0, r, lock
	d.inode, d.isHung = inode, false
	for _, sequence := range sequences {
		if r == s.directories[0] && !s.isReferencedLocked(number, sequence) && s.isReferencedLocked(DefaultDiskNumber, sequence) {
			continue // The file is from a time when the directory had no identity.
		}
		if f := s.getFileLocked(makeFileID(number, sequence)); !f.usage.IsReclaimed {
			f.isInherited = true
			s.markDirtyLocked(f, wholeFile)
		}
	}
	if number != DefaultDiskNumber {
		s.mountCount++
		d.mountNumber = s.mountCount
		s.setBlobsUncheckedLocked(d, !s.options.IsReadOnly)
		if s.findLastPathLocked(number) != r.path {
			s.mounts = append(s.mounts, MountRecord{number, r.path})
		}
	}
	s.sumLossLocked()
	return nil
}

// findLastPathLocked returns where a disk is or last was, or "".
func (s *Set) findLastPathLocked(number uint32) string {
	if number == DefaultDiskNumber {
		return s.options.DefaultDirectory
	}
	for _, mount := range slices.Backward(s.mounts) {
		if mount.DiskNumber == number {
			return mount.Path
		}
	}
	return ""
}

func (s *Set) lockDirectory(path string) (io.Closer, error) {
	if path = s.options.FS.PathJoin(path, lockName); s.options.IsReadOnly {
		return s.options.FS.Lock(path)
	}
	return filesystem.LockExclusively(s.options.FS, path)
}

func closeLock(lock io.Closer) {
	if lock != nil {
		_ = lock.Close() // The file has no content.
	}
}

// unmount makes the files of a disk lost, and closes them so that the operator can remove it.
func (s *Set) unmount(d *disk, state replica.DiskState, cause error) {
	s.mutex.Lock()
	r, lock, writers := d.directory, d.lock, slices.Clone(d.writers)
	if r == nil {
		s.mutex.Unlock()
		return
	}
	r.disk, r.state, r.problem, d.directory, d.lock = nil, state, cause, nil, nil
	if state == replica.DiskFailed {
		d.failure = cause
	}
	s.lossGeneration.Add(1)
	s.sumLossLocked()
	s.mutex.Unlock()
	if state != "" {
		s.options.Logger.Error("a body disk is out of use, and its records count as damaged",
			"path", r.path, "error", cause)
	}
	for _, w := range writers {
		s.updateWriter(w, func() { w.isSealed = true })
	}
	s.options.Readers.EvictAll()
	r.calls.runAfterChanges(func() { closeLock(lock) })
}
