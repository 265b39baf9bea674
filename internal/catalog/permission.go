package catalog

import (
	"encoding/binary"
	"iter"
	"strings"
)

// Right is a set of actions on objects. Only a root key creates, deletes and configures buckets.
type Right uint32

// The rights. Their values are part of the disk format.
const (
	// RightGet reads objects and their tags.
	RightGet Right = 1 << iota
	// RightList lists objects and uploads.
	RightList
	// RightPut creates and overwrites objects, and changes tags and uploads.
	RightPut
	RightDelete
	// rightConfigure is held by the root keys alone.
	rightConfigure
	// The rights below apply in versioned buckets. RightGetVersion reads noncurrent versions, and with RightPut changes their tags.
	RightGetVersion
	RightListVersions
	// RightDeleteVersion removes versions and delete markers for good.
	RightDeleteVersion
	// RightRetain sets and extends retentions. RightLegalHold sets and releases legal holds.
	RightRetain
	RightLegalHold
	RightBypassGovernance

	RightNone  Right = 0
	RightRead        = RightGet | RightList
	RightWrite       = RightRead | RightPut | RightDelete
	// RightAll has every right that an access key can have.
	RightAll  = RightWrite | RightGetVersion | RightListVersions | RightDeleteVersion | RightRetain | RightLegalHold | RightBypassGovernance
	rightRoot = RightAll | rightConfigure
)

// permission is what an operation needs: rights, or any of some policy grants. Without a
// key, it needs them in the whole bucket.
type permission struct {
	// The caller needs one of anyOf, and each of allOf.
	anyOf, allOf Right
	grants       policyGrants
	// key is the object's key, or the prefix of a listing.
	key string
	// isAnywhere means that a right or grant under any prefix suffices.
	isAnywhere bool
}

var (
	permissionRead        = permission{anyOf: RightGet, grants: grantRead}
	permissionReadTags    = permission{anyOf: RightGet}
	permissionList        = permission{anyOf: RightList, grants: grantList}
	permissionProbe       = permission{anyOf: RightRead, grants: grantRead | grantList}
	permissionListUploads = permission{anyOf: RightList}
	permissionListParts   = permission{anyOf: RightList | RightPut}
	permissionWrite       = permission{anyOf: RightPut}
	permissionSelfCopy    = permission{anyOf: RightPut, allOf: RightGet}
	permissionDelete      = permission{anyOf: RightDelete}
	permissionHead        = permission{anyOf: RightAll, grants: grantRead | grantList, isAnywhere: true}
	permissionConfigure   = permission{anyOf: rightConfigure}

	permissionReadVersion   = permission{anyOf: RightGetVersion}
	permissionListVersions  = permission{anyOf: RightListVersions}
	permissionDeleteVersion = permission{anyOf: RightDeleteVersion}
	permissionAnyDelete     = permission{anyOf: RightDelete | RightDeleteVersion}

	permissionRetain    = permission{anyOf: RightRetain}
	permissionLegalHold = permission{anyOf: RightLegalHold}
	permissionAnyLock   = permission{anyOf: RightRetain | RightLegalHold}
	permissionBypass    = permission{anyOf: RightBypassGovernance}
)

// RightNames has the name by which an administrator grants each right.
var RightNames = map[Right]string{
	RightGet: "get", RightList: "list", RightPut: "put", RightDelete: "delete",
	RightGetVersion: "get-version", RightListVersions: "list-versions", RightDeleteVersion: "delete-version",
	RightRetain: "retain", RightLegalHold: "legal-hold", RightBypassGovernance: "bypass-governance",
}

// on returns p for one key, or for a listing of that prefix.
func (p permission) on(key string) permission {
	p.key = key
	return p
}

// anywhere returns p for an operation that reveals and changes nothing about any key.
func (p permission) anywhere() permission {
	p.isAnywhere = true
	return p
}

func (p *permission) isCoveredBy(prefix string) bool {
	return p.isAnywhere || strings.HasPrefix(p.key, prefix)
}

func (p *permission) isMetBy(held Right) bool {
	return (p.anyOf == RightNone || held&p.anyOf != 0) && held&p.allOf == p.allOf
}

// policyGrants is the first byte of a policy's payload, and applies to the whole bucket.
// With flagPrefixGrants, entries follow: grants, the length of a prefix in two bytes, and
// the prefix. A zero byte ends them. The remainder is the document.
type policyGrants uint8

const (
	grantRead policyGrants = 1 << iota
	grantList
	grantAvailable
	flagPrefixGrants
)

// policyField has the fields of a Policy for one grant.
type policyField struct {
	grant    policyGrants
	isWhole  *bool
	prefixes *[]string
}

func (p *Policy) getFields() []policyField {
	return []policyField{
		{grantRead, &p.PublicRead, &p.ReadPrefixes},
		{grantList, &p.PublicList, &p.ListPrefixes},
		{grantAvailable, &p.AllowsAvailable, &p.AvailablePrefixes},
	}
}

// encodePolicy returns nil if policy is nil.
func encodePolicy(policy *Policy) []byte {
	if policy == nil {
		return nil
	}
	payload := []byte{0}
	for _, field := range policy.getFields() {
		if *field.isWhole {
			payload[0] |= byte(field.grant)
		}
		for _, prefix := range *field.prefixes {
			payload = binary.BigEndian.AppendUint16(append(payload, byte(field.grant)), uint16(len(prefix)))
			payload = append(payload, prefix...)
		}
	}
	if len(payload) > 1 {
		payload[0] |= byte(flagPrefixGrants)
		payload = append(payload, 0)
	}
	return append(payload, policy.Document...)
}

// prefixGrantHeaderSize is the size of an entry without its prefix.
const prefixGrantHeaderSize = 3

// getPrefixGrants yields the entries of a policy's payload.
func getPrefixGrants(payload []byte) iter.Seq2[policyGrants, []byte] {
	return func(yield func(policyGrants, []byte) bool) {
		for rest := payload[1:]; policyGrants(payload[0])&flagPrefixGrants != 0 && rest[0] != 0; {
			end := prefixGrantHeaderSize + int(binary.BigEndian.Uint16(rest[1:]))
			if !yield(policyGrants(rest[0]), rest[prefixGrantHeaderSize:end]) {
				return
			}
			rest = rest[end:]
		}
	}
}

func decodePolicy(payload []byte) *Policy {
	if payload == nil {
		return nil
	}
	policy := &Policy{Document: payload[1:]}
	for _, field := range policy.getFields() {
		*field.isWhole = policyGrants(payload[0])&field.grant != 0
		for grant, prefix := range getPrefixGrants(payload) {
			if grant == field.grant {
				*field.prefixes = append(*field.prefixes, string(prefix))
				policy.Document = policy.Document[prefixGrantHeaderSize+len(prefix):]
			}
		}
	}
	if policyGrants(payload[0])&flagPrefixGrants != 0 {
		policy.Document = policy.Document[1:]
	}
	return policy
}

// getPolicyGrants returns what a policy's payload, which may be nil, grants for p. It does not allocate.
func (p *permission) getPolicyGrants(payload []byte) policyGrants {
	if payload == nil {
		return 0
	}
	grants := policyGrants(payload[0])
	for grant, prefix := range getPrefixGrants(payload) {
		if p.isAnywhere || p.key[:min(len(prefix), len(p.key))] == string(prefix) {
			grants |= grant
		}
	}
	return grants
}
