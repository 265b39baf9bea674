package config

import (
	"cmp"
	"path/filepath"
	"strings"
	"unicode"
)

const (
	// BodyDirectoriesKey is the key of Storage.BodyDirectories.
	BodyDirectoriesKey = "storage.body_directories"
	// maxBodyDirectories leaves descriptors for reading under the lowest limit on open files.
	maxBodyDirectories = 24
	// defaultBodyDirectoryName is the store's own body directory in the data directory.
	defaultBodyDirectoryName = "bodies"
)

// isWithin reports whether path is directory or is under it. Both are clean and absolute.
func isWithin(path, directory string) bool {
	return strings.HasPrefix(path+"/", strings.TrimSuffix(directory, "/")+"/")
}

// validateBodyDirectories requires that the paths of s have been made absolute.
func (s *Storage) validateBodyDirectories() *keyError {
	const key = BodyDirectoriesKey
	invalid := check(key, len(s.BodyDirectories) <= maxBodyDirectories,
		"expected at most %d directories, got %d", maxBodyDirectories, len(s.BodyDirectories))
	defaultPath := filepath.Join(s.DataDirectory, defaultBodyDirectoryName)
	for index, path := range s.BodyDirectories {
		invalid = cmp.Or(invalid,
			check(key, path != "" && !strings.ContainsFunc(path, unicode.IsControl),
				"expected a path without control characters, got %q", path),
			check(key, !isWithin(s.DataDirectory, path),
				"%s is or contains storage.data_directory; to store bodies on that disk too, list %s", path, defaultPath),
			check(key, !isWithin(path, s.DataDirectory) || path == defaultPath,
				"%s is inside storage.data_directory, where only %s can hold bodies", path, defaultPath),
			check("storage.quarantine_directory", !isWithin(s.QuarantineDirectory, path),
				"%s is inside the body directory %s, which is erased when a disk is restored", s.QuarantineDirectory, path))
		for _, other := range s.BodyDirectories[:index] {
			invalid = cmp.Or(invalid, check(key, path != other, "%s is listed twice", path),
				check(key, !isWithin(path, other) && !isWithin(other, path),
					"%s and %s are nested; expected one directory for each disk", other, path))
		}
	}
	return invalid
}
