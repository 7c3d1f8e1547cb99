package endtoend

import (
	"encoding/csv"
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/testbed/endtoend/harness"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestBoardListIsSavedAndListed(t *testing.T) {
	s := harness.NewShell(t)
	s.StartClusterUp("--sites 4 --regions 1 --max-cases 20000 --stores 3")
	s.WriteFile("north", s.Run("token issue --dir cluster --hospital north --subject lee"))
	s.WriteFile("south", s.Run("token issue --dir cluster --hospital south --subject lee"))
	const header, connection = "Label,Cancer type,Findings,Stage\n", " --cluster cluster --token-file north"

	s.WriteFile("board.csv", header+"A,LUAD,,\nB,LAUD,EGRF L858R,VII\n")
	for _, expected := range []string{"row 3, cancer_type", `did you mean "EGFR L858R"`, "row 3, stage"} {
		s.RequireFailure("query --file board.csv --query-id sunday"+connection, expected)
	}
	s.Run("get sunday-2" + connection)
	s.RequireFailure("get sunday-3"+connection, "no answer is saved")
	s.WriteFile("board.csv", header+"A,LUAD,,\nB,LUAD,EGFR L858R,IV\n")
	s.Run("query --file board.csv --query-id sunday" + connection)

	s.WriteFile("board.csv", header+"=1+1,LUAD,EGFR L858R,IV\n007,LUAD,EGFR L747_A755delinsSKG,IV\n")
	export := s.Run("query --file board.csv --therapy-level class --csv --query-id monday" + connection)
	records := require.Value(csv.NewReader(strings.NewReader(export)).ReadAll())
	if len(records) != 3 || records[1][0] != "'=1+1" || records[2][0] != "'007" || records[2][4] != "suggestion" || !strings.Contains(records[2][8], "egfr_inhibitor") {
		t.Errorf("the export is %q", records)
	}
	if repeated := s.Run("query --file board.csv --therapy-level class --csv --query-id monday" + connection); repeated != export {
		t.Errorf("the same id gives another export:\n%s", repeated)
	}
	asked := s.Run("query --cancer-type LUAD --biomarker EGFR:L747_A755delinsSKG --stage IV --consult --query-id monday-3" + connection)
	if read := s.Run("get monday-3 --all" + connection); !strings.HasPrefix(asked, read) || !strings.Contains(read, "egfr_inhibitor is suggested") {
		t.Errorf("query prints:\n%s\nget --all prints:\n%s", asked, read)
	}
	s.Run("verify --cluster cluster monday-3")
	s.RequireFailure("get monday-3:variant_class"+connection, "no answer is saved")

	s.WaitForOutput("get --recent"+connection, "monday-3")
	if list := s.Run("get --recent --cluster cluster --token-file south"); strings.Contains(list, "monday") {
		t.Errorf("another hospital's list is:\n%s", list)
	}
	s.RequireFailure("get monday-3 --all --cluster cluster --token-file south", "another hospital")

	// By default, a list is asked by regimen. Its prior therapies select no patients.
	s.WriteFile("board.csv", "Label,Cancer type,Findings,Line,Prior therapies\nA,LUAD,EGFR L747_A755delinsSKG,,erlotinib\n")
	export = s.Run("query --file board.csv --csv --query-id tuesday" + connection)
	records = require.Value(csv.NewReader(strings.NewReader(export)).ReadAll())
	if strings.Contains(records[1][1], "after erlotinib") || !strings.Contains(records[1][1], "by regimen") {
		t.Errorf("the export is %q", records)
	}
	s.Run("verify --cluster cluster tuesday-2")
	s.WaitForOutput("get --recent"+connection, "tuesday-2")

	// An answer to another profile under a derived id is no part of the consultation.
	s.Run("query --cancer-type LUAD --query-id plain" + connection)
	s.Run("query --cancer-type PAAD --endpoint alive_12m --query-id plain:alive_12m" + connection)
	if read := s.Run("get plain --all" + connection); strings.Contains(read, "plain:alive_12m") {
		t.Errorf("get --all prints:\n%s", read)
	}
}
