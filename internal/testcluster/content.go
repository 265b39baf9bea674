package testcluster

import (
	"bytes"
	"crypto/md5"

	"plenum/internal/catalog"
)

type content struct {
	*bytes.Reader
	digest [md5.Size]byte
}

// NewContent returns body as the content of one PUT or part.
func NewContent(body []byte) catalog.Content { return content{bytes.NewReader(body), md5.Sum(body)} }

func (c content) GetSize() int64 { return c.Size() }

func (c content) GetDigests() ([md5.Size]byte, catalog.Checksum) { return c.digest, catalog.Checksum{} }
