package node

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"syscall"

	"plenum/internal/config"
	"plenum/internal/store"
)

// openWitness returns the witness of this cluster, node and data directory.
// Whoever can write a witness can make an old disk vote, so its directory must
// be private.
func openWitness(settings *config.Config) (store.Witness, error) {
	pathHash := sha256.Sum256([]byte(settings.Storage.DataDirectory + settings.MemberID))
	name := fmt.Sprintf("%s-%s-%x", settings.Cluster.ID, settings.Name, pathHash[:8])
	directory := settings.Storage.WitnessDirectory
	var err error
	if directory == "" {
		directory, err = selectWitnessDirectory(fmt.Sprintf("/dev/shm/plenum-%d", os.Geteuid()), name)
	} else {
		err = createPrivateDirectory(directory)
	}
	if err != nil {
		return nil, fmt.Errorf("storage.witness_directory: %w", err)
	}
	return store.NewFileWitness(directory, name)
}

// selectWitnessDirectory returns preferred, or a sibling with a random suffix if another user has taken that path. A
// directory that has the witness name comes first, so that no outdated second copy arises.
func selectWitnessDirectory(preferred, name string) (string, error) {
	paths, err := filepath.Glob(filepath.Join(preferred+"*", name))
	if err != nil {
		return "", err
	}
	for _, path := range paths {
		if directory := filepath.Dir(path); checkPrivateDirectory(directory) == nil {
			return directory, nil
		}
	}
	if createPrivateDirectory(preferred) == nil {
		return preferred, nil
	}
	return os.MkdirTemp(filepath.Dir(preferred), filepath.Base(preferred)+"-")
}

func createPrivateDirectory(path string) error {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return checkPrivateDirectory(path)
}

func checkPrivateDirectory(path string) error {
	info, err := os.Lstat(path)
	if err != nil {
		return err
	}
	if !info.IsDir() || info.Mode().Perm()&0o022 != 0 || int(info.Sys().(*syscall.Stat_t).Uid) != os.Geteuid() {
		return fmt.Errorf("%s must be a directory that user %d owns and no one else can write", path, os.Geteuid())
	}
	return nil
}
