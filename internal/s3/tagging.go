package s3

import (
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"plenum/internal/catalog"
)

func (x *exchange) getTags() error {
	object, err := x.catalog.GetTaggedVersion(x.ctx, &x.caller, x.getSource(nil))
	if err != nil {
		return err
	}
	x.addVersionHeader(object.VersionID)
	document := newXMLDocument("Tagging")
	document.openElement("TagSet")
	for _, tag := range object.Tags {
		document.openElement("Tag")
		document.addText("Key", tag.Name)
		document.addText("Value", tag.Value)
		document.closeElement("Tag")
	}
	document.closeElement("TagSet")
	x.setXML(document)
	return nil
}

func (x *exchange) putTags() error {
	var request struct {
		TagSet *struct{ Tag []struct{ Key, Value string } }
	}
	if err := x.readXML(catalog.ActionWrite, maxXMLBytes, "Tagging", &request); err != nil {
		return err
	}
	if request.TagSet == nil {
		return codeMalformedXML.newError("the request has no TagSet element")
	}
	var tags []catalog.Pair
	for _, tag := range request.TagSet.Tag {
		tags = append(tags, catalog.Pair{Name: tag.Key, Value: tag.Value})
	}
	if err := sortAndValidateTags(tags); err != nil {
		return err
	}
	return x.setTags(tags)
}

func (x *exchange) deleteTags() error {
	return x.setNoContent(x.setTags(nil))
}

func (x *exchange) setTags(tags []catalog.Pair) error {
	admitCopy := func(object *catalog.Object, _ bool) (catalog.Range, error) {
		return catalog.Range{}, x.admitCopy(min(object.Size, maxTileBytes))
	}
	object, err := x.catalog.SetVersionTags(x.ctx, &x.caller, x.getSource(admitCopy), tags)
	if err == nil {
		x.addVersionHeader(object.VersionID)
	}
	return err
}

// parseTagHeader decodes x-amz-tagging, which has the form of a query string.
func parseTagHeader(header string) (tags []catalog.Pair, err error) {
	fields, err := appendQuery(nil, header)
	if err != nil {
		return nil, codeInvalidArgument.newError("x-amz-tagging must be a percent-encoded query string")
	}
	for _, field := range fields {
		tags = append(tags, catalog.Pair(field))
	}
	return tags, sortAndValidateTags(tags)
}

func sortAndValidateTags(tags []catalog.Pair) error {
	if len(tags) > maxTagCount {
		return codeInvalidTag.newError("the object has %d tags, and the limit is %d", len(tags), maxTagCount)
	}
	slices.SortFunc(tags, func(a, b catalog.Pair) int { return strings.Compare(a.Name, b.Name) })
	for index, tag := range tags {
		switch {
		case tag.Name == "" || !isTagTextValid(tag.Name, maxTagKeyCharacters):
			return codeInvalidTag.newError("a tag key must have 1 to %d characters and no control character", maxTagKeyCharacters)
		case !isTagTextValid(tag.Value, maxTagValueCharacters):
			return codeInvalidTag.newError("the value of tag %q must have at most %d characters and no control character", tag.Name, maxTagValueCharacters)
		case index > 0 && tags[index-1].Name == tag.Name:
			return codeInvalidTag.newError("the tag key %q occurs twice", tag.Name)
		}
	}
	return nil
}

func isTagTextValid(text string, maxCharacters int) bool {
	return utf8.ValidString(text) && utf8.RuneCountInString(text) <= maxCharacters && !strings.ContainsFunc(text, unicode.IsControl)
}
