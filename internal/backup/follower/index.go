package follower

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"plenum/internal/backup/archive"
	"plenum/internal/backup/entrydb"
	"plenum/internal/record"
	"plenum/internal/wire"
)

// The key spaces of the index, beside that of the entries.
const (
	// knownSpace has the version of each key of the cluster, selected or not, as the follower last saw it.
	knownSpace = "k"
	// versionSpace has the same pairs in version order, and digestSpace the digest of each node that has any.
	versionSpace = "v"
	digestSpace  = "d"
	// pendingSpace has the keys to read at quorum. For every other selected key, the backup has the known version.
	pendingSpace = "p"
	// recopySpace has the keys whose content is to move to a new pack.
	recopySpace = "r"
	stateKey    = "s"
)

// forcesCopy is the value of a pending key whose content must be copied even if the backup has it.
const forcesCopy = "c"

// indexFormat changes with the layout of the index. An index of another format is rebuilt.
const indexFormat = 1

// state is what the index stores beside the keys.
type state struct {
	format int
	// header and ancestry are those of the last segment that the index includes.
	header   archive.Header
	ancestry []byte
	// filter is the archive.Filter to which the pending keys apply.
	filter string
}

func (s *state) Code(c *wire.Codec) {
	if wire.Int(c, &s.format); s.format != indexFormat {
		c.SkipRemainder()
		return
	}
	s.header.Code(c)
	c.Bytes(&s.ancestry)
	c.String(&s.filter)
}

// index is the follower's copy of the cluster's version index, and of the backup's entries. It is a function of the log
// and of the cluster, so its writes need no sync: after a crash it has an earlier state, and replays the log from there.
type index struct {
	entrydb.Reader
	db    *pebble.DB
	state state
}

func newIndex(db *pebble.DB) (*index, error) {
	x := &index{Reader: entrydb.Reader{Source: db}, db: db}
	_, err := x.Get([]byte(stateKey), &x.state)
	return x, err
}

// clear removes everything.
func (x *index) clear() error {
	x.state = state{}
	return x.db.DeleteRange([]byte{0}, []byte{0xff}, pebble.Sync)
}

// A node of the digest tree is the versions whose Time is prefix after a shift to the right. It has 2^childBits children.
// The digests of the nodes from minStoredShift up are stored, and the lower ones are computed from the versions.
type node struct {
	shift  uint8
	prefix uint64
}

const (
	childBits      = 4
	childCount     = 1 << childBits
	minStoredShift = 16
	rootShift      = 64
)

func (n node) getChild(index int) node {
	return node{n.shift - childBits, n.prefix<<childBits | uint64(index)}
}

func (n node) getRange() record.VersionRange {
	versions := record.VersionRange{Start: record.Version{Time: n.prefix << n.shift}, End: record.Version{Time: (n.prefix + 1) << n.shift}}
	if versions.End.IsZero() {
		versions.End = record.MaxVersion
	}
	return versions
}

func (n node) getKey() []byte {
	return binary.BigEndian.AppendUint64([]byte{digestSpace[0], n.shift}, n.prefix)
}

const versionSize = 16

func getVersionKey(version record.Version, key string) []byte {
	encoded := append(make([]byte, 0, 1+versionSize+len(key)), versionSpace...)
	return append(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(encoded, version.Time), version.Writer), key...)
}

func parseVersion(encoded []byte) record.Version {
	return record.Version{Time: binary.BigEndian.Uint64(encoded), Writer: binary.BigEndian.Uint64(encoded[8:])}
}

// scanVersions visits the known keys of a range in version order.
func (x *index) scanVersions(versions record.VersionRange, visit func(record.KeyVersion) error) error {
	return x.Scan(getVersionKey(versions.Start, ""), getVersionKey(versions.End, ""), func(key, _ []byte) error {
		return visit(record.KeyVersion{Key: string(key[1+versionSize:]), Version: parseVersion(key[1:])})
	})
}

func (x *index) getDigest(n node) (digest record.Digest, err error) {
	if n.shift >= minStoredShift {
		_, err = x.Get(n.getKey(), &digest)
		return digest, err
	}
	err = x.scanVersions(n.getRange(), func(known record.KeyVersion) error {
		digest = digest.Add(record.HashRecord(known.Key, known.Version))
		return nil
	})
	return digest, err
}

// update is one atomic change of the index. It may set the version of a key several times. The first error sticks.
type update struct {
	*index
	batch *pebble.Batch
	// versions has the known versions that the update has read or set.
	versions map[string]record.Version
	// differences has the change of each lowest stored node, by its prefix.
	differences map[uint64]record.Digest
	err         error
}

func (x *index) beginUpdate() *update {
	return &update{index: x, batch: x.db.NewBatch(), versions: map[string]record.Version{}, differences: map[uint64]record.Digest{}}
}

func (u *update) check(err error) {
	if u.err == nil {
		u.err = err
	}
}

// loadVersions makes getVersion fast for keys, which it sorts. It must precede all changes.
func (u *update) loadVersions(keys []string) {
	slices.Sort(keys)
	u.versions = make(map[string]record.Version, len(keys))
	for _, key := range keys {
		u.versions[key] = record.Version{}
	}
	u.check(u.GetEach(knownSpace, keys, func(index int, value []byte) error {
		u.versions[keys[index]] = parseVersion(value)
		return nil
	}))
}

// getVersion returns the zero Version for a key that is not known.
func (u *update) getVersion(key string) record.Version {
	version, isLoaded := u.versions[key]
	if !isLoaded {
		_, err := u.Get([]byte(knownSpace+key), &version)
		u.check(err)
		u.versions[key] = version
	}
	return version
}

// setVersion forgets key if version is zero.
func (u *update) setVersion(key string, version record.Version) {
	previous := u.getVersion(key)
	if previous == version {
		return
	} else if !previous.IsZero() {
		prefix := previous.Time >> minStoredShift
		u.differences[prefix] = u.differences[prefix].Subtract(record.HashRecord(key, previous))
		u.check(u.batch.Delete(getVersionKey(previous, key), nil))
	}
	if u.versions[key] = version; version.IsZero() {
		u.check(u.batch.Delete([]byte(knownSpace+key), nil))
		return
	}
	prefix, versionKey := version.Time>>minStoredShift, getVersionKey(version, key)
	u.differences[prefix] = u.differences[prefix].Add(record.HashRecord(key, version))
	u.check(u.batch.Set(versionKey, nil, nil))
	u.check(u.batch.Set([]byte(knownSpace+key), versionKey[1:1+versionSize], nil))
}

func (u *update) addPending(key, value string) {
	u.check(u.batch.Set([]byte(pendingSpace+key), []byte(value), nil))
}

// settleKey records that the backup reflects version of key.
func (u *update) settleKey(key string, version record.Version) {
	u.setVersion(key, version)
	u.check(u.batch.Delete([]byte(pendingSpace+key), nil))
}

// applyEntries is for entries that come from the target, and not from a read. A key that is pending stays so.
func (u *update) applyEntries(entries []archive.Entry) {
	keys := make([]string, len(entries))
	for index := range entries {
		keys[index] = entries[index].Key
	}
	u.loadVersions(keys)
	for index := range entries {
		u.check(entrydb.ApplyEntry(u.batch, &entries[index]))
		u.setVersion(entries[index].Key, entries[index].Version)
	}
}

// commitState is commit, together with a new state.
func (u *update) commitState(next state) error {
	next.format = indexFormat
	u.check(u.batch.Set([]byte(stateKey), wire.Append(nil, &next), nil))
	err := u.commit()
	if err == nil {
		u.state = next
	}
	return err
}

func (u *update) commit() error {
	differences := u.differences
	for shift := uint8(minStoredShift); shift <= rootShift && len(differences) > 0; shift += childBits {
		parents := map[uint64]record.Digest{}
		for prefix, difference := range differences {
			parents[prefix>>childBits] = parents[prefix>>childBits].Add(difference)
			changed := node{shift, prefix}
			digest, err := u.getDigest(changed)
			if u.check(err); digest.Add(difference).Count == 0 {
				u.check(u.batch.Delete(changed.getKey(), nil))
			} else {
				u.check(u.batch.Set(changed.getKey(), wire.Append(nil, new(digest.Add(difference))), nil))
			}
		}
		differences = parents
	}
	if u.err == nil {
		u.err = u.batch.Commit(pebble.NoSync)
	}
	if err := errors.Join(u.err, u.batch.Close()); err != nil {
		return fmt.Errorf("update the index: %w", err)
	}
	return nil
}

// updateEach calls change for the keys of space, without their first byte, in updates of bounded size.
func (x *index) updateEach(space string, change func(u *update, key string) error) error {
	u, count := x.beginUpdate(), 0
	err := x.ScanPrefix(space, func(key, _ []byte) error {
		if count++; count%keysPerUpdate == 0 {
			full := u
			if u = x.beginUpdate(); full.commit() != nil {
				return full.err
			}
		}
		return change(u, string(key[1:]))
	})
	return errors.Join(err, u.commit())
}

const keysPerUpdate = 4096
