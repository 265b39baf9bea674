package feed

import (
	"context"
	"errors"
	"fmt"
	"io"

	"golang.org/x/sync/errgroup"

	"plenum/internal/catalog"
	"plenum/internal/quorum"
	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/wire"
)

const (
	// keysPerRead keeps a round short, because the queries of tile reads share it.
	keysPerRead = 256
	// maxBodyAttempts bounds how often one read loses its body to an overwrite.
	maxBodyAttempts = 4
	// concurrentRereads bounds the bodies that one request reads through the coordinator at a time.
	concurrentRereads = 4
)

// checkKey refuses the key spaces that a backup does not need, among them that with the secrets of the access keys.
func checkKey(key string) error {
	if _, isBackedUp := catalog.ParseBackupKey(key); !isBackedUp || len(key) > record.MaxKeySize {
		return fmt.Errorf("%w: a follower cannot read the record %.100q", catalog.ErrAccessDenied, key)
	}
	return nil
}

func (s *Session) readRecords(ctx context.Context, keys *keyList) (wire.Message, error) {
	if err := checkCount(len(*keys)); err != nil {
		return nil, err
	}
	for _, key := range *keys {
		if err := checkKey(key); err != nil {
			return nil, err
		}
	}
	results := make(resultList, len(*keys))
	end := 0
	for size := 0; end < len(results) && size < MaxContentBytes; {
		start := end
		end = min(start+keysPerRead, len(results))
		if err := s.readAtQuorum(ctx, (*keys)[start:end], results[start:end]); err != nil {
			return nil, err
		} else if err := s.waitForTurn(ctx, end-start, 0); err != nil {
			return nil, err
		}
		for index := start; index < end; index++ {
			if size += wire.MeasureEncoding(&results[index]); size >= MaxContentBytes {
				end = index + 1
			}
		}
	}
	return new(results[:end]), nil
}

// readAtQuorum isolates the keys that fail by themselves, so that one damaged object does not stop the backup of all others.
func (s *Session) readAtQuorum(ctx context.Context, keys []string, results []Result) error {
	values := make([]quorum.Value, len(keys))
	_, readError := s.Coordinator.Read(ctx, quorum.ConsistencyQuorum, keys, values)
	if readError == nil {
		for index := range values {
			results[index].Record = new(values[index].Record)
			results[index].Record.Key = keys[index]
		}
		return nil
	}
	// That fails too if the cause is a missing majority.
	if err := errors.Join(ctx.Err(), s.checkCredential(ctx)); err != nil {
		return err
	} else if len(keys) == 1 {
		results[0].Failure = readError.Error()
		return nil
	}
	middle := len(keys) / 2
	if err := s.readAtQuorum(ctx, keys[:middle], results[:middle]); err != nil {
		return err
	}
	return s.readAtQuorum(ctx, keys[middle:], results[middle:])
}

// readBodies takes each key with a content version. A body that this node lacks is replaced by the key's current record and its body.
func (s *Session) readBodies(ctx context.Context, contents *keyVersionList) (wire.Message, error) {
	if err := checkCount(len(*contents)); err != nil {
		return nil, err
	}
	for _, content := range *contents {
		if err := checkKey(content.Key); err != nil {
			return nil, err
		}
	}
	fetched, err := s.Donor.Fetch(ctx, &replica.FetchRequest{Keys: record.GetKeys(*contents), MaxBytes: 2 * MaxContentBytes, Background: true})
	if err != nil {
		return nil, err
	}
	s.content = append(s.content, &fetched.ContentBuffers)
	results := make(resultList, len(fetched.Items))
	rereadCount, rereadBytes := 0, 0
	for start := 0; start < len(results); {
		var rereads errgroup.Group
		end := start
		for count := 0; end < len(results) && count < concurrentRereads; end++ {
			item, result, content := &fetched.Items[end], &results[end], (*contents)[end]
			if item.IsLive() && !item.Damaged && item.GetContentVersion() == content.Version {
				result.Body = item.Body
				continue
			}
			count, rereadCount = count+1, rereadCount+1
			rereads.Go(func() error { return s.rereadBody(ctx, content.Key, result) })
		}
		if err := rereads.Wait(); err != nil {
			return nil, err
		}
		for ; start < end; start++ {
			if results[start].Record != nil {
				if rereadBytes += len(results[start].Body); rereadBytes >= MaxContentBytes {
					results, end = results[:start+1], start+1
				}
			}
		}
	}
	if rereadCount == 0 {
		return &results, nil
	}
	return &results, s.waitForTurn(ctx, rereadCount, int64(rereadBytes))
}

// rereadBody returns an error only if there is no majority.
func (s *Session) rereadBody(ctx context.Context, key string, result *Result) error {
	values := make([]quorum.Value, 1)
	value, err := &values[0], quorum.ErrBodyGone
	for attempt := 0; attempt < maxBodyAttempts && errors.Is(err, quorum.ErrBodyGone); attempt++ {
		// The first repetition is an ordinary read, which writes nothing.
		if attempt < 2 || s.Coordinator.ReadNewer(ctx, value) != nil {
			*value = quorum.Value{}
			if _, err = s.Coordinator.Read(ctx, quorum.ConsistencyQuorum, []string{key}, values); err != nil {
				break
			}
		}
		result.Body, err = s.readValueBody(ctx, value)
	}
	if err != nil {
		result.Failure, result.Body = err.Error(), nil
		return errors.Join(ctx.Err(), s.checkCredential(ctx))
	}
	result.Record = new(value.Record)
	result.Record.Key = key
	return nil
}

func (s *Session) readValueBody(ctx context.Context, value *quorum.Value) ([]byte, error) {
	if !value.IsLive() || value.BodySize() == 0 {
		return nil, nil
	}
	body, err := s.Coordinator.OpenBody(ctx, value, 0, value.Size)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	data := make([]byte, value.Size)
	_, err = io.ReadFull(body, data)
	return data, err
}

// readBlob reads only this node's copy. The ID is random, so the follower knows it from a record that it may read.
func (s *Session) readBlob(ctx context.Context, blob *BlobRange) (wire.Message, error) {
	var chunks chunkList
	for offset, end := blob.Offset, blob.Offset+blob.Length; offset < end; offset += replica.BlobChunkSize {
		request := &replica.ReadBlobRequest{ID: blob.ID, Offset: offset, Length: min(end-offset, replica.BlobChunkSize), Background: true}
		reply, err := s.Donor.ReadBlob(ctx, request)
		if err != nil {
			return nil, err
		}
		s.content, chunks = append(s.content, &reply.ContentBuffers), append(chunks, reply.Data)
	}
	return &chunks, nil
}
