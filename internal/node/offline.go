package node

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"

	"plenum/internal/config"
	"plenum/internal/store"
)

// OpenStoppedStore is OpenStore for a command that changes the store.
// A process that runs as root first becomes the owner of the data directory, for good.
func OpenStoppedStore(settings *config.Config, logger *slog.Logger) (*store.Store, error) {
	if err := switchToOwner(settings.Storage.DataDirectory); err != nil {
		return nil, err
	}
	return OpenStore(settings, logger)
}

// switchToOwner gives a process of root the user and group of path, or of its parent if it is absent.
// The node could not write the files that root creates, and its witness is in a directory of its own user.
func switchToOwner(path string) error {
	info, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		info, err = os.Stat(filepath.Dir(path))
	}
	if err != nil {
		return err
	}
	owner := info.Sys().(*syscall.Stat_t)
	if os.Geteuid() != 0 || owner.Uid == 0 {
		return nil
	}
	if err := errors.Join(syscall.Setgroups(nil), syscall.Setgid(int(owner.Gid)), syscall.Setuid(int(owner.Uid))); err != nil {
		return fmt.Errorf("switch to user %d, who owns %s: %w", owner.Uid, path, err)
	}
	return nil
}
