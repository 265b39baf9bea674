package catalog

import (
	"errors"
	"fmt"

	"plenum/internal/record"
)

const nullVersionName = "null"

// ErrMalformedVersionID is the error of ParseVersionID.
var ErrMalformedVersionID = errors.New("invalid version ID")

// VersionID names one version of a key. The zero value names none: a request then means the current version.
type VersionID struct {
	// version is zero for the null version.
	version record.Version
	isSet   bool
}

// NullVersion is the ID of an object that was written while its bucket was unversioned.
var NullVersion = VersionID{isSet: true}

func newVersionID(version record.Version) VersionID { return VersionID{version: version, isSet: true} }

// ParseVersionID is the inverse of VersionID.String, but refuses "".
func ParseVersionID(text string) (VersionID, error) {
	if version, isValid := record.ParseID(text); isValid && !version.IsZero() || text == nullVersionName {
		return newVersionID(version), nil
	}
	return VersionID{}, fmt.Errorf("%w: got %.100q, expected %q or 32 hexadecimal digits", ErrMalformedVersionID, text, nullVersionName)
}

// IsZero reports whether id names no version.
func (id VersionID) IsZero() bool { return !id.isSet }

func (id VersionID) String() string {
	switch id {
	case VersionID{}:
		return ""
	case NullVersion:
		return nullVersionName
	default:
		return id.version.FormatID()
	}
}

// DeleteMarkerError is the result of reading a delete marker. It matches ErrNoSuchKey unless the read has named the marker.
type DeleteMarkerError struct {
	Marker      *Object
	IsRequested bool
}

func (e *DeleteMarkerError) Error() string {
	if e.IsRequested {
		return fmt.Sprintf("the version %s is a delete marker", e.Marker.VersionID)
	}
	return ErrNoSuchKey.Error()
}

// Is supports errors.Is.
func (e *DeleteMarkerError) Is(target error) bool { return target == ErrNoSuchKey && !e.IsRequested }
