package s3_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/stretchr/testify/require"

	"plenum/internal/catalog"
	"plenum/internal/s3"
	"plenum/internal/testcluster"
)

const (
	get, list, put, remove = catalog.RightGet, catalog.RightList, catalog.RightPut, catalog.RightDelete
	emptyPartXML           = "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>d41d8cd98f00b204e9800998ecf8427e</ETag></Part></CompleteMultipartUpload>"
	lifecycleXML           = "<LifecycleConfiguration><Rule><Status>Enabled</Status><Filter/><Expiration><Days>9</Days></Expiration></Rule></LifecycleConfiguration>"
)

// subject is a caller, described without the server's types.
type subject struct {
	name string
	key  aws.Credentials
	// rights and public apply to the keys in the bucket tiles that start with prefix.
	rights, public catalog.Right
	prefix         string
	isRoot         bool
	// isRefused means that the key is expired or revoked.
	isRefused bool
}

func (s *subject) has(right catalog.Right, key string) bool {
	return s.isRoot || s.rights&right != 0 && strings.HasPrefix(key, s.prefix)
}

func (s *subject) hasOrIsPublic(right catalog.Right, key string) bool {
	return s.has(right, key) || s.public&right != 0 && strings.HasPrefix(key, s.prefix)
}

// guardedRequest is a request in which UPLOAD stands for the ID of an open upload of a/scan.
type guardedRequest struct {
	isAllowed                        bool
	method, target, body, copySource string
}

// listGuardedRequests returns every operation, and whether s may perform it.
func listGuardedRequests(s *subject) []guardedRequest {
	const object, upload = "/tiles/a/key", "/tiles/a/scan?uploadId=UPLOAD"
	mayRead, mayPut, mayScan := s.hasOrIsPublic(get, "a/key"), s.has(put, "a/key"), s.has(put, "a/scan")
	mayProbe := s.isRoot || s.rights|s.public != 0
	requests := []guardedRequest{
		{s.key.HasKeys(), "GET", "/", "", ""},
		{mayRead, "GET", object, "", ""}, {mayRead, "HEAD", object, "", ""},
		{mayRead, "GET", object + "?acl", "", ""}, {mayRead, "GET", object + "?attributes", "", ""},
		{s.has(get, "a/key"), "GET", object + "?tagging", "", ""},
		{s.hasOrIsPublic(get, "a/../b/key"), "GET", "/tiles/a/../b/key", "", ""},
		{s.has(list|put, "a/scan"), "GET", upload, "", ""},
		{mayPut, "PUT", object, "other", ""}, {mayPut, "PUT", object + "?acl", ownerACLXML, ""},
		{s.isRoot, "PUT", "/tiles?acl", ownerACLXML, ""}, {s.isRoot, "PUT", "/tiles?ownershipControls", ownershipXML, ""},
		{mayPut, "PUT", object + "?tagging", "<Tagging><TagSet/></Tagging>", ""}, {mayPut, "DELETE", object + "?tagging", "", ""},
		{mayPut && s.has(get, "a/key"), "PUT", object, "", "tiles/a/key"},
		{mayScan, "POST", "/tiles/a/scan?uploads", "", ""}, {mayScan, "PUT", upload + "&partNumber=2", "part", ""},
		{mayScan, "POST", upload, emptyPartXML, ""}, {mayScan, "DELETE", upload, "", ""},
		{s.has(remove, "a/key"), "DELETE", object, "", ""},
		{s.has(remove, "a/key"), "POST", "/tiles?delete", "<Delete><Object><Key>a/key</Key></Object></Delete>", ""},
		{s.has(remove, "a/key"), "POST", "/tiles?delete", "<Delete><Object><Key>a/key</Key><ETag>*</ETag></Object></Delete>", ""},
		{s.isRoot || s.rights&put != 0, "PUT", "/tiles", "", ""}, {mayProbe, "HEAD", "/tiles", "", ""},
		{s.isRoot, "PUT", "/spare", "", ""}, {s.isRoot, "DELETE", "/spare", "", ""},
	}
	for _, source := range []string{"a/key", "b/key"} {
		maySource := s.hasOrIsPublic(get, source)
		requests = append(requests, guardedRequest{maySource && s.has(put, "a/copy"), "PUT", "/tiles/a/copy", "", "tiles/" + source},
			guardedRequest{maySource && mayScan, "PUT", upload + "&partNumber=3", "", "tiles/" + source})
	}
	for _, prefix := range []string{"", "a", "a/", "a/k"} {
		for _, query := range []string{"", "list-type=2&", "versions&"} {
			requests = append(requests, guardedRequest{s.hasOrIsPublic(list, prefix), "GET", "/tiles?" + query + "prefix=" + prefix, "", ""})
		}
		requests = append(requests, guardedRequest{s.has(list, prefix), "GET", "/tiles?uploads&prefix=" + prefix, "", ""})
	}
	// Only the first listing is the probe of an empty directory.
	for index, query := range []string{"a/none/&max-keys=1", "a/&max-keys=1", "a/none&max-keys=1", "a/none/&max-keys=2", "a/&max-keys=1&start-after=a/z"} {
		isAllowed := s.hasOrIsPublic(list, "a/") || index == 0 && s.hasOrIsPublic(get, "a/")
		requests = append(requests, guardedRequest{isAllowed, "GET", "/tiles?list-type=2&prefix=" + query, "", ""})
	}
	requests = append(requests, guardedRequest{s.hasOrIsPublic(get|list, "c/"), "GET", "/tiles?list-type=2&prefix=c/&max-keys=1", "", ""})
	for _, name := range []string{"acl", "location", "ownershipControls", "versioning"} {
		requests = append(requests, guardedRequest{mayProbe, "GET", "/tiles?" + name, "", ""})
	}
	if !s.isRoot { // It cannot be undone.
		requests = append(requests, guardedRequest{false, "PUT", "/tiles?versioning", enableVersioningXML, ""},
			guardedRequest{false, "PUT", "/tiles?object-lock", formatLockConfiguration(""), ""},
			guardedRequest{false, "PUT", object + "?retention", "<Retention/>", ""}, guardedRequest{false, "PUT", object + "?legal-hold", holdOnXML, ""})
	}
	// The bucket has no Object Lock, so these fail for those who may send them too.
	if !s.has(get, "a/key") {
		requests = append(requests, guardedRequest{false, "GET", object + "?retention", "", ""}, guardedRequest{false, "GET", object + "?legal-hold", "", ""})
	}
	if !mayProbe {
		requests = append(requests, guardedRequest{false, "GET", "/tiles?object-lock", "", ""})
	}
	for _, setting := range [][2]string{{"cors", viewerCORS}, {"lifecycle", lifecycleXML}, {"policy", publicReadPolicy}} {
		target := "/tiles?" + setting[0]
		requests = append(requests, guardedRequest{s.isRoot, "PUT", target, setting[1], ""},
			guardedRequest{s.isRoot, "GET", target, "", ""}, guardedRequest{s.isRoot, "DELETE", target, "", ""})
	}
	return requests
}

// resetObjects restores what the requests change, and returns the ID of an open upload.
func (e *endpoint) resetObjects() string {
	for _, key := range []string{"a/key", "b/key", "a/../b/key"} {
		e.sendSigned("PUT", "/tiles/"+key, "content", "x-amz-tagging", "a=1")
	}
	uploadID := *e.createUpload("a/scan", "", "")
	e.sendSigned("PUT", "/tiles/a/scan?partNumber=1&uploadId="+uploadID, "")
	return uploadID
}

func (e *endpoint) describeObjects(uploadID string) (description string) {
	for _, target := range []string{"/", "/tiles", "/tiles?uploads", "/tiles/a/key?tagging", "/tiles/a/scan?uploadId=" + uploadID} {
		description += e.sendSigned("GET", target, "").body
	}
	return description
}

func (e *endpoint) sendGuarded(s *subject, guarded *guardedRequest, uploadID string, isPresigned bool) response {
	target := strings.Replace(guarded.target, "UPLOAD", uploadID, 1)
	request := e.newRequest(guarded.method, target, guarded.body, "x-amz-object-attributes", "ETag")
	if guarded.copySource != "" {
		request.Header.Set("x-amz-copy-source", guarded.copySource)
		request.Header.Set("x-amz-metadata-directive", "REPLACE")
	}
	if s.key.HasKeys() && isPresigned {
		request.URL.RawQuery += "&X-Amz-Expires=60"
		e.presignRequest(request, s.key)
	} else if s.key.HasKeys() {
		e.signRequest(request, s.key)
	}
	return e.send(request)
}

// requireExactAccess sends the forbidden requests first, which must change nothing.
func (e *endpoint) requireExactAccess(s subject) {
	for _, isPresigned := range []bool{false, true} {
		uploadID := e.resetObjects()
		before, requests := e.describeObjects(uploadID), listGuardedRequests(&s)
		for _, request := range requests {
			if !request.isAllowed || s.isRefused {
				actual := e.sendGuarded(&s, &request, uploadID, isPresigned)
				isKeyDenied := strings.HasSuffix(request.target, "?delete") && strings.Contains(actual.body, "<Code>AccessDenied</Code>")
				require.True(e.t, actual.status == http.StatusForbidden || isKeyDenied, "%s: %v: %v", s.name, request, actual)
				require.NotEqual(e.t, "SignatureDoesNotMatch", actual.code)
			}
		}
		require.Equal(e.t, before, e.describeObjects(uploadID), s.name)
		for _, request := range requests {
			if request.isAllowed && !s.isRefused {
				actual := e.sendGuarded(&s, &request, uploadID, isPresigned)
				require.True(e.t, actual.status < 300 && !strings.Contains(actual.body, "<Error>"), "%s: %v: %v", s.name, request, actual)
				if request.method == "POST" || request.method == "DELETE" {
					uploadID = e.resetObjects()
				}
			}
		}
	}
}

func TestEveryOperationRequiresItsRight(t *testing.T) {
	t.Parallel()
	var observed sync.Map
	e := startEndpoint(t, s3.Options{Observe: func(operation s3.Operation, status int, _ time.Duration) {
		if status == http.StatusForbidden {
			observed.Store(operation.String(), true)
		}
	}})
	e.requireExactAccess(subject{name: "anonymous"})
	for operation := range s3.Operation(s3.OperationCount) {
		_, isTested := observed.Load(operation.String())
		require.True(t, isTested || slices.Contains([]string{"Unknown", "Health", "Preflight"}, operation.String()), "%v is not tested", operation)
	}
	e.requireExactAccess(subject{name: "root", key: rootCredentials, isRoot: true})
	e.requireExactAccess(subject{name: "other bucket", key: e.createAccessKey(map[string]catalog.Right{"tiles2": catalog.RightWrite})})

	revoked := e.createAccessKey(map[string]catalog.Right{"tiles": catalog.RightWrite})
	e.requireExactAccess(subject{name: "before its revocation", key: revoked, rights: catalog.RightWrite})
	require.NoError(t, e.cluster.Nodes[2].GetCatalog().RevokeAccessKey(e.ctx, revoked.AccessKeyID))
	e.requireExactAccess(subject{name: "revoked", key: revoked, isRefused: true})

	template := catalog.AccessKey{Rights: map[string]catalog.Right{"tiles": catalog.RightWrite}, Expires: time.Now().Add(time.Hour)}
	key, err := e.cluster.Nodes[1].GetCatalog().CreateAccessKey(e.ctx, template)
	require.NoError(t, err)
	expiring := aws.Credentials{AccessKeyID: key.ID, SecretAccessKey: key.Secret}
	e.requireExactAccess(subject{name: "before its expiry", key: expiring, rights: catalog.RightWrite})
	e.cluster.Nodes[0].SetClockOffset(time.Hour)
	e.requireExactAccess(subject{name: "expired", key: expiring, isRefused: true})
}

func TestCopyNeedsTheRightToReadItsSourceBucket(t *testing.T) {
	t.Parallel()
	e := startEndpoint(t, s3.Options{})
	e.putBytes("key", []byte("content"))
	require.Equal(t, http.StatusOK, e.sendSigned("PUT", "/other", "").status)
	for expectedCode, rights := range map[string]map[string]catalog.Right{
		"AccessDenied": {"other": catalog.RightWrite}, "": {"other": catalog.RightWrite, "tiles": catalog.RightRead},
	} {
		request := e.newRequest("PUT", "/other/key", "", "x-amz-copy-source", "tiles/key")
		require.Equal(t, expectedCode, e.send(e.signRequest(request, e.createAccessKey(rights))).code)
	}
}

func TestEveryOperationRespectsActionsAndPrefixes(t *testing.T) {
	t.Parallel()
	for _, resource := range []string{"tiles", "tiles/a/", "tiles/b/", "tiles/a/key", "*/a/"} {
		t.Run(resource, func(t *testing.T) {
			t.Parallel()
			e := startEndpoint(t, s3.Options{})
			_, prefix, _ := strings.Cut(resource, "/")
			for rights := get; rights <= catalog.RightWrite; rights++ {
				key := e.createAccessKey(map[string]catalog.Right{resource: rights, "tiles2": catalog.RightWrite})
				e.requireExactAccess(subject{name: fmt.Sprintf("rights %04b", rights), key: key, rights: rights, prefix: prefix})
			}
		})
	}
}

func TestEveryOperationRespectsAPublicPrefix(t *testing.T) {
	t.Parallel()
	e := startEndpoint(t, s3.Options{})
	const statement = `{"Statement": {"Effect": "Allow", "Principal": "*", %s}}`
	for _, prefix := range []string{"", "a/", "b/"} {
		for public, elements := range map[catalog.Right]string{
			get:  `"Action": "s3:GetObject", "Resource": "arn:aws:s3:::tiles/` + prefix + `*"`,
			list: `"Action": "s3:ListBucket", "Resource": "arn:aws:s3:::tiles", "Condition": {"StringLike": {"s3:prefix": "` + prefix + `*"}}`,
		} {
			policy := fmt.Sprintf(statement, elements)
			require.Equal(t, http.StatusNoContent, e.sendSigned("PUT", "/tiles?policy", policy).status)
			require.Equal(t, policy, e.sendSigned("GET", "/tiles?policy", "").body)
			e.requireExactAccess(subject{name: policy, public: public, prefix: prefix})
			uploader := e.createAccessKey(map[string]catalog.Right{"tiles/" + prefix: put})
			e.requireExactAccess(subject{name: "uploader with " + policy, key: uploader, rights: put, public: public, prefix: prefix})
		}
	}
}

func TestDeleteObjectsDeniesOnlyTheKeysOutsideThePrefixes(t *testing.T) {
	t.Parallel()
	e := startEndpoint(t, s3.Options{})
	e.resetObjects()
	e.putBytes("c/key", nil)
	key := e.createAccessKey(map[string]catalog.Right{"tiles/a/": remove, "tiles/b/": get, "tiles/c/": remove})
	const body = "<Delete><Quiet>true</Quiet><Object><Key>a/key</Key></Object><Object><Key>b/key</Key></Object><Object><Key>c/key</Key></Object></Delete>"
	actual := e.send(e.signRequest(e.newRequest("POST", "/tiles?delete", body), key))
	require.Regexp(t, `"><Error><Key>b/key</Key><Code>AccessDenied</Code><Message>[^<]*</Message></Error></DeleteResult>`, actual.body)
	e.requireAbsent("a/key")
	e.requireAbsent("c/key")
	e.requireContent("b/key", []byte("content"))

	caller := testcluster.NewRootCaller()
	caller.AccessKeyID = key.AccessKeyID
	require.ErrorIs(t, e.cluster.Nodes[1].GetCatalog().DeleteObjects(e.ctx, caller, "tiles", []string{"a/key", "b/key"}), catalog.ErrAccessDenied)
}
