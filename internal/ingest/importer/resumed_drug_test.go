package importer

import (
	"os"
	"path/filepath"
	"testing"

	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/site/cohort"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestResumedDrugIsFollowedFromItsOwnStart(t *testing.T) {
	const cases = `patient_id,cancer_type,stage,line,outcome,biomarkers,regimen,start_day,next_treatment_day,death_day,last_contact_day
p,PRAD,IV,3,PR,,abiraterone+leuprolide,0,90,290,290
p,PRAD,IV,3,PD,,cabazitaxel,90,230,290,290
p,PRAD,IV,3,PD,,leuprolide,230,,290,290
`
	path := filepath.Join(t.TempDir(), "cases.csv")
	require.NoError(t, os.WriteFile(path, []byte(cases), 0o600))
	courses := require.Value(Read(path, Options{Definition: definition.DefaultDefinition()})).Courses
	require.Equal(t, len(courses), 3)
	for index, expected := range []cohort.EventTime{cohort.EventByDay91, cohort.EventByDay182, cohort.EventByDay91} {
		require.Equal(t, courses[index].EventTime, expected)
		require.Equal(t, courses[index].Outcomes[noNextTreatmentIndex], cohort.OutcomeFailure)
	}
}
