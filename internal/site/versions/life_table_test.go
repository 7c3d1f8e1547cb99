package versions

import (
	"testing"

	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/testbed/require"
)

// No test of this package raises the network version. Those of package site import under the newest one.
func TestImportBeforeRaiseVersionStoresNoEventTimes(t *testing.T) {
	t.Parallel()
	const export = "patient_id,cancer_type,biomarkers,stage,line,regimen," +
		`start_day,next_treatment_day,death_day,last_contact_day
a,LUAD,,IV,1,carboplatin,0,50,,400
b,LUAD,,IV,1,carboplatin,0,120,300,300
c,LUAD,,IV,1,carboplatin,0,,,400
`
	require.Equal(t, config.GetNetworkVersion(), LifeTableNetworkVersion-1)
	_, loaded := importExportWithOptions(t, definition.DefaultDefinition(), export, "", ImportOptions{})
	require.Equal(t, loaded.CourseCount(), 3)
	require.Equal(t, loaded.HasLifeTables(), false)
}
