package main

import (
	"crypto/md5"
	"fmt"
	"hash/crc32"
	"io"
	"net/http"
	"os"
	"strconv"
	"sync"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

const maxRequestBytes = 64 << 20

var bufferPool = sync.Pool{New: func() any { return new([]byte) }}

func newServeCommand() *cobra.Command {
	return &cobra.Command{
		Use: "serve ADDRESS DIRECTORY", Args: cobra.ExactArgs(2),
		Short: "Serve GET and PUT of /NAME?offset=N&length=N",
		RunE: func(_ *cobra.Command, arguments []string) error {
			directory, err := os.OpenRoot(arguments[1])
			if err != nil {
				return err
			}
			http.Handle("GET /{name}", newHandler(directory, os.O_RDONLY, sendRange))
			http.Handle("PUT /{name}", newHandler(directory, os.O_WRONLY|os.O_CREATE, storeRange))
			return http.ListenAndServe(arguments[0], nil)
		},
	}
}

type rangeHandler func(writer http.ResponseWriter, request *http.Request, file *os.File, offset, length int64) error

func newHandler(directory *os.Root, openFlags int, handle rangeHandler) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		query := request.URL.Query()
		offset, offsetErr := strconv.ParseUint(query.Get("offset"), 10, 63)
		length, lengthErr := strconv.ParseUint(query.Get("length"), 10, 63)
		if offsetErr != nil || lengthErr != nil || length > maxRequestBytes {
			http.Error(writer, fmt.Sprintf("expected an offset, and a length of at most %d", maxRequestBytes), http.StatusBadRequest)
			return
		}
		file, err := directory.OpenFile(request.PathValue("name"), openFlags, 0o600)
		if err == nil {
			defer file.Close()
			err = handle(writer, request, file, int64(offset), int64(length))
		}
		if err != nil {
			http.Error(writer, err.Error(), http.StatusInternalServerError)
		}
	}
}

// withBuffer runs use with a pooled buffer of length bytes, and room for a tag.
func withBuffer(length int64, use func([]byte) error) error {
	buffer := bufferPool.Get().(*[]byte)
	defer bufferPool.Put(buffer)
	if int64(len(*buffer)) < length {
		*buffer = make([]byte, length, length+tagSize)
	}
	return use((*buffer)[:length])
}

// sendRange reads with one system call, because those of sendfile would start the kernel's read-ahead on a random read.
func sendRange(writer http.ResponseWriter, _ *http.Request, file *os.File, offset, length int64) error {
	return withBuffer(length, func(data []byte) error {
		if _, err := file.ReadAt(data, offset); err != nil {
			return err
		}
		writer.Header().Set("Content-Length", strconv.Itoa(len(data)))
		_, err := writer.Write(data)
		return err
	})
}

// storeRange returns once the content is synced here and on each server in the parameter "replica". The content is the
// request's body, or the same range of the server in the parameter "source". The parameter "work" is a value of work.go.
func storeRange(_ http.ResponseWriter, request *http.Request, file *os.File, offset, length int64) error {
	getURL := func(server string) string {
		return fmt.Sprintf("http://%s%s?offset=%d&length=%d", server, request.URL.EscapedPath(), offset, length)
	}
	query := request.URL.Query()
	work := query.Get("work")
	return withBuffer(length, func(data []byte) (err error) {
		switch source := query.Get("source"); {
		case source != "":
			err = sendRequest(http.MethodGet, getURL(source), nil, data)
		case work == workOfReplica:
			err = receiveSealed(request.Body, data)
		case work == workOfReceiver:
			_, err = io.ReadFull(io.TeeReader(request.Body, md5.New()), data)
		default:
			_, err = io.ReadFull(request.Body, data)
		}
		if err != nil {
			return err
		}
		var group errgroup.Group
		group.Go(func() error { return writeRange(file, data, offset, work != "") })
		replicate := func(content []byte, parameters string) error {
			for _, replica := range query["replica"] {
				group.Go(func() error { return sendRequest(http.MethodPut, getURL(replica)+parameters, content, nil) })
			}
			return group.Wait()
		}
		if work != workOfReceiver {
			return replicate(data, "")
		}
		return withBuffer(length, func(buffer []byte) error { return replicate(sealContent(buffer, data), "&work="+workOfReplica) })
	})
}

// writeRange evicts what it has synced, as a node does. Otherwise the kernel would first have to map or reclaim memory.
func writeRange(file *os.File, data []byte, offset int64, hasChecksum bool) error {
	if hasChecksum {
		_ = crc32.Checksum(data, castagnoli)
	}
	if _, err := file.WriteAt(data, offset); err != nil {
		return err
	}
	if err := unix.Fdatasync(int(file.Fd())); err != nil {
		return err
	}
	return unix.Fadvise(int(file.Fd()), offset, int64(len(data)), unix.FADV_DONTNEED)
}
