package admin

import (
	"context"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"net/http"

	"plenum/internal/audit"
	"plenum/internal/catalog"
	"plenum/internal/membership"
)

// Token is a password for admin actions. One without a Value matches nothing.
type Token struct {
	Value string
	// IsCurrent reports whether the cluster still uses the token. It fails while too few
	// members have been heard to tell. Nil means that the token is current.
	IsCurrent func(ctx context.Context) (bool, error)
}

// findToken returns the token that is the basic authentication password, or nil.
func (s *Server) findToken(request *http.Request) *Token {
	_, password, _ := request.BasicAuth()
	for index, token := range s.options.Tokens {
		if password != "" && subtle.ConstantTimeCompare([]byte(password), []byte(token.Value)) == 1 {
			return &s.options.Tokens[index]
		}
	}
	return nil
}

func (s *Server) hasToken(request *http.Request) bool { return s.findToken(request) != nil }

var (
	errWrongToken   = errors.New("the password must be this node's cluster.admin_token")
	errRetiredToken = errors.New("this node's cluster.admin_token differs from that of the other members; " +
		"correct its configuration file and restart it")
)

// checkToken returns nil if request has a token that the cluster uses.
func (s *Server) checkToken(request *http.Request) error {
	token := s.findToken(request)
	if token == nil {
		return errWrongToken
	} else if token.IsCurrent == nil {
		return nil
	}
	isCurrent, err := token.IsCurrent(request.Context())
	if err == nil && !isCurrent {
		return errRetiredToken
	}
	return err
}

// requireToken admits and logs the requests that pass checkToken.
func (s *Server) requireToken(next http.HandlerFunc) http.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request) {
		if s.hasToken(request) {
			defer protectConnection(request)()
		}
		if err := s.checkToken(request); err != nil {
			writeError(response, err)
			return
		}
		s.options.Logger.Info("admin request", "method", request.Method, "path", request.URL.Path, "client", request.RemoteAddr)
		next(response, request)
	}
}

// action returns its reply, and its subject for the audit log.
type action func(*http.Request) (reply, subject any, err error)

func newPlainAction(run func(context.Context) error) action {
	return func(request *http.Request) (_, _ any, err error) { return nil, nil, run(request.Context()) }
}

// serveAction is serveJSON for a request that the audit log records.
func (s *Server) serveAction(operation string, run action) http.HandlerFunc {
	return serveJSON(func(request *http.Request) (any, error) {
		reply, subject, err := run(request)
		s.options.Audit.Record(audit.StreamAdmin, audit.Event{
			Operation: operation, Status: getHTTPStatus(err), KeyName: "admin token", Client: request.RemoteAddr,
			ForwardedFor: request.Header.Get("X-Forwarded-For"), Detail: subject,
		})
		return reply, err
	})
}

// serveJSON answers with the result of run as JSON, or with its error as text.
func serveJSON(run func(*http.Request) (any, error)) http.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request) {
		result, err := run(request)
		if err != nil {
			writeError(response, err)
			return
		}
		response.Header().Set("Content-Type", "application/json")
		response.Header().Set("Cache-Control", "no-store")
		_ = json.NewEncoder(response).Encode(result) // It fails only if the client has left.
	}
}

func writeError(response http.ResponseWriter, err error) {
	status := getHTTPStatus(err)
	if status == http.StatusUnauthorized {
		response.Header().Set("WWW-Authenticate", `Basic realm="plenum"`)
	}
	http.Error(response, err.Error(), status)
}

func getHTTPStatus(err error) int {
	switch {
	case err == nil:
		return http.StatusOK
	case errors.Is(err, errWrongToken), errors.Is(err, errRetiredToken):
		return http.StatusUnauthorized
	case errors.Is(err, catalog.ErrInvalidRequest):
		return http.StatusBadRequest
	case errors.Is(err, membership.ErrRefused):
		return http.StatusConflict
	case errors.Is(err, catalog.ErrNoSuchAccessKey):
		return http.StatusNotFound
	default:
		return http.StatusServiceUnavailable
	}
}
