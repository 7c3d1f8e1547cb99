package mcode

import (
	"net/url"
	"path"
	"regexp"
	"strconv"
)

// FHIR leaves the parameters of a page's URL to the server, and a server can spell its first page in two ways.
var (
	offsetNamePattern = regexp.MustCompile(`(?i)^_*(getpages|search-?|page-?)?(offset|skip)$`)
	numberNamePattern = regexp.MustCompile(`(?i)^_*(page([-_]?(number|num|no|index))?|start-?index)$`)
	cursorNamePattern = regexp.MustCompile(`(?i)^_*(ct|cursor|(page|next|continuation)[-_]?token)$`)
	// numberedPathPattern matches the last segment of a path such as /search/page2. Its groups are the prefix and the number.
	numberedPathPattern = regexp.MustCompile(`^(\D*)(\d{1,9})$`)
)

// isLaterPage reports whether the self link of a Bundle states a position after that of its first link, which can be empty.
func isLaterPage(selfURL, firstURL string) bool {
	self, selfErr := url.Parse(selfURL)
	first, firstErr := url.Parse(firstURL)
	if selfErr != nil || firstErr != nil {
		return false
	}
	firstQuery := first.Query()
	for name, values := range self.Query() {
		value, firstValue := values[0], firstQuery.Get(name)
		position, err := strconv.Atoi(value)
		isOffset, isNumber := offsetNamePattern.MatchString(name), numberNamePattern.MatchString(name)
		firstPosition, firstErr := strconv.Atoi(firstValue)
		if firstErr != nil && isNumber {
			firstPosition = 1
		}
		if err == nil && (isOffset || isNumber) && position > firstPosition || cursorNamePattern.MatchString(name) && value != "" && firstValue == "" {
			return true
		}
	}
	own, initial := numberedPathPattern.FindStringSubmatch(path.Base(self.Path)), numberedPathPattern.FindStringSubmatch(path.Base(first.Path))
	return own != nil && initial != nil && own[1] == initial[1] && own[2] != initial[2]
}
