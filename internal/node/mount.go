package node

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"plenum/internal/atomicfile"
	"plenum/internal/config"
	"plenum/internal/store"
	"plenum/internal/store/filesystem"
)

// mountRecord remembers, on another file system, that a directory was on a mounted one. It names no device, so
// any disk that is mounted in the same directory passes.
type mountRecord struct {
	Directory  string `json:"directory"`
	MountPoint string `json:"mount_point"`
}

// guardedDirectory is a directory that must not fall back to the file system below its mount point.
type guardedDirectory struct {
	// label precedes path in errors.
	label, path string
	// recordName is the file of its mountRecord in the state directory.
	recordName string
	// actions are what the operator can do about a missing mount, besides deleting the record.
	actions string
	// isNested means that the record of an ancestor covers path, unless path is a mount point itself.
	isNested bool
}

// checkDataMount is checkMount for the data directory, and for the default body directory in it.
func checkDataMount(settings *config.Config, logger *slog.Logger) error {
	directory := guardedDirectory{
		label: "storage.data_directory", path: settings.Storage.DataDirectory, recordName: settings.Name + ".mount",
		actions: "mount the disk",
	}
	if err := directory.checkMount(settings.StateDirectory, logger); err != nil || settings.StateDirectory == "" {
		return err
	}
	bodyDirectory := guardedDirectory{
		label: "the body directory", path: filepath.Join(directory.path, store.DefaultBodyDirectoryName),
		recordName: settings.Name + ".bodies.mount", actions: directory.actions, isNested: true,
	}
	// checkBodyMounts covers it if it is listed under another path.
	if listed := settings.Storage.BodyDirectories; len(listed) == 0 || slices.Contains(listed, bodyDirectory.path) {
		if err := bodyDirectory.checkMount(settings.StateDirectory, logger); err != nil {
			return err
		}
	}
	if _, err := os.Stat(directory.path); errors.Is(err, fs.ErrNotExist) && findMountPoint(directory.path) == "/" {
		logger.Warn("creating storage.data_directory on the root file system; if it belongs on a disk of its own, "+
			"stop the node, delete the directory and mount the disk", "directory", directory.path)
	}
	return nil
}

// bodyMountTimeout is how long a start waits for the check of a body directory.
const bodyMountTimeout = 20 * time.Second

// bodyMount is the result of inspectBodyMount.
type bodyMount struct {
	device uint64
	err    error
}

// checkBodyMounts fails if inspect does for a body directory. One on which inspect hangs is left to the store.
func checkBodyMounts(settings *config.Config, logger *slog.Logger, inspect func(path string) *bodyMount) error {
	// The store creates the one in the data directory, and checkDataMount covers it.
	paths := slices.DeleteFunc(slices.Clone(settings.Storage.BodyDirectories), func(path string) bool {
		return filepath.Dir(path) == settings.Storage.DataDirectory
	})
	pathsByDevice := map[uint64]string{}
	for index, mount := range filesystem.InspectPaths(paths, bodyMountTimeout, func(run func()) { go run() }, inspect) {
		path := paths[index]
		if mount == nil {
			logger.Warn("skipping the mount check of a body directory that does not respond", "directory", path,
				"timeout", bodyMountTimeout.String())
			continue
		} else if mount.err != nil {
			return mount.err
		}
		if other, isShared := pathsByDevice[mount.device]; isShared {
			logger.Warn("two body directories are on one file system, so they fail together and the status counts "+
				"its free space twice", "directory", path, "other_directory", other)
		}
		pathsByDevice[mount.device] = path
	}
	return nil
}

// inspectBodyMount has an error unless the body directory at path exists and passes checkMount.
func inspectBodyMount(settings *config.Config, logger *slog.Logger, path string) *bodyMount {
	const removal = "remove it from " + config.BodyDirectoriesKey + " if its disk is dead"
	hash := sha256.Sum256([]byte(path))
	directory := guardedDirectory{
		label: "the body directory", path: path, recordName: fmt.Sprintf("%s.%x.mount", settings.Name, hash[:8]),
		actions: "mount the disk, " + removal,
	}
	if err := directory.checkMount(settings.StateDirectory, logger); err != nil {
		return &bodyMount{err: err}
	}
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return &bodyMount{err: fmt.Errorf("the body directory %s does not exist: mount its disk and create it, or %s", path, removal)}
	}
	return &bodyMount{device: getDevice(path)}
}

// checkMount fails if the file system that last held d is not mounted, and otherwise records it in stateDirectory.
func (d guardedDirectory) checkMount(stateDirectory string, logger *slog.Logger) error {
	// A disk that fails its lookups is mounted, and the store reports that error.
	if _, err := os.Stat(d.path); stateDirectory == "" || err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	path := filepath.Join(stateDirectory, d.recordName)
	current := mountRecord{Directory: d.path, MountPoint: findMountPoint(d.path)}
	recorded, err := readMountRecord(path)
	if err != nil {
		return fmt.Errorf("read %s: %w; check that the disk of %s is mounted, and delete that file", path, err, d.path)
	}
	// Both mount points are prefixes of d.path.
	if recorded.Directory == d.path && len(current.MountPoint) < len(recorded.MountPoint) {
		return fmt.Errorf("no disk is mounted at %s, so %s %s would fill the file system at %s: "+
			"%s, or delete %s to store the data there",
			recorded.MountPoint, d.label, d.path, current.MountPoint, d.actions, path)
	}
	// A record on the data's own file system would disappear with it.
	if recorded == current || getDevice(stateDirectory) == getDevice(d.path) || d.isNested && current.MountPoint != d.path {
		return nil
	}
	data, err := json.Marshal(current)
	if err == nil {
		err = atomicfile.WriteFile(path, data)
	}
	if err != nil {
		logger.Warn("cannot record the data disk's mount point, so a later start cannot notice that it is missing; "+
			"pass a writable --state-dir", "directory", d.path, "error", err)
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
