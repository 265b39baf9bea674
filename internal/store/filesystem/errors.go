// Package filesystem has the file operations and error classes that the parts of a store share.
package filesystem

import (
	"errors"
	"io"
	"io/fs"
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

// IsDamage tells lost content from other read errors, such as a lack of file descriptors.
func IsDamage(err error) bool {
	for _, cause := range []error{ErrChecksum, io.EOF, io.ErrUnexpectedEOF, fs.ErrNotExist, syscall.EIO, syscall.EBADMSG} {
		if errors.Is(err, cause) {
			return true
		}
	}
	return false
}
