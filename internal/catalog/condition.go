package catalog

import (
	"plenum/internal/quorum"
	"plenum/internal/record"
)

func (c Condition) isZero() bool { return !c.IfAbsent && c.IfMatch == nil }

// check returns nil if a write may replace current.
func (c Condition) check(current *record.Record) error {
	switch {
	case !current.IsLive() && c.IfMatch != nil:
		return ErrNoSuchKey
	case !current.IsLive() || c.isZero():
		return nil
	case c.IfAbsent:
		return ErrPreconditionFailed
	}
	_, object, err := DecodeObject(current)
	if err == nil && !c.IfMatch(object) {
		return ErrPreconditionFailed
	}
	return err
}

// convert returns nil if c is zero.
func (c Condition) convert() *quorum.Condition {
	if c.isZero() {
		return nil
	}
	return &quorum.Condition{Check: c.check}
}
