package mcode

import (
	"maps"
	"net/url"
	"path"
	"slices"
	"strconv"

	"tolvera.example/oncopool/internal/platform/lazyregexp"
)

// FHIR leaves the parameters of a page's URL to the server, and a server can spell its first page in two ways.
var (
	offsetNamePattern = lazyregexp.New(`(?i)^_*(getpages|search-?|page-?)?(offset|skip)$`)
	numberNamePattern = lazyregexp.New(`(?i)^_*(page([-_]?(number|num|no|index))?|start-?index)$`)
	cursorNamePattern = lazyregexp.New(`(?i)^_*(ct|cursor|(page|next|continuation)[-_]?token)$`)
	// numberedPathPattern matches the last segment of a path such as /search/page2. Its groups are the prefix and the number.
	numberedPathPattern = lazyregexp.New(`^(\D*)(\d{1,9})$`)
)

// isLaterPage reports whether the self link of a Bundle states a position after that of its first link, which can be empty.
func isLaterPage(selfURL, firstURL string) bool {
	self, selfErr := url.Parse(selfURL)
	first, firstErr := url.Parse(firstURL)
	if selfErr != nil || firstErr != nil {
		return false
	}
	selfQuery, firstQuery := self.Query(), first.Query()
	for name, values := range selfQuery {
		value, firstValue := values[0], firstQuery.Get(name)
		position, err := strconv.Atoi(value)
		isOffset, isNumber := offsetNamePattern.MatchString(name), numberNamePattern.MatchString(name)
		firstPosition, firstErr := strconv.Atoi(firstValue)
		// Some servers count offsets from 1.
		if firstErr != nil && (isNumber || selfQuery.Get("_count") != "1") {
			firstPosition = 1
		}
		if err == nil && (isOffset || isNumber) && position > firstPosition || cursorNamePattern.MatchString(name) && value != "" && value != "0" && value != "*" && firstValue == "" {
			return true
		}
	}
	own, initial := numberedPathPattern.FindStringSubmatch(path.Base(self.Path)), numberedPathPattern.FindStringSubmatch(path.Base(first.Path))
	return own != nil && initial != nil && own[1] == initial[1] && own[2] != initial[2]
}

// identifySearch returns pageURL without the parameters that state a position.
func identifySearch(pageURL string) string {
	parsed, err := url.Parse(pageURL)
	if err != nil {
		return pageURL
	}
	query := parsed.Query()
	maps.DeleteFunc(query, func(name string, _ []string) bool {
		return offsetNamePattern.MatchString(name) || numberNamePattern.MatchString(name) || cursorNamePattern.MatchString(name)
	})
	return parsed.Path + "?" + query.Encode()
}

// lacksFirstPage reports whether one of pages is a later page without a total, to which no page links and whose search has no first page.
func lacksFirstPage(pages []*searchPage) bool {
	isLinked, hasFirstPage := map[string]bool{}, map[string]bool{}
	for _, page := range pages {
		isLinked[page.nextURL] = true
		if !page.isLater {
			hasFirstPage[identifySearch(page.selfURL)] = true
		}
	}
	return slices.ContainsFunc(pages, func(page *searchPage) bool {
		return page.isLater && page.total == 0 && !isLinked[page.selfURL] && !hasFirstPage[identifySearch(page.selfURL)]
	})
}
