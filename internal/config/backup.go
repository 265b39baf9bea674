package config

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"
)

// BackupFileName is the name that plenum backup init gives the configuration of a follower.
const BackupFileName = "backup.toml"

const (
	// MinBackupRetention keeps a slip of the unit from expiring a month of checkpoints.
	MinBackupRetention = time.Minute
	// MaxBackupConcurrency leaves connections of a node for a second follower.
	MaxBackupConcurrency = 24
)

// Backup is the configuration of a backup follower. It holds secrets, so its file must have mode 0600.
type Backup struct {
	To                 string   `toml:"to" comment:"The target: a directory, or s3://BUCKET[/PREFIX] with the [s3] table below."`
	Include            []string `toml:"include" comment:"Each is BUCKET[/PREFIX]. Empty selects all buckets."`
	Exclude            []string `toml:"exclude" comment:"Overrides include."`
	Retention          Duration `toml:"retention" comment:"How far back any moment stays restorable."`
	Interval           Duration `toml:"interval" comment:"Between the starts of two passes."`
	MaxLag             Duration `toml:"max_lag" comment:"Age of the last checkpoint from which plenum status and the alert warn."`
	Concurrency        int      `toml:"concurrency" comment:"Packs of 32 MiB in memory and in flight."`
	IndexDirectory     string   `toml:"index_directory" comment:"Needs about 200 bytes for each object. Relative paths are relative to this file's directory."`
	AcceptHistoryAfter uint64   `toml:"accept_history_after,omitempty"`

	S3         BackupS3          `toml:"s3" comment:"The store of an s3:// target. The cluster never gets these credentials."`
	Credential BackupCredential  `toml:"credential" comment:"Reads all objects of the cluster. End it with: plenum key revoke ID"`
	Members    map[string]string `toml:"members" comment:"The address at which the follower reaches each member's peer port."`
}

// BackupS3 names the store of an s3:// target.
type BackupS3 struct {
	Endpoint        string `toml:"endpoint"`
	Region          string `toml:"region"`
	AccessKeyID     string `toml:"access_key_id"`
	SecretAccessKey string `toml:"secret_access_key"`
	CAFile          string `toml:"ca_file" comment:"If set, only the certificates in this file are trusted."`
}

// BackupCredential authenticates a follower.
type BackupCredential struct {
	ID     string `toml:"id"`
	Secret string `toml:"secret"`
}

// NewBackup returns the values of the keys that a file may omit.
func NewBackup() *Backup {
	return &Backup{
		Include: []string{}, Exclude: []string{}, Retention: Duration{30 * 24 * time.Hour}, Interval: Duration{5 * time.Second},
		MaxLag: Duration{15 * time.Minute}, Concurrency: 16, IndexDirectory: "index", S3: BackupS3{Region: "us-east-1"},
	}
}

// LoadBackup is Load for a follower's file.
func LoadBackup(path string) (*Backup, error) {
	document, err := readPrivateFile(path)
	if err != nil {
		return nil, err
	}
	backup, err := decodeInto(document, NewBackup)
	if err != nil {
		return nil, describeDecodeError(path, document, err, NewBackup)
	} else if err := backup.Validate(); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	directory, err := filepath.Abs(filepath.Dir(path))
	paths := []*string{&backup.IndexDirectory, &backup.S3.CAFile}
	if !strings.Contains(backup.To, "://") {
		paths = append(paths, &backup.To)
	}
	resolvePaths(directory, paths)
	return backup, err
}

// Validate checks the values that a file or a flag can set.
func (b *Backup) Validate() error {
	invalid := cmp.Or(
		check("retention", b.Retention.Duration >= MinBackupRetention, "expected at least %s, got %s", MinBackupRetention, b.Retention),
		check("interval", b.Interval.Duration >= 100*time.Millisecond, "expected at least 100ms, got %s", b.Interval),
		check("max_lag", b.MaxLag.Duration >= max(b.Interval.Duration, time.Second), "expected at least 1s and the interval, %s, got %s", b.Interval, b.MaxLag),
		check("concurrency", b.Concurrency >= 1 && b.Concurrency <= MaxBackupConcurrency, "expected 1 to %d, got %d", MaxBackupConcurrency, b.Concurrency),
		check("index_directory", b.IndexDirectory != "", "expected a path"),
	)
	for _, name := range slices.Sorted(maps.Keys(b.Members)) {
		invalid = cmp.Or(invalid, checkAddress("members."+name, b.Members[name], true))
	}
	if invalid != nil {
		return invalid
	}
	return nil
}

// CreateBackupFile reserves the file at path, and returns the function that fills it, or removes it if b is nil.
// It overwrites nothing, because a lost secret cannot be recovered.
func CreateBackupFile(path string) (finish func(b *Backup) error, _ error) {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if errors.Is(err, fs.ErrExist) {
		return nil, fmt.Errorf("%s exists already; choose another --dir, or move that file away", path)
	} else if err != nil {
		return nil, err
	}
	return func(b *Backup) error {
		if b == nil {
			return errors.Join(file.Close(), os.Remove(path))
		}
		return errors.Join(toml.NewEncoder(file).Encode(b), file.Sync(), file.Close())
	}, nil
}
