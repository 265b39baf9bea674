package node

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"os"
	"syscall"

	"plenum/internal/config"
	"plenum/internal/store"
)

// openWitness returns the witness of this cluster, node and data directory.
// Whoever can write a witness can make an old disk vote, so its directory must
// be private.
func openWitness(settings *config.Config) (store.Witness, error) {
	directory := cmp.Or(settings.Storage.WitnessDirectory, fmt.Sprintf("/dev/shm/plenum-%d", os.Geteuid()))
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, fmt.Errorf("storage.witness_directory: %w", err)
	}
	info, err := os.Lstat(directory)
	if err != nil {
		return nil, fmt.Errorf("storage.witness_directory: %w", err)
	}
	if !info.IsDir() || info.Mode().Perm()&0o022 != 0 || int(info.Sys().(*syscall.Stat_t).Uid) != os.Geteuid() {
		return nil, fmt.Errorf("storage.witness_directory: %s must be a directory that user %d owns and no one else can write", directory, os.Geteuid())
	}
	pathHash := sha256.Sum256([]byte(settings.Storage.DataDirectory))
	return store.NewFileWitness(directory, fmt.Sprintf("%s-%s-%x", settings.Cluster.ID, settings.Name, pathHash[:8]))
}
