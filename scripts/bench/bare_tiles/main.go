// Command bare does only the work on bytes that a node does. Usage: bare INDEX BASE_PORT DIRECTORY
// A PUT is hashed, encrypted once, sent to six peers, decrypted, checksummed, written and synced.
// A GET is read, checksummed and sent. There is no signature, quorum, log or index.
package main

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/md5"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"net"
	"os"
	"strconv"
	"sync"
	"syscall"

	"github.com/valyala/fasthttp"

	"plenum/internal/recycle"
)

type file struct {
	*os.File
	end int64
}

type object struct {
	file     *os.File
	offset   int64
	size     int
	checksum uint32
	etag     string
}

var (
	table   = crc32.MakeTable(crc32.Castagnoli)
	files   = make(chan *file, 8)
	objects sync.Map
	aead    cipher.AEAD
	nonce   = make([]byte, 12) // Only the cost of encryption matters here.
	idle    [7]chan net.Conn
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func store(header, body []byte) {
	o := &object{size: len(body), checksum: crc32.Checksum(body, table), etag: string(header[4:38])}
	f := <-files
	o.file, o.offset, f.end = f.File, f.end, (f.end+int64(len(body))+4095)&^4095
	must(f.WriteAt(body, o.offset))
	files <- f
	must(0, syscall.Fdatasync(int(f.Fd())))
	objects.Store(string(bytes.TrimRight(header[38:], "\x00")), o)
}

func servePeer(c net.Conn) {
	for header := make([]byte, 256); ; {
		if _, err := io.ReadFull(c, header); err != nil {
			return
		}
		buffer := recycle.GetBuffer(int(binary.BigEndian.Uint32(header)))
		must(io.ReadFull(c, *buffer))
		store(header, must(aead.Open((*buffer)[:0], nonce, *buffer, nil)))
		recycle.PutBuffer(buffer)
		must(c.Write(header[:1]))
	}
}

type release struct{ buffer *[]byte }

func (r release) Close() error { recycle.PutBuffer(r.buffer); return nil }

func main() {
	self, port := must(strconv.Atoi(os.Args[1])), must(strconv.Atoi(os.Args[2]))
	aead = must(cipher.NewGCM(must(aes.NewCipher(make([]byte, 16)))))
	for index := range 8 {
		files <- &file{File: must(os.Create(fmt.Sprintf("%s/%d-%d", os.Args[3], self, index)))}
	}
	for index := range idle {
		idle[index] = make(chan net.Conn, 1024)
	}
	listener := must(net.Listen("tcp", fmt.Sprint("127.0.0.1:", port+100+self)))
	go func() {
		for {
			go servePeer(must(listener.Accept()))
		}
	}()
	put := func(r *fasthttp.RequestCtx) {
		size := r.Request.Header.ContentLength()
		body, sealed := recycle.GetBuffer(size), recycle.GetBuffer(size+16)
		defer recycle.PutBuffer(body)
		defer recycle.PutBuffer(sealed)
		must(io.ReadFull(r.RequestBodyStream(), *body))
		etag := fmt.Sprintf(`"%x"`, md5.Sum(*body))
		header := make([]byte, 256)
		binary.BigEndian.PutUint32(header, uint32(size+16))
		copy(header[4:], etag+string(r.RequestURI()))
		aead.Seal((*sealed)[:0], nonce, *body, nil)
		var used [7]net.Conn
		for peer := range used {
			if peer != self {
				select {
				case used[peer] = <-idle[peer]:
				default:
					used[peer] = must(net.Dial("tcp", fmt.Sprint("127.0.0.1:", port+100+peer)))
				}
				must((&net.Buffers{header, *sealed}).WriteTo(used[peer]))
			}
		}
		store(header, *body)
		for peer, c := range used {
			if c != nil {
				must(c.Read(header[:1]))
				idle[peer] <- c
			}
		}
		r.Response.Header.Set("ETag", etag)
	}
	server := &fasthttp.Server{StreamRequestBody: true, MaxRequestBodySize: 1, Handler: func(r *fasthttp.RequestCtx) {
		if r.IsPut() {
			put(r)
		} else if found, ok := objects.Load(string(r.RequestURI())); ok {
			o := found.(*object)
			buffer := recycle.GetBuffer(o.size)
			must(o.file.ReadAt(*buffer, o.offset))
			if crc32.Checksum(*buffer, table) != o.checksum {
				panic("checksum mismatch")
			}
			r.Response.Header.Set("ETag", o.etag)
			r.Response.SetBodyRaw(*buffer)
			r.SetUserValue(0, release{buffer})
		}
	}}
	must(0, server.ListenAndServe(fmt.Sprint("127.0.0.1:", port+self)))
}
