package s3

import (
	"bytes"
	"encoding/json"
	"slices"
	"strings"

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

// oneOrMany is a JSON array, or a single value that stands for an array of one.
type oneOrMany[T any] []T

// UnmarshalJSON implements json.Unmarshaler.
func (list *oneOrMany[T]) UnmarshalJSON(data []byte) error {
	if !bytes.HasPrefix(data, []byte("[")) {
		data = slices.Concat([]byte("["), data, []byte("]"))
	}
	return json.Unmarshal(data, (*[]T)(list))
}

type policyStatement map[string]json.RawMessage

// parsePolicy accepts only a policy whose whole meaning is that everyone may
// read, or list, all of bucket, optionally in available mode.
func parsePolicy(document []byte, bucket string) (*catalog.Policy, error) {
	var elements map[string]json.RawMessage
	if err := json.Unmarshal(document, &elements); err != nil {
		return nil, codeMalformedPolicy.newError("the policy is not a valid JSON policy document: %v", err)
	}
	for name := range elements {
		if name != "Version" && name != "Id" && name != "Statement" {
			return nil, codeNotImplemented.newError("the policy element %.200q is not implemented", name)
		}
	}
	var statements oneOrMany[policyStatement]
	if json.Unmarshal(elements["Statement"], &statements) != nil || len(statements) == 0 {
		return nil, codeMalformedPolicy.newError("the policy must have a Statement that is an object or a list of objects")
	}
	policy := &catalog.Policy{Document: document}
	for _, statement := range statements {
		if err := applyStatement(policy, statement, "arn:aws:s3:::"+bucket); err != nil {
			return nil, err
		}
	}
	return policy, nil
}

func applyStatement(policy *catalog.Policy, statement policyStatement, bucketARN string) error {
	objectsARN := bucketARN + "/*"
	refuse := func(element, value string) error {
		return codeNotImplemented.newError(`the policy has the %s %.200s; a policy can only allow the principal "*" `+
			`s3:GetObject on %s, s3:ListBucket on %s and plenum:ReadAvailable on either`,
			element, value, objectsARN, bucketARN)
	}
	for name := range statement {
		if !slices.Contains([]string{"Sid", "Effect", "Principal", "Action", "Resource"}, name) {
			return refuse("element", name)
		}
	}
	var effect string
	var actions, resources oneOrMany[string]
	if json.Unmarshal(statement["Effect"], &effect) != nil || statement["Principal"] == nil ||
		json.Unmarshal(statement["Action"], &actions) != nil || json.Unmarshal(statement["Resource"], &resources) != nil {
		return codeMalformedPolicy.newError("each statement must have Effect, Principal, Action and Resource")
	}
	if effect != "Allow" {
		return refuse("effect", effect)
	}
	if !isEveryone(statement["Principal"]) {
		return refuse("principal", string(statement["Principal"]))
	}
	for _, resource := range resources {
		if resource != bucketARN && resource != objectsARN {
			return refuse("resource", resource)
		}
	}
	for _, action := range actions {
		requiredARN := bucketARN
		switch strings.ToLower(action) {
		case "s3:getobject":
			policy.PublicRead, requiredARN = true, objectsARN
		case "s3:getobjectversion":
			requiredARN = objectsARN
		case "s3:listbucket":
			policy.PublicList = true
		case "s3:getbucketlocation":
		case "plenum:readavailable":
			policy.AllowsAvailable = true
			if slices.Contains(resources, objectsARN) {
				requiredARN = objectsARN
			}
		default:
			return refuse("action", action)
		}
		if !slices.Contains(resources, requiredARN) {
			return codeMalformedPolicy.newError("the action %s requires the resource %s in its statement", action, requiredARN)
		}
	}
	return nil
}

// isEveryone accepts "*", {"AWS": "*"} and {"AWS": ["*"]}.
func isEveryone(principal json.RawMessage) bool {
	var accounts map[string]oneOrMany[string]
	return string(principal) == `"*"` ||
		json.Unmarshal(principal, &accounts) == nil && len(accounts) == 1 && slices.Equal(accounts["AWS"], []string{"*"})
}
