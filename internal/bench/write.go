package bench

import (
	"bytes"
	"crypto/md5"
	"encoding/base64"
	"html"
	"net/http"
	"strconv"

	"plenum/internal/bench/dataset"
)

const (
	// deleteBatchSize is the number of keys in one DeleteObjects request.
	deleteBatchSize = 100
	// overwriteAttemptCount bounds, per generator, the search for an owned key that has no overwrite in flight.
	overwriteAttemptCount = 16
	namespaceAttribute    = `xmlns="http://s3.amazonaws.com/doc/2006-03-01/"`
)

func (worker *worker) putObject(object object, generation uint64) error {
	worker.beginObjectRequest(http.MethodPut, object, "")
	if generation != 0 {
		worker.setHeader(dataset.GenerationHeader, strconv.AppendUint(worker.headerValue[:0], generation, 10))
	}
	return worker.sendObjectBody(object, generation)
}

// sendObjectBody completes and performs the PUT that has been begun.
func (worker *worker) sendObjectBody(object object, generation uint64) error {
	body := object.content.GetBody(object.contentIndex, generation)
	worker.request.Body = worker.getSection(body, 0, body.Size)
	if err := worker.performRequest(); err != nil {
		return err
	}
	worker.byteCount = body.Size
	return worker.verifyETag(worker.connection.GetHeader("ETag"), body, 0)
}

// allocateObject returns a key that no run has written.
func (worker *worker) allocateObject(keys *dataset.Dataset) object {
	return newObject(keys, worker.createdCount.Add(1)-1)
}

func (worker *worker) putNewObject() error {
	object := worker.allocateObject(worker.newObjects)
	if err := worker.putObject(object, 0); err != nil {
		return err
	}
	worker.created.pushObjects(object)
	return nil
}

// putNewObjectIfAbsent is an uncontended conditional write, so its condition always holds.
func (worker *worker) putNewObjectIfAbsent() error {
	object := worker.allocateObject(worker.newObjects)
	worker.beginObjectRequest(http.MethodPut, object, "")
	worker.setHeader("if-none-match", append(worker.headerValue[:0], '*'))
	err := worker.sendObjectBody(object, 0)
	if classifyError(err) == "412 PreconditionFailed" {
		return worker.newWrongAnswer("status 412 for a key that was never written")
	}
	if err == nil {
		worker.created.pushObjects(object)
	}
	return err
}

func (worker *worker) overwritePopularObject() error {
	for range overwriteAttemptCount * worker.workload.generatorCount {
		index := worker.selectPopularIndex()
		if index%uint64(worker.workload.generatorCount) != uint64(worker.workload.generatorIndex) {
			continue
		}
		if generation, ok := worker.model.beginOverwrite(index); ok {
			err := worker.putObject(newObject(worker.model.dataset, index), generation)
			worker.model.endOverwrite(index, err == nil)
			return err
		}
	}
	return errNoCandidate
}

func (worker *worker) deleteCreatedObject() error {
	var objects [1]object
	if !worker.created.popObjects(objects[:]) {
		return errNoCandidate
	}
	worker.beginObjectRequest(http.MethodDelete, objects[0], "")
	if err := worker.performRequest(); err != nil {
		return err
	}
	worker.deleted.pushObjects(objects[0])
	return nil
}

func (worker *worker) deleteCreatedBatch() error {
	var objects [deleteBatchSize]object
	if !worker.created.popObjects(objects[:]) {
		return errNoCandidate
	}
	document := []byte("<Delete " + namespaceAttribute + ">")
	for _, object := range objects {
		document = append(object.keys.AppendKey(append(document, "<Object><Key>"...), object.keyIndex), "</Key></Object>"...)
	}
	document = append(document, "</Delete>"...)
	checksum := md5.Sum(document)
	worker.beginBucketRequest(http.MethodPost, "delete=")
	worker.setHeader("content-md5", base64.StdEncoding.AppendEncode(worker.headerValue[:0], checksum[:]))
	worker.setDocumentBody(string(document))
	if err := worker.performRequest(); err != nil {
		return err
	}
	reportedKeys := map[string]bool{}
	for key, rest := findElement(worker.document, "Key"); key != nil; key, rest = findElement(rest, "Key") {
		reportedKeys[string(key)] = true
	}
	for _, object := range objects {
		if key := object.keys.GetKey(object.keyIndex); !reportedKeys[key] {
			return worker.newWrongAnswer("key %s is not reported as deleted", key)
		}
	}
	worker.deleted.pushObjects(objects[:]...)
	return nil
}

// copyPopularObject leaves the verification of content and ETag to get-new, because only a read reveals which
// generation was copied.
func (worker *worker) copyPopularObject() error {
	object := worker.selectPopularObject()
	object.keys, object.keyIndex = worker.newObjects, worker.allocateObject(worker.newObjects).keyIndex
	worker.beginObjectRequest(http.MethodPut, object, "")
	source := append(append(append(worker.headerValue[:0], '/'), worker.target.bucket...), '/')
	worker.setHeader("x-amz-copy-source", object.content.AppendKey(source, object.contentIndex))
	err := worker.performRequest()
	switch {
	case classifyError(err) == "404 NoSuchKey":
		return worker.newWrongAnswer("status 404 for the existing source %s", worker.headerValue)
	case err != nil:
		return err
	case !bytes.Contains(worker.document, []byte("<ETag>")):
		return worker.newWrongAnswer("the response has no ETag element")
	}
	worker.byteCount = object.content.GetSize(object.contentIndex)
	worker.created.pushObjects(object)
	return nil
}

func (worker *worker) getElementText(name string) string {
	content, _ := findElement(worker.document, name)
	return html.UnescapeString(string(content))
}
