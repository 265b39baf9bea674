package s3_test

import (
	"net/http"
	"strings"
	"testing"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"plenum/internal/s3"
)

const (
	ownerACLXML = "<AccessControlPolicy><Owner><ID>plenum</ID></Owner><AccessControlList><Grant><Grantee><ID>plenum</ID></Grantee>" +
		"<Permission>FULL_CONTROL</Permission></Grant></AccessControlList></AccessControlPolicy>"
	ownershipXML = "<OwnershipControls><Rule><ObjectOwnership>BucketOwnerEnforced</ObjectOwnership></Rule></OwnershipControls>"
)

func TestEveryDocumentThatIsReturnedCanBeWrittenBack(t *testing.T) {
	t.Parallel()
	e := startEndpoint(t, s3.Options{})
	e.sendSigned("PUT", "/tiles/key", "content", "x-amz-tagging", "a=1&b=")
	for name, document := range map[string]string{"cors": viewerCORS, "lifecycle": lifecycleXML, "policy": publicReadPolicy} {
		require.Less(t, e.sendSigned("PUT", "/tiles?"+name, document).status, 300)
	}
	for _, target := range []string{
		"/tiles/key?acl", "/tiles/key?tagging", "/tiles?acl", "/tiles?cors", "/tiles?lifecycle", "/tiles?ownershipControls", "/tiles?policy",
	} {
		returned := e.sendSigned("GET", target, "")
		require.Equal(t, http.StatusOK, returned.status, target)
		written := e.sendSigned("PUT", target, returned.body)
		assert.Less(t, written.status, 300, "%s: %s", target, written.body)
		assert.Equal(t, returned.body, e.sendSigned("GET", target, "").body)
	}
	e.requireContent("key", []byte("content"))
}

func TestOnlyTheACLOfTheOwnerCanBeSet(t *testing.T) {
	t.Parallel()
	e := startEndpoint(t, s3.Options{})
	e.putBytes("key", []byte("content"))
	current, err := e.GetObjectAcl(e.ctx, &sdk.GetObjectAclInput{Bucket: bucket, Key: new("key")})
	require.NoError(t, err)
	setGrants := func(key string, grants ...types.Grant) error {
		policy := &types.AccessControlPolicy{Owner: current.Owner, Grants: grants}
		_, err := e.PutObjectAcl(e.ctx, &sdk.PutObjectAclInput{Bucket: bucket, Key: &key, AccessControlPolicy: policy})
		return err
	}
	everyone := types.Grantee{Type: types.TypeGroup, URI: new("http://acs.amazonaws.com/groups/global/AllUsers")}
	require.NoError(t, setGrants("key", current.Grants...))
	requireErrorCode(t, "NoSuchKey", setGrants("absent", current.Grants...))
	requireErrorCode(t, "NotImplemented", setGrants("key"))
	requireErrorCode(t, "NotImplemented", setGrants("key", current.Grants[0], types.Grant{Grantee: &everyone, Permission: types.PermissionRead}))

	for _, target := range []string{"/tiles/key?acl", "/tiles?acl"} {
		assert.Equal(t, http.StatusOK, e.sendSigned("PUT", target, "", "x-amz-acl", "private").status)
		assert.Equal(t, http.StatusOK, e.sendSigned("PUT", target, "", "x-amz-grant-full-control", `id="plenum"`, "x-amz-expected-bucket-owner", "plenum").status)
		for _, refused := range []response{
			e.sendSigned("PUT", target, "", "x-amz-acl", "public-read"),
			e.sendSigned("PUT", target, ownerACLXML, "x-amz-acl", "public-read"),
			e.sendSigned("PUT", target, "", "x-amz-grant-full-control", "id=plenum, id=other"),
			e.sendSigned("PUT", target, ownerACLXML, "x-amz-expected-bucket-owner", "111122223333"),
			e.sendSigned("PUT", target, ownerACLXML, "x-amz-grant-read", "id=other"),
			e.sendSigned("PUT", target, strings.Replace(ownerACLXML, "plenum", "other", 1), "x-amz-acl", "private"),
			e.sendSigned("PUT", target, strings.Replace(ownerACLXML, "<Grantee><ID>plenum", "<Grantee><ID>other", 1)),
			e.sendSigned("PUT", target, strings.Replace(ownerACLXML, "FULL_CONTROL", "READ", 1)),
		} {
			assert.Equal(t, "NotImplemented", refused.code, refused.body)
		}
	}
	require.Equal(t, "NotImplemented", e.sendSigned("PUT", "/tiles?ownershipControls", strings.Replace(ownershipXML, "Enforced", "Preferred", 1)).code)
	e.requireContent("key", []byte("content"))
}
