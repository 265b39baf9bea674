package bench

import (
	"bytes"
	"math/rand/v2"
	"net/http"
	"strconv"

	"plenum/internal/bench/dataset"
)

// byteRange is a part of a body. The zero value means no Range header.
type byteRange struct {
	offset, length int64
}

func (part byteRange) appendText(destination []byte) []byte {
	return strconv.AppendInt(append(strconv.AppendInt(destination, part.offset, 10), '-'), part.offset+part.length-1, 10)
}

func (worker *worker) selectPopularIndex() uint64 {
	return selectPopularIndex(worker.random.Rand, worker.model.keyCount, worker.workload.skew)
}

func (worker *worker) selectPopularObject() object {
	object := newObject(worker.model.dataset, worker.selectPopularIndex())
	object.minimumGeneration = worker.model.getAcknowledgedGeneration(object.keyIndex)
	return object
}

func (worker *worker) getPopularObject() error {
	return worker.readObject(http.MethodGet, worker.selectPopularObject(), byteRange{})
}

func (worker *worker) headPopularObject() error {
	return worker.readObject(http.MethodHead, worker.selectPopularObject(), byteRange{})
}

func (worker *worker) getPopularRange() error {
	object := worker.selectPopularObject()
	size := object.content.GetSize(object.contentIndex)
	offset := rand.Int64N(size)
	return worker.readObject(http.MethodGet, object, byteRange{offset, 1 + rand.Int64N(size-offset)})
}

// getCreatedObject reads the newest object that a put, copy or multipart upload created, often on another endpoint.
func (worker *worker) getCreatedObject() error {
	var objects [1]object
	if !worker.created.popObjects(objects[:]) {
		return errNoCandidate
	}
	defer worker.created.pushObjects(objects[0])
	return worker.readObject(http.MethodGet, objects[0], byteRange{})
}

// getAbsentObject reads the most recently deleted key, or else a key that sorts beside a popular one and never existed.
func (worker *worker) getAbsentObject() error {
	var objects [1]object
	if worker.deleted.popObjects(objects[:]) {
		worker.beginObjectRequest(http.MethodGet, objects[0], "")
	} else {
		worker.beginObjectRequest(http.MethodGet, worker.selectPopularObject(), "")
		worker.request.Path = append(worker.request.Path, ".absent"...)
	}
	if err := worker.fetchDocument(); err != nil {
		return err
	}
	if worker.getStatus()/100 == 2 {
		return worker.newWrongAnswer("status %d for a deleted or never written key", worker.getStatus())
	}
	if code, _ := findElement(worker.document, "Code"); worker.getStatus() != http.StatusNotFound || string(code) != "NoSuchKey" {
		return worker.newStatusError()
	}
	return nil
}

// readObject sends a GET or HEAD and verifies the status, length, every byte, the generation and the ETag.
func (worker *worker) readObject(method string, object object, part byteRange) error {
	worker.beginObjectRequest(method, object, "")
	worker.byteCount = 0
	isRange := part != byteRange{}
	if isRange {
		worker.setHeader("range", part.appendText(append(worker.headerValue[:0], "bytes="...)))
	}
	if err := worker.sendRequest(); err != nil {
		return err
	}
	if worker.getStatus()/100 != 2 {
		return worker.explainRefusedRead()
	}
	var generation uint64
	if text := worker.connection.GetHeader(dataset.GenerationHeader); len(text) > 0 {
		generation, _ = strconv.ParseUint(string(text), 10, 64) // A malformed value fails the comparisons below.
	}
	body := object.content.GetBody(object.contentIndex, generation)
	expectedStatus := http.StatusPartialContent
	if !isRange {
		expectedStatus, part.length = http.StatusOK, body.Size
	}
	isMatch := true
	err := worker.readBody(func(data []byte) {
		isMatch = isMatch && body.MatchesAt(data, part.offset+worker.byteCount)
		worker.byteCount += int64(len(data))
	})
	length := worker.byteCount
	if method == http.MethodHead {
		length = worker.connection.GetContentLength()
	}
	switch {
	case worker.getStatus() != expectedStatus:
		return worker.newWrongAnswer("status %d, expected %d", worker.getStatus(), expectedStatus)
	case !isMatch:
		return worker.newWrongAnswer("body differs from generation %d", generation)
	case worker.model.isStale(object.contentIndex, generation, object.minimumGeneration):
		return worker.newWrongAnswer("stale generation %d after generation %d was acknowledged", generation, object.minimumGeneration)
	case classifyError(err) == kindConnection && object.keys == object.content && worker.model.mayBeReplaced(object.contentIndex, generation):
		return &responseError{kindReplaced, err.Error()}
	case err != nil:
		return err
	case length != part.length:
		return worker.newWrongAnswer("length %d, expected %d", length, part.length)
	}
	if isRange {
		worker.scratch = strconv.AppendInt(append(part.appendText(append(worker.scratch[:0], "bytes "...)), '/'), body.Size, 10)
		if actual := worker.connection.GetHeader("Content-Range"); !bytes.Equal(actual, worker.scratch) {
			return worker.newWrongAnswer("Content-Range %s, expected %s", actual, worker.scratch)
		}
	}
	return worker.verifyETag(worker.connection.GetHeader("ETag"), body, object.partSize)
}

// explainRefusedRead returns the error for a read of an existing object that got no 2xx status.
func (worker *worker) explainRefusedRead() error {
	err := worker.readDocument()
	if status := worker.getStatus(); status == http.StatusNotFound || status == http.StatusRequestedRangeNotSatisfiable {
		return worker.newWrongAnswer("status %d for an existing key", status)
	}
	if err != nil {
		return err
	}
	return worker.newStatusError()
}
