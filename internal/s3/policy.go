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
// read or list bucket, or prefixes in it, optionally in available mode.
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

func refusePolicyElement(element, value, bucketARN string) error {
	return codeNotImplemented.newError(`the policy has the %s %.200s; a policy can only allow the principal "*" `+
		`s3:GetObject on %s/* or %[3]s/PREFIX*, s3:ListBucket on %[3]s with an optional condition on s3:prefix, `+
		`and plenum:ReadAvailable on either`, element, value, bucketARN)
}

func applyStatement(policy *catalog.Policy, statement policyStatement, bucketARN string) error {
	for name := range statement {
		if !slices.Contains([]string{"Sid", "Effect", "Principal", "Action", "Resource", "Condition"}, name) {
			return refusePolicyElement("element", name, bucketARN)
		}
	}
	var effect string
	var actions, resources oneOrMany[string]
	if json.Unmarshal(statement["Effect"], &effect) != nil || statement["Principal"] == nil ||
		json.Unmarshal(statement["Action"], &actions) != nil || json.Unmarshal(statement["Resource"], &resources) != nil {
		return codeMalformedPolicy.newError("each statement must have Effect, Principal, Action and Resource")
	}
	if effect != "Allow" {
		return refusePolicyElement("effect", effect, bucketARN)
	}
	if !isEveryone(statement["Principal"]) {
		return refusePolicyElement("principal", string(statement["Principal"]), bucketARN)
	}
	objectPrefixes, listPrefixes, err := parseResources(resources, statement["Condition"], bucketARN)
	if err != nil {
		return err
	}
	for _, action := range actions {
		prefixes, requiredARN := listPrefixes, bucketARN
		switch strings.ToLower(action) {
		case "s3:getobject":
			grantPrefixes(&policy.PublicRead, &policy.ReadPrefixes, objectPrefixes)
			fallthrough
		case "s3:getobjectversion":
			prefixes, requiredARN = objectPrefixes, bucketARN+"/*"
		case "s3:listbucket":
			grantPrefixes(&policy.PublicList, &policy.ListPrefixes, prefixes)
		case "s3:getbucketlocation":
		case "plenum:readavailable":
			prefixes = slices.Concat(objectPrefixes, listPrefixes)
			grantPrefixes(&policy.AllowsAvailable, &policy.AvailablePrefixes, prefixes)
		default:
			return refusePolicyElement("action", action, bucketARN)
		}
		if len(prefixes) == 0 {
			return codeMalformedPolicy.newError("the action %s requires the resource %s in its statement", action, requiredARN)
		}
	}
	return nil
}

// parseResources returns the prefixes that a statement covers for reads and for listings. condition may be nil.
func parseResources(resources []string, condition json.RawMessage, bucketARN string) (objectPrefixes, listPrefixes []string, err error) {
	conditionPrefixes, isValid := parsePrefixCondition(condition)
	for _, resource := range resources {
		pattern, isObject := strings.CutPrefix(resource, bucketARN+"/")
		switch prefix, hasWildcard := strings.CutSuffix(pattern, "*"); {
		case !isValid || isObject && condition != nil:
			return nil, nil, refusePolicyElement("condition", string(condition), bucketARN)
		case resource == bucketARN:
			listPrefixes = conditionPrefixes
		case isObject && hasWildcard && isLiteralPrefix(prefix):
			objectPrefixes = append(objectPrefixes, prefix)
		default:
			return nil, nil, refusePolicyElement("resource", resource, bucketARN)
		}
	}
	return objectPrefixes, listPrefixes, nil
}

// parsePrefixCondition accepts one StringLike or StringEquals on s3:prefix. A listing of a
// prefix shows every key under it, so allowing the longer prefixes too reveals nothing more.
func parsePrefixCondition(condition json.RawMessage) (prefixes []string, isValid bool) {
	if condition == nil {
		return []string{""}, true
	}
	var operators map[string]map[string]oneOrMany[string]
	if json.Unmarshal(condition, &operators) != nil || len(operators) != 1 || len(operators["StringLike"])+len(operators["StringEquals"]) != 1 {
		return nil, false
	}
	prefixes = operators["StringEquals"]["s3:prefix"]
	for _, pattern := range operators["StringLike"]["s3:prefix"] {
		prefixes = append(prefixes, strings.TrimSuffix(pattern, "*"))
	}
	return prefixes, len(prefixes) > 0 && !slices.ContainsFunc(prefixes, func(prefix string) bool { return !isLiteralPrefix(prefix) })
}

// isLiteralPrefix reports whether prefix has no wildcard and no policy variable.
func isLiteralPrefix(prefix string) bool {
	return len(prefix) <= maxKeyBytes && !strings.ContainsAny(prefix, "*?") && !strings.Contains(prefix, "${")
}

// grantPrefixes adds prefixes to granted, and sets isWhole for the empty one.
func grantPrefixes(isWhole *bool, granted *[]string, prefixes []string) {
	for _, prefix := range prefixes {
		if prefix == "" {
			*isWhole = true
		} else if !slices.Contains(*granted, prefix) {
			*granted = append(*granted, prefix)
		}
	}
}

// isEveryone accepts "*", {"AWS": "*"} and {"AWS": ["*"]}.
func isEveryone(principal json.RawMessage) bool {
	var accounts map[string]oneOrMany[string]
	return string(principal) == `"*"` ||
		json.Unmarshal(principal, &accounts) == nil && len(accounts) == 1 && slices.Equal(accounts["AWS"], []string{"*"})
}
