package s3

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"plenum/internal/catalog"
)

func TestPolicyEnablesAvailableModeOnlyExplicitly(t *testing.T) {
	for _, test := range []struct {
		actions, resource string
		expected          catalog.Policy
	}{
		{`"s3:GetObject"`, "tiles/*", catalog.Policy{PublicRead: true}},
		{`"s3:GetObject", "plenum:ReadAvailable"`, "tiles/*", catalog.Policy{PublicRead: true, AllowsAvailable: true}},
		{`"s3:ListBucket", "plenum:ReadAvailable"`, "tiles", catalog.Policy{PublicList: true, AllowsAvailable: true}},
		{`"plenum:ReadAvailable"`, "tiles/*", catalog.Policy{AllowsAvailable: true}},
	} {
		const format = `{"Statement": {"Effect": "Allow", "Principal": "*",
			"Action": [%s], "Resource": "arn:aws:s3:::%s"}}`
		test.expected.Document = fmt.Appendf(nil, format, test.actions, test.resource)
		actual, err := parsePolicy(test.expected.Document, "tiles")
		require.NoError(t, err)
		require.Equal(t, test.expected, *actual)
	}
}
