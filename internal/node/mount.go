package node

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"

	"plenum/internal/atomicfile"
	"plenum/internal/config"
)

// mountRecord remembers, on another file system, that a data directory was on a mounted one. It names no device, so
// any disk that is mounted in the same directory passes.
type mountRecord struct {
	DataDirectory string `json:"data_directory"`
	MountPoint    string `json:"mount_point"`
}

// checkMount fails if the file system that last held the data directory is not mounted, and otherwise records it.
func checkMount(settings *config.Config, logger *slog.Logger) error {
	if settings.StateDirectory == "" {
		return nil
	}
	directory, path := settings.Storage.DataDirectory, filepath.Join(settings.StateDirectory, settings.Name+".mount")
	current := mountRecord{DataDirectory: directory, MountPoint: findMountPoint(directory)}
	recorded, err := readMountRecord(path)
	if err != nil {
		return fmt.Errorf("read %s: %w; check that the data disk is mounted, and delete that file", path, err)
	}
	// Both mount points are prefixes of directory.
	if recorded.DataDirectory == directory && len(current.MountPoint) < len(recorded.MountPoint) {
		return fmt.Errorf("no disk is mounted at %s, so storage.data_directory %s would fill the file system at %s: "+
			"mount the disk, or delete %s to store the data there", recorded.MountPoint, directory, current.MountPoint, path)
	}
	if _, err := os.Stat(directory); errors.Is(err, fs.ErrNotExist) && current.MountPoint == "/" {
		logger.Warn("creating storage.data_directory on the root file system; if it belongs on a disk of its own, "+
			"stop the node, delete the directory and mount the disk", "directory", directory)
	}
	// A record on the data's own file system would disappear with it.
	if recorded == current || getDevice(settings.StateDirectory) == getDevice(directory) {
		return nil
	}
	data, err := json.Marshal(current)
	if err == nil {
		err = atomicfile.WriteFile(path, data)
	}
	if err != nil {
		logger.Warn("cannot record the data disk's mount point, so a later start cannot notice that it is missing; "+
			"pass a writable --state-dir", "error", err)
	}
	return nil
}

// readMountRecord returns a zero record if path does not exist.
func readMountRecord(path string) (recorded mountRecord, err error) {
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return mountRecord{}, nil
	} else if err != nil {
		return mountRecord{}, err
	}
	err = json.Unmarshal(data, &recorded)
	return recorded, err
}

// findMountPoint returns the highest ancestor of an absolute path that is on the same file system, or path itself. It
// compares devices, because a service's sandbox adds bind mounts to the mount table whether or not a disk is there.
func findMountPoint(path string) string {
	device := getDevice(path)
	if device == getDevice("/") {
		return "/"
	}
	for path != "/" && getDevice(filepath.Dir(path)) == device {
		path = filepath.Dir(path)
	}
	return path
}

// getDevice returns the device of an absolute path, or else of its nearest accessible ancestor.
func getDevice(path string) uint64 {
	var status syscall.Stat_t
	for syscall.Stat(path, &status) != nil && path != "/" {
		path = filepath.Dir(path)
	}
	return status.Dev
}
