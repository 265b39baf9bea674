package admin

import (
	"context"
	"fmt"
	"net/http"

	"github.com/go-json-experiment/json"

	"plenum/internal/catalog"
)

type followerRequest struct {
	Name string `json:"name"`
}

// CreateFollower returns a new credential for a backup follower.
func (c *Client) CreateFollower(ctx context.Context, name string) (key AccessKey, err error) {
	err = c.call(ctx, http.MethodPost, "followers", followerRequest{name}, &key)
	return key, err
}

func (s *Server) createFollower(request *http.Request) (reply, subject any, err error) {
	var input followerRequest
	if err := json.UnmarshalRead(request.Body, &input, json.RejectUnknownMembers(true)); err != nil {
		return nil, nil, fmt.Errorf("%w: %w", catalog.ErrInvalidRequest, err)
	}
	// The token may have been retired while the body was arriving.
	if err := s.checkToken(request); err != nil {
		return nil, nil, err
	}
	key, err := s.options.Catalog.CreateFollower(request.Context(), input.Name)
	result := ConvertAccessKey(key)
	logged := result
	logged.Secret = ""
	return result, logged, err
}
