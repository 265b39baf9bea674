package testcluster

import (
	"slices"
	"sync"

	"plenum/internal/replica"
)

// Message is a request or its reply. From is the caller and To the callee in
// both. A node's Apply, Confirm and Purge calls to its own store are messages
// too, with From equal to To; its other local calls are not.
type Message struct {
	From, To int
	// Method is the name of a method of replica.Replica, such as "Apply".
	Method string
	// Request is that method's argument, such as a *replica.ApplyRequest.
	Request any
	// IsReply means that the callee has run the request, with the result Reply
	// or Err.
	IsReply bool
	Reply   replica.Reply
	Err     error
}

// Filter selects messages. It may be called concurrently.
type Filter func(message *Message) bool

// Requests selects the requests of the named methods, or of all if none is named.
func Requests(methods ...string) Filter {
	return func(m *Message) bool { return !m.IsReply && matchesAny(methods, m.Method) }
}

// Replies selects the replies of the named methods, or of all if none is named.
func Replies(methods ...string) Filter {
	return func(m *Message) bool { return m.IsReply && matchesAny(methods, m.Method) }
}

func matchesAny(methods []string, method string) bool {
	return len(methods) == 0 || slices.Contains(methods, method)
}

// HasOmittedBody selects the Apply calls that protocol versions below 4 refuse.
func HasOmittedBody(m *Message) bool {
	request, isApply := m.Request.(*replica.ApplyRequest)
	return isApply && slices.ContainsFunc(request.Items, func(item replica.Item) bool { return item.IsBodyOmitted() })
}

// From narrows f to calls that one of callers made.
func (f Filter) From(callers ...int) Filter {
	return f.And(func(m *Message) bool { return slices.Contains(callers, m.From) })
}

// To narrows f to calls made to one of callees.
func (f Filter) To(callees ...int) Filter {
	return f.And(func(m *Message) bool { return slices.Contains(callees, m.To) })
}

// And narrows f to the messages that other selects too.
func (f Filter) And(other Filter) Filter {
	return func(m *Message) bool { return f(m) && other(m) }
}

type ruleAction uint8

const (
	actionObserve ruleAction = iota
	actionHold
	actionDrop
	actionRefuse
)

// Rule acts on the messages that its filter selects, from its creation until
// Release. A message meets the rules in the order of their creation.
type Rule struct {
	filter   Filter
	action   ruleAction
	released chan struct{}
	// refusal is the error of actionRefuse.
	refusal error

	mutex    sync.Mutex
	disabled bool
	messages []Message
}

// Observe records the selected messages and delivers them.
func (n *Network) Observe(filter Filter) *Rule {
	return n.addRule(&Rule{filter: filter, action: actionObserve})
}

// Hold delays the selected messages until Release.
func (n *Network) Hold(filter Filter) *Rule {
	return n.addRule(&Rule{filter: filter, action: actionHold})
}

// Drop discards the selected messages. Their callers get replica.ErrUnreachable.
func (n *Network) Drop(filter Filter) *Rule {
	return n.addRule(&Rule{filter: filter, action: actionDrop})
}

// Refuse answers the selected requests with replica.ErrOverloaded, as a full queue does.
func (n *Network) Refuse(filter Filter) *Rule {
	return n.RefuseWithError(filter, replica.ErrOverloaded)
}

// RefuseWithError answers the selected requests with err.
func (n *Network) RefuseWithError(filter Filter, err error) *Rule {
	return n.addRule(&Rule{filter: filter, action: actionRefuse, refusal: err})
}

func (n *Network) addRule(rule *Rule) *Rule {
	rule.released = make(chan struct{})
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.rules = append(n.rules, rule)
	return rule
}

// GetMessages returns the messages that r has selected so far.
func (r *Rule) GetMessages() []Message {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Clone(r.messages)
}

// Disable makes r select no further messages. Those that it holds stay held.
func (r *Rule) Disable() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.disabled = true
}

// Release disables r and delivers the messages that it holds. Call it once.
func (r *Rule) Release() {
	r.Disable()
	close(r.released)
}

func (r *Rule) selectMessage(message *Message) bool {
	r.mutex.Lock()
	disabled := r.disabled
	r.mutex.Unlock()
	if disabled || !r.filter(message) {
		return false
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.messages = append(r.messages, *message)
	return true
}

// applyRules reports whether message is to be delivered.
func (n *Network) applyRules(message *Message) bool {
	n.mutex.Lock()
	rules := n.rules
	n.mutex.Unlock()
	for _, rule := range rules {
		if !rule.selectMessage(message) || rule.action == actionObserve {
			continue
		}
		if rule.action == actionDrop {
			return false
		}
		if rule.action == actionRefuse {
			message.Err = rule.refusal
			return true
		}
		select {
		case <-rule.released:
		case <-n.closed:
			return false
		}
	}
	return true
}
