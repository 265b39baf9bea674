package s3_test

import (
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strings"
	"testing"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"plenum/internal/s3"
)

// invalidDocument is a request body, with the expected error code and a part of the expected message.
type invalidDocument struct{ body, code, cause string }

var repeatableElementPattern = regexp.MustCompile(`^(Rule|CORSRule|Allowed\w+|ExposeHeader|Object|Tag|Part)$`)

// mutateXML returns each kind of unexpected content, at each element of the valid document.
func mutateXML(document string) []invalidDocument {
	mutations := []invalidDocument{
		{document + document, "MalformedXML", "follows the end"},
		{document + "stray", "MalformedXML", "stray"},
		{document + "<", "MalformedXML", "unexpected EOF"},
		{"<!DOCTYPE a>" + document, "MalformedXML", "DOCTYPE"},
		{"<Other/>", "MalformedXML", "the root element is Other"},
		{" ", "MalformedXML", "the document has no"},
	}
	for _, match := range regexp.MustCompile(`<(\w+)>`).FindAllStringSubmatchIndex(document, -1) {
		start, contentStart, name := match[0], match[1], document[match[2]:match[3]]
		insertText := func(offset int, text, code, cause string) {
			mutations = append(mutations, invalidDocument{document[:offset] + text + document[offset:], code, cause})
		}
		insertText(start, "stray", "MalformedXML", "stray")
		insertText(contentStart-1, ` Prefix="a/"`, "MalformedXML", name+" has the attribute Prefix")
		insertText(contentStart, "<?Prefix a/?>", "MalformedXML", "processing instruction Prefix")
		if document[contentStart] == '<' {
			insertText(contentStart, "<Unknown/>", "NotImplemented", "Unknown is not implemented in "+name)
		} else {
			insertText(contentStart, "<Unknown/>", "MalformedXML", name+" has the element Unknown")
		}
		if start == 0 {
			continue
		}
		insertText(contentStart-1, ` xmlns="urn:other"`, "MalformedXML", "urn:other")
		if endTag := "</" + name + ">"; !repeatableElementPattern.MatchString(name) {
			element, _, _ := strings.Cut(document[start:], endTag)
			insertText(start, element+endTag, "MalformedXML", "more than one "+name)
		}
	}
	return mutations
}

func (e *endpoint) assertRefused(method, target string, documents []invalidDocument) {
	e.t.Helper()
	for _, document := range documents {
		actual := e.sendSigned(method, target, document.body)
		if assert.Equal(e.t, document.code, actual.code, document.body) {
			assert.Contains(e.t, actual.body, document.cause, document.body)
		}
	}
}

func TestNoContentOfAnXMLRequestIsIgnored(t *testing.T) {
	t.Parallel()
	e := startEndpoint(t, s3.Options{})
	e.putBytes("key", []byte("content"))
	upload, err := e.CreateMultipartUpload(e.ctx, &sdk.CreateMultipartUploadInput{
		Bucket: bucket, Key: new("scan"), ChecksumAlgorithm: "CRC32",
	})
	require.NoError(t, err)
	uploadTarget := "/tiles/scan?uploadId=" + *upload.UploadId
	part := e.sendSigned("PUT", uploadTarget+"&partNumber=1", "", "x-amz-checksum-crc32", "AAAAAA==")

	for _, request := range []struct{ method, target, body, stateTarget string }{
		{"PUT", "/tiles?lifecycle", `<LifecycleConfiguration><Rule><ID>a</ID><Status>Disabled</Status>
			<Filter><And><Prefix>a/</Prefix></And></Filter><Expiration><Date>2200-01-01T00:00:00Z</Date></Expiration>
			<AbortIncompleteMultipartUpload><DaysAfterInitiation>1</DaysAfterInitiation></AbortIncompleteMultipartUpload>
			</Rule><Rule><Status>Enabled</Status><Prefix>b/</Prefix><Expiration><Days>1</Days></Expiration></Rule>
			</LifecycleConfiguration>`, "/tiles?lifecycle"},
		{"PUT", "/tiles?cors", `<CORSConfiguration><CORSRule><ID>a</ID><AllowedOrigin>*</AllowedOrigin>
			<AllowedMethod>GET</AllowedMethod><MaxAgeSeconds>1</MaxAgeSeconds></CORSRule></CORSConfiguration>`,
			"/tiles?cors"},
		{"PUT", "/tiles/key?tagging", `<Tagging><TagSet><Tag><Key>a</Key><Value>b</Value></Tag></TagSet></Tagging>`,
			"/tiles/key?tagging"},
		{"POST", "/tiles?delete", `<Delete><Quiet>true</Quiet>
			<Object><Key>key</Key><VersionId>null</VersionId><ETag>*</ETag></Object></Delete>`, "/tiles/key"},
		{"POST", uploadTarget, `<CompleteMultipartUpload><Part><PartNumber>1</PartNumber>
			<ETag>` + part.header.Get("ETag") + `</ETag><ChecksumCRC32>AAAAAA==</ChecksumCRC32></Part>
			</CompleteMultipartUpload>`, "/tiles/scan"},
		{"PUT", "/created", `<CreateBucketConfiguration><LocationConstraint>a</LocationConstraint>
			</CreateBucketConfiguration>`, "/created"},
	} {
		getState := func() string {
			actual := e.sendSigned("GET", request.stateTarget, "")
			if actual.code != "" {
				return actual.code
			}
			return actual.body
		}
		initialState := getState()
		e.assertRefused(request.method, request.target, mutateXML(request.body))
		assert.Equal(t, initialState, getState(), request.target)

		accepted := e.sendSigned(request.method, request.target, request.body)
		assert.Equal(t, http.StatusOK, accepted.status, accepted.body)
		assert.NotEqual(t, initialState, getState(), request.target)
	}
}

func TestEquivalentXMLSyntaxIsAccepted(t *testing.T) {
	t.Parallel()
	e := startEndpoint(t, s3.Options{})
	for _, body := range []string{
		"\uFEFF<?xml version='1.0' encoding='utf-8'?>\r\n<Delete>\n\t<Object><Key> a&amp;b </Key></Object></Delete>\n",
		`<Delete xmlns="http://s3.amazonaws.com/doc/2006-03-01/">
			<Object xmlns=""><Key> a&#38;b </Key></Object></Delete>`,
		`<s3:Delete xmlns:s3="urn:s3"><s3:Object><s3:Key> a<![CDATA[&]]>b </s3:Key></s3:Object></s3:Delete>`,
		`<Delete><!-- comment --><Object><Key> a&amp;<!-- comment -->b </Key></Object><Quiet> false </Quiet></Delete>`,
	} {
		assert.Contains(t, e.sendSigned("POST", "/tiles?delete", body).body, "<Deleted><Key> a&amp;b </Key>", body)
	}
}

func TestCreateBucketDoesNotIgnoreABodyOfUnknownLength(t *testing.T) {
	t.Parallel()
	e := startEndpoint(t, s3.Options{})
	sendChunked := func(body string) response {
		request := e.newRequest("PUT", "/created", body)
		request.ContentLength, request.TransferEncoding = -1, []string{"chunked"}
		request.Body = io.NopCloser(strings.NewReader(body))
		return e.send(e.signRequest(request, rootCredentials))
	}
	const body = "<CreateBucketConfiguration><Tags/></CreateBucketConfiguration>"
	require.Equal(t, "MissingContentLength", sendChunked(body).code)
	require.Equal(t, "NoSuchBucket", e.sendSigned("GET", "/created", "").code)
	require.Equal(t, http.StatusOK, sendChunked("").status)
}

func TestNoContentOfAPolicyIsIgnored(t *testing.T) {
	t.Parallel()
	e := startEndpoint(t, s3.Options{})
	const policy = `{"Statement": {"Effect": "Allow", "Principal": {"AWS": "*"}, "Action": "s3:ListBucket",
		"Resource": "arn:aws:s3:::tiles", "Condition": {"StringLike": {"s3:prefix": ["public/*"]}}}}`
	insertBefore := func(text, inserted, cause string) invalidDocument {
		return invalidDocument{strings.Replace(policy, text, inserted+text, 1), "MalformedPolicy", cause}
	}
	e.assertRefused("PUT", "/tiles?policy", []invalidDocument{
		insertBefore(`"Statement"`, `"Statement": {"Effect": "Deny"}, `, "duplicate"),
		insertBefore(`"Effect"`, `"\u0045ffect": "Deny", `, "Effect"),
		insertBefore(`"AWS"`, `"AWS": "arn:aws:iam::1:root", `, "AWS"),
		insertBefore(`"s3:prefix"`, `"s3:prefix": "public/a/*", `, "s3:prefix"),
		insertBefore(`"public/*"`, `null, `, "/Statement/Condition/StringLike/s3:prefix/0"),
		insertBefore(`public/`, "\xff", "UTF-8"),
		{policy + policy, "MalformedPolicy", "one JSON object"},
	})
	require.Equal(t, "NoSuchBucketPolicy", e.sendSigned("GET", "/tiles?policy", "").code)
	require.Equal(t, http.StatusNoContent, e.sendSigned("PUT", "/tiles?policy", policy).status)
}

func TestReadAvailableAppliesOnlyToTheResourcesOfItsStatement(t *testing.T) {
	t.Parallel()
	e := startEndpoint(t, s3.Options{})
	e.putBytes("public/key", nil)
	e.putBytes("key", nil)
	const format = `{"Statement": [
		{"Effect": "Allow", "Principal": "*", "Action": "s3:GetObject", "Resource": "arn:aws:s3:::tiles/*"},
		{"Effect": "Allow", "Principal": "*", "Action": "s3:ListBucket", "Resource": "arn:aws:s3:::tiles"},
		{"Effect": "Allow", "Principal": "*", "Action": [%q, "plenum:ReadAvailable"], "Resource": "arn:aws:s3:::%s"%s}]}`
	targets := []string{"/tiles/key", "/tiles/public/key", "/tiles", "/tiles?prefix=public/"}
	for _, subject := range []struct {
		action, resource, condition string
		expected                    []int
	}{
		{"s3:ListBucket", "tiles", "", []int{403, 403, 200, 200}},
		{"s3:ListBucket", "tiles", `, "Condition": {"StringLike": {"s3:prefix": "public/*"}}`,
			[]int{403, 403, 403, 200}},
		{"s3:GetObject", "tiles/*", "", []int{200, 200, 403, 403}},
		{"s3:GetObject", "tiles/public/*", "", []int{403, 200, 403, 403}},
	} {
		policy := fmt.Sprintf(format, subject.action, subject.resource, subject.condition)
		require.Equal(t, http.StatusNoContent, e.sendSigned("PUT", "/tiles?policy", policy).status)
		var statuses []int
		for _, target := range targets {
			request := e.newRequest("GET", target, "", "x-plenum-consistency", "available")
			statuses = append(statuses, e.send(request).status)
		}
		assert.Equal(t, subject.expected, statuses, "%s%s", subject.resource, subject.condition)
	}
}
