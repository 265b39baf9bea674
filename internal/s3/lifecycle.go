package s3

import (
	"crypto/rand"
	"math"
	"slices"
	"time"
	"unicode/utf8"

	"plenum/internal/catalog"
	"plenum/internal/s3/transport"
	"plenum/internal/sigv4"
)

const (
	maxLifecycleRuleCount      = 1000
	maxLifecycleBytes          = 1 << 20
	maxRuleIDCharacters        = 255
	maxNewerNoncurrentVersions = 100
	statusEnabled              = "Enabled"
	statusDisabled             = "Disabled"
)

var codeNoSuchLifecycle = errorCode{"NoSuchLifecycleConfiguration", 404}

func (x *exchange) getLifecycle() error {
	rules, err := x.catalog.GetLifecycle(x.ctx, &x.caller, x.bucket)
	if err != nil {
		return err
	}
	if len(rules) == 0 {
		return codeNoSuchLifecycle.newError("the bucket has no lifecycle configuration")
	}
	document := newXMLDocument("LifecycleConfiguration")
	for index := range rules {
		document.addLifecycleRule(&rules[index])
	}
	x.addTransitionSizeHeader()
	x.setXML(document)
	return nil
}

// addTransitionSizeHeader sends Amazon's default. No rule has a transition, but clients compare it with the value that they have sent.
func (x *exchange) addTransitionSizeHeader() {
	x.addHeader("x-amz-transition-default-minimum-object-size", "all_storage_classes_128K")
}

func (d *xmlDocument) addLifecycleRule(rule *catalog.LifecycleRule) {
	addParent := func(name string, addChildren func()) {
		d.openElement(name)
		addChildren()
		d.closeElement(name)
	}
	addParent("Rule", func() {
		d.addText("ID", rule.ID)
		if rule.HasFilter {
			addParent("Filter", func() { d.addText("Prefix", rule.Prefix) })
		} else {
			d.addText("Prefix", rule.Prefix)
		}
		if rule.IsEnabled {
			d.addText("Status", statusEnabled)
		} else {
			d.addText("Status", statusDisabled)
		}
		switch {
		case rule.Days > 0:
			addParent("Expiration", func() { d.addInteger("Days", int64(rule.Days)) })
		case !rule.Date.IsZero():
			addParent("Expiration", func() { d.addTime("Date", rule.Date) })
		case rule.ExpiresLoneMarkers:
			addParent("Expiration", func() { d.addBoolean("ExpiredObjectDeleteMarker", true) })
		}
		if rule.NoncurrentDays > 0 {
			addParent("NoncurrentVersionExpiration", func() {
				d.addInteger("NoncurrentDays", int64(rule.NoncurrentDays))
				if rule.NewerNoncurrentVersions > 0 {
					d.addInteger("NewerNoncurrentVersions", int64(rule.NewerNoncurrentVersions))
				}
			})
		}
		if rule.UploadDays > 0 {
			addParent("AbortIncompleteMultipartUpload", func() { d.addInteger("DaysAfterInitiation", int64(rule.UploadDays)) })
		}
	})
}

func (x *exchange) putLifecycle() error {
	body, err := x.readBody(catalog.ActionConfigure, maxLifecycleBytes)
	if err != nil {
		return err
	}
	rules, err := parseLifecycleRules(body)
	if err != nil {
		return err
	}
	x.addTransitionSizeHeader()
	return x.catalog.SetLifecycle(x.ctx, &x.caller, x.bucket, rules)
}

func (x *exchange) deleteLifecycle() error {
	return x.setNoContent(x.catalog.SetLifecycle(x.ctx, &x.caller, x.bucket, nil))
}

type lifecycleRuleElement struct {
	ID, Status string
	Prefix     *string
	Filter     struct {
		Prefix *string
		And    struct{ Prefix *string }
	}
	Expiration *struct {
		Days                      *int
		Date                      *time.Time
		ExpiredObjectDeleteMarker bool
	}
	NoncurrentVersionExpiration    *struct{ NoncurrentDays, NewerNoncurrentVersions int }
	AbortIncompleteMultipartUpload *struct{ DaysAfterInitiation int }
}

func parseLifecycleRules(body []byte) ([]catalog.LifecycleRule, error) {
	var request struct {
		Rules []lifecycleRuleElement `xml:"Rule"`
	}
	if err := decodeXML(body, "LifecycleConfiguration", &request); err != nil {
		return nil, err
	}
	if count := len(request.Rules); count == 0 || count > maxLifecycleRuleCount {
		return nil, codeMalformedXML.newError("the configuration has %d rules, expected 1 to %d", count, maxLifecycleRuleCount)
	}
	rules := make([]catalog.LifecycleRule, len(request.Rules))
	for index := range rules {
		rule := &rules[index]
		if err := request.Rules[index].convert(rule); err != nil {
			return nil, err
		}
		if slices.ContainsFunc(rules[:index], func(other catalog.LifecycleRule) bool { return other.ID == rule.ID }) {
			return nil, codeInvalidArgument.newError("more than one rule has the ID %q", rule.ID)
		}
	}
	return rules, nil
}

func (e *lifecycleRuleElement) convert(rule *catalog.LifecycleRule) error {
	if e.Status != statusEnabled && e.Status != statusDisabled {
		return codeMalformedXML.newError("Status is %.100q, expected %s or %s", e.Status, statusEnabled, statusDisabled)
	}
	if count := utf8.RuneCountInString(e.ID); count > maxRuleIDCharacters {
		return codeInvalidArgument.newError("a rule's ID has %d characters, and the limit is %d", count, maxRuleIDCharacters)
	}
	if rule.ID, rule.IsEnabled = e.ID, e.Status == statusEnabled; rule.ID == "" {
		rule.ID = rand.Text()
	}
	if err := e.convertFilter(rule); err != nil {
		return err
	}
	return e.convertActions(rule)
}

func (e *lifecycleRuleElement) convertFilter(rule *catalog.LifecycleRule) error {
	hasPrefix := false
	for _, prefix := range []*string{e.Prefix, e.Filter.Prefix, e.Filter.And.Prefix} {
		if prefix == nil {
			continue
		} else if hasPrefix {
			return codeMalformedXML.newError("Rule has more than one Prefix, including those in its Filter")
		}
		rule.Prefix, hasPrefix = *prefix, true
	}
	if len(rule.Prefix) > maxKeyBytes {
		return codeInvalidArgument.newError("a rule's Prefix has %d bytes, and the limit is %d", len(rule.Prefix), maxKeyBytes)
	}
	rule.HasFilter = e.Prefix == nil
	return nil
}

func (e *lifecycleRuleElement) convertActions(rule *catalog.LifecycleRule) (err error) {
	abort, noncurrent, expiration := e.AbortIncompleteMultipartUpload, e.NoncurrentVersionExpiration, e.Expiration
	if abort != nil {
		if rule.UploadDays, err = convertDays("DaysAfterInitiation", abort.DaysAfterInitiation); err != nil {
			return err
		}
	}
	if noncurrent != nil {
		if rule.NoncurrentDays, err = convertDays("NoncurrentDays", noncurrent.NoncurrentDays); err != nil {
			return err
		}
		if rule.NewerNoncurrentVersions = noncurrent.NewerNoncurrentVersions; uint(rule.NewerNoncurrentVersions) > maxNewerNoncurrentVersions {
			return codeInvalidArgument.newError("NewerNoncurrentVersions is %d, expected 1 to %d", rule.NewerNoncurrentVersions, maxNewerNoncurrentVersions)
		}
	}
	switch {
	case expiration == nil && abort == nil && noncurrent == nil:
		return codeInvalidRequest.newError("a rule must have an Expiration, a NoncurrentVersionExpiration or an AbortIncompleteMultipartUpload")
	case expiration == nil:
		return nil
	case expiration.ExpiredObjectDeleteMarker && (expiration.Days != nil || expiration.Date != nil):
		return codeMalformedXML.newError("an Expiration cannot have ExpiredObjectDeleteMarker beside Days or Date")
	case expiration.ExpiredObjectDeleteMarker:
		rule.ExpiresLoneMarkers = true
		return nil
	case expiration.Days == nil && expiration.Date == nil && noncurrent != nil:
		return nil // Tools send an Expiration with ExpiredObjectDeleteMarker set to false.
	case (expiration.Days == nil) == (expiration.Date == nil):
		return codeMalformedXML.newError("an Expiration must have either Days or Date")
	case expiration.Days != nil:
		rule.Days, err = convertDays("Days", *expiration.Days)
		return err
	}
	rule.Date = expiration.Date.UTC()
	if rule.Date.Unix() < 0 || !rule.Date.Equal(rule.Date.Truncate(24*time.Hour)) {
		return codeInvalidArgument.newError("Date is %s, expected midnight UTC in 1970 or later",
			rule.Date.Format(time.RFC3339Nano))
	}
	return nil
}

func convertDays(name string, days int) (int, error) {
	if days < 1 || days > math.MaxInt32 {
		return 0, codeInvalidArgument.newError("%s is %d, expected 1 to %d", name, days, math.MaxInt32)
	}
	return days, nil
}

func (x *exchange) addExpirationHeader(object *catalog.Object) {
	// An HTTP date has four digits for the year.
	if expiration := &object.Expiration; !expiration.Date.IsZero() && expiration.Date.Year() <= 9999 {
		x.addHeader("x-amz-expiration",
			`expiry-date="`+transport.FormatDate(expiration.Date)+`", rule-id="`+sigv4.EscapePath(expiration.RuleID)+`"`)
	}
}
