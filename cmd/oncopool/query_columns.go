package main

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"tolvera.example/oncopool/internal/platform/lazyregexp"

	"tolvera.example/oncopool/internal/coordinator/boardlist"
)

// plainHeadingPattern matches a heading that is one argument between double quotes, in a POSIX shell and on Windows.
var plainHeadingPattern = lazyregexp.New(`^\pL[\pL\pN ()+/.,:_-]*$`)

// maxPlainHeadingLength is in characters. As a repetition count, it would make the pattern take 2 MB in every process.
const maxPlainHeadingLength = 64

// assignRoles applies the values of --column, which have the form HEADING=ROLE or NUMBER=ROLE.
// If a column with an unknown role remains, the error has the missing flags with their proposed roles.
func assignRoles(columns []boardlist.Column, declarations []string) error {
	for _, declaration := range declarations {
		separatorIndex := strings.LastIndexByte(declaration, '=')
		role := boardlist.Role(strings.ReplaceAll(strings.ToLower(declaration[separatorIndex+1:]), "-", "_"))
		if separatorIndex < 1 || !slices.Contains(boardlist.Roles, role) {
			return fmt.Errorf("--column %q: expected HEADING=ROLE, with one of the roles %v", declaration, boardlist.Roles)
		}
		// A flag can name a column that is empty in this list, and is therefore not in columns.
		for _, index := range findColumns(columns, declaration[:separatorIndex]) {
			columns[index].Role, columns[index].IsKnown = role, true
		}
	}
	var descriptions, flags []string
	for _, column := range columns {
		if column.IsKnown {
			continue
		}
		key := strings.Join(strings.Fields(column.Heading), " ")
		if !plainHeadingPattern.MatchString(key) || len([]rune(key)) > maxPlainHeadingLength || len(findColumns(columns, key)) > 1 {
			key = strconv.Itoa(column.Index + 1)
		}
		name := fmt.Sprintf("column %d, %.64q", column.Index+1, column.Heading)
		if column.SecondHeading != "" {
			name += fmt.Sprintf(" with %.64q", column.SecondHeading)
		}
		description := fmt.Sprintf("%s, such as %.64q", name, column.Examples[0])
		if len(column.Choices) > 1 {
			description += fmt.Sprintf("; its cells fit the roles %v", column.Choices)
		}
		descriptions = append(descriptions, description)
		flags = append(flags, `--column "`+key+"="+string(cmp.Or(column.Role, "ROLE"))+`"`)
	}
	if len(flags) == 0 {
		return nil
	}
	return fmt.Errorf("nothing was asked, because these columns need a role:\n  %s\nThe roles are %v. Check each flag, replace any ROLE, and add the flags:\n  %s",
		strings.Join(descriptions, "\n  "), boardlist.Roles, strings.Join(flags, " "))
}

// findColumns returns the indexes in columns of those that key names.
func findColumns(columns []boardlist.Column, key string) (indexes []int) {
	number, err := strconv.Atoi(key)
	for index, column := range columns {
		if number == column.Index+1 || err != nil && slices.EqualFunc(strings.Fields(key), strings.Fields(column.Heading), strings.EqualFold) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}
