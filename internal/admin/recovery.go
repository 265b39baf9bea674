package admin

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/go-json-experiment/json"

	"plenum/internal/catalog"
	"plenum/internal/record"
)

// revertTimeout bounds a request that reads the damaged keys of several members, or saves damaged scans.
const revertTimeout = time.Hour

// DamagedWrite is a write of which no member has an intact copy, and whose key therefore gets errors.
type DamagedWrite struct {
	// Kind and Name are the results of catalog.DescribeRecordKey.
	Kind string `json:"kind"`
	Name string `json:"name"`
	// Time is about when it was written, and PreviousTime when the version before it was. That is zero if the key was absent.
	Time         time.Time `json:"time"`
	PreviousTime time.Time `json:"previous_time,omitzero"`
	// Blocker, unless empty, says why it cannot be reverted.
	Blocker string `json:"blocker,omitempty"`
}

type finishUpgradeRequest struct {
	// Without has the names of the members for which the upgrade does not wait.
	Without []string `json:"without"`
}

// AcceptLoss lets the members serve what is left after a majority of their disks has lost data.
func (c *Client) AcceptLoss(ctx context.Context) error {
	return c.call(ctx, http.MethodPost, "accept-loss", nil, new(any))
}

// FinishUpgrade finishes an upgrade although the members with absentNames are unreachable.
func (c *Client) FinishUpgrade(ctx context.Context, absentNames []string) error {
	return c.call(ctx, http.MethodPost, "finish-upgrade", finishUpgradeRequest{absentNames}, new(any))
}

// RevertDamagedWrites returns the damaged writes. Unless isDryRun is set, it has reverted those without a Blocker.
func (c *Client) RevertDamagedWrites(ctx context.Context, isDryRun bool) (writes []DamagedWrite, err error) {
	method, slowClient := http.MethodPost, *c
	if slowClient.http.Timeout = revertTimeout; isDryRun {
		method = http.MethodGet
	}
	err = slowClient.call(ctx, method, "revert-damaged", nil, &writes)
	return writes, err
}

func (s *Server) finishUpgrade(request *http.Request) (reply, subject any, err error) {
	var input finishUpgradeRequest
	if err := json.UnmarshalRead(request.Body, &input, json.RejectUnknownMembers(true)); err != nil {
		return nil, nil, fmt.Errorf("%w: %w", catalog.ErrInvalidRequest, err)
	}
	return nil, input, s.options.Repairer.FinishUpgrade(request.Context(), input.Without)
}

// findDamagedWrites also returns the versions of those that can be reverted.
func (s *Server) findDamagedWrites(ctx context.Context) (writes []DamagedWrite, revertible []record.KeyVersion, err error) {
	getTime := func(version record.Version) time.Time { return time.UnixMicro(int64(version.Time)).UTC() }
	found, err := s.options.Repairer.ListDamagedWrites(ctx)
	for _, write := range found {
		described := DamagedWrite{Time: getTime(write.Lost), Blocker: write.Blocker}
		if described.Kind, described.Name = catalog.DescribeRecordKey(write.Key); write.Previous.IsLive() {
			described.PreviousTime = getTime(write.Previous.GetWriteVersion())
		}
		if writes = append(writes, described); write.Blocker == "" {
			revertible = append(revertible, record.KeyVersion{Key: write.Key, Version: write.Lost})
		}
	}
	return writes, revertible, err
}

func (s *Server) listDamagedWrites(request *http.Request) (any, error) {
	writes, _, err := s.findDamagedWrites(request.Context())
	return writes, err
}

func (s *Server) revertDamagedWrites(request *http.Request) (reply, subject any, err error) {
	writes, revertible, err := s.findDamagedWrites(request.Context())
	if err == nil {
		err = s.options.Repairer.RevertDamagedWrites(request.Context(), revertible)
	}
	return writes, map[string]int{"count": len(revertible)}, err
}
