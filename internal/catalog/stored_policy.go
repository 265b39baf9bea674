package catalog

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"plenum/internal/record"
)

// effectivePolicy has what one version of a stored policy allows. Its payloads have the encoding of a policy.
type effectivePolicy struct {
	version record.Version
	// availablePayload has the reads and listings in available mode. The stored grantAvailable does not distinguish them.
	payload, availablePayload []byte
}

// getEffectivePolicy parses the document in payload once for each version of policy.
func (c *Catalog) getEffectivePolicy(bucket string, policy *record.Record, payload []byte) *effectivePolicy {
	cached, found := c.effectivePolicies.Load(policy.Key)
	if found && cached.(*effectivePolicy).version == policy.Version {
		return cached.(*effectivePolicy)
	}
	effective := &effectivePolicy{version: policy.Version, payload: bytes.Clone(payload)}
	if parsed, err := parsePolicyDocument(decodePolicy(payload).Document, bucket); err == nil {
		effective.availablePayload = encodePolicy(&parsed.available)
		if parsed.hasAmbiguousStatement {
			effective.payload = encodePolicy(&parsed.Policy)
		}
	}
	c.effectivePolicies.Store(strings.Clone(policy.Key), effective)
	return effective
}

// occurrenceCount counts the values that a JSON object has for one name.
type occurrenceCount int

// UnmarshalJSON implements json.Unmarshaler.
func (count *occurrenceCount) UnmarshalJSON([]byte) error {
	*count++
	return nil
}

// hasRepeatedStatementKey reports whether document has several Statement elements. Release 0.2.0 read only the
// last one, although another may deny what that allows.
func hasRepeatedStatementKey(document []byte) bool {
	var counts struct{ Statement occurrenceCount }
	return json.Unmarshal(document, &counts) != nil || counts.Statement > 1
}

// isAmbiguousStatement reports whether statement has a null or a repeated name outside its Sid. Release 0.2.0
// accepted those, and took a null prefix for the whole bucket.
func isAmbiguousStatement(statement []byte) bool {
	decoder := jsontext.NewDecoder(bytes.NewReader(statement), jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true))
	for isSeen := (map[jsontext.Pointer]bool{}); ; {
		token, err := decoder.ReadToken()
		if err != nil {
			return !errors.Is(err, io.EOF)
		}
		pointer := decoder.StackPointer()
		container, tokenCount := decoder.StackIndex(decoder.StackDepth())
		isName := container == '{' && tokenCount%2 == 1
		if pointer != "/Sid" && (token.Kind() == 'n' || isName && isSeen[pointer]) {
			return true
		}
		isSeen[pointer] = true
	}
}
