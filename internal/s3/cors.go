package s3

import (
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"plenum/internal/catalog"
)

var corsMethods = []string{http.MethodGet, http.MethodHead, http.MethodPut, http.MethodPost, http.MethodDelete}

func (x *exchange) getCORS() error {
	rules, err := x.catalog.GetCORS(x.ctx, &x.caller, x.bucket)
	if err != nil {
		return err
	}
	if len(rules) == 0 {
		return codeNoSuchCORS.newError("the bucket has no CORS configuration")
	}
	document := newXMLDocument("CORSConfiguration")
	addAll := func(name string, values []string) {
		for _, value := range values {
			document.addText(name, value)
		}
	}
	for _, rule := range rules {
		document.openElement("CORSRule")
		document.addOptionalText("ID", rule.ID)
		addAll("AllowedOrigin", rule.AllowedOrigins)
		addAll("AllowedMethod", rule.AllowedMethods)
		addAll("AllowedHeader", rule.AllowedHeaders)
		addAll("ExposeHeader", rule.ExposeHeaders)
		if rule.MaxAgeSeconds > 0 {
			document.addInteger("MaxAgeSeconds", int64(rule.MaxAgeSeconds))
		}
		document.closeElement("CORSRule")
	}
	x.setXML(document)
	return nil
}

func (x *exchange) putCORS() error {
	body, err := x.readBody(catalog.ActionConfigure, maxXMLBytes)
	if err != nil {
		return err
	}
	rules, err := parseCORSRules(body)
	if err != nil {
		return err
	}
	return x.catalog.SetCORS(x.ctx, &x.caller, x.bucket, rules)
}

func (x *exchange) deleteCORS() error {
	return x.setNoContent(x.catalog.SetCORS(x.ctx, &x.caller, x.bucket, nil))
}

func parseCORSRules(body []byte) (rules []catalog.CORSRule, err error) {
	var request struct {
		Rules []struct {
			ID                                                        string
			AllowedOrigin, AllowedMethod, AllowedHeader, ExposeHeader []string
			MaxAgeSeconds                                             int
		} `xml:"CORSRule"`
	}
	if err := decodeXML(body, "CORSConfiguration", &request); err != nil {
		return nil, err
	}
	if count := len(request.Rules); count == 0 || count > maxCORSRuleCount {
		return nil, codeMalformedXML.newError("the configuration has %d rules, expected 1 to %d", count, maxCORSRuleCount)
	}
	for _, element := range request.Rules {
		rule := catalog.CORSRule{
			ID: element.ID, AllowedOrigins: element.AllowedOrigin, AllowedMethods: element.AllowedMethod,
			AllowedHeaders: element.AllowedHeader, ExposeHeaders: element.ExposeHeader,
			MaxAgeSeconds: element.MaxAgeSeconds,
		}
		if err := validateCORSRule(&rule); err != nil {
			return nil, err
		}
		rules = append(rules, rule)
	}
	return rules, nil
}

func validateCORSRule(rule *catalog.CORSRule) error {
	if len(rule.AllowedOrigins) == 0 || len(rule.AllowedMethods) == 0 {
		return codeMalformedXML.newError("each CORSRule must have an AllowedOrigin and an AllowedMethod")
	}
	if age := rule.MaxAgeSeconds; age < 0 || age > math.MaxUint32 {
		return codeMalformedXML.newError("MaxAgeSeconds is %d, expected 0 to %d", age, math.MaxUint32)
	}
	for _, method := range rule.AllowedMethods {
		if !slices.Contains(corsMethods, method) {
			return codeInvalidRequest.newError("AllowedMethod is %q, expected one of %v", method, corsMethods)
		}
	}
	for _, pattern := range slices.Concat(rule.AllowedOrigins, rule.AllowedHeaders) {
		if strings.Count(pattern, "*") > 1 {
			return codeInvalidRequest.newError("the pattern %q has more than one wildcard", pattern)
		}
	}
	for _, name := range rule.ExposeHeaders {
		if err := validateHeaderField(name, ""); err != nil {
			return err
		}
	}
	return nil
}

// addCORSHeaders applies to every response but a preflight's, errors included:
// without these headers a browser reports a 404 or 503 as a network failure.
func (x *exchange) addCORSHeaders() {
	// Also without an Origin, or a cache would serve this response to a request with one.
	x.addHeader("Vary", "Origin")
	if origin := x.Headers.Get("origin"); origin != "" {
		if rule := x.findCORSRule(origin, x.Method, nil); rule != nil {
			x.addRuleHeaders(rule, origin)
		}
	}
}

func (x *exchange) answerPreflight() error {
	if x.isShare {
		return nil // addShareHeaders answers. The request that follows checks the token.
	}
	origin, method := x.Headers.Get("origin"), x.Headers.Get("access-control-request-method")
	if origin == "" || method == "" {
		return codeInvalidRequest.newError("an OPTIONS request requires the Origin and Access-Control-Request-Method headers")
	}
	headers := strings.FieldsFunc(x.Headers.Get("access-control-request-headers"), func(c rune) bool { return c == ',' || c <= ' ' })
	rule := x.findCORSRule(origin, method, headers)
	if rule == nil {
		return codeCORSForbidden.newError("no CORS rule of the bucket allows this origin, method and set of headers")
	}
	x.addRuleHeaders(rule, origin)
	x.addHeader("Vary", "Origin, Access-Control-Request-Headers, Access-Control-Request-Method")
	x.addHeader("Access-Control-Allow-Methods", strings.Join(rule.AllowedMethods, ", "))
	if len(headers) > 0 {
		x.addHeader("Access-Control-Allow-Headers", strings.Join(headers, ", "))
	}
	if rule.MaxAgeSeconds > 0 {
		x.addHeader("Access-Control-Max-Age", strconv.Itoa(rule.MaxAgeSeconds))
	}
	return nil
}

func (x *exchange) findCORSRule(origin, method string, headers []string) *catalog.CORSRule {
	rules := x.catalog.GetEffectiveCORS(x.ctx, x.bucket)
	for index := range rules {
		rule := &rules[index]
		isRefused := func(header string) bool {
			return !strings.EqualFold(header, consistencyHeader) && !matchesAnyPattern(rule.AllowedHeaders, header)
		}
		if slices.Contains(rule.AllowedMethods, method) && matchesAnyPattern(rule.AllowedOrigins, origin) && !slices.ContainsFunc(headers, isRefused) {
			return rule
		}
	}
	return nil
}

func (x *exchange) addRuleHeaders(rule *catalog.CORSRule, origin string) {
	if slices.Contains(rule.AllowedOrigins, "*") {
		x.addHeader("Access-Control-Allow-Origin", "*")
	} else {
		x.addHeader("Access-Control-Allow-Origin", origin)
		x.addHeader("Access-Control-Allow-Credentials", "true")
	}
	exposed := append(append(make([]string, 0, 16), rule.ExposeHeaders...), consistencyHeader)
	x.addHeader("Access-Control-Expose-Headers", strings.Join(exposed, ", "))
}

// matchesAnyPattern ignores case. A pattern has at most one *.
func matchesAnyPattern(patterns []string, text string) bool {
	return slices.ContainsFunc(patterns, func(pattern string) bool {
		prefix, suffix, hasWildcard := strings.Cut(pattern, "*")
		if !hasWildcard {
			return strings.EqualFold(pattern, text)
		}
		return len(text) >= len(prefix)+len(suffix) &&
			strings.EqualFold(text[:len(prefix)], prefix) && strings.EqualFold(text[len(text)-len(suffix):], suffix)
	})
}
