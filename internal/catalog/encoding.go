package catalog

import (
	"fmt"
	"time"

	"plenum/internal/checksum"
	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/wire"
)

// metadataFormat is the first byte of the metadata of every live record but a bucket's.
const metadataFormat = 1

func encodeMetadata(message wire.Message) []byte {
	return wire.Append(append(make([]byte, 0, 48), metadataFormat), message)
}

func checkMetadataFormat(source *record.Record) error {
	if len(source.Metadata) == 0 || source.Metadata[0] != metadataFormat {
		return fmt.Errorf("record %q: %w: the metadata does not have format %d", source.Key, wire.ErrMalformed, metadataFormat)
	}
	return nil
}

func decodeMetadata(source *record.Record, message wire.Message) error {
	if err := checkMetadataFormat(source); err != nil {
		return err
	}
	if err := wire.Decode(source.Metadata[1:], message); err != nil {
		return fmt.Errorf("record %q: %w", source.Key, err)
	}
	return nil
}

// NewObjectItem returns the unstamped item that PutObject would write for object,
// whose content is body, in the first generation of bucket. It serves tools that fill
// a store directly.
func NewObjectItem(bucket string, object *Object, body []byte) replica.Item {
	item := replica.Item{Body: body}
	item.Record = record.Record{Key: getObjectKey(bucket, object.Key), Size: object.Size, Metadata: encodeMetadata((*objectMetadata)(object))}
	return item
}

// DecodeObject decodes a live record in record.ObjectKeySpace or record.HistoryKeySpace. It leaves the ID of a null version zero.
func DecodeObject(source *record.Record) (bucket string, object *Object, err error) {
	var id record.Version
	objectKey := source.Key
	if objectKey[0] == record.HistoryKeySpace {
		objectKey, id = record.SplitHistoryKey(objectKey)
	} else {
		id = source.GetVersionID()
	}
	scope, key := splitObjectKey(objectKey)
	object = &Object{Key: key, Size: source.Size, VersionID: VersionID{version: id, isSet: !id.IsZero()}}
	return GetBucketName(scope), object, decodeMetadata(source, (*objectMetadata)(object))
}

// objectMetadata codes an Object but for its Key and Size, which the record has.
type objectMetadata Object

// An object's flags have the checksum algorithm below these bits.
const (
	flagComposite uint32 = 8 << iota
	flagParts
	flagTags
	flagUploadID
	flagUploadDuration
	flagMilliseconds
	flagDeleteMarker
	flagLock
	flagMaxDateError
)

func (o *objectMetadata) Code(c *wire.Codec) {
	flags := uint32(o.Checksum.Algorithm)
	if o.Checksum.Composite {
		flags |= flagComposite
	}
	if o.PartCount > 0 {
		flags |= flagParts
	}
	if len(o.Tags) > 0 {
		flags |= flagTags
	}
	if o.uploadID != "" {
		flags |= flagUploadID
	}
	if o.UploadDuration != 0 {
		flags |= flagUploadDuration
	}
	milliseconds := o.Modified.Nanosecond() / int(time.Millisecond)
	if milliseconds != 0 && !o.VersionID.version.IsZero() {
		flags |= flagMilliseconds
	}
	if o.IsDeleteMarker {
		flags |= flagDeleteMarker
	}
	if !o.Lock.isZero() {
		flags |= flagLock
	}
	if o.MaxDateError != 0 {
		flags |= flagMaxDateError
	}
	wire.Int(c, &flags)
	if c.IsDecoding() {
		o.IsDeleteMarker = flags&flagDeleteMarker != 0
		o.Checksum = Checksum{Algorithm: checksum.Algorithm(flags % flagComposite), Composite: flags&flagComposite != 0}
	}
	codeChecksumValue(c, &o.Checksum)
	c.Array(o.MD5[:])
	codeTime(c, &o.Modified)
	if flags&flagMilliseconds != 0 {
		if wire.Int(c, &milliseconds); c.IsDecoding() {
			o.Modified = o.Modified.Add(time.Duration(milliseconds) * time.Millisecond)
		}
	}
	if flags&flagUploadDuration != 0 {
		o.codeUploadDuration(c)
	}
	if flags&flagLock != 0 {
		o.Lock.code(c)
	}
	if flags&flagMaxDateError != 0 {
		codeSeconds(c, &o.MaxDateError)
	}
	wire.SliceFunc(c, &o.Headers, codeHeader)
	if flags&flagTags != 0 {
		wire.SliceFunc(c, &o.Tags, codePair)
	}
	if flags&flagUploadID != 0 {
		c.String(&o.uploadID)
	}
	if flags&flagParts != 0 {
		wire.Int(c, &o.PartCount)
		o.Parts.code(c)
	}
}

// codeUploadDuration codes MayShareDate as the sign of the duration, which is not 0.
func (o *objectMetadata) codeUploadDuration(c *wire.Codec) {
	signed := o.UploadDuration
	if o.MayShareDate {
		signed = -signed
	}
	if codeSeconds(c, &signed); c.IsDecoding() {
		o.UploadDuration, o.MayShareDate = signed.Abs(), signed < 0
	}
}

// codeObjectPart codes what a completed object keeps of a part.
func codeObjectPart(c *wire.Codec, part *Part) {
	wire.Int(c, &part.Number)
	wire.Int(c, &part.Size)
	wire.Int(c, &part.Checksum.Algorithm)
	codeChecksumValue(c, &part.Checksum)
}

// codeChecksumValue codes sum.Value, whose length follows from sum.Algorithm.
func codeChecksumValue(c *wire.Codec, sum *Checksum) {
	if c.IsDecoding() && sum.Algorithm != checksum.None {
		if int(sum.Algorithm) > len(checksum.All) {
			c.Fail("unknown checksum algorithm %d", sum.Algorithm)
			return
		}
		sum.Value = make([]byte, sum.Algorithm.GetSize())
	}
	c.Array(sum.Value)
}

func codeTime(c *wire.Codec, value *time.Time) {
	seconds := value.Unix()
	wire.Int(c, &seconds)
	if c.IsDecoding() {
		*value = time.Unix(seconds, 0).UTC()
	}
}

func codeSeconds(c *wire.Codec, value *time.Duration) {
	seconds := *value / time.Second
	if wire.Int(c, &seconds); c.IsDecoding() {
		*value = seconds * time.Second
	}
}

func codePair(c *wire.Codec, pair *Pair) {
	c.String(&pair.Name)
	c.String(&pair.Value)
}

// commonHeaders are coded as their index. An empty field follows the index as a
// string. The table is part of the disk format.
var commonHeaders = [...]Pair{
	{"", ""},
	{"Content-Type", ""},
	{"Content-Encoding", ""},
	{"Content-Disposition", ""},
	{"Content-Language", ""},
	{"Cache-Control", ""},
	{"Expires", ""},
	{"x-amz-meta-mtime", ""},
	{"x-amz-meta-md5chksum", ""},
	{"Content-Encoding", "gzip"},
	{"Content-Encoding", "zstd"},
	{"Content-Type", "application/octet-stream"},
	{"Content-Type", "binary/octet-stream"},
	{"Content-Type", "application/json"},
	{"Content-Type", "application/xml"},
	{"Content-Type", "image/avif"},
	{"Content-Type", "image/jp2"},
	{"Content-Type", "image/jpeg"},
	{"Content-Type", "image/jxl"},
	{"Content-Type", "image/png"},
	{"Content-Type", "image/tiff"},
	{"Content-Type", "image/webp"},
	{"Content-Type", "text/csv"},
	{"Content-Type", "text/plain"},
	{"Content-Type", "text/plain; charset=utf-8"},
}

// findCommonHeader returns the index of the most specific match for header.
func findCommonHeader(header Pair) uint8 {
	for index := uint8(len(commonHeaders) - 1); index > 0; index-- {
		if common := commonHeaders[index]; common.Name == header.Name && (common.Value == "" || common.Value == header.Value) {
			return index
		}
	}
	return 0
}

func codeHeader(c *wire.Codec, header *Pair) {
	var index uint8
	if !c.IsDecoding() {
		index = findCommonHeader(*header)
	}
	wire.Int(c, &index)
	if int(index) >= len(commonHeaders) {
		c.Fail("unknown header index %d", index)
		return
	}
	common := commonHeaders[index]
	if c.IsDecoding() {
		*header = common
	}
	if common.Name == "" {
		c.String(&header.Name)
	}
	if common.Value == "" {
		c.String(&header.Value)
	}
}
