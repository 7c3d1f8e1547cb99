package main

import (
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"tolvera.example/oncopool/internal/coordinator/boardlist/table"
	"tolvera.example/oncopool/internal/coordinator/boardlist/xlsx"
	"tolvera.example/oncopool/internal/identity/authority"
)

// The headings of a list of sites, in lower case and with spaces between words.
var (
	siteNameHeadings = []string{"name", "site", "site name"}
	regionHeadings   = []string{"region", "region name"}
)

func newNetworkAddSitesCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "add-sites FILE TOKEN_DIRECTORY --dir DIR", Short: "Admit the sites of a CSV file, and write each one's enrolment token", Args: cobra.ExactArgs(2),
		Long: "FILE has the columns name and region; others are ignored. Each new site gets TOKEN_DIRECTORY/NAME.token.\n" +
			"If a row is invalid, no site is added. Run it again with a longer list: a site that is enrolled or holds a valid\n" +
			"token is left as it is, and one whose token expired unused gets a new one. It removes no site.",
	}
	lifetime := addTokenLifetimeFlag(command)
	return setAuthorityAction(command, func(directory *authority.Directory, arguments []string) error {
		var added authority.AddedSites
		sites, err := readSiteList(arguments[0])
		if err == nil {
			added, err = directory.AddSites(sites, arguments[1], *lifetime)
		}
		if err != nil {
			return fmt.Errorf("no site of %s was added:\n%w", arguments[0], err)
		}
		for _, name := range added.Revoked {
			command.PrintErrf("%s is revoked, and stays so. To admit it again, run `oncopool network invite %[1]s`.\n", name)
		}
		fmt.Fprintf(command.OutOrStdout(), "Sites added: %d. Expired tokens replaced: %d. Sites unchanged: %d.\n",
			len(added.New), len(added.Expired), len(added.Unchanged)+len(added.Revoked))
		if len(added.New)+len(added.Expired) > 0 {
			fmt.Fprintf(command.OutOrStdout(), "Send each new token in %s to its hospital over a private channel, for `oncopool site join`.\n", arguments[1])
		}
		return nil
	})
}

func readSiteList(path string) ([]authority.ListedSite, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	content, err := io.ReadAll(io.LimitReader(file, table.MaxFileSize+1))
	switch {
	case err != nil:
		return nil, err
	case len(content) > table.MaxFileSize:
		return nil, table.ErrTooLarge
	case xlsx.IsWorkbook(content):
		return nil, errors.New("the file is a workbook; save its sheet as CSV")
	}
	text, err := table.DecodeText(content)
	if err != nil {
		return nil, err
	}
	for _, separator := range []byte(",;\t|") {
		rows := table.SplitText(text, separator, math.MaxInt).Rows
		if headerIndex := slices.IndexFunc(rows, isSiteListHeader); headerIndex >= 0 {
			return parseSiteRows(rows[headerIndex], rows[headerIndex+1:])
		}
	}
	return nil, errors.New("no row has the headings name and region, separated by a comma, a semicolon or a tab")
}

// findHeadingColumns returns the columns in which row has one of headings.
func findHeadingColumns(row table.Row, headings []string) (columns []int) {
	for _, cell := range row.Cells {
		words := strings.FieldsFunc(strings.ToLower(cell.Text), func(character rune) bool { return strings.ContainsRune(" _-\u00a0\n", character) })
		if slices.Contains(headings, strings.Join(words, " ")) {
			columns = append(columns, cell.Column)
		}
	}
	return columns
}

func isSiteListHeader(row table.Row) bool {
	return len(findHeadingColumns(row, siteNameHeadings)) > 0 && len(findHeadingColumns(row, regionHeadings)) > 0
}

func parseSiteRows(header table.Row, rows []table.Row) (sites []authority.ListedSite, err error) {
	nameColumns, regionColumns := findHeadingColumns(header, siteNameHeadings), findHeadingColumns(header, regionHeadings)
	for _, columns := range [][]int{nameColumns, regionColumns} {
		if len(columns) > 1 {
			return nil, fmt.Errorf("row %d: the headings %q and %q mean the same; rename the one that is to be ignored",
				header.Number, header.FindCell(columns[0]).Text, header.FindCell(columns[1]).Text)
		}
	}
	for _, row := range rows {
		switch {
		case row.IsMalformed:
			return nil, fmt.Errorf("row %d has a misplaced or unclosed double quote", row.Number)
		case row.Cells[len(row.Cells)-1].Column >= header.FieldCount:
			return nil, fmt.Errorf("row %d has more fields than the %d of the header; quote a field that holds the separator", row.Number, header.FieldCount)
		case !isSiteListHeader(row): // Two concatenated lists repeat the header.
			sites = append(sites, authority.ListedSite{RowNumber: row.Number, Name: row.FindCell(nameColumns[0]).Text, Region: row.FindCell(regionColumns[0]).Text})
		}
	}
	if len(sites) == 0 {
		return nil, fmt.Errorf("no site follows the header in row %d", header.Number)
	}
	return sites, nil
}
