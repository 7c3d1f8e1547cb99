package importer

import (
	"testing"

	"tolvera.example/oncopool/internal/testbed/require"
)

func TestKnownIssueDoubtfulDeathDateHasNoNote(t *testing.T) {
	for name, rows := range map[string]string{
		"unknown":   "a,LUAD,IV,1,carboplatin,PR,,2021-01-20,unknown,2021-10-15\n",
		"two dates": "a,LUAD,IV,1,carboplatin,PR,,2021-01-20,2021-09-20,2021-09-01\na,LUAD,IV,2,docetaxel,PR,,2021-06-20,2022-09-20,2021-09-01\n",
	} {
		t.Run(name, func(t *testing.T) {
			text := "patient_id,cancer_type,stage,line,regimen,outcome,biomarkers,start_date,death_date,last_contact_date\n" +
				"b,LUAD,IV,1,carboplatin,PR,,2021-01-20,2021-05-03,2021-05-01\nc,LUAD,IV,1,carboplatin,PR,,2021-01-20,,2022-05-01\n" + rows
			result := require.Value(readFiles(t, map[string]string{"a.csv": text}, "a.csv", "dates = {deaths_complete = true}"))
			require.KnownIssue(t, len(result.Notes) > 0, true, false)
		})
	}
}
