package admin

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"plenum/internal/testcluster"
)

func TestTokenThatIsRetiredDuringARequestCreatesNoKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := testcluster.New(t, testcluster.Options{Size: 1, ManualRepair: true}).Nodes[0]
		body := strings.NewReader(`{"name": "late", "read": ["tiles"]}`)
		isCurrent := func(context.Context) (bool, error) { return body.Len() > 0, nil }
		server := &Server{options: Options{Catalog: node.GetCatalog(), Tokens: []Token{{testToken, isCurrent}}}}
		request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/v1/keys", body)
		request.SetBasicAuth("admin", testToken)
		require.NoError(t, server.checkToken(request))
		_, _, err := server.createAccessKey(request)
		require.ErrorIs(t, err, errRetiredToken)
		keys, err := node.GetCatalog().ListAccessKeys(t.Context())
		require.NoError(t, err)
		require.Empty(t, keys)
	})
}
