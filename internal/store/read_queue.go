package store

import (
	"context"
	"sync"
	"time"

	"plenum/internal/recycle"
	"plenum/internal/replica"
	"plenum/internal/store/bodies"
	"plenum/internal/store/extent"
	"plenum/internal/store/readqueue"
	"plenum/internal/store/schema"
)

// readQueues has a queue for each disk that has been read.
type readQueues struct {
	byDisk sync.Map // From replica.DiskNumber to *readqueue.Queue.
	// leases keep the content of the downloads that read from these disks in pieces.
	leases readLeases
}

func (t *readQueues) getQueue(disk replica.DiskNumber) *readqueue.Queue {
	// Log segments and the blobs of the data directory have the number 0, and share a disk with its body files.
	disk = max(disk, bodies.DefaultDiskNumber)
	queue, found := t.byDisk.Load(disk)
	if !found {
		queue, _ = t.byDisk.LoadOrStore(disk, new(readqueue.Queue))
	}
	return queue.(*readqueue.Queue)
}

func (t *readQueues) getBodyQueue(location *replica.Location) *readqueue.Queue {
	return t.getQueue(replica.DiskNumber(bodies.FileID(location.File).GetDiskNumber()))
}

func (t *readQueues) getWritePieceBytes(diskNumber uint32) int64 {
	return t.getQueue(replica.DiskNumber(diskNumber)).GetWritePieceBytes()
}

// HasStalledDisk implements replica.LocalReader.
func (s *Store) HasStalledDisk() bool {
	for _, queue := range s.readQueues.byDisk.Range {
		if queue.(*readqueue.Queue).GetEstimate().HasStalled {
			return true
		}
	}
	return s.blobs.HasStalledSearch()
}

// EstimateRead implements replica.LocalReader.
func (s *Store) EstimateRead(found *replica.LocalEntry, offset, length int64) replica.ReadEstimate {
	if found.Damaged || extent.CheckRange(offset, length, found.Size) != nil {
		return replica.ReadEstimate{}
	} else if len(found.Blobs) > 0 {
		return s.blobs.EstimateRead(found.Location.BlobDisks)
	}
	isCached, pieces := s.findCachedPieces(found, offset, length)
	if isCached {
		return replica.ReadEstimate{HasBody: true, IsCached: true}
	}
	queue := s.readQueues.getBodyQueue(&found.Location)
	queue.MarkShared()
	estimate := queue.GetEstimate()
	estimate.CachedPieces = pieces
	return estimate
}

// EstimateReads implements replica.Replica.
func (s *Store) EstimateReads(_ context.Context, request *replica.EstimateRequest) (*replica.EstimateReply, error) {
	return serve(s, &replica.EstimateReply{}, func(reply *replica.EstimateReply) error {
		reply.Estimates = make([]replica.ReadEstimate, len(request.Reads))
		for index, read := range request.Reads {
			var e schema.Entry
			switch {
			case s.lookUpReadable(read.KeyVersion, &e) != nil:
			case read.Length > 0:
				reply.Estimates[index] = s.EstimateRead((*replica.LocalEntry)(&e), read.Offset, read.Length)
			case !e.Damaged:
				s.renewReadLease(&e)
				reply.Estimates[index].HasBody = true
			}
		}
		return nil
	})
}

// serveData returns the result of read, which takes its buffers from the reply.
func (s *Store) serveData(read func(buffers *replica.ContentBuffers) ([]byte, error)) (*replica.DataReply, error) {
	return serve(s, &replica.DataReply{}, func(reply *replica.DataReply) (err error) {
		started := time.Now()
		reply.Data, err = read(&reply.ContentBuffers)
		reply.ServiceTime = time.Since(started)
		return err
	})
}

// ReadBody implements replica.Replica.
func (s *Store) ReadBody(ctx context.Context, request *replica.ReadBodyRequest) (*replica.DataReply, error) {
	return s.serveData(func(buffers *replica.ContentBuffers) ([]byte, error) {
		var e schema.Entry
		if err := s.lookUpReadable(request.KeyVersion, &e); err != nil {
			return nil, err
		}
		if request.Length < replica.MinRecycledSize {
			buffers = nil
		}
		return s.readBodyInTurn(ctx, &e, request.Offset, request.Length, buffers)
	})
}

// ReadEntryBody implements replica.LocalReader.
func (s *Store) ReadEntryBody(
	ctx context.Context, found *replica.LocalEntry, offset, length int64,
) (*replica.DataReply, error) {
	return s.serveData(func(buffers *replica.ContentBuffers) ([]byte, error) {
		return s.readBodyInTurn(ctx, (*schema.Entry)(found), offset, length, buffers)
	})
}

// readBodyInTurn calls readBody from the queue of the body's disk, unless the range is in memory. It holds no buffer
// while it waits. It adds that of the result to buffers, or leaves it to the garbage collector if buffers is nil.
func (s *Store) readBodyInTurn(
	ctx context.Context, e *schema.Entry, offset, length int64, buffers *replica.ContentBuffers,
) ([]byte, error) {
	if e.Location.File == 0 || extent.CheckRange(offset, length, e.BodySize()) != nil {
		return s.readBody(e, offset, length, nil)
	}
	size := int(extent.GetBody(e).GetReadSize(offset, length))
	readInto := func(buffer *[]byte, read func(*schema.Entry, int64, int64, *[]byte) ([]byte, error)) ([]byte, error) {
		if buffer == nil {
			buffer = recycle.GetBuffer(size)
		}
		data, err := read(e, offset, length, buffer)
		if err != nil {
			recycle.PutBuffer(buffer)
		} else if buffers != nil {
			buffers.AddBuffer(buffer)
		}
		return data, err
	}
	if data, err := readInto(nil, s.readPageCache); err == nil {
		return data, nil
	}
	queue := s.readQueues.getBodyQueue(&e.Location)
	isDirect := bodies.IsFileID(e.Location.File) && shouldBypassPageCache(queue.GetEstimate())
	return readqueue.Read(ctx, queue, length, false, func() ([]byte, error) {
		switch {
		case !isDirect:
			return readInto(nil, s.readBody)
		case buffers == nil:
			return readInto(nil, s.readBodyUncached)
		default:
			return readInto(recycle.GetHugeBuffer(size), s.readBodyUncached)
		}
	})
}
