package store

import (
	"context"
	"errors"
	"fmt"
	"io"

	"plenum/internal/record"
	"plenum/internal/replica"
)

// withOfflineStore runs use on a stopped node's directory, with the log tail
// replayed in memory.
func withOfflineStore(options Options, use func(*Store) error) error {
	options.Witness = nil
	s := newStore(options)
	s.offline = true
	err := s.openOffline()
	if err == nil {
		err = use(s)
	}
	if err := errors.Join(err, s.Close()); err != nil {
		return fmt.Errorf("read store in %s: %w", options.Directory, err)
	}
	return nil
}

func (s *Store) openOffline() error {
	if err := s.readIdentity(); err != nil {
		return err
	}
	s.options.Member = s.identity.Member
	if err := s.lockDirectory(); err != nil {
		return err
	}
	if size, err := s.getFileSize(s.getPath(rebuildName)); err != nil {
		return err
	} else if size >= 0 {
		return ErrReopen
	}
	options := s.makeIndexOptions()
	options.ReadOnly = true
	if err := s.loadIndex(options); err != nil {
		return err
	}
	s.overlay = s.db.NewIndexedBatch()
	s.index.source = s.overlay
	return s.replayLog()
}

// contentReader streams the verified content of one record.
type contentReader struct {
	store *Store
	entry *entry
	// blobs are those not yet finished; offset is in the first, or in the body.
	blobs  []record.Blob
	offset int64
	unread []byte
	buffer *[]byte
}

func (s *Store) newContentReader(e *entry, buffer *[]byte) *contentReader {
	return &contentReader{store: s, entry: e, blobs: e.Blobs, buffer: buffer}
}

func (r *contentReader) Read(target []byte) (count int, err error) {
	for len(r.unread) == 0 {
		switch {
		case r.offset < r.entry.BodySize():
			r.unread, err = r.store.readStoredBody(r.entry, 0, r.entry.Size, r.buffer)
		case len(r.blobs) == 0:
			return 0, io.EOF
		case r.offset == r.blobs[0].Size:
			r.blobs, r.offset = r.blobs[1:], 0
		default:
			r.unread, err = r.store.readStoredBlob(r.blobs[0].ID, r.offset, min(replica.BlobChunkSize, r.blobs[0].Size-r.offset), r.buffer)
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
	return withOfflineStore(options, func(s *Store) error {
		var buffer []byte
		return s.index.scanEntries(prefix, func(e *entry) error {
			if err := ctx.Err(); err != nil || !e.IsLive() {
				return err
			}
			return visit(&e.Record, s.newContentReader(e, &buffer))
		})
	})
}
