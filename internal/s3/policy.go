package s3

import (
	"bytes"
	"errors"
	"io"

	"github.com/go-json-experiment/json/jsontext"

	"plenum/internal/catalog"
)

func (x *exchange) getPolicy() error {
	policy, err := x.catalog.GetPolicy(x.ctx, &x.caller, x.bucket)
	if err != nil {
		return err
	}
	if policy == nil {
		return codeNoSuchPolicy.newError("the bucket has no policy")
	}
	x.setBody("application/json", policy.Document)
	return nil
}

func (x *exchange) putPolicy() error {
	document, err := x.readBody(catalog.ActionConfigure, maxPolicyBytes)
	if err != nil {
		return err
	}
	policy, err := parsePolicy(document, x.bucket)
	if err != nil {
		return err
	}
	return x.setNoContent(x.catalog.SetPolicy(x.ctx, &x.caller, x.bucket, policy))
}

func (x *exchange) deletePolicy() error {
	return x.setNoContent(x.catalog.SetPolicy(x.ctx, &x.caller, x.bucket, nil))
}

// parsePolicy refuses duplicate names, invalid UTF-8 and null, which catalog.ParsePolicy tolerates for the sake of
// stored policies. It would ignore such a statement.
func parsePolicy(document []byte, bucket string) (*catalog.Policy, error) {
	for decoder := jsontext.NewDecoder(bytes.NewReader(document)); ; {
		switch token, err := decoder.ReadToken(); {
		case errors.Is(err, io.EOF):
			return catalog.ParsePolicy(document, bucket)
		case err != nil:
			return nil, codeMalformedPolicy.newError("the policy is not valid JSON: %.300v", err)
		case token.Kind() == 'n':
			return nil, codeMalformedPolicy.newError("the policy has null at %.200q", decoder.StackPointer())
		}
	}
}
