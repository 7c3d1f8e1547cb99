package evaluation

import (
	"fmt"
	"slices"
	"strings"
)

// Report holds the result tables and the checks against the targets.
type Report struct {
	Tables []*Table
	Checks []Check
}

// Table is one study's figures.
type Table struct {
	Title  string
	Header []string
	Rows   [][]string
}

// Check compares one measured value with its target.
type Check struct {
	Name   string
	Value  float64
	Target string
	IsMet  bool
}

func (r *Report) addTable(title string, header ...string) *Table {
	table := &Table{Title: title, Header: header}
	r.Tables = append(r.Tables, table)
	return table
}

func (t *Table) addRow(cells ...string) { t.Rows = append(t.Rows, cells) }

// requireAtLeast and requireAtMost fail for NaN, which is the value of an empty sample.
func (r *Report) requireAtLeast(name string, value, limit float64) {
	r.Checks = append(r.Checks, Check{name, value, fmt.Sprintf("≥ %g", limit), value >= limit})
}

func (r *Report) requireAtMost(name string, value, limit float64) {
	r.Checks = append(r.Checks, Check{name, value, fmt.Sprintf("≤ %g", limit), value <= limit})
}

// ListMisses returns the checks that are not met.
func (r *Report) ListMisses() []Check {
	return slices.DeleteFunc(slices.Clone(r.Checks), func(check Check) bool { return check.IsMet })
}

// FormatMarkdown returns the tables and then the checks.
func (r *Report) FormatMarkdown() string {
	checks := &Table{Title: "Targets", Header: []string{"figure", "measured", "target", "result"}}
	for _, check := range r.Checks {
		result := "met"
		if !check.IsMet {
			result = "MISSED"
		}
		checks.addRow(check.Name, fmt.Sprintf("%.3g", check.Value), check.Target, result)
	}
	var text strings.Builder
	for _, table := range append(slices.Clone(r.Tables), checks) {
		fmt.Fprintf(&text, "### %s\n\n| %s |\n|%s\n", table.Title, strings.Join(table.Header, " | "), strings.Repeat("---|", len(table.Header)))
		for _, row := range table.Rows {
			fmt.Fprintf(&text, "| %s |\n", strings.Join(row, " | "))
		}
		text.WriteString("\n")
	}
	return text.String()
}
