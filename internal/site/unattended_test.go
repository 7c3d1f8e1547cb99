package site

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/ingest/bulkdata/bulkdatatest"
	fhir "tolvera.example/oncopool/internal/ingest/mcode/mcodetest"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/site/archive"
	"tolvera.example/oncopool/internal/site/control"
	"tolvera.example/oncopool/internal/site/datadir"
	"tolvera.example/oncopool/internal/site/unattended"
	"tolvera.example/oncopool/internal/site/versions"
	"tolvera.example/oncopool/internal/testbed/require"
)

// formatBulkFiles returns the patients of formatCases(patientCount) as a bulk export.
func formatBulkFiles(patientCount int) []bulkdatatest.File {
	files := []bulkdatatest.File{{Type: "Patient"}, {Type: "Condition"}, {Type: "MedicationAdministration"}, {Type: "Observation"}}
	for index := range patientCount {
		patientID := getPatientID(0, index)
		files[0].Content += string(fhir.NewPatient(patientID).Encode()) + "\n"
		for position, resource := range []fhir.Object{
			fhir.NewCancer("lung", "Lung Adenocarcinoma"), fhir.NewAdministration("2020-02-01", "cisplatin"),
			fhir.NewStageGroup("2020-01-10", "IV"), fhir.NewVariant("2020-01-10", "TP53", "p.Arg100His"),
			fhir.NewDiseaseStatus("2020-04-01", []string{"Partial response", "Progressive disease"}[index%2]),
		} {
			resource = resource.With("id", fmt.Sprint(index, "-", position)).With("subject", fhir.Object{"reference": "Patient/" + patientID})
			files[min(position+1, len(files)-1)].Content += string(resource.Encode()) + "\n"
		}
	}
	return files
}

func compressText(t *testing.T, text string) string {
	var buffer bytes.Buffer
	writer := gzip.NewWriter(&buffer)
	_, err := writer.Write([]byte(text))
	require.NoError(t, errors.Join(err, writer.Close()))
	return buffer.String()
}

func requireNoPatientID(t *testing.T, root string) {
	t.Helper()
	require.NoError(t, filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		content, _ := os.ReadFile(path) // The running site renames its temporary files.
		if bytes.Contains(content, []byte(getPatientID(0, 0))) {
			t.Errorf("%s holds a patient id", path)
		}
		return nil
	}))
}

func TestUnattendedRefreshesPublishOnlyCompleteExports(t *testing.T) {
	t.Parallel()
	n, server, directory := newTestNetwork(t), bulkdatatest.NewServer(t), t.TempDir()
	formatRows := func(patientCount int) string {
		return strings.NewReplacer("therapy", "regimen", "platinum", "cisplatin").Replace(formatCases(patientCount))
	}
	n.importCases(formatRows(50))
	abandonedDirectory := filepath.Join(n.cfg.DataDir, datadir.RefreshExportDirectoryName)
	require.NoError(t, errors.Join(os.Mkdir(abandonedDirectory, 0o700), os.WriteFile(abandonedDirectory+"/output.csv", []byte(formatRows(1)), 0o600)))
	running := n.startSite()
	requireNoPatientID(t, n.cfg.DataDir)

	writeFile := func(name, content string) string {
		path := filepath.Join(directory, name)
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		return path
	}
	// Each of these prepares a source, and returns its settings.
	useFile := func(name, content string) string { return fmt.Sprintf("file = %q", writeFile(name, content)) }
	useCommand := func(output string, exitCode int) string {
		writeFile("output", output)
		return fmt.Sprintf(`command = ["sh", "-c", "cat output; exit %d"]`, exitCode)
	}
	useServer := func(files []bulkdatatest.File, faultPath string, statusCode int, body string) string {
		server.SetExport(bulkdatatest.Export{Files: files, Intercept: func(response http.ResponseWriter, request *http.Request) bool {
			if request.URL.Path == faultPath {
				http.Error(response, body, statusCode)
			}
			return request.URL.Path == faultPath
		}})
		return fmt.Sprintf("[fhir]\nexport_url = %q\ntoken_url = %q\nclient_id = %q\nkey_file = %q\nca_file = %q",
			server.Config.ExportURL, server.Config.TokenURL, server.Config.ClientID, server.Config.KeyFile, server.Config.CAFile)
	}
	var backupPaths []string
	checkRefresh := func(source string, expectedResult control.RefreshResult, expectedError string, expectedPatientCount int32) {
		t.Helper()
		settingsPath := writeFile(config.RefreshFileName, "version = 1\nbackup_dir = 'backups'\nkept_backup_count = 3\nsettle_time = '1ms'\n"+source)
		report, err := unattended.RefreshSite(t.Context(), n.cfg, settingsPath, testDefinition(), versions.ImportOptions{})
		if expectedError == "" {
			require.NoError(t, err)
			backupPaths = append(backupPaths, report.BackupFile)
		} else {
			require.ErrorContains(t, err, expectedError)
		}
		packet := n.expectPatientCount(getGroupKey(0), expectedPatientCount)
		require.Equal(t, [2]int32{slices.Max(packet.Responders), slices.Max(packet.NonResponders)}, [2]int32{expectedPatientCount / 2, expectedPatientCount / 2})
		last := n.sendCommand(control.Command{IsReadOnly: true}).Freshness.LastRefresh
		require.Equal(t, last.Result, expectedResult)
		require.Equal(t, last.Error, report.Error)
		requireNoPatientID(t, n.cfg.DataDir)
	}
	const succeeded, refused, sourceFailed = control.RefreshSucceeded, control.RefreshRefused, control.RefreshSourceFailed

	checkRefresh(useFile("cases.csv", formatRows(60)), succeeded, "", 60)
	checkRefresh(useFile("cases.csv", formatRows(58)), refused, "2 patients of the last import are absent", 60)
	checkRefresh(useFile("cases.csv", strings.TrimSuffix(formatRows(70), ":R100H\n")), refused, "no line break", 60)
	compressed := compressText(t, formatRows(70))
	checkRefresh(useFile("cases.csv.gz", compressed[:len(compressed)-8]), refused, "truncated", 60)
	checkRefresh(useFile("cases.csv.gz", compressed), succeeded, "", 70)
	checkRefresh(`file = "absent.csv"`, sourceFailed, "absent.csv", 70)
	checkRefresh(useCommand(formatRows(76), 1), sourceFailed, "exit status 1", 70)

	checkRefresh(useCommand(formatRows(80)+"new,Pulmonary tumour type Z,IV,1,cisplatin,PR,TP53:R100H\n", 0), succeeded, "", 80)
	require.Equal(t, running.readMetric("oncopool_site_review_items"), 1)
	require.Equal(t, bytes.Contains(require.Value(os.ReadFile(directory+"/mapping.toml")), []byte(`"Pulmonary tumour type Z" = ""`)), true)

	checkRefresh(useServer(formatBulkFiles(90), "", 0, ""), succeeded, "", 90)
	files := formatBulkFiles(100)
	checkRefresh(useServer(files, "/status/2", http.StatusInternalServerError, ""), sourceFailed, "HTTP status 500", 90)
	checkRefresh(useServer(files, "/files/3", http.StatusOK, formatBulkFiles(96)[3].Content), refused, "its manifest lists at least 300", 90)
	errorFile := bulkdatatest.File{Type: "OperationOutcome", Content: `{"resourceType": "OperationOutcome", "issue": [{"severity": "error"}]}` + "\n"}
	checkRefresh(useServer(append(files, errorFile), "", 0, ""), refused, "OperationOutcome", 90)
	require.Value(versions.Withdraw(t.Context(), n.cfg, []string{getPatientID(0, 0), getPatientID(0, 1)}, false))
	checkRefresh(useServer(formatBulkFiles(110), "", 0, ""), succeeded, "", 108)

	for _, name := range []string{"evidence", "last_backup", "last_refresh"} {
		age := time.Since(time.Unix(int64(running.readMetric("oncopool_site_"+name+"_timestamp_seconds")), 0))
		require.Equal(t, age.Round(time.Hour), 0)
	}
	require.Equal(t, running.readMetric("oncopool_site_last_refresh_result"), 1)
	require.Equal(t, fmt.Sprint(require.Value(filepath.Glob(directory+"/backups/*"))), fmt.Sprint(backupPaths[2:]))
	restored := *n.cfg
	restored.DataDir = t.TempDir()
	require.Equal(t, require.Value(archive.Restore(t.Context(), &restored, backupPaths[4])).EvidenceVersion, n.readRegistration().EvidenceVersion)
}
