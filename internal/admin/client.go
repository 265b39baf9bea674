package admin

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"time"
)

// clientTimeout bounds one request of a Client.
const clientTimeout = 20 * time.Second

// Client calls the admin port of one node.
type Client struct {
	address, token string
	http           http.Client
}

// NewClient returns a client for the node that listens on address.
func NewClient(address, token string) *Client {
	// The transport has no proxy, so the token goes only to the node.
	transport := &http.Transport{DisableKeepAlives: true}
	return &Client{address: address, token: token, http: http.Client{Timeout: clientTimeout, Transport: transport}}
}

// GetStatus returns the cluster as the node sees it now.
func (c *Client) GetStatus(ctx context.Context) (status *Status, err error) {
	err = c.call(ctx, http.MethodGet, "status", nil, &status)
	return status, err
}

// Vouch declares the disks of the reachable members current.
func (c *Client) Vouch(ctx context.Context) error {
	return c.call(ctx, http.MethodPost, "vouch", nil, new(any))
}

// ForceRecovery makes the node stop voting and recover.
func (c *Client) ForceRecovery(ctx context.Context) error {
	return c.call(ctx, http.MethodPost, "recover", nil, new(any))
}

// CreateAccessKey returns a new key with the name, rights and consistency of template.
func (c *Client) CreateAccessKey(ctx context.Context, template AccessKey) (key AccessKey, err error) {
	err = c.call(ctx, http.MethodPost, "keys", template, &key)
	return key, err
}

// ListAccessKeys returns all keys without their secrets.
func (c *Client) ListAccessKeys(ctx context.Context) (keys []AccessKey, err error) {
	err = c.call(ctx, http.MethodGet, "keys", nil, &keys)
	return keys, err
}

// RevokeAccessKey revokes the key with that ID.
func (c *Client) RevokeAccessKey(ctx context.Context, id string) error {
	return c.call(ctx, http.MethodDelete, "keys/"+url.PathEscape(id), nil, new(any))
}

func (c *Client) call(ctx context.Context, method, path string, input, output any) (err error) {
	var body []byte
	if input != nil {
		if body, err = json.Marshal(input); err != nil {
			return err
		}
	}
	request, err := http.NewRequestWithContext(ctx, method, "http://"+c.address+"/v1/"+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.SetBasicAuth("admin", c.token)
	response, err := c.http.Do(request)
	if err != nil {
		return fmt.Errorf("no answer from admin port %s; is the node running on this host? %w", c.address, err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		text, _ := io.ReadAll(io.LimitReader(response.Body, maxRequestSize)) // A partial text still helps.
		return fmt.Errorf("%s (HTTP %d)", bytes.TrimSpace(text), response.StatusCode)
	}
	return json.NewDecoder(response.Body).Decode(output)
}
