// Package filesystem has the file operations and error classes that the parts of a store share.
package filesystem

import (
	"errors"
	"io"
	"io/fs"
	"slices"
	"syscall"
)

// ErrChecksum means that stored bytes differ from those that were written.
var ErrChecksum = errors.New("checksum mismatch")

// IsTransient reports whether err is a lack of file descriptors or kernel memory,
// which says nothing about the disk.
func IsTransient(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.ENOMEM)
}

// IsNoSpace reports whether err is a lack of disk space.
func IsNoSpace(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// isCorruptMetadata reports whether a file system has found its own structures invalid, which lasts until fsck.
func isCorruptMetadata(err error) bool {
	return errors.Is(err, syscall.EUCLEAN) || errors.Is(err, syscall.EBADMSG)
}

// IsDeviceError reports whether stored bytes could not be read, and so may be intact. A direct read returns
// ENODATA and EILSEQ for a device's medium and integrity errors.
func IsDeviceError(err error) bool {
	return isCorruptMetadata(err) || errors.Is(err, syscall.EIO) || errors.Is(err, syscall.ENODATA) || errors.Is(err, syscall.EILSEQ)
}

var damageCauses = []error{ErrChecksum, io.EOF, io.ErrUnexpectedEOF, fs.ErrNotExist}

// IsDamage tells lost content from other read errors, such as a lack of file descriptors.
func IsDamage(err error) bool {
	return IsDeviceError(err) ||
		slices.ContainsFunc(damageCauses, func(cause error) bool { return errors.Is(err, cause) })
}
