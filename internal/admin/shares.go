package admin

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/go-json-experiment/json"

	"plenum/internal/catalog"
	"plenum/internal/s3"
)

// ShareRequest describes a new share. Prefix is empty or ends with a slash.
type ShareRequest struct {
	Name    string    `json:"name"`
	Bucket  string    `json:"bucket"`
	Prefix  string    `json:"prefix"`
	Expires time.Time `json:"expires"`
}

// Share is a new share. Only the reply that creates it has its Path, which contains the token.
type Share struct {
	ShareRequest
	ID   string `json:"access_key_id"`
	Path string `json:"path,omitempty"`
}

// CreateShare returns a new share.
func (c *Client) CreateShare(ctx context.Context, request ShareRequest) (share Share, err error) {
	err = c.call(ctx, http.MethodPost, "shares", request, &share)
	return share, err
}

func (s *Server) createShare(request *http.Request) (reply, subject any, err error) {
	var share Share
	if err := json.UnmarshalRead(request.Body, &share.ShareRequest, json.RejectUnknownMembers(true)); err != nil {
		return nil, nil, fmt.Errorf("%w: %w", catalog.ErrInvalidRequest, err)
	}
	if err := s.options.Catalog.CheckBucketExists(request.Context(), share.Bucket); err != nil {
		return nil, nil, err
	}
	// The token may have been retired while the body was arriving, or before that read reached a majority.
	if err := s.checkToken(request); err != nil {
		return nil, nil, err
	}
	key, token, err := s.options.Catalog.CreateShare(request.Context(), share.Name, catalog.Share{Bucket: share.Bucket, Prefix: share.Prefix}, share.Expires)
	share.ID = key.ID
	logged := share
	share.Path = s3.SharePathPrefix + token + "/"
	return share, logged, err
}
