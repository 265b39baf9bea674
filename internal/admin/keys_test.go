package admin

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"plenum/internal/catalog"
	"plenum/internal/testcluster"
)

func TestNoContentOfAnAccessKeyRequestIsIgnored(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		keyCatalog := testcluster.New(t, testcluster.Options{Size: 3, ManualRepair: true}).Nodes[0].GetCatalog()
		server := &Server{options: Options{Catalog: keyCatalog, Tokens: []Token{{Value: testToken}}}}
		createKey := func(body string) error {
			request := httptest.NewRequest(http.MethodPost, "/v1/keys", strings.NewReader(body))
			request.SetBasicAuth("admin", testToken)
			_, _, err := server.createAccessKey(request)
			return err
		}
		const start = `{"name": "rig", "write": ["tiles/rig/"]`
		for end, cause := range map[string]string{
			`, "write": ["*"]}`:             `duplicate object member name "write"`,
			`, "Write": ["*"]}`:             `unknown object member name "Write"`,
			`, "expiry": "2030-01-01"}`:     `"expiry"`,
			`} {"expires": "2030-01-01"}`:   "after top-level value",
			", \"read\": [\"tiles/\xff\"]}": "invalid UTF-8",
			`, "secret_access_key": "a"}`:   "secret_access_key",
		} {
			err := createKey(start + end)
			assert.ErrorIs(t, err, catalog.ErrInvalidRequest, end)
			assert.ErrorContains(t, err, cause, end)
		}
		// The command line sends the zero values of the reply's fields.
		require.NoError(t, createKey(start+`, "access_key_id": "", "created": "0001-01-01T00:00:00Z"}`))
		keys, err := keyCatalog.ListAccessKeys(t.Context())
		require.NoError(t, err)
		require.Len(t, keys, 1)
	})
}
