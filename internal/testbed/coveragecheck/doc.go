// Package coveragecheck tests the coverage bound from a site's import to the answer. The tests
// are not in package coverage, because nothing under the coordinator may import patient records.
package coveragecheck
