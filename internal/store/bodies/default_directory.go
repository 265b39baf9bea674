package bodies

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"plenum/internal/store/filesystem"
)

// errNoIdentity keeps files whose disk is unknown from being reclaimed as those of another.
var errNoIdentity = fmt.Errorf("the directory has bodies but no %s; restore that file or empty the directory", identityName)

// identifyDefaultDirectory decides from its content which disk the default directory is. That is another than
// DefaultDiskNumber if a body disk has been moved there, or was formatted under another name of the directory.
func (s *Set) identifyDefaultDirectory() error {
	names, err := s.options.FS.List(s.options.DefaultDirectory)
	if err != nil {
		return err
	}
	sequences, number := parseSequences(names), uint32(DefaultDiskNumber)
	if slices.Contains(names, identityName) {
		if number, err = s.readIdentity(s.options.DefaultDirectory); err != nil {
			return err
		}
	}
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	hasFilesOf := func(number uint32) bool {
		return slices.ContainsFunc(sequences, func(sequence uint32) bool { return s.isReferencedLocked(number, sequence) })
	}
	if number == DefaultDiskNumber && slices.Contains(names, lockName) && len(sequences) > 0 && !hasFilesOf(number) {
		return errNoIdentity
	}
	// The empty mount point of a disk is treated like that of any other.
	isMountPoint := len(sequences) == 0 &&
		slices.ContainsFunc(s.mounts, func(mount MountRecord) bool { return mount.Path == s.options.DefaultDirectory })
	s.hasDefaultIdentity.Store(isMountPoint || number != DefaultDiskNumber && (hasFilesOf(number) || !hasFilesOf(DefaultDiskNumber)))
	return nil
}

// acceptDefaultReplacement precedes a mount of DefaultDiskNumber with another inode than the last. It returns errEmpty
// unless names, the directory's entries, show a copy of the disk or a new disk: a later mount would hide bodies in a mount point.
func (s *Set) acceptDefaultReplacement(names []string, previous, current filesystem.Inode) error {
	if slices.Contains(names, NewDiskName) {
		return filesystem.RemoveFile(s.options.FS, s.options.FS.PathJoin(s.options.DefaultDirectory, NewDiskName))
	}
	// A mount point can have the files of a start without the disk.
	parent := filesystem.GetInode(s.options.FS, s.options.FS.PathDir(s.options.DefaultDirectory))
	if current.SharesDevice(parent) && !current.SharesDevice(previous) {
		return errEmpty
	}
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	isReferenced := func(sequence uint32) bool { return s.isReferencedLocked(DefaultDiskNumber, sequence) }
	if slices.Contains(names, generationName) || slices.ContainsFunc(parseSequences(names), isReferenced) {
		return nil
	}
	return errEmpty
}

func (s *Set) isReferencedLocked(diskNumber, sequence uint32) bool {
	f := s.files[makeFileID(diskNumber, sequence)]
	return f != nil && f.usage.RecordCount > 0
}

// findOrFormatDisk returns the number of the disk in r, or 0 if that needs formatting and mayFormat is false.
func (s *Set) findOrFormatDisk(r *directory, mayFormat bool) (uint32, error) {
	if r == s.directories[0] {
		if err := s.identifyDefaultDirectory(); err != nil {
			return 0, err
		}
	}
	switch number, err := s.readDiskNumber(r.path); {
	case !errors.Is(err, fs.ErrNotExist):
		return number, err
	case mayFormat || s.options.IsReadOnly:
		return s.formatDirectory(r)
	}
	return 0, nil
}

// checkNotReserved refuses a symbolic link or bind mount that leads to one of Options.ReservedDirectories.
func (s *Set) checkNotReserved(path string) error {
	for _, reserved := range s.options.ReservedDirectories {
		if path != s.options.DefaultDirectory && filesystem.IsSameFile(s.options.FS, path, reserved) {
			return fmt.Errorf("the directory is another name of %s; to store bodies on that disk, list %s",
				reserved, s.options.DefaultDirectory)
		}
	}
	return nil
}
