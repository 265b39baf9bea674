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
		previous = name
	}
	return len(names) <= page.Limit && slices.IsSorted(page.CommonPrefixes) &&
		slices.IsSortedFunc(page.Entries, func(a, b Entry) int { return strings.Compare(a.Key, b.Key) })
}

// checkPage treats a page as a read of every key in the range that it covers. A
// key that is neither listed nor under a listed prefix was read as absent.
func (c *checker) checkPage(listing *Operation) {
	page := listing.Page
	names := page.getNames()
	if !isPageWellFormed(listing, names) {
		c.addViolation(RuleListing, "the page is unsorted, too long or outside its range: %s", listing)
		return
	}
	for _, entry := range page.Entries {
		c.observeValue(listing, objectName{listing.Bucket, entry.Key}, entry.ETag, entry.Size)
	}
	lastName := page.After
	if len(names) > 0 {
		lastName = names[len(names)-1]
	}
	mayBeLive := map[string]bool{}
	first, _ := slices.BinarySearch(c.keys, max(listing.Key, page.After))
	for _, key := range c.keys[first:] {
		name := getListedName(listing, key)
		if !strings.HasPrefix(key, listing.Key) || page.Truncated && name > lastName {
			break
		}
		if name <= page.After || mayBeLive[name] {
			continue
		}
		r := c.registers[objectName{listing.Bucket, key}]
		if _, isListed := slices.BinarySearch(names, name); isListed {
			mayBeLive[name] = r.mayBeLive(listing)
		} else {
			r.addObservation(listing, nil)
		}
	}
	for _, prefix := range page.CommonPrefixes {
		if !mayBeLive[prefix] {
			c.addViolation(RuleListing, "no key under the common prefix %s can be live: %s", prefix, listing)
		}
	}
}
