package mcode

import (
	"cmp"
	"fmt"
)

// IncompleteError reports that the documents themselves say that resources are missing.
// A missing resource can be the decisive variant or the progression, so no chart is safe.
type IncompleteError struct {
	// Problem is a predicate, such as "has further pages".
	Problem string
}

func (e *IncompleteError) Error() string { return "the export is incomplete: it " + e.Problem }

// searchPage is what a Bundle states about the search that it belongs to.
type searchPage struct {
	selfURL, nextURL     string
	hasNext, hasPrevious bool
	// isLater is set if selfURL states a position after the first page.
	isLater           bool
	total, matchCount int
}

// countEntry counts an entry as Bundle.total does, which excludes included resources and outcomes.
func (p *searchPage) countEntry(resourceType, searchMode string) {
	if resourceType != "OperationOutcome" && (searchMode == "" || searchMode == "match") {
		p.matchCount++
	}
}

// inventory compares what the documents announce with what they hold.
type inventory struct {
	resourceCounts ResourceCounts
	// attributedCounts is the part of resourceCounts that CountFileResources has assigned to a file.
	attributedCounts ResourceCounts
	selfURLs         map[string]bool
	partialPages     []*searchPage
	lastPages        map[searchPage]bool
	// openPageCount is the number of pages with a next link, less that of the pages with a previous link that are not known to be complete.
	openPageCount int
	manifests     []*Manifest
	// pages holds every page that has a link.
	pages []*searchPage
}

func (i *inventory) addEntry(item entry) {
	i.resourceCounts[item.resourceType]++
	if item.manifest != nil {
		i.manifests = append(i.manifests, item.manifest)
	}
	if page := item.page; page != nil {
		if page.hasPrevious && i.selfURLs[page.selfURL] && i.lastPages[*page] {
			return // a copy of the last page
		}
		if page.selfURL != "" || page.hasNext {
			i.pages = append(i.pages, page)
		}
		i.lastPages[*page] = !page.hasNext
		i.selfURLs[page.selfURL] = page.selfURL != ""
		if page.hasNext {
			i.openPageCount++
		}
		if page.hasPrevious && (page.total == 0 || page.matchCount < page.total) {
			i.openPageCount--
		}
		if page.hasNext || page.matchCount < page.total {
			i.partialPages = append(i.partialPages, page)
		}
	}
}

// checkPages accepts a paged search if all its pages are present. Pages do not name their
// search, so those with one total are counted together: each last page stands for one search.
func (i *inventory) checkPages() error {
	matchCounts, searchCounts := map[int]int{}, map[int]int{} // by total
	for _, page := range i.partialPages {
		matchCounts[page.total] += page.matchCount
		if !page.hasNext {
			searchCounts[page.total]++
		}
	}
	for _, page := range i.partialPages {
		surplus := matchCounts[page.total] - searchCounts[page.total]*page.total
		switch {
		case page.hasNext && !i.selfURLs[page.nextURL] && (surplus != 0 || searchCounts[page.total] == 0):
			return &IncompleteError{"has further pages, which the next link of a Bundle names"}
		case surplus < 0:
			return &IncompleteError{fmt.Sprintf("has %d of %d results, by the total of a Bundle", matchCounts[page.total], searchCounts[page.total]*page.total)}
		}
	}
	if i.openPageCount < 0 || lacksFirstPage(i.pages) {
		return &IncompleteError{"has earlier pages, by the previous link or the self link of a Bundle"}
	}
	return nil
}

// CheckComplete returns an *IncompleteError if a Bundle or a manifest announces
// resources that were not added. files holds the result of CountFileResources for each base name of the export's files.
func (c *Collector) CheckComplete(files map[string]ResourceCounts) error {
	for _, listed := range c.inventory.manifests {
		if err := c.inventory.checkManifest(listed, files); err != nil {
			return err
		}
	}
	return cmp.Or(c.inventory.checkCounts(), c.inventory.checkFiles(files), c.inventory.checkPages())
}
