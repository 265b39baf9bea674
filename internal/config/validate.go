package config

import (
	"cmp"
	"fmt"
	"net"
	"regexp"
	"strconv"
	"time"

	"plenum/internal/audit"
	"plenum/internal/record"
)

const (
	minSecretLength   = 16
	minIndexCacheSize = 1 << 20
	// minHeapSize is the memory that a node needs besides its index cache.
	minHeapSize = 256 << 20
)

var (
	// namePattern admits only names that are safe in a path, a header and a shell command.
	namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)
	hostPattern = regexp.MustCompile(`^[A-Za-z0-9._:%-]*$`)
	// domainPattern is a lower-case host name without scheme or port.
	domainPattern = regexp.MustCompile(`^([a-z0-9-]+(\.[a-z0-9-]+)*)?$`)
)

// keyError reports an invalid value of a key.
type keyError struct{ key, message string }

func (e *keyError) Error() string { return e.key + ": " + e.message }

// check returns nil if isValid, and otherwise the formatted error for key.
func check(key string, isValid bool, format string, arguments ...any) *keyError {
	if isValid {
		return nil
	}
	return &keyError{key, fmt.Sprintf(format, arguments...)}
}

func checkName(key, name string) *keyError {
	return check(key, namePattern.MatchString(name),
		"expected 1 to 63 letters, digits, '.', '_' or '-', starting with a letter or digit, got %q", name)
}

func checkSecret(key, secret string) *keyError {
	return check(key, len(secret) >= minSecretLength, "expected at least %d characters, got %d", minSecretLength, len(secret))
}

func checkAddress(key, address string, isHostRequired bool) *keyError {
	host, portText, _ := net.SplitHostPort(address)
	port, err := strconv.ParseUint(portText, 10, 16)
	return check(key, err == nil && port > 0 && hostPattern.MatchString(host) && (host != "" || !isHostRequired),
		"expected HOST:PORT with a port from 1 to 65535, got %q", address)
}

// validate returns the first invalid key, or nil.
func (c *Config) validate() *keyError {
	repair := c.Repair
	return cmp.Or(
		checkName("name", c.Name),
		c.validateMembers(),
		checkName("cluster.id", c.Cluster.ID),
		checkSecret("cluster.peer_secret", c.Cluster.PeerSecret),
		checkSecret("cluster.admin_token", c.Cluster.AdminToken),
		checkName("cluster.root_access_key_id", c.Cluster.RootAccessKeyID),
		checkSecret("cluster.root_secret_access_key", c.Cluster.RootSecretAccessKey),
		c.Cluster.validateSecondaryCredentials(),
		check("cluster.max_unseen_rollbacks", c.GetMaxUnseenRollbacks() >= 0, "expected at least 0, got %d", c.GetMaxUnseenRollbacks()),
		check("audit.max_size", c.Audit.MaxSize.Bytes >= audit.MinSize, "expected at least %dMiB", audit.MinSize>>20),
		checkAddress("s3.listen", c.S3.Listen, false),
		checkAddress("peer.listen", c.Peer.Listen, false),
		checkAddress("admin.listen", c.Admin.Listen, false),
		checkName("s3.region", c.S3.Region),
		check("s3.domain", domainPattern.MatchString(c.S3.Domain), "expected a lower-case host name without scheme or port, got %q", c.S3.Domain),
		check("s3.tls_certificate_file", c.S3.TLSCertificateFile == "" || c.S3.TLSKeyFile != "", "requires s3.tls_key_file"),
		check("s3.tls_key_file", c.S3.TLSKeyFile == "" || c.S3.TLSCertificateFile != "", "requires s3.tls_certificate_file"),
		check("s3.upload_expiry", c.S3.UploadExpiry.Duration >= time.Second, "expected at least 1s, got %s", c.S3.UploadExpiry),
		check("storage.data_directory", c.Storage.DataDirectory != "", "expected a path"),
		check("storage.index_cache_size", c.Storage.IndexCacheSize.Bytes >= minIndexCacheSize, "expected at least %dMiB", minIndexCacheSize>>20),
		check("memory_limit", c.MemoryLimit.Bytes >= c.Storage.IndexCacheSize.Bytes+minHeapSize,
			"expected at least storage.index_cache_size plus %dMiB", minHeapSize>>20),
		check("repair.min_bytes_per_second", repair.MaxBytesPerSecond.Bytes == 0 || repair.MinBytesPerSecond.Bytes <= repair.MaxBytesPerSecond.Bytes,
			"exceeds repair.max_bytes_per_second"),
		check("repair.min_records_per_second", repair.MaxRecordsPerSecond == 0 || repair.MinRecordsPerSecond <= repair.MaxRecordsPerSecond,
			"exceeds repair.max_records_per_second"),
	)
}

func (c *Cluster) validateSecondaryCredentials() *keyError {
	const idKey = "cluster.secondary_root_access_key_id"
	invalid := cmp.Or(
		checkSecret("cluster.secondary_peer_secret", cmp.Or(c.SecondaryPeerSecret, c.PeerSecret)),
		checkSecret(SecondaryAdminTokenKey, cmp.Or(c.SecondaryAdminToken, c.AdminToken)),
	)
	if c.SecondaryRootAccessKeyID == "" && c.SecondaryRootSecretAccessKey == "" {
		return invalid
	}
	return cmp.Or(invalid, checkName(idKey, c.SecondaryRootAccessKeyID), checkSecret(SecondaryRootSecretKey, c.SecondaryRootSecretAccessKey),
		check(idKey, c.SecondaryRootAccessKeyID != c.RootAccessKeyID, "must differ from cluster.root_access_key_id"))
}

func (c *Config) validateMembers() *keyError {
	invalid := check("members", len(c.Members) >= 1 && len(c.Members) <= record.MaxMembers,
		"expected 1 to %d members, got %d", record.MaxMembers, len(c.Members))
	owners := map[string]string{}
	for _, name := range c.GetMemberNames() {
		key, address := "members."+name, c.Members[name]
		invalid = cmp.Or(invalid, checkName(key, name), checkAddress(key, address, true),
			check(key, owners[address] == "", "address %s is also that of member %s", address, owners[address]))
		owners[address] = name
	}
	index := c.GetMemberIndex()
	return cmp.Or(invalid, check("name", c.Members[c.Name] != "", "%q is not in [members]", c.Name),
		check("member_index", index >= 0 && index < record.MaxMembers, "expected 0 to %d, got %d", record.MaxMembers-1, index),
		check("member_id", c.MemberID == "" || c.MemberIndex != nil, "requires member_index"), checkName("member_id", cmp.Or(c.MemberID, c.Name)))
}
