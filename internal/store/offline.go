package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"

	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/store/commitlog"
	"plenum/internal/store/filecache"
	"plenum/internal/store/schema"
)

// Reader reads a stopped node's directory, with the log tail replayed in memory.
// It is not safe for concurrent use.
type Reader struct {
	store *Store
	// indexed is the position of the index files, before the replay.
	indexed commitlog.Position
	buffer  []byte
}

// ReadDirectory runs use on a stopped node's directory. It writes nothing there,
// and needs only the FS and Directory of options.
func ReadDirectory(options Options, use func(*Reader) error) error {
	options.Witness = nil
	s := newStore(options, true)
	indexed, err := s.openOffline()
	if err == nil {
		err = use(&Reader{store: s, indexed: indexed})
	}
	if err := errors.Join(err, s.Close()); err != nil {
		return fmt.Errorf("read store in %s: %w", options.Directory, err)
	}
	return nil
}

func (s *Store) openOffline() (indexed commitlog.Position, err error) {
	if err := s.readIdentity(); err != nil {
		return indexed, err
	}
	s.options.Member = s.identity.Member
	s.createLogIndexAndBlobs()
	if err := s.directory.Open(); err != nil {
		return indexed, err
	}
	if indexed, err = s.restoreIndex(); err != nil {
		return indexed, err
	}
	_, err = s.mountBodyDisks() // A truncated body fails its read.
	return indexed, err
}

// GetRecord returns the live record of key, or nil.
func (r *Reader) GetRecord(key string) (*record.Record, error) {
	e := new(schema.Entry)
	if err := r.store.index.GetEntry(key, e); err != nil || !e.IsLive() {
		return nil, err
	}
	return &e.Record, nil
}

// GetAnyRecord is GetRecord, but returns a tombstone too, and for an absent key a record with the zero Version.
func (r *Reader) GetAnyRecord(key string) (*record.Record, error) {
	e := new(schema.Entry)
	err := r.store.index.GetEntry(key, e)
	e.Key = key
	return &e.Record, err
}

// ScanRecords visits, in key order, the live records whose keys start with prefix.
func (r *Reader) ScanRecords(prefix string, visit func(*record.Record) error) error {
	return r.store.index.ScanEntries(prefix, func(e *schema.Entry) error {
		if !e.IsLive() {
			return nil
		}
		return visit(&e.Record)
	})
}

// OpenContent returns the content of the record of key. The result is valid until
// the next call, and returns verified content or replica.ErrDamaged.
func (r *Reader) OpenContent(key string) (io.Reader, error) {
	e := new(schema.Entry)
	err := r.store.index.GetEntry(key, e)
	return r.store.newContentReader(e, &r.buffer), err
}

// ListSuspectKeys returns the keys of which the node may have lost a newer version.
func (r *Reader) ListSuspectKeys() (keys []string, err error) {
	marked, err := r.store.index.ListMarked("", math.MaxInt)
	for index := 0; index < len(marked) && err == nil; index++ {
		var e schema.Entry
		err = r.store.index.GetEntry(marked[index].Key, &e)
		if !e.Suspect.IsZero() {
			keys = append(keys, e.Key)
		}
	}
	return keys, err
}

// GetObjectCount returns the number of live objects.
func (r *Reader) GetObjectCount() int64 { return r.store.index.GetOverview().Totals.Objects }

// GetTentativeCount returns how many records the node does not know to be committed.
func (r *Reader) GetTentativeCount() int64 { return r.store.index.GetOverview().Totals.Tentative }

// contentReader streams the verified content of one record.
type contentReader struct {
	store *Store
	entry *schema.Entry
	// blobs are those not yet finished; offset is in the first, or in the body.
	blobs  []record.Blob
	offset int64
	unread []byte
	buffer *[]byte
}

func (s *Store) newContentReader(e *schema.Entry, buffer *[]byte) *contentReader {
	return &contentReader{store: s, entry: e, blobs: e.Blobs, buffer: buffer}
}

func (r *contentReader) Read(target []byte) (count int, err error) {
	for len(r.unread) == 0 {
		switch {
		case r.offset < r.entry.BodySize():
			r.unread, err = r.store.readStoredBody(r.entry, 0, r.entry.Size, filecache.DirectRead, r.buffer)
		case len(r.blobs) == 0:
			return 0, io.EOF
		case r.offset == r.blobs[0].Size:
			r.blobs, r.offset = r.blobs[1:], 0
		default:
			length := min(replica.BlobChunkSize, r.blobs[0].Size-r.offset)
			request := &replica.ReadBlobRequest{ID: r.blobs[0].ID, Offset: r.offset, Length: length}
			r.unread, err = r.store.blobs.ReadStored(r.store.running, request, filecache.DirectRead, r.buffer)
		}
		if err != nil {
			// The cause is text only: a wrapped io.EOF could pass for the end.
			r.unread = nil
			return 0, fmt.Errorf("key %q: %w: %s", r.entry.Key, replica.ErrDamaged, err.Error())
		}
		r.offset += int64(len(r.unread))
	}
	count = copy(target, r.unread)
	r.unread = r.unread[count:]
	return count, nil
}

// Walk visits, in key order, the live records of a stopped node whose keys start
// with prefix. The reader is valid during the visit, and returns verified content
// or replica.ErrDamaged. Walk modifies no data, and needs only the FS and
// Directory of options.
func Walk(ctx context.Context, options Options, prefix string, visit func(*record.Record, io.Reader) error) error {
	return ReadDirectory(options, func(r *Reader) error {
		return r.store.index.ScanEntries(prefix, func(e *schema.Entry) error {
			if err := ctx.Err(); err != nil || !e.IsLive() {
				return err
			}
			return visit(&e.Record, r.store.newContentReader(e, &r.buffer))
		})
	})
}
