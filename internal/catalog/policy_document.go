package catalog

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// The errors of ParsePolicy.
var (
	ErrMalformedPolicy   = errors.New("malformed policy")
	ErrUnsupportedPolicy = errors.New("unsupported policy")
)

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

// parsedPolicy is the meaning of a policy document.
type parsedPolicy struct {
	Policy
	// available has the reads and the listings for which the document allows available mode.
	available Policy
	// hasAmbiguousStatement means that a statement was left out; see isAmbiguousStatement and hasRepeatedStatementKey.
	hasAmbiguousStatement bool
}

// ParsePolicy accepts only a policy whose whole meaning is that everyone may read or list bucket, or prefixes in it,
// optionally in available mode.
func ParsePolicy(document []byte, bucket string) (*Policy, error) {
	parsed, err := parsePolicyDocument(document, bucket)
	if err != nil {
		return nil, err
	}
	return &parsed.Policy, nil
}

// parsePolicyDocument also parses stored policies, so it must accept every document that a release has accepted.
func parsePolicyDocument(document []byte, bucket string) (*parsedPolicy, error) {
	var elements map[string]json.RawMessage
	if err := json.Unmarshal(document, &elements); err != nil {
		return nil, fmt.Errorf("%w: expected one JSON object: %w", ErrMalformedPolicy, err)
	}
	for name := range elements {
		if name != "Version" && name != "Id" && name != "Statement" {
			return nil, fmt.Errorf("%w: the element %.200q is not implemented", ErrUnsupportedPolicy, name)
		}
	}
	var statements oneOrMany[policyStatement]
	var statementTexts oneOrMany[json.RawMessage]
	if errors.Join(json.Unmarshal(elements["Statement"], &statements), json.Unmarshal(elements["Statement"], &statementTexts)) != nil || len(statements) == 0 {
		return nil, fmt.Errorf("%w: it must have a Statement that is an object or a list of objects", ErrMalformedPolicy)
	}
	policy := &parsedPolicy{Policy: Policy{Document: document}}
	isRepeated := hasRepeatedStatementKey(document)
	for index, statement := range statements {
		if isRepeated || isAmbiguousStatement(statementTexts[index]) {
			policy.hasAmbiguousStatement = true
		} else if err := applyStatement(policy, statement, "arn:aws:s3:::"+bucket); err != nil {
			return nil, err
		}
	}
	return policy, nil
}

func refusePolicyElement(element, value, bucketARN string) error {
	return fmt.Errorf(`%w: it has the %s %.200s; a policy can only allow the principal "*" `+
		`s3:GetObject on %s/* or %[4]s/PREFIX*, s3:ListBucket on %[4]s with an optional condition on s3:prefix, `+
		`and plenum:ReadAvailable on either`, ErrUnsupportedPolicy, element, value, bucketARN)
}

func applyStatement(policy *parsedPolicy, statement policyStatement, bucketARN string) error {
	for name := range statement {
		if !slices.Contains([]string{"Sid", "Effect", "Principal", "Action", "Resource", "Condition"}, name) {
			return refusePolicyElement("element", name, bucketARN)
		}
	}
	var effect string
	var actions, resources oneOrMany[string]
	if json.Unmarshal(statement["Effect"], &effect) != nil || statement["Principal"] == nil ||
		json.Unmarshal(statement["Action"], &actions) != nil ||
		json.Unmarshal(statement["Resource"], &resources) != nil {
		return fmt.Errorf("%w: each statement must have Effect, Principal, Action and Resource", ErrMalformedPolicy)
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
			grantPrefixes(&policy.available.PublicRead, &policy.available.ReadPrefixes, objectPrefixes)
			grantPrefixes(&policy.available.PublicList, &policy.available.ListPrefixes, listPrefixes)
		default:
			return refusePolicyElement("action", action, bucketARN)
		}
		if len(prefixes) == 0 {
			return fmt.Errorf("%w: the action %s requires the resource %s in its statement",
				ErrMalformedPolicy, action, requiredARN)
		}
	}
	return nil
}

// parseResources returns the prefixes that a statement covers for reads and for listings. condition may be nil.
func parseResources(
	resources []string, condition json.RawMessage, bucketARN string,
) (objectPrefixes, listPrefixes []string, err error) {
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
	if json.Unmarshal(condition, &operators) != nil || len(operators) != 1 ||
		len(operators["StringLike"])+len(operators["StringEquals"]) != 1 {
		return nil, false
	}
	prefixes = operators["StringEquals"]["s3:prefix"]
	for _, pattern := range operators["StringLike"]["s3:prefix"] {
		prefixes = append(prefixes, strings.TrimSuffix(pattern, "*"))
	}
	return prefixes, len(prefixes) > 0 &&
		!slices.ContainsFunc(prefixes, func(prefix string) bool { return !isLiteralPrefix(prefix) })
}

// isLiteralPrefix reports whether prefix has no wildcard and no policy variable.
func isLiteralPrefix(prefix string) bool {
	return len(prefix) <= MaxObjectKeySize && !strings.ContainsAny(prefix, "*?") && !strings.Contains(prefix, "${")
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
