package s3

import (
	"encoding/xml"
	"io"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"

	"plenum/internal/catalog"
	"plenum/internal/s3/admission"
	"plenum/internal/s3/transport"
	"plenum/internal/sigv4"
	"plenum/internal/usage"
)

// requireClientError fails if err would be reported as InternalError.
func requireClientError(t *testing.T, err error) {
	if err != nil {
		converted, _ := convertError(err)
		require.NotEqual(t, http.StatusInternalServerError, converted.status, err)
	}
}

func newFuzzedExchange(method, target string, headers ...sigv4.Field) *exchange {
	x := &exchange{server: &Server{options: Options{Domain: "s3.test", Usage: usage.NewTable()}, catalog: new(catalog.Catalog), budget: admission.NewBudget(1<<30, "")}}
	x.reset(&transport.Request{Method: method, Target: target, Headers: headers})
	return x
}

func FuzzParseRequest(f *testing.F) {
	f.Add("PUT", "/tiles/a%2F..//b?x-amz-meta-a=1&x-amz-tagging=a%3Db", "host", "tiles.s3.test:9000")
	f.Add("PUT", "/tiles/key?uploadId=1&partNumber=2", "x-amz-copy-source", "/a/b%20c?versionId=null")
	f.Add("GET", "/-/share/TOKEN/a%2F../b?v=1", "range", "bytes=0-1")
	f.Add("POST", "/tiles/key?uploads", "x-amz-checksum-crc32", "AAAAAA==-2")
	f.Fuzz(func(t *testing.T, method, target, name, value string) {
		x := newFuzzedExchange(method, target, sigv4.Field{Name: name, Value: value})
		if err := x.parseTarget(); err != nil {
			requireClientError(t, err)
			return
		}
		if x.isShare {
			path, _, _ := strings.Cut(target, "?")
			path, _ = url.PathUnescape(path)
			require.True(t, strings.HasSuffix(path, SharePathPrefix+x.shareToken+"/"+x.key) || x.key == "" && strings.HasSuffix(path, SharePathPrefix+x.shareToken))
			require.Empty(t, x.bucket+x.Path)
			require.NotContains(t, x.shareToken, "/")
		} else if x.scope == scopeObject && x.virtualBucket == "" {
			path, _ := url.PathUnescape(x.Path)
			require.Equal(t, path, "/"+x.bucket+"/"+x.key)
		}
		x.moveQueryToHeaders()
		x.operation = x.findOperation()
		requireClientError(t, x.validateRequest())
		attributes, err := x.parseAttributes()
		requireClientError(t, err)
		for _, header := range attributes.Headers {
			require.False(t, strings.ContainsAny(header.Name+header.Value, "\r\n\x00"))
		}
		_, err = x.parseCopySource()
		requireClientError(t, err)
		_, err = x.getHeaderChecksum()
		requireClientError(t, err)
	})
}

func FuzzResolveRange(f *testing.F) {
	f.Add("bytes=1-2", uint32(10))
	f.Add("bytes=-99999999999999999999", uint32(0))
	f.Fuzz(func(t *testing.T, header string, size uint32) {
		selected, isPartial, err := resolveRange(header, int64(size))
		requireClientError(t, err)
		if isPartial {
			require.True(t, selected.Offset >= 0 && selected.Length > 0 && selected.Offset+selected.Length <= int64(size), "%+v", selected)
		} else if err == nil {
			require.Equal(t, catalog.Range{Length: int64(size)}, selected)
		}
	})
}

func FuzzContent(f *testing.F) {
	f.Add("3", "x-amz-checksum-crc32", "3\r\nabc\r\n0\r\nx-amz-checksum-crc32:NSRBwg==\r\n\r\n")
	f.Add("0", "", "0\r\n\r\n")
	f.Fuzz(func(t *testing.T, size, trailer, body string) {
		x := newFuzzedExchange("PUT", "", sigv4.Field{Name: "x-amz-decoded-content-length", Value: size}, sigv4.Field{Name: "x-amz-trailer", Value: trailer})
		x.authorization.PayloadHash, x.request.Body = sigv4.StreamingUnsignedTrailer, strings.NewReader(body)
		c, err := x.openCheckedContent(maxUploadBytes, codeEntityTooLarge)
		if err == nil {
			var data []byte
			data, err = io.ReadAll(c)
			require.True(t, c.size == 0 || (err == nil) == (int64(len(data)) == c.size), "%d of %d bytes, error %v", len(data), c.size, err)
		}
		requireClientError(t, err)
	})
}

func FuzzDocuments(f *testing.F) {
	f.Add(`{"Statement":{"Effect":"Allow","Principal":{"AWS":"*"},"Action":["s3:GetObject"],"Resource":"arn:aws:s3:::tiles/*"}}`)
	f.Add(`<CORSConfiguration><CORSRule><AllowedOrigin>*</AllowedOrigin><AllowedMethod>GET</AllowedMethod></CORSRule></CORSConfiguration>`)
	f.Add(`<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>d41d8cd98f00b204e9800998ecf8427e</ETag><ChecksumCRC32>AAAAAA==</ChecksumCRC32></Part></CompleteMultipartUpload>`)
	f.Fuzz(func(t *testing.T, document string) {
		_, err := parsePolicy([]byte(document), "tiles")
		requireClientError(t, err)
		rules, err := parseCORSRules([]byte(document))
		requireClientError(t, err)
		for _, rule := range rules {
			matchesAnyPattern(rule.AllowedOrigins, "https://viewer.test")
		}
		_, err = parseCompletedParts([]byte(document))
		requireClientError(t, err)
	})
}

func FuzzXMLTextRoundTrip(f *testing.F) {
	f.Add("</Key>&\"'\r\n\t]]>é")
	f.Fuzz(func(t *testing.T, text string) {
		isInvalidInXML := func(c rune) bool { return c < ' ' && !strings.ContainsRune("\t\r\n", c) || c == 0xFFFE || c == 0xFFFF }
		if !utf8.ValidString(text) || strings.ContainsFunc(text, isInvalidInXML) {
			return
		}
		document := newXMLDocument("Root")
		document.addText("Key", text)
		document.closeElement("Root")
		var decoded struct{ Key string }
		require.NoError(t, xml.Unmarshal(document.buffer, &decoded))
		require.Equal(t, text, decoded.Key)
	})
}
