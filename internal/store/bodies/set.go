// Package bodies stores large bodies in files on several disks.
package bodies

// Alignment is the unit of offsets in a body file, so that no two bodies share a block.
const Alignment = 4 << 10

// NewDiskName is the file with which an operator declares that an empty directory is the
// replacement of a disk, and not the mount point of one that is not mounted.
const NewDiskName = "NEW-DISK"

// Range is the bytes of a file from Start up to End.
type Range struct{ Start, End int64 }
