package catalog

import (
	"encoding/hex"
	"strconv"
)

// AppendETag appends an ETag without quotes. partCount is 0 unless the object is multipart.
func AppendETag(buffer []byte, md5 [16]byte, partCount int) []byte {
	buffer = hex.AppendEncode(buffer, md5[:])
	if partCount > 0 {
		buffer = strconv.AppendInt(append(buffer, '-'), int64(partCount), 10)
	}
	return buffer
}

// GetETag returns the ETag without quotes.
func (o *Object) GetETag() string { return string(AppendETag(make([]byte, 0, 48), o.MD5, o.PartCount)) }
