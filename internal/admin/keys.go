package admin

import (
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/go-json-experiment/json"

	"plenum/internal/catalog"
	"plenum/internal/quorum"
)

// AccessKey is the JSON form of catalog.AccessKey. Only the reply that creates a
// key has its Secret.
type AccessKey struct {
	ID     string `json:"access_key_id"`
	Secret string `json:"secret_access_key,omitempty"`
	Name   string `json:"name"`
	// IsShare marks a share, which has a token instead of a secret.
	IsShare bool `json:"is_share,omitempty"`
	// IsFollower marks the credential of a backup follower, which reads all objects and signs no request.
	IsFollower bool `json:"is_follower,omitempty"`
	// Read and Write list BUCKET[/PREFIX], where the bucket may be "*". Read allows get and list, and Write all actions.
	Read  []string `json:"read,omitempty"`
	Write []string `json:"write,omitempty"`
	// Allow has any other rights, as ACTIONS:BUCKET[/PREFIX].
	Allow       []string  `json:"allow,omitempty"`
	Expires     time.Time `json:"expires,omitzero"`
	Consistency string    `json:"consistency"`
	// AllowAvailable lets a request select available mode. A Consistency of available implies it.
	AllowAvailable bool      `json:"allow_available"`
	Created        time.Time `json:"created"`
	// Warnings name likely mistakes in the request that created the key.
	Warnings []string `json:"warnings,omitempty"`
}

// HasRightIn reports whether the key allows any action in bucket.
func (k *AccessKey) HasRightIn(bucket string) bool {
	rights, _ := k.parseRights() // It fails only for a key without valid rights.
	for resource := range rights {
		if name, _, _ := strings.Cut(resource, "/"); name == bucket || name == "*" {
			return true
		}
	}
	return false
}

// ConvertAccessKey returns the JSON form of key.
func ConvertAccessKey(key catalog.AccessKey) AccessKey {
	result := AccessKey{ID: key.ID, Secret: key.Secret, Name: key.Name, Consistency: "quorum", Created: key.Created}
	result.AllowAvailable, result.Expires, result.IsShare = key.AllowsAvailable, key.Expires, catalog.IsShareID(key.ID)
	if result.IsFollower = catalog.IsFollowerID(key.ID); result.IsFollower {
		result.Read = []string{"*"}
	}
	if key.Consistency == quorum.ConsistencyAvailable {
		result.Consistency, result.AllowAvailable = "available", true
	}
	for _, resource := range slices.Sorted(maps.Keys(key.Rights)) {
		switch right := key.Rights[resource]; right {
		case catalog.RightWrite:
			result.Write = append(result.Write, resource)
		case catalog.RightRead:
			result.Read = append(result.Read, resource)
		default:
			result.Allow = append(result.Allow, formatActions(right)+":"+resource)
		}
	}
	return result
}

func formatActions(right catalog.Right) string {
	var names []string
	for _, action := range slices.Sorted(maps.Keys(catalog.RightNames)) {
		if right&action != 0 {
			names = append(names, catalog.RightNames[action])
		}
	}
	return strings.Join(names, ",")
}

// findRight returns the right with that name, or catalog.RightNone.
func findRight(name string) catalog.Right {
	for right, rightName := range catalog.RightNames {
		if rightName == name {
			return right
		}
	}
	return catalog.RightNone
}

// parseRights returns the union of Read, Write and Allow.
func (k *AccessKey) parseRights() (map[string]catalog.Right, error) {
	rights := map[string]catalog.Right{}
	for _, resource := range k.Read {
		rights[resource] |= catalog.RightRead
	}
	for _, resource := range k.Write {
		rights[resource] |= catalog.RightWrite
	}
	for _, grant := range k.Allow {
		actions, resource, _ := strings.Cut(grant, ":")
		for action := range strings.SplitSeq(actions, ",") {
			right := findRight(strings.TrimSpace(action))
			if right == catalog.RightNone || resource == "" {
				return nil, fmt.Errorf("%w: allow: expected ACTIONS:BUCKET[/PREFIX] with actions from %s, got %q",
					catalog.ErrInvalidRequest, formatActions(catalog.RightAll), grant)
			}
			rights[resource] |= right
		}
	}
	if len(rights) == 0 {
		return nil, fmt.Errorf("%w: the key needs read or write access to at least one bucket, or an allow entry", catalog.ErrInvalidRequest)
	}
	return rights, nil
}

func (s *Server) createAccessKey(request *http.Request) (reply, subject any, err error) {
	var input AccessKey
	if err := json.UnmarshalRead(request.Body, &input, json.RejectUnknownMembers(true)); err != nil {
		return nil, nil, fmt.Errorf("%w: %w", catalog.ErrInvalidRequest, err)
	}
	if input.ID != "" || input.Secret != "" || input.IsShare || input.IsFollower || !input.Created.IsZero() || len(input.Warnings) > 0 {
		return nil, nil, fmt.Errorf("%w: a request cannot set access_key_id, secret_access_key, is_share, is_follower, created or warnings",
			catalog.ErrInvalidRequest)
	}
	consistency, err := quorum.ParseConsistency(input.Consistency)
	if err != nil {
		return nil, nil, fmt.Errorf("%w: consistency: %w", catalog.ErrInvalidRequest, err)
	}
	template := catalog.AccessKey{Name: input.Name, Consistency: consistency, AllowsAvailable: input.AllowAvailable, Expires: input.Expires}
	if template.Rights, err = input.parseRights(); err != nil {
		return nil, nil, err
	}
	warnings, err := s.options.Catalog.FindAccessKeyWarnings(request.Context(), template)
	if err != nil {
		return nil, nil, err
	}
	// The token may have been retired while the body was arriving, or before that read reached a majority.
	if err := s.checkToken(request); err != nil {
		return nil, nil, err
	}
	key, err := s.options.Catalog.CreateAccessKey(request.Context(), template)
	result := ConvertAccessKey(key)
	result.Warnings = warnings
	logged := result
	logged.Secret = ""
	return result, logged, err
}

func (s *Server) listAccessKeys(request *http.Request) (any, error) {
	keys, err := s.options.Catalog.ListAccessKeys(request.Context())
	results := []AccessKey{}
	for _, key := range keys {
		results = append(results, ConvertAccessKey(key))
	}
	return results, err
}

func (s *Server) revokeAccessKey(request *http.Request) (reply, subject any, err error) {
	id := request.PathValue("id")
	return nil, map[string]string{"access_key_id": id}, s.options.Catalog.RevokeAccessKey(request.Context(), id)
}
