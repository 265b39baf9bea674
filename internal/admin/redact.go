package admin

import (
	"regexp"
	"slices"
	"strings"
)

// privateName matches a key or a bucket's name, as the errors of all releases write them.
var privateName = regexp.MustCompile(`"(?:[^"\\]|\\.)*"|(\bbucket )[a-z0-9.-]+`)

// redactNames returns a copy of s for callers without the admin token.
func (s *Status) redactNames() *Status {
	var replacements []string
	redactText := func(text *string) {
		if redacted := privateName.ReplaceAllString(*text, "${1}[needs the admin token]"); redacted != *text {
			replacements, *text = append(replacements, *text, redacted), redacted
		}
	}
	result := *s
	result.Nodes, result.Conditions = slices.Clone(s.Nodes), slices.Clone(s.Conditions)
	for index := range result.Nodes {
		node := &result.Nodes[index]
		report := &node.Repair
		for _, text := range []*string{&node.Reason, &report.Blocker, &report.CollectionBlocker} {
			redactText(text)
		}
		report.Stalls = slices.Clone(report.Stalls)
		for index := range report.Stalls {
			redactText(&report.Stalls[index].Cause)
		}
	}
	result.Backups = slices.Clone(s.Backups)
	for index := range result.Backups {
		if result.Backups[index].Failure != "" { // It may name the target.
			result.Backups[index].Failure = "[needs the admin token]"
		}
	}
	// The conditions quote those texts.
	replacer := strings.NewReplacer(replacements...)
	for index := range result.Conditions {
		condition := &result.Conditions[index]
		condition.Summary, condition.Action = replacer.Replace(condition.Summary), replacer.Replace(condition.Action)
	}
	return &result
}
