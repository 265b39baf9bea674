// Package config reads, validates and generates the configuration file of a node.
package config

import (
	"cmp"
	"fmt"
	"log/slog"
	"maps"
	"path/filepath"
	"slices"
	"time"

	"plenum/internal/recovery"
)

// FileName is the name that generated configuration files have.
const FileName = "plenum.toml"

// Config is the configuration of one node. It holds secrets, so it is never
// logged, and its file must have mode 0600.
type Config struct {
	Name string `toml:"name" comment:"This node's entry in [members]."`
	// MemberIndex is nil if Members has the names with which the cluster was created. MemberID is empty for those members.
	MemberIndex *int       `toml:"member_index,omitempty"`
	MemberID    string     `toml:"member_id,omitempty"`
	LogLevel    slog.Level `toml:"log_level" comment:"DEBUG, INFO, WARN or ERROR."`
	MemoryLimit Size       `toml:"memory_limit" comment:"Heap size at which garbage collection intensifies. Not a hard limit."`

	Cluster Cluster           `toml:"cluster" comment:"Identical on all nodes."`
	Members map[string]string `toml:"members" comment:"The address at which this node reaches each member's peer port. Keep these names when the members change."`
	S3      S3                `toml:"s3"`
	Peer    Peer              `toml:"peer"`
	Admin   Admin             `toml:"admin"`
	Storage Storage           `toml:"storage"`
	Repair  Repair            `toml:"repair"`
	Audit   Audit             `toml:"audit"`

	// StateDirectory, if set, is the absolute path of the directory in which the node records its data disk's mount
	// point. It comes from the command line, since it depends on how the node is run.
	StateDirectory string `toml:"-"`
}

// Cluster holds the identity and the secrets that all nodes share.
type Cluster struct {
	ID                  string `toml:"id"`
	PeerSecret          string `toml:"peer_secret"`
	AdminToken          string `toml:"admin_token"`
	RootAccessKeyID     string `toml:"root_access_key_id"`
	RootSecretAccessKey string `toml:"root_secret_access_key"`

	// MaxUnseenRollbacks is the number of rebooted nodes whose disks may be unrecognized old copies when service resumes
	// without all members. It is nil unless the file has that key.
	MaxUnseenRollbacks *int `toml:"max_unseen_rollbacks,omitempty"`

	// A secondary credential is accepted beside the one above during a rotation.
	SecondaryPeerSecret          string `toml:"secondary_peer_secret,omitempty"`
	SecondaryAdminToken          string `toml:"secondary_admin_token,omitempty"`
	SecondaryRootAccessKeyID     string `toml:"secondary_root_access_key_id,omitempty"`
	SecondaryRootSecretAccessKey string `toml:"secondary_root_secret_access_key,omitempty"`
}

// S3 configures the port that clients use.
type S3 struct {
	Listen             string   `toml:"listen"`
	Region             string   `toml:"region"`
	Domain             string   `toml:"domain" comment:"If set, BUCKET.DOMAIN addresses a bucket."`
	TLSCertificateFile string   `toml:"tls_certificate_file" comment:"If both files are set, the port serves HTTPS."`
	TLSKeyFile         string   `toml:"tls_key_file"`
	UploadExpiry       Duration `toml:"upload_expiry" comment:"Age at which an unfinished multipart upload is aborted."`
	DrainDelay         Duration `toml:"drain_delay" comment:"After SIGTERM, how long the node keeps accepting requests while /-/ready answers 503."`
	DrainTimeout       Duration `toml:"drain_timeout" comment:"How long it then waits for requests in flight; up to 30 times that while a transfer advances."`
}

// Peer configures the port that other members use.
type Peer struct {
	Listen string `toml:"listen"`
}

// Admin configures the port of the status page, metrics and admin actions.
type Admin struct {
	Listen string `toml:"listen"`
}

// Storage configures the local store.
type Storage struct {
	DataDirectory       string   `toml:"data_directory" comment:"Relative paths are relative to this file's directory."`
	BodyDirectories     []string `toml:"body_directories" comment:"One for each disk. Empty selects data_directory."`
	WitnessDirectory    string   `toml:"witness_directory" comment:"Must be memory-backed. Empty selects /dev/shm/plenum-UID."`
	QuarantineDirectory string   `toml:"quarantine_directory,omitempty"`
	IndexCacheSize      Size     `toml:"index_cache_size"`
}

// Repair configures background work. A zero value selects the default of
// package repair.
type Repair struct {
	MaxBytesPerSecond   Size     `toml:"max_bytes_per_second,omitempty"`
	MinBytesPerSecond   Size     `toml:"min_bytes_per_second,omitempty"`
	MaxRecordsPerSecond uint32   `toml:"max_records_per_second,omitempty"`
	MinRecordsPerSecond uint32   `toml:"min_records_per_second,omitempty"`
	ScrubBytesPerSecond Size     `toml:"scrub_bytes_per_second,omitempty"`
	TombstoneGrace      Duration `toml:"tombstone_grace,omitempty"`
}

// Audit configures the log of deletes, overwrites and administrative actions.
type Audit struct {
	Directory string `toml:"directory" comment:"Empty selects audit in storage.data_directory."`
	MaxSize   Size   `toml:"max_size" comment:"Of all its files. The oldest are deleted."`
}

// GetMaxUnseenRollbacks returns cluster.max_unseen_rollbacks or its default.
func (c *Config) GetMaxUnseenRollbacks() int {
	return *cmp.Or(c.Cluster.MaxUnseenRollbacks, new(recovery.DefaultMaxUnseenRollbacks))
}

// GetAuditDirectory returns the directory of the audit log.
func (c *Config) GetAuditDirectory() string {
	return cmp.Or(c.Audit.Directory, filepath.Join(c.Storage.DataDirectory, "audit"))
}

// GetQuarantineDirectory returns where recovery saves the records that it removes.
func (c *Config) GetQuarantineDirectory() string {
	return cmp.Or(c.Storage.QuarantineDirectory, filepath.Join(c.Storage.DataDirectory, "quarantine"))
}

// getDefaults returns the values of the keys that a file may omit.
func getDefaults() *Config {
	return &Config{
		MemoryLimit: Size{3 << 30},
		S3: S3{
			Listen:       ":9000",
			Region:       "us-east-1",
			UploadExpiry: Duration{7 * 24 * time.Hour},
			DrainDelay:   Duration{time.Second},
			DrainTimeout: Duration{30 * time.Second},
		},
		Audit:   Audit{MaxSize: Size{1 << 30}},
		Peer:    Peer{Listen: ":9100"},
		Admin:   Admin{Listen: "127.0.0.1:9200"},
		Storage: Storage{DataDirectory: "data", IndexCacheSize: Size{1 << 30}},
	}
}

// GetMemberNames returns the sorted names in Members.
func (c *Config) GetMemberNames() []string { return slices.Sorted(maps.Keys(c.Members)) }

// GetFirstMemberNames returns the names with which the cluster was created, by index, or nil if the file is from after a change.
func (c *Config) GetFirstMemberNames() []string {
	if c.MemberIndex != nil {
		return nil
	}
	return c.GetMemberNames()
}

// GetMemberIndex returns the member index of this node.
func (c *Config) GetMemberIndex() int {
	return *cmp.Or(c.MemberIndex, new(slices.Index(c.GetMemberNames(), c.Name)))
}

// GetTileCacheBytes returns the memory for popular tiles: an eighth of what the index cache leaves of the memory limit.
func (c *Config) GetTileCacheBytes() int64 {
	return (c.MemoryLimit.Bytes - c.Storage.IndexCacheSize.Bytes) / 8
}

// GetRequestBufferBytes returns the memory for S3 requests in progress, which is five such eighths.
func (c *Config) GetRequestBufferBytes() int64 { return 5 * c.GetTileCacheBytes() }

// The keys of the credentials in GetClusterSettings.
const (
	RootSecretKey          = "cluster.root_secret_access_key"
	AdminTokenKey          = "cluster.admin_token"
	SecondaryRootSecretKey = "cluster.secondary_root_secret_access_key"
	SecondaryAdminTokenKey = "cluster.secondary_admin_token"
)

// GetSecondaryKeys returns the key of each credential's secondary value.
func GetSecondaryKeys() map[string]string {
	return map[string]string{RootSecretKey: SecondaryRootSecretKey, AdminTokenKey: SecondaryAdminTokenKey}
}

// GetClusterSettings returns, by key, the values that must be equal on all nodes. The peer secret and the member
// names are absent, because nodes that differ in them do not connect.
func (c *Config) GetClusterSettings() map[string]string {
	return map[string]string{
		"cluster.id":                 c.Cluster.ID,
		"cluster.root_access_key_id": c.Cluster.RootAccessKeyID,
		// With its ID, the secret stands for the whole root key.
		RootSecretKey:                   c.Cluster.RootAccessKeyID + " " + c.Cluster.RootSecretAccessKey,
		AdminTokenKey:                   c.Cluster.AdminToken,
		SecondaryRootSecretKey:          c.Cluster.SecondaryRootAccessKeyID + " " + c.Cluster.SecondaryRootSecretAccessKey,
		SecondaryAdminTokenKey:          c.Cluster.SecondaryAdminToken,
		"cluster.secondary_peer_secret": c.Cluster.SecondaryPeerSecret,
		"cluster.max_unseen_rollbacks":  fmt.Sprint(c.GetMaxUnseenRollbacks()),
		"s3.region":                     c.S3.Region,
		"s3.domain":                     c.S3.Domain,
		"s3.upload_expiry":              c.S3.UploadExpiry.String(),
		// The paths may differ, but clients and the proxy use one scheme for all nodes.
		"s3.tls_certificate_file": fmt.Sprint(c.S3.TLSCertificateFile != ""),
	}
}
