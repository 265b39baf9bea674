package admin

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"

	"plenum/internal/catalog"
	"plenum/internal/quorum"
)

// AccessKey is the JSON form of catalog.AccessKey. Only the reply that creates a
// key has its Secret.
type AccessKey struct {
	ID     string `json:"access_key_id"`
	Secret string `json:"secret_access_key,omitempty"`
	Name   string `json:"name"`
	// Read and Write list bucket names, or "*". Write includes reading.
	Read        []string `json:"read,omitempty"`
	Write       []string `json:"write,omitempty"`
	Consistency string   `json:"consistency"`
	// AllowAvailable lets a request select available mode. A Consistency of available implies it.
	AllowAvailable bool      `json:"allow_available"`
	Created        time.Time `json:"created"`
	// Warnings name likely mistakes in the request that created the key.
	Warnings []string `json:"warnings,omitempty"`
}

func convertAccessKey(key catalog.AccessKey) AccessKey {
	result := AccessKey{ID: key.ID, Secret: key.Secret, Name: key.Name, Consistency: "quorum", Created: key.Created}
	result.AllowAvailable = key.AllowsAvailable
	if key.Consistency == quorum.ConsistencyAvailable {
		result.Consistency, result.AllowAvailable = "available", true
	}
	for _, bucket := range slices.Sorted(maps.Keys(key.Rights)) {
		if key.Rights[bucket] == catalog.RightWrite {
			result.Write = append(result.Write, bucket)
		} else {
			result.Read = append(result.Read, bucket)
		}
	}
	return result
}

func (s *Server) createAccessKey(request *http.Request) (any, error) {
	var input AccessKey
	decoder := json.NewDecoder(request.Body)
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&input); err != nil {
		return nil, fmt.Errorf("%w: %w", catalog.ErrInvalidRequest, err)
	}
	consistency, err := quorum.ParseConsistency(input.Consistency)
	if err != nil {
		return nil, fmt.Errorf("%w: consistency: %w", catalog.ErrInvalidRequest, err)
	}
	template := catalog.AccessKey{
		Name: input.Name, Rights: map[string]catalog.Right{}, Consistency: consistency,
		AllowsAvailable: input.AllowAvailable,
	}
	for _, bucket := range input.Read {
		template.Rights[bucket] = catalog.RightRead
	}
	for _, bucket := range input.Write {
		template.Rights[bucket] = catalog.RightWrite
	}
	if len(template.Rights) == 0 {
		return nil, fmt.Errorf("%w: the key needs read or write access to at least one bucket", catalog.ErrInvalidRequest)
	}
	warnings, err := s.options.Catalog.FindAccessKeyWarnings(request.Context(), template)
	if err != nil {
		return nil, err
	}
	key, err := s.options.Catalog.CreateAccessKey(request.Context(), template)
	result := convertAccessKey(key)
	result.Warnings = warnings
	return result, err
}

func (s *Server) listAccessKeys(request *http.Request) (any, error) {
	keys, err := s.options.Catalog.ListAccessKeys(request.Context())
	results := []AccessKey{}
	for _, key := range keys {
		results = append(results, convertAccessKey(key))
	}
	return results, err
}

func (s *Server) revokeAccessKey(request *http.Request) (any, error) {
	return nil, s.options.Catalog.RevokeAccessKey(request.Context(), request.PathValue("id"))
}
