package admin

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"slices"

	"github.com/go-json-experiment/json"

	"plenum/internal/catalog"
	"plenum/internal/config"
	"plenum/internal/membership"
)

const codeMemberChange = "member_change"

// memberRequest names a member and its peer address.
type memberRequest struct {
	Name    string `json:"name"`
	Address string `json:"address"`
}

// AddedMember is what the configuration file of a new member needs.
type AddedMember struct {
	Index int    `json:"index"`
	ID    string `json:"id"`
	// Addresses has the peer address of each member, by name.
	Addresses map[string]string `json:"addresses"`
}

// AddMember begins the addition of a member with that peer address.
func (c *Client) AddMember(ctx context.Context, name, address string) (added AddedMember, err error) {
	err = c.call(ctx, http.MethodPost, "members", memberRequest{name, address}, &added)
	return added, err
}

// SetMemberAddress changes a member's peer address.
func (c *Client) SetMemberAddress(ctx context.Context, name, address string) error {
	return c.call(ctx, http.MethodPut, "members", memberRequest{name, address}, new(any))
}

// RemoveMember begins the removal of a member.
func (c *Client) RemoveMember(ctx context.Context, name string) error {
	return c.call(ctx, http.MethodDelete, "members/"+url.PathEscape(name), nil, new(any))
}

// KeepMember aborts the removal of a member.
func (c *Client) KeepMember(ctx context.Context, name string) error {
	return c.call(ctx, http.MethodPost, "members/"+url.PathEscape(name)+"/keep", nil, new(any))
}

// GetMemberAddresses returns the peer address of each member, by name.
func (c *Client) GetMemberAddresses(ctx context.Context) (addresses map[string]string, err error) {
	err = c.call(ctx, http.MethodGet, "members", nil, &addresses)
	return addresses, err
}

func readMemberRequest(request *http.Request) (input memberRequest, err error) {
	if err = json.UnmarshalRead(request.Body, &input, json.RejectUnknownMembers(true)); err == nil {
		err = config.CheckMember(input.Name, input.Address)
	}
	if err != nil {
		return input, fmt.Errorf("%w: %w", catalog.ErrInvalidRequest, err)
	}
	return input, nil
}

func (s *Server) addMember(request *http.Request) (reply, subject any, err error) {
	input, err := readMemberRequest(request)
	if err != nil {
		return nil, nil, err
	}
	var added AddedMember
	added.Index, added.ID, err = s.options.Changer.Add(request.Context(), input.Name, input.Address)
	added.Addresses = s.options.Changer.GetAddresses()
	return added, input, err
}

func (s *Server) setMemberAddress(request *http.Request) (reply, subject any, err error) {
	input, err := readMemberRequest(request)
	if err != nil {
		return nil, nil, err
	}
	return nil, input, s.options.Changer.SetAddress(request.Context(), input.Name, input.Address)
}

func (s *Server) getMemberAddresses(*http.Request) (any, error) {
	return s.options.Changer.GetAddresses(), nil
}

func newMemberAction(run func(ctx context.Context, name string) error) action {
	return func(request *http.Request) (_, _ any, err error) {
		return nil, request.PathValue("name"), run(request.Context(), request.PathValue("name"))
	}
}

// isPassive reports whether the node with name counts toward no majority.
func (s *Status) isPassive(name string) bool {
	return slices.ContainsFunc(s.MemberChanges, func(change membership.Change) bool { return change.Name == name && change.IsPassive })
}

func (e *evaluation) checkMemberChanges() {
	for _, change := range e.MemberChanges {
		summary := "is being added. "
		if change.IsRemoval {
			summary = "is being removed. "
		}
		e.addCondition(codeMemberChange, SeverityWarning, &NodeStatus{Name: change.Name}, summary+change.Step,
			fmt.Sprintf("The change goes on by itself. To abort it, run `%s`.", change.AbortCommand))
	}
}

// evaluateRemoved returns the verdict of a node that is no member, and so knows nothing about the others.
func evaluateRemoved(status *Status) Verdict {
	return Verdict{
		Severity: SeverityCritical, Headline: "Removed: this node is no member of the cluster", FailureTolerance: -1,
		Safety: "Unknown: ask a member.", Tolerance: "Unknown: ask a member.",
		Conditions: []Condition{{
			Code: "removed", Severity: SeverityCritical, Node: status.Node, Summary: status.Node + " has been removed, and the members refuse it.",
			Action: "Stop it. To use its host again, empty its disks and run `plenum member add`.",
		}},
	}
}
