package node

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"plenum/internal/config"
	"plenum/internal/store/commitlog"
)

// isAuditDiskMounted reports false if the audit directory is in the data directory, and neither it nor the log exists.
func isAuditDiskMounted(settings *config.Config) bool {
	isPresent := func(path string) bool {
		_, err := os.Stat(path)
		return !errors.Is(err, fs.ErrNotExist)
	}
	auditDirectory, dataDirectory := settings.GetAuditDirectory(), settings.Storage.DataDirectory
	relativePath, err := filepath.Rel(dataDirectory, auditDirectory)
	return err != nil || !filepath.IsLocal(relativePath) ||
		isPresent(auditDirectory) || isPresent(filepath.Join(dataDirectory, commitlog.DirectoryName))
}
