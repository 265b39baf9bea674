package history

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestExpiryModelAllowsOnlyTheDeletesOfCurrentRules(t *testing.T) {
	const day = time.Hour
	put := func(start time.Duration, eTag string) Operation {
		return Operation{
			Kind: KindPut, Start: start, End: start + 1, Bucket: "main", Key: "raw/key", Status: http.StatusOK,
			Value: Value{WriteID: uint64(start), ETag: eTag}, ResponseETag: eTag,
		}
	}
	byAge := RuleChange{Start: 1, End: 2, IsAcknowledged: true, Prefix: "raw/", Days: 1}
	removal := RuleChange{Start: day, End: day + 1, IsAcknowledged: true}
	for name, test := range map[string]struct {
		changes   []RuleChange
		writes    []Operation
		absentAt  time.Duration
		isAllowed bool
	}{
		"on time":            {[]RuleChange{byAge}, nil, 2 * day, true},
		"early":              {[]RuleChange{byAge}, nil, 2*day - time.Second, false},
		"overwritten":        {[]RuleChange{byAge}, []Operation{put(2*day+5, "new")}, 3 * day, false},
		"other prefix":       {[]RuleChange{{Prefix: "other/", Days: 1}}, nil, 9 * day, false},
		"removed rule":       {[]RuleChange{byAge, removal}, nil, 9 * day, false},
		"failed removal":     {[]RuleChange{byAge, {Start: day, End: day + 1}}, nil, 9 * day, true},
		"before the removal": {[]RuleChange{{Date: time.Unix(0, 0)}, removal}, nil, 9 * day, true},
		"after the removal":  {[]RuleChange{{Date: time.Unix(0, 0)}, removal}, []Operation{put(day+2, "new")}, 9 * day, false},
	} {
		read := Operation{
			Kind: KindHead, Start: test.absentAt, End: test.absentAt + 1, Bucket: "main", Key: "raw/key",
			Status: http.StatusNotFound, Code: CodeNoSuchKey, Label: LabelQuorum,
		}
		h := &History{Header{StartTime: time.Unix(0, 0), Bucket: "main"}, append(test.writes, put(10, "old"), read)}
		report := Check((&ExpiryModel{Changes: test.changes, DayLength: day}).AddTo(h))
		require.Equal(t, test.isAllowed, len(report.Violations) == 0, "%s: %s", name, report)
	}
}
