package history

import (
	"slices"
	"strings"
)

// getListedName returns key, or the common prefix that stands for it in a listing.
func getListedName(listing *Operation, key string) string {
	rest, delimiter := strings.TrimPrefix(key, listing.Key), listing.Page.Delimiter
	if index := strings.Index(rest, delimiter); delimiter != "" && index >= 0 {
		return listing.Key + rest[:index+len(delimiter)]
	}
	return key
}

// isPageWellFormed checks the order, the length and the range of a page.
func isPageWellFormed(listing *Operation, names []string) bool {
	page, previous := listing.Page, listing.Page.After
	for _, name := range names {
		if name <= previous || !strings.HasPrefix(name, listing.Key) || getListedName(listing, name) != name {
			return false
		}
		isPrefix := page.Delimiter != "" && strings.HasSuffix(name[len(listing.Key):], page.Delimiter)
		if isPrefix != slices.Contains(page.CommonPrefixes, name) {
			return false
		}
		previous = name
	}
	return len(names) <= page.Limit && (len(names) > 0 || !page.Truncated) && slices.IsSorted(page.CommonPrefixes) &&
		slices.IsSortedFunc(page.Entries, func(a, b Entry) int { return strings.Compare(a.Key, b.Key) })
}

// checkPage treats a page as a read of every key in the range that it covers. A
// key that is neither listed nor under a listed prefix was read as absent. If only
// one key can explain a common prefix, that key was read as live.
func (c *checker) checkPage(listing *Operation) {
	page, b := listing.Page, c.getBucket(listing.Bucket)
	names := page.getNames()
	if !isPageWellFormed(listing, names) {
		c.addViolation(RuleListing, "the page is unsorted, too long, empty but truncated, or outside its range: %s", listing)
		return
	}
	for _, entry := range page.Entries {
		if r := b.getObject(entry.Key); c.checkContentOrigin(listing, r, entry.ETag, entry.Size) {
			r.addRead(access{operation: listing, expected: expectation{test: testEquals, eTag: entry.ETag}})
		}
	}
	candidates := map[string][]*register{}
	first, _ := slices.BinarySearch(b.keys, max(listing.Key, page.After))
	for _, key := range b.keys[first:] {
		name := getListedName(listing, key)
		if !strings.HasPrefix(key, listing.Key) || page.Truncated && name > names[len(names)-1] {
			break
		}
		if name <= page.After || len(candidates[name]) > 1 {
			continue
		}
		r := b.objects[key]
		if _, isListed := slices.BinarySearch(names, name); !isListed {
			r.addRead(access{operation: listing, expected: expectAbsent})
		} else if slices.Contains(page.CommonPrefixes, name) && r.mayBeLive(listing) {
			candidates[name] = append(candidates[name], r)
		}
	}
	for _, prefix := range page.CommonPrefixes {
		switch len(candidates[prefix]) {
		case 0:
			c.addViolation(RuleListing, "no key under the common prefix %s can be live: %s", prefix, listing)
		case 1:
			candidates[prefix][0].addRead(access{operation: listing, expected: expectation{test: testExists}})
		}
	}
}
