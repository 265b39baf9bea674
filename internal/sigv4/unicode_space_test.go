package sigv4

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUnicodeSpacesMayBeCollapsedOnlyInFreeText(t *testing.T) {
	verifyHeader := func(name, sentValue, signedValue string) error {
		names := []string{name, "host", "x-amz-content-sha256", "x-amz-date"}
		lines := []string{name + ":" + signedValue, "host:" + exampleHost, "x-amz-content-sha256:" + EmptyPayloadHash, "x-amz-date:" + exampleTimestamp}
		slices.Sort(names)
		slices.Sort(lines)
		signedHeaders := strings.Join(names, ";")
		canonical := "PUT\n/key\n\n" + strings.Join(lines, "\n") + "\n\n" + signedHeaders + "\n" + EmptyPayloadHash
		signature := DeriveKey(exampleSecret, "20130524", "us-east-1").SignCanonicalRequest(exampleTimestamp, []byte(canonical))
		_, err := verifyRequest(new(Verifier), &Request{Method: "PUT", Path: "/key", Headers: Fields{
			{name, sentValue}, {"host", exampleHost}, {"x-amz-content-sha256", EmptyPayloadHash}, {"x-amz-date", exampleTimestamp},
			{"authorization", formatAuthorization(signedHeaders, string(signature[:]))},
		}}, exampleSecret, exampleTime)
		return err
	}
	for _, example := range []struct{ sent, botocoreForm, goForm string }{
		{"a\u00a0", "a", "a"},
		{"a\u202fb", "a b", "a\u202fb"},
		{"a  b\u3000c", "a b c", "a b\u3000c"},
	} {
		for _, name := range []string{"content-disposition", "x-amz-meta-note"} {
			require.NoError(t, verifyHeader(name, example.sent, example.botocoreForm), "%s: %q", name, example.sent)
			require.NoError(t, verifyHeader(name, example.sent, example.goForm), "%s: %q", name, example.sent)
			require.ErrorIs(t, verifyHeader(name, example.sent, "ab"), ErrMismatch)
		}
		require.ErrorIs(t, verifyHeader("range", example.sent, example.botocoreForm), ErrMismatch)
	}
}
