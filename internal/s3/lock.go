package s3

import (
	"slices"
	"strings"
	"time"

	"plenum/internal/catalog"
	"plenum/internal/sigv4"
)

const (
	lockModeHeader    = "x-amz-object-lock-mode"
	retainUntilHeader = "x-amz-object-lock-retain-until-date"
	legalHoldHeader   = "x-amz-object-lock-legal-hold"
	lockEnabledHeader = "x-amz-bucket-object-lock-enabled"
	retainUntilFormat = "2006-01-02T15:04:05.000Z"
	// maxRetainUntilYear is the last that retainUntilFormat and the clients can express.
	maxRetainUntilYear = 9999
)

var (
	codeInvalidRetentionPeriod = errorCode{"InvalidRetentionPeriod", 400}
	codeNoLockConfiguration    = errorCode{"ObjectLockConfigurationNotFoundError", 404}
	codeNoLock                 = errorCode{"NoSuchObjectLockConfiguration", 404}
)

func (x *exchange) asksForBypass() bool {
	return strings.EqualFold(x.Headers.Get("x-amz-bypass-governance-retention"), "true")
}

func parseRetentionMode(text string, code errorCode) (catalog.RetentionMode, error) {
	if index := slices.Index(catalog.RetentionModeNames, text); index > 0 {
		return catalog.RetentionMode(index), nil
	}
	return 0, code.newError("the retention mode is %.100q, expected GOVERNANCE or COMPLIANCE", text)
}

func parseLegalHold(text string, code errorCode) (catalog.LegalHold, error) {
	if index := slices.Index(catalog.LegalHoldNames, text); index > 0 {
		return catalog.LegalHold(index), nil
	}
	return 0, code.newError("the legal hold is %.100q, expected ON or OFF", text)
}

// parseRetention returns no retention if both mode and date are empty. code is that of a syntax error.
func (x *exchange) parseRetention(mode, date string, code errorCode) (retention catalog.Retention, err error) {
	if mode == "" && date == "" {
		return retention, nil
	} else if retention.Mode, err = parseRetentionMode(mode, code); err != nil {
		return retention, err
	}
	until, err := time.Parse(time.RFC3339, date)
	retention.Until = until.Add(time.Millisecond - 1).Truncate(time.Millisecond).UTC()
	if err != nil || retention.Until.Year() > maxRetainUntilYear {
		return retention, code.newError("the retain-until date is %.100q, expected a time such as 2030-01-01T00:00:00Z", date)
	}
	// The client's own time gives each attempt of a request the same answer.
	signedAt, _ := time.Parse(sigv4.TimeFormat, x.Headers.Get("x-amz-date")) // Without that header, it is zero.
	if !retention.Until.After(signedAt) {
		return retention, codeInvalidArgument.newError("the retain-until date is %s, expected one in the future", date)
	}
	return retention, nil
}

// parseLockHeaders returns the lock that the request gives its new object.
func (x *exchange) parseLockHeaders() (lock catalog.Lock, err error) {
	lock.Retention, err = x.parseRetention(x.Headers.Get(lockModeHeader), x.Headers.Get(retainUntilHeader), codeInvalidArgument)
	if hold := x.Headers.Get(legalHoldHeader); hold != "" && err == nil {
		lock.LegalHold, err = parseLegalHold(hold, codeInvalidArgument)
	}
	return lock, err
}

func (x *exchange) addLockHeaders(lock *catalog.Lock) {
	if x.isShare || x.caller.AccessKeyID == "" {
		return
	}
	if lock.Mode != catalog.RetentionNone {
		x.addHeader(lockModeHeader, lock.Mode.String())
		x.addHeader(retainUntilHeader, lock.Until.Format(retainUntilFormat))
	}
	if lock.LegalHold != catalog.LegalHoldNeverSet {
		x.addHeader(legalHoldHeader, lock.LegalHold.String())
	}
}

func (x *exchange) getLockConfiguration() error {
	configuration, err := x.catalog.GetLockConfiguration(x.ctx, &x.caller, x.bucket)
	if err != nil {
		return err
	} else if !configuration.IsEnabled {
		return codeNoLockConfiguration.newError("the bucket has no Object Lock configuration")
	}
	document := newXMLDocument("ObjectLockConfiguration")
	document.addText("ObjectLockEnabled", statusEnabled)
	if configuration.DefaultMode != catalog.RetentionNone {
		document.openElement("Rule")
		document.openElement("DefaultRetention")
		document.addText("Mode", configuration.DefaultMode.String())
		if configuration.Days > 0 {
			document.addInteger("Days", int64(configuration.Days))
		} else {
			document.addInteger("Years", int64(configuration.Years))
		}
		document.closeElement("DefaultRetention")
		document.closeElement("Rule")
	}
	x.setXML(document)
	return nil
}

func (x *exchange) putLockConfiguration() (err error) {
	var request struct {
		ObjectLockEnabled string
		Rule              *struct {
			DefaultRetention struct {
				Mode        string
				Days, Years *int
			}
		}
	}
	if err := x.readXML(catalog.ActionConfigure, maxXMLBytes, "ObjectLockConfiguration", &request); err != nil {
		return err
	} else if request.ObjectLockEnabled != statusEnabled {
		return codeMalformedXML.newError("ObjectLockEnabled is %.100q, expected %s", request.ObjectLockEnabled, statusEnabled)
	}
	var configuration catalog.LockConfiguration
	if request.Rule != nil {
		rule := &request.Rule.DefaultRetention
		switch configuration.DefaultMode, err = parseRetentionMode(rule.Mode, codeMalformedXML); {
		case err != nil:
			return err
		case (rule.Days == nil) == (rule.Years == nil):
			return codeMalformedXML.newError("DefaultRetention must have either Days or Years")
		case rule.Days != nil && *rule.Days > 0 && *rule.Days <= catalog.MaxRetentionDays:
			configuration.Days = uint16(*rule.Days)
		case rule.Years != nil && *rule.Years > 0 && *rule.Years <= catalog.MaxRetentionYears:
			configuration.Years = uint16(*rule.Years)
		default:
			return codeInvalidRetentionPeriod.newError("a default retention must be 1 to %d days, or 1 to %d years", catalog.MaxRetentionDays, catalog.MaxRetentionYears)
		}
	}
	return x.catalog.SetLockConfiguration(x.ctx, &x.caller, x.bucket, configuration)
}

func (x *exchange) getRetention() error {
	object, err := x.catalog.GetLockedVersion(x.ctx, &x.caller, x.getSource(nil))
	if err != nil {
		return err
	} else if object.Lock.Mode == catalog.RetentionNone {
		return codeNoLock.newError("the version has no retention")
	}
	document := newXMLDocument("Retention")
	document.addText("Mode", object.Lock.Mode.String())
	document.addText("RetainUntilDate", object.Lock.Until.Format(retainUntilFormat))
	x.addVersionHeader(object.VersionID)
	x.setXML(document)
	return nil
}

func (x *exchange) putRetention() error {
	var request struct{ Mode, RetainUntilDate string }
	if err := x.readXML(catalog.ActionLock, maxXMLBytes, "Retention", &request); err != nil {
		return err
	}
	retention, err := x.parseRetention(request.Mode, request.RetainUntilDate, codeMalformedXML)
	if err != nil {
		return err
	}
	object, err := x.catalog.SetRetention(x.ctx, &x.caller, x.getSource(nil), retention, x.asksForBypass())
	if err == nil {
		x.addVersionHeader(object.VersionID)
	}
	return err
}

func (x *exchange) getLegalHold() error {
	object, err := x.catalog.GetLockedVersion(x.ctx, &x.caller, x.getSource(nil))
	if err != nil {
		return err
	} else if object.Lock.LegalHold == catalog.LegalHoldNeverSet {
		return codeNoLock.newError("the version has never had a legal hold")
	}
	document := newXMLDocument("LegalHold")
	document.addText("Status", object.Lock.LegalHold.String())
	x.addVersionHeader(object.VersionID)
	x.setXML(document)
	return nil
}

func (x *exchange) putLegalHold() error {
	var request struct{ Status string }
	if err := x.readXML(catalog.ActionLock, maxXMLBytes, "LegalHold", &request); err != nil {
		return err
	}
	hold, err := parseLegalHold(request.Status, codeMalformedXML)
	if err != nil {
		return err
	}
	object, err := x.catalog.SetLegalHold(x.ctx, &x.caller, x.getSource(nil), hold)
	if err == nil {
		x.addVersionHeader(object.VersionID)
	}
	return err
}
