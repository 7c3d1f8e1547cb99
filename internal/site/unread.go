package site

import (
	"fmt"
	"runtime/debug"
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/node"
	"tolvera.example/oncopool/internal/site/disclosure"
	"tolvera.example/oncopool/internal/site/versions"
)

// maxNameCount bounds the terms that a message names.
const maxNameCount = 50

// describeUnreadFindings returns a warning about the imported terms that definition reads differently from an import, or "".
// It names only the symbols of findings, because a rare variant can identify a patient.
func describeUnreadFindings(version *disclosure.Version, definition *definition.Definition) (warning string, isChecked bool) {
	terms, err := version.ListUnreadTerms(definition)
	if err != nil {
		return fmt.Sprintf("the imported findings were not checked against the vocabulary: %v", err), false
	}
	for index, finding := range terms.Findings {
		terms.Findings[index], _, _ = strings.Cut(finding, ":")
	}
	var warnings []string
	addWarning := func(names []string, format string) {
		slices.Sort(names)
		names = slices.Compact(names)
		if len(names) > maxNameCount {
			names = append(names[:maxNameCount], fmt.Sprintf("%d more", len(names)-maxNameCount))
		}
		if len(names) > 0 {
			warnings = append(warnings, fmt.Sprintf(format, strings.Join(names, ", ")))
		}
	}
	addWarning(terms.Findings, "the imported findings of %s match no profile; name each symbol's gene under [genes] in the mapping file, and import again")
	addWarning(terms.CancerTypes, "the vocabulary lacks the imported cancer types %s, so the site counts as missing; give them current codes, and import again")
	if terms.RowCount > 0 {
		warnings = append(warnings, fmt.Sprintf("the last import left out all or part of %d rows that the current definition may read; import again", terms.RowCount))
	}
	return strings.Join(warnings, ". Also, "), true
}

// getUnreadWarning reads the version's file at its first successful call, so that a start does not wait for it.
func (c *replyCache) getUnreadWarning(definition *definition.Definition) string {
	c.unreadMutex.Lock()
	defer c.unreadMutex.Unlock()
	if !c.isUnreadChecked {
		c.unreadWarning, c.isUnreadChecked = describeUnreadFindings(c.version.Version, definition)
		debug.FreeOSMemory()
	}
	return c.unreadWarning
}

// checkChangedTerms returns why the site sends no packet of version, or nil.
func checkChangedTerms(version *disclosure.Version) error {
	if terms := version.ListChangedTerms(); terms != nil {
		return fmt.Errorf("%w: the network's definition reads %s otherwise than the last import did, so the site counts as missing; import again",
			node.ErrNeedsOperator, strings.Join(terms[:min(len(terms), maxNameCount)], ", "))
	}
	return nil
}

// getActiveVersion returns the version of loaded that serves the network's active definition.
func (s *site) getActiveVersion(loaded *versions.Loaded) *disclosure.Version {
	if loaded.Paired != nil && loaded.Paired.CanServe(s.definitions.Load().Active.HexDigest) {
		return loaded.Paired
	}
	return loaded.Version
}

// checkActiveVersion is checkChangedTerms for the version that the site serves under the active definition.
func (s *site) checkActiveVersion() error {
	if cache := s.current.Load(); cache != nil {
		return checkChangedTerms(s.getActiveVersion(cache.version))
	}
	return nil
}
