package catalog_test

import (
	"bytes"
	"crypto/md5"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/catalog"
	"plenum/internal/checksum"
	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/testcluster"
)

func (f *fixture) requireBlobsGone(blobs []record.Blob) {
	require.NotEmpty(f.t, blobs)
	time.Sleep(blobCleanupTime)
	for _, node := range f.Nodes {
		for _, blob := range blobs {
			_, err := node.GetStore().ReadBlob(f.ctx, &replica.ReadBlobRequest{ID: blob.ID, Length: 1})
			require.ErrorIs(f.t, err, replica.ErrGone)
		}
	}
}

func TestUploadCompletesWithoutCopyingAndFreesItsSpace(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		upload, err := f.getCatalog(0).CreateUpload(f.ctx, newRoot(), bucket, strings.Repeat("k", 1024), testAttributes, catalog.Checksum{})
		require.NoError(t, err)
		bodies := [][]byte{generateBody(minPartSize), []byte("unused"), generateBody(minPartSize + 1), nil}
		completion := f.uploadParts(upload, bodies...)
		for afterNumber, expected := range map[int][]int{0: {1, 2}, 1: {2, 3}, 2: {3, 4}, 3: {4}, 10_000: nil} {
			listed, page, err := f.getCatalog(2).ListParts(f.ctx, newRoot(), bucket, upload.Key, upload.ID, afterNumber, 2)
			require.NoError(t, err)
			require.Equal(t, upload, listed)
			require.Equal(t, afterNumber < 2, page.Truncated)
			require.Len(t, page.Items, len(expected))
			for index, number := range expected {
				require.Equal(t, md5.Sum(bodies[number-1]), page.Items[index].MD5)
			}
		}
		f.waitForReplicas()
		var blobs []record.Blob
		for _, part := range f.listLocalRecords(0, "m")[:3] {
			blobs = append(blobs, part.Blobs...)
		}

		completion.Parts = slices.Delete(completion.Parts, 1, 2)
		transfers := f.Observe(testcluster.Requests("WriteBlob", "ReadBlob"))
		result, err := f.completeUpload(1, upload, completion)
		require.NoError(t, err)
		require.Empty(t, transfers.GetMessages())
		require.Empty(t, f.listUploads(t, bucket, catalog.ListOptions{Limit: 1}))
		f.requireBlobsGone(blobs[1:2])

		object := f.requireBody(upload.Key, slices.Concat(bodies[0], bodies[2]))
		require.Equal(t, md5.Sum(slices.Concat(completion.Parts[0].MD5[:], completion.Parts[1].MD5[:], completion.Parts[2].MD5[:])), object.MD5)
		require.Equal(t, object.MD5, result.MD5)
		expectedParts := []catalog.Part{{Number: 1, Size: minPartSize}, {Number: 3, Size: minPartSize + 1}, {Number: 4}}
		parts, err := object.Parts.Decode()
		require.NoError(t, err)
		require.Equal(t, expectedParts, parts)
		require.Equal(t, testAttributes, object.Attributes)
		require.NoError(t, f.deleteObjects(2, upload.Key))
		f.requireBlobsGone(blobs)
	})
}

func TestUploadChecksums(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		first := generateBody(minPartSize)
		for _, kind := range []catalog.Checksum{{Algorithm: checksum.CRC64NVME}, {Algorithm: checksum.SHA256, Composite: true}} {
			expected := computeChecksum(kind.Algorithm, slices.Concat(first, tile))
			if kind.Composite {
				expected = computeChecksum(kind.Algorithm, slices.Concat(computeChecksum(kind.Algorithm, first).Value, computeChecksum(kind.Algorithm, tile).Value))
				expected.Composite = true
			}
			upload := f.createUpload("scan", kind)
			_, err := f.getCatalog(0).UploadPart(f.ctx, newRoot(), bucket, "scan", upload.ID, 1, func(*catalog.Upload) (catalog.Content, error) { return newContent(tile), nil })
			require.ErrorIs(t, err, catalog.ErrInvalidRequest)
			completion := f.uploadParts(upload, first, tile)
			completion.Checksum = computeChecksum(kind.Algorithm, tile)
			require.ErrorIs(t, getError(f.completeUpload(0, upload, completion)), catalog.ErrBadChecksum)
			completion.Checksum = expected
			object, err := f.completeUpload(0, upload, completion)
			require.NoError(t, err)
			require.Equal(t, expected, object.Checksum)
		}
		_, err := f.getCatalog(0).CreateUpload(f.ctx, newRoot(), bucket, "scan", catalog.Attributes{}, catalog.Checksum{Algorithm: checksum.SHA1})
		require.ErrorIs(t, err, catalog.ErrInvalidRequest)
	})
}

func TestInvalidUploadRequestsChangeNothing(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		upload := f.createUpload("scan", catalog.Checksum{})
		parts := f.uploadParts(upload, tile, tile).Parts
		for _, invalid := range []struct {
			parts    []catalog.CompletedPart
			expected error
		}{
			{nil, catalog.ErrInvalidRequest},
			{parts, catalog.ErrPartTooSmall},
			{[]catalog.CompletedPart{parts[1], parts[0]}, catalog.ErrInvalidPartOrder},
			{[]catalog.CompletedPart{parts[0], parts[0]}, catalog.ErrInvalidPartOrder},
			{[]catalog.CompletedPart{{Number: 3, MD5: parts[0].MD5}}, catalog.ErrInvalidPart},
			{[]catalog.CompletedPart{{Number: 1}}, catalog.ErrInvalidPart},
			{[]catalog.CompletedPart{{Number: 1, MD5: parts[0].MD5, Checksum: computeChecksum(checksum.CRC32, nil)}}, catalog.ErrInvalidPart},
		} {
			require.ErrorIs(t, getError(f.completeUpload(1, upload, catalog.Completion{Parts: invalid.parts, Size: -1})), invalid.expected)
		}
		require.ErrorIs(t, getError(f.completeUpload(1, upload, catalog.Completion{Parts: parts[:1], Size: 5})), catalog.ErrInvalidRequest)
		for _, number := range []int{0, 10_001} {
			require.ErrorIs(t, getError(f.uploadPart(1, upload, number, tile)), catalog.ErrInvalidRequest)
		}
		for _, unknown := range []catalog.Upload{{Key: "other", ID: upload.ID}, {Key: "scan"}, {Key: "scan", ID: upload.ID + "\x0000001"}} {
			require.ErrorIs(t, f.abortUpload(1, &unknown), catalog.ErrNoSuchUpload)
		}
		f.requireAbsent("scan")
		require.NoError(t, getError(f.completeUpload(1, upload, catalog.Completion{Parts: parts[:1], Size: 4})))

		time.Sleep(time.Microsecond)
		require.Greater(t, f.createUpload("scan", catalog.Checksum{}).ID, upload.ID)
	})
}

func TestCopyPartSharesAWholeBlobAndCopiesOtherRanges(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		first, original := generateBody(minPartSize), f.createUpload("source", catalog.Checksum{})
		require.NoError(t, getError(f.completeUpload(0, original, f.uploadParts(original, first, tile))))
		upload, completion := f.createUpload("copy", catalog.Checksum{Algorithm: checksum.CRC32C}), catalog.Completion{Size: -1}
		var expected []byte
		for index, selected := range []catalog.Range{{Length: minPartSize}, {Length: minPartSize}, {Offset: minPartSize - 2, Length: 4}} {
			blobWrites := f.Observe(testcluster.Requests("WriteBlob").From(2))
			part, err := f.getCatalog(2).CopyPart(f.ctx, newRoot(), bucket, "copy", upload.ID, index+1,
				catalog.Source{Bucket: bucket, Key: "source", Select: func(*catalog.Object, bool) (catalog.Range, error) { return selected, nil }})
			require.NoError(t, err)
			require.Equal(t, selected.Offset == 0, len(blobWrites.GetMessages()) == 0)
			body := slices.Concat(first, tile)[selected.Offset:][:selected.Length]
			expected, completion.Parts = append(expected, body...), append(completion.Parts, catalog.CompletedPart{Number: part.Number, MD5: md5.Sum(body)})
		}
		completion.Checksum = computeChecksum(checksum.CRC32C, expected)
		completed, err := f.completeUpload(1, upload, completion)
		require.NoError(t, err)

		source := catalog.Source{Bucket: bucket, Key: "copy"}
		require.NoError(t, getError(f.getCatalog(0).CopyObject(f.ctx, newRoot(), bucket, "same", source, catalog.CopyOptions{})))
		require.NoError(t, getError(f.getCatalog(0).CopyObject(f.ctx, newRoot(), bucket, "rehashed", source, catalog.CopyOptions{Algorithm: checksum.SHA1})))
		require.NoError(t, f.deleteObjects(0, "source", "copy"))
		time.Sleep(blobCleanupTime)
		same, rehashed := f.requireBody("same", expected), f.requireBody("rehashed", expected)
		require.Equal(t, []any{completed.MD5, 3}, []any{same.MD5, same.PartCount})
		require.Equal(t, []any{md5.Sum(expected), 0}, []any{rehashed.MD5, rehashed.PartCount})
	})
}

func TestRepeatedCompletionDoesNotRestoreADeletedObject(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		upload := f.createUpload("scan", catalog.Checksum{Algorithm: checksum.CRC32})
		completion := f.uploadParts(upload, tile)
		first, err := f.completeUpload(0, upload, completion)
		require.NoError(t, err)
		require.NoError(t, f.deleteObjects(1, "scan"))
		f.waitForReplicas()
		time.Sleep(time.Second) // Queued read repairs send Apply too.
		writes := f.Observe(testcluster.Requests("Apply"))
		second, err := f.completeUpload(2, upload, completion)
		require.NoError(t, err)
		require.Equal(t, first, second)
		completion.Parts[0].MD5[0]++
		require.ErrorIs(t, getError(f.completeUpload(2, upload, completion)), catalog.ErrNoSuchUpload)
		require.ErrorIs(t, f.abortUpload(2, upload), catalog.ErrNoSuchUpload)
		require.ErrorIs(t, getError(f.uploadPart(2, upload, 1, tile)), catalog.ErrNoSuchUpload)
		require.Empty(t, writes.GetMessages())
		f.requireAbsent("scan")
	})
}

func TestCompletionRacesLeaveAWholeObject(t *testing.T) {
	type race struct {
		*fixture
		abort, complete func() error
	}
	for name, interleave := range map[string]func(r race) error{
		"abort from a fast clock arrives last": func(r race) error {
			resume := r.holdCall(selectWrites("u"), r.abort)
			err := r.complete()
			require.ErrorIs(r.t, resume(), catalog.ErrNoSuchUpload)
			return err
		},
		"second completion finishes first": func(r race) error {
			resume := r.holdCall(selectWrites("o"), r.complete)
			return errors.Join(r.complete(), resume())
		},
		"second completion deletes the parts before the marker is written": func(r race) error {
			resume := r.holdCall(selectWrites("m"), r.complete)
			return errors.Join(r.complete(), resume())
		},
		"second completion deletes the parts after they are listed": func(r race) error {
			listing := r.Hold(testcluster.Replies("List"))
			first := startCall(r.complete)
			r.WaitForMessages(listing, 1)
			listing.Disable()
			err := r.complete()
			listing.Release()
			return errors.Join(err, <-first)
		},
		"second completion deletes the parts before they are listed": func(r race) error {
			listing := r.Hold(testcluster.Requests("List"))
			first := startCall(r.complete)
			r.WaitForMessages(listing, 2)
			listing.Disable()
			err := r.complete()
			listing.Release()
			return errors.Join(err, <-first)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(t *testing.T, f *fixture) {
				upload := f.createUpload("scan", catalog.Checksum{})
				completion := f.uploadParts(upload, tile)
				f.Nodes[1].SetClockOffset(time.Hour)
				complete := func() error { return getError(f.completeUpload(0, upload, completion)) }
				require.NoError(t, interleave(race{f, func() error { return f.abortUpload(1, upload) }, complete}))
				require.NoError(t, complete())
				time.Sleep(blobCleanupTime)
				f.requireBody("scan", tile)
				require.Empty(t, f.listLocalRecords(0, "m"))
			})
		})
	}
}

func TestCompletionDelayedPastAbortCleanupStoresNoObject(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		upload := f.createUpload("scan", catalog.Checksum{})
		completion := f.uploadParts(upload, tile)
		f.waitForReplicas()
		blobs := f.listLocalRecords(0, "m")[0].Blobs
		resume := f.holdCall(selectWrites("o"), func() error { return getError(f.completeUpload(0, upload, completion)) })
		require.NoError(t, f.abortUpload(1, upload))
		f.requireBlobsGone(blobs)
		require.Error(t, resume())
		time.Sleep(time.Second)
		f.requireAbsent("scan")
		require.ErrorIs(t, getError(f.completeUpload(2, upload, completion)), catalog.ErrNoSuchUpload)
	})
}

func TestPartsRetriedDuringCompletionNeitherCorruptNorLeak(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		upload := f.createUpload("scan", catalog.Checksum{})
		completion := f.uploadParts(upload, tile)
		f.waitForReplicas()
		partWrites := f.Observe(selectWrites("m"))
		resumeCompletion := f.holdCall(selectWrites("o"), func() error { return getError(f.completeUpload(0, upload, completion)) })
		require.NoError(t, getError(f.uploadPart(1, upload, 1, []byte("replaced"))))
		resumePart := f.holdCall(selectWrites("m"), func() error { return getError(f.uploadPart(2, upload, 1, bytes.ToUpper(tile))) })
		require.NoError(t, errors.Join(resumeCompletion(), resumePart()))
		f.waitForReplicas()
		require.Len(t, f.listLocalRecords(0, "m"), 1)

		var blobs []record.Blob
		for _, message := range partWrites.GetMessages() {
			blobs = append(blobs, getFirstItem(&message).Blobs...)
		}
		f.startSweeper(1)
		time.Sleep(time.Minute)
		f.requireBlobsGone(blobs)
		f.requireBody("scan", tile)
		require.Len(t, f.listLocalRecords(0, "u"), 1)
		time.Sleep(3 * time.Minute)
		require.Empty(t, f.listLocalRecords(0, "u"))
		f.StartRepair()
		f.WaitUntilCollected()
	}, withUploadExpiry(5*time.Minute))
}

func TestUploadsExpireOnTimeWhateverTheClocks(t *testing.T) {
	// A sweep runs exactly at expiry, so lastOpen is the last instant with a defined result.
	const expiry = 70 * time.Second
	const lastOpen = expiry - time.Nanosecond
	for name, scenario := range map[string]struct{ initiatorOffset, sweeperOffset, sweeperDelay, open, expired time.Duration }{
		"correct clocks":             {open: lastOpen, expired: expiry + 5*time.Second},
		"sweeper restarted late":     {sweeperDelay: expiry, open: 10 * time.Second, expired: 20 * time.Second},
		"initiator's clock is ahead": {initiatorOffset: year, open: lastOpen, expired: expiry + 10*time.Second},
		"sweeper's clock is ahead":   {sweeperOffset: year, open: lastOpen, expired: expiry + 5*time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(t *testing.T, f *fixture) {
				f.Nodes[0].SetClockOffset(scenario.initiatorOffset)
				f.Nodes[1].SetClockOffset(scenario.sweeperOffset)
				upload := f.createUpload("scan", catalog.Checksum{})
				completion := f.uploadParts(upload, tile)
				time.Sleep(scenario.sweeperDelay)
				f.startSweeper(1)
				time.Sleep(scenario.open)
				require.Len(t, f.listLocalRecords(1, "m"), 1)
				time.Sleep(scenario.expired - scenario.open)
				require.Empty(t, f.listLocalRecords(1, "m"))
				require.ErrorIs(t, getError(f.completeUpload(2, upload, completion)), catalog.ErrNoSuchUpload)
			}, withUploadExpiry(expiry))
		})
	}
}
