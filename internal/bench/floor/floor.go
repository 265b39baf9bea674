// Package floor is the cheapest HTTP server that the load generator accepts as correct: objects in a map, with no
// authentication, replication or disk. It measures the generator's own latency and a bare handler's CPU cost.
package floor

import (
	"bytes"
	"crypto/md5"
	"fmt"
	"sync"

	"github.com/valyala/fasthttp"

	"plenum/internal/bench/dataset"
)

// objectOverhead approximates the memory of an object beyond its body, in bytes.
const objectOverhead = 256

type object struct {
	body, etag, generation []byte
}

// Store serves GET, ranged GET, HEAD, PUT and DELETE of objects, and HEAD of any bucket.
type Store struct {
	maxBytes int64

	mutex     sync.RWMutex
	objects   map[string]*object
	usedBytes int64
}

// NewStore returns an empty store that answers a PUT with 507 once it holds maxBytes.
func NewStore(maxBytes int64) *Store {
	return &Store{maxBytes: maxBytes, objects: map[string]*object{}}
}

// NewServer returns an HTTP server for handler that accepts bodies of up to 64 MiB.
func NewServer(handler fasthttp.RequestHandler) *fasthttp.Server {
	return &fasthttp.Server{Handler: handler, MaxRequestBodySize: 64 << 20, NoDefaultServerHeader: true}
}

// HandleRequest is a fasthttp.RequestHandler.
func (store *Store) HandleRequest(request *fasthttp.RequestCtx) {
	path := request.RequestURI()
	switch {
	case bytes.IndexByte(path, '?') >= 0:
		sendError(request, fasthttp.StatusNotImplemented, "NotImplemented")
	case request.IsHead() && bytes.LastIndexByte(path, '/') == 0:
	case request.IsGet() || request.IsHead():
		store.serveObject(request, path)
	case request.IsPut() && request.Request.Header.Peek("x-amz-copy-source") == nil:
		stored := &object{
			body:       bytes.Clone(request.PostBody()),
			etag:       fmt.Appendf(nil, `"%x"`, md5.Sum(request.PostBody())),
			generation: bytes.Clone(request.Request.Header.Peek(dataset.GenerationHeader)),
		}
		if !store.replaceObject(string(path), stored) {
			sendError(request, fasthttp.StatusInsufficientStorage, "InsufficientStorage")
			return
		}
		request.Response.Header.SetBytesV(fasthttp.HeaderETag, stored.etag)
	case request.IsDelete():
		store.replaceObject(string(path), nil)
		request.SetStatusCode(fasthttp.StatusNoContent)
	default:
		sendError(request, fasthttp.StatusNotImplemented, "NotImplemented")
	}
}

func (store *Store) serveObject(request *fasthttp.RequestCtx, path []byte) {
	store.mutex.RLock()
	stored := store.objects[string(path)]
	store.mutex.RUnlock()
	if stored == nil {
		sendError(request, fasthttp.StatusNotFound, "NoSuchKey")
		return
	}
	body := stored.body
	if byteRange := request.Request.Header.Peek(fasthttp.HeaderRange); byteRange != nil {
		first, last, err := fasthttp.ParseByteRange(byteRange, len(body))
		if err != nil {
			sendError(request, fasthttp.StatusRequestedRangeNotSatisfiable, "InvalidRange")
			return
		}
		request.Response.Header.SetContentRange(first, last, len(body))
		request.SetStatusCode(fasthttp.StatusPartialContent)
		body = body[first : last+1]
	}
	request.Response.Header.SetBytesV(fasthttp.HeaderETag, stored.etag)
	if stored.generation != nil {
		request.Response.Header.SetBytesV(dataset.GenerationHeader, stored.generation)
	}
	request.Response.SetBodyRaw(body)
}

// replaceObject stores replacement, or deletes the object if it is nil. It reports false if the store is full.
func (store *Store) replaceObject(path string, replacement *object) bool {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	usedBytes := store.usedBytes - store.objects[path].getFootprint() + replacement.getFootprint()
	if usedBytes > store.maxBytes {
		return false
	}
	store.usedBytes = usedBytes
	if replacement == nil {
		delete(store.objects, path)
	} else {
		store.objects[path] = replacement
	}
	return true
}

func (stored *object) getFootprint() int64 {
	if stored == nil {
		return 0
	}
	return int64(len(stored.body)) + objectOverhead
}

func sendError(request *fasthttp.RequestCtx, status int, code string) {
	request.SetStatusCode(status)
	request.Response.AppendBodyString("<Error><Code>")
	request.Response.AppendBodyString(code)
	request.Response.AppendBodyString("</Code></Error>")
}
