package endtoend

import (
	"encoding/csv"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/testbed/endtoend/harness"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestTherapyCSVHasTheFiguresOfTheSavedAnswers(t *testing.T) {
	s := harness.NewShell(t)
	s.StartClusterUp("--sites 4 --regions 1 --max-cases 20000 --stores 3")
	// readColumns returns the cells of the named columns of each row, joined by "|".
	readColumns := func(commandLine, columns string) (rows []string) {
		text := strings.TrimPrefix(s.Run(commandLine+" --cluster cluster --therapy-csv"), "\ufeff")
		records := require.Value(csv.NewReader(strings.NewReader(text)).ReadAll())
		for _, record := range records[1:] {
			var cells []string
			for _, column := range strings.Fields(columns) {
				cells = append(cells, record[slices.Index(records[0], column)])
			}
			rows = append(rows, strings.Join(cells, "|"))
		}
		return rows
	}

	const columns = "query_id therapy suggested rate lower upper patient_count site_count unranked_reason"
	actual := readColumns("query --cancer-type LUAD --query-id 007", columns)
	var answer client.Answer
	require.NoError(t, json.Unmarshal([]byte(s.Run("get 007 --json --cluster cluster")), &answer))
	var expected []string
	for _, row := range slices.Concat(answer.Ranking, answer.Unranked) {
		suggested := map[bool]string{true: "yes", false: "no"}[slices.Contains(answer.LeadingSet, row.Therapy)]
		expected = append(expected, fmt.Sprintf("'007|%s|%s|%g|%g|%g|%d|%d|%s", row.Therapy, suggested, row.ResponseRate, row.Lower, row.Upper, row.PatientCount, row.SiteCount, row.Reason))
	}
	require.Equal(t, len(expected) > 1, true)
	require.Equal(t, fmt.Sprint(actual), fmt.Sprint(expected))
	require.Equal(t, fmt.Sprint(readColumns("get 007", columns)), fmt.Sprint(expected))

	s.WriteFile("board.csv", "Label,Cancer type,Findings,Stage\n=1+1,LUAD,EGFR L747_A755delinsSKG,IV\n")
	const listCommand = "query --file board.csv --therapy-level class --query-id monday"
	require.Equal(t, readColumns(listCommand, "label status therapy suggested")[0], "'=1+1|suggestion|egfr_inhibitor|yes")
	require.Equal(t, fmt.Sprint(readColumns("get monday-2 --all", columns)), fmt.Sprint(readColumns(listCommand, columns)))
}
