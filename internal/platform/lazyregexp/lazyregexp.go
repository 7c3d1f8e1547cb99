// Package lazyregexp compiles package-level patterns on first use. Every role runs
// the same program, and a serving site uses almost none of them. See journal/node-size.md.
package lazyregexp

import (
	"regexp"
	"sync"
)

// Regexp has the methods of regexp.Regexp that this program uses. Get provides the others.
type Regexp struct {
	pattern  string
	once     sync.Once
	compiled *regexp.Regexp
}

// declared lists the results of New.
var declared []*Regexp

// New is regexp.MustCompile for the initializer of a package-level variable, and must be called nowhere else.
func New(pattern string) *Regexp {
	r := &Regexp{pattern: pattern}
	declared = append(declared, r)
	return r
}

// CompileAll compiles every pattern, for a process whose first use of one must be fast. It panics if a pattern is invalid.
func CompileAll() {
	for _, r := range declared {
		r.Get()
	}
}

// Get returns the compiled pattern.
func (r *Regexp) Get() *regexp.Regexp {
	r.once.Do(func() { r.compiled = regexp.MustCompile(r.pattern) })
	return r.compiled
}

// String returns the pattern without compiling it.
func (r *Regexp) String() string { return r.pattern }

// MatchString calls regexp.Regexp.MatchString.
func (r *Regexp) MatchString(text string) bool {
	return r.Get().MatchString(text)
}

// FindString calls regexp.Regexp.FindString.
func (r *Regexp) FindString(text string) string {
	return r.Get().FindString(text)
}

// FindStringIndex calls regexp.Regexp.FindStringIndex.
func (r *Regexp) FindStringIndex(text string) []int {
	return r.Get().FindStringIndex(text)
}

// FindStringSubmatch calls regexp.Regexp.FindStringSubmatch.
func (r *Regexp) FindStringSubmatch(text string) []string {
	return r.Get().FindStringSubmatch(text)
}

// FindStringSubmatchIndex calls regexp.Regexp.FindStringSubmatchIndex.
func (r *Regexp) FindStringSubmatchIndex(text string) []int {
	return r.Get().FindStringSubmatchIndex(text)
}

// FindAllString calls regexp.Regexp.FindAllString.
func (r *Regexp) FindAllString(text string, maxCount int) []string {
	return r.Get().FindAllString(text, maxCount)
}

// FindAllStringIndex calls regexp.Regexp.FindAllStringIndex.
func (r *Regexp) FindAllStringIndex(text string, maxCount int) [][]int {
	return r.Get().FindAllStringIndex(text, maxCount)
}

// FindAllStringSubmatch calls regexp.Regexp.FindAllStringSubmatch.
func (r *Regexp) FindAllStringSubmatch(text string, maxCount int) [][]string {
	return r.Get().FindAllStringSubmatch(text, maxCount)
}

// FindAllStringSubmatchIndex calls regexp.Regexp.FindAllStringSubmatchIndex.
func (r *Regexp) FindAllStringSubmatchIndex(text string, maxCount int) [][]int {
	return r.Get().FindAllStringSubmatchIndex(text, maxCount)
}

// ReplaceAllString calls regexp.Regexp.ReplaceAllString.
func (r *Regexp) ReplaceAllString(text, replacement string) string {
	return r.Get().ReplaceAllString(text, replacement)
}

// ReplaceAllStringFunc calls regexp.Regexp.ReplaceAllStringFunc.
func (r *Regexp) ReplaceAllStringFunc(text string, replace func(string) string) string {
	return r.Get().ReplaceAllStringFunc(text, replace)
}

// Split calls regexp.Regexp.Split.
func (r *Regexp) Split(text string, maxCount int) []string {
	return r.Get().Split(text, maxCount)
}
