package main

import (
	"bytes"
	"errors"
	"io"
	"os"

	"github.com/spf13/cobra"
	"github.com/valyala/fasthttp"
	"golang.org/x/sys/unix"

	"plenum/internal/bench/dataset"
	"plenum/internal/bench/floor"
)

const (
	directAlignment = 4 << 10
	// tileBufferCount bounds the concurrent reads. A buffer holds the largest tile.
	tileBufferCount, tileBufferBytes = 16, 8 << 20
)

// tileFile has the tiles of plenum bench at offsets that are aligned for direct reads.
type tileFile struct {
	tiles   *dataset.Dataset
	file    *os.File
	offsets []int64
	buffers chan []byte
}

func newTilesCommand() *cobra.Command {
	var sizes string
	var keyCount uint64
	command := &cobra.Command{
		Use: "tiles ADDRESS FILE", Args: cobra.ExactArgs(2),
		Short: "Answer each GET of plenum bench with one direct read of FILE, which is written if it is absent",
		RunE: func(_ *cobra.Command, arguments []string) error {
			var t tileFile
			if err := t.openFile(arguments[1], sizes, keyCount); err != nil {
				return err
			}
			if err := t.allocateBuffers(); err != nil {
				return err
			}
			return floor.NewServer(t.handleRequest).ListenAndServe(arguments[0])
		},
	}
	command.Flags().StringVar(&sizes, "sizes", "lab", `"lab" or "lab-sparse"`)
	command.Flags().Uint64Var(&keyCount, "keys", 20000, "number of tiles")
	return command
}

func alignSize(size int64) int64 { return (size + directAlignment - 1) &^ (directAlignment - 1) }

func (t *tileFile) openFile(path, sizesName string, keyCount uint64) error {
	sizes, err := dataset.ParseSizes(sizesName)
	if err != nil {
		return err
	}
	if t.tiles, err = dataset.New("tiles-"+sizesName+"/", 1, sizes); err != nil {
		return err
	}
	var offset int64
	for index := range keyCount {
		t.offsets = append(t.offsets, offset)
		offset += alignSize(t.tiles.GetSize(index))
	}
	if _, err = os.Stat(path); errors.Is(err, os.ErrNotExist) {
		err = t.writeFile(path)
	}
	if err == nil {
		t.file, err = os.OpenFile(path, os.O_RDONLY|unix.O_DIRECT, 0)
	}
	return err
}

func (t *tileFile) writeFile(path string) error {
	file, err := os.Create(path)
	for index := 0; index < len(t.offsets) && err == nil; index++ {
		_, err = file.WriteAt(t.tiles.GetBody(uint64(index), 0).GetBytes(), t.offsets[index])
	}
	return errors.Join(err, file.Close())
}

// allocateBuffers uses huge pages, which a virtual disk fills fastest.
func (t *tileFile) allocateBuffers() error {
	memory, err := unix.Mmap(-1, 0, tileBufferCount*tileBufferBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return err
	}
	_ = unix.Madvise(memory, unix.MADV_HUGEPAGE) // It is only advice.
	t.buffers = make(chan []byte, tileBufferCount)
	for index := range tileBufferCount {
		t.buffers <- memory[index*tileBufferBytes:][:tileBufferBytes]
	}
	return nil
}

func (t *tileFile) handleRequest(request *fasthttp.RequestCtx) {
	_, key, isObject := bytes.Cut(request.Path()[1:], []byte("/"))
	if !isObject {
		return
	}
	index, isTile := t.tiles.ParseKey(key)
	if !isTile || index >= uint64(len(t.offsets)) {
		request.Error("expected the key of a prefilled tile", fasthttp.StatusNotImplemented)
		return
	} else if !request.IsGet() {
		return // The file already has what the prefill sends.
	}
	size, body := t.tiles.GetSize(index), &tileBody{buffer: <-t.buffers, pool: t.buffers}
	if count, err := t.file.ReadAt(body.buffer[:alignSize(size)], t.offsets[index]); int64(count) < size {
		t.buffers <- body.buffer
		request.Error(err.Error(), fasthttp.StatusInternalServerError)
		return
	}
	body.Reset(body.buffer[:size])
	request.SetBodyStream(body, int(size))
}

// tileBody returns its buffer to pool once it has been sent.
type tileBody struct {
	bytes.Reader
	buffer []byte
	pool   chan<- []byte
}

var _ io.Closer = (*tileBody)(nil)

func (b *tileBody) Close() error {
	b.pool <- b.buffer
	return nil
}
