package versions

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/ingest/importer"
	fhir "tolvera.example/oncopool/internal/ingest/mcode/mcodetest"
	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/eligibility"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/method/vocabulary"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/site/cohort"
	"tolvera.example/oncopool/internal/site/disclosure"
	"tolvera.example/oncopool/internal/testbed/require"
)

// An export has plainPatientCount ordinary patients, and so few with the tested term that an import tolerates their loss.
const plainPatientCount, testedPatientCount = 400, 12

// formatCaseFile returns an export whose tested patients have cells as their cancer_type, therapy, regimen and biomarkers.
func formatCaseFile(cells string) string {
	text := "patient_id,stage,line,outcome,cancer_type,therapy,regimen,biomarkers\n"
	for index := range plainPatientCount + testedPatientCount {
		text += fmt.Sprintf("p%d,IV,1,PR,%s\n", index, map[bool]string{false: "LUAD,platinum,,", true: cells}[index < testedPatientCount])
	}
	return text
}

// formatBundle returns an export whose tested patients have the given terms, each of which can be empty.
func formatBundle(diagnosis, drug, testName string) string {
	var resources []fhir.Object
	for index := range plainPatientCount + testedPatientCount {
		if index == testedPatientCount {
			diagnosis, drug, testName = "", "", ""
		}
		id := fmt.Sprint("p", index)
		resources = append(resources, fhir.NewPatient(id))
		for position, resource := range []fhir.Object{
			fhir.NewCancer("local", cmp.Or(diagnosis, "Lung adenocarcinoma")), fhir.NewAdministration("2022-02-01", cmp.Or(drug, "carboplatin")), fhir.NewDiseaseStatus("2022-04-04", "PR"),
			fhir.NewObservation("", "2022-01-20", "", "positive").With("code", fhir.Object{"text": cmp.Or(testName, "Urine culture")}),
		} {
			resources = append(resources, resource.With("id", fmt.Sprint(id, "-", position)).With("subject", fhir.Object{"reference": "Patient/" + id}))
		}
	}
	return string(fhir.NewBundle(resources...).Encode())
}

func importExport(t *testing.T, networkDefinition *definition.Definition, export, mappingText string) (*Store, *Loaded) {
	return importExportWithOptions(t, networkDefinition, export, mappingText, ImportOptions{})
}

// optionsWithoutTexts gives an import as the preceding release made it.
var optionsWithoutTexts = ImportOptions{OnExportRead: func(export *importer.Result, _ *definition.Definition) error {
	export.DependentTerms.Readings = cohort.Readings{}
	return nil
}}

func importExportWithOptions(t *testing.T, networkDefinition *definition.Definition, export, mappingText string, options ImportOptions) (*Store, *Loaded) {
	directory := t.TempDir()
	cfg := &config.Site{Node: config.Node{DataDir: directory}, SecretFile: filepath.Join(directory, "secret")}
	options.Path = filepath.Join(directory, "cases.csv")
	options.Reader.MappingFile = filepath.Join(directory, "mapping.toml")
	if strings.HasPrefix(export, "{") {
		options.Path = filepath.Join(directory, "bundle.json")
	}
	require.NoError(t, cfg.CreateSecret())
	require.NoError(t, os.WriteFile(options.Path, []byte(export), 0o600))
	require.NoError(t, os.WriteFile(options.Reader.MappingFile, []byte("version = 1\n"+mappingText), 0o600))
	require.Value(Import(t.Context(), cfg, networkDefinition, options))
	store := require.Value(NewStore(cfg, networkDefinition))
	return store, require.Value(store.Open(require.Value(store.ReadHead())))
}

// newLungDefinition has the default therapies and therapyName, two lung cancers and cancerNode, and the aliases of aliasRow.
func newLungDefinition(therapyName, cancerNode, aliasRow string) *definition.Definition {
	therapies := eligibility.DefaultTherapies()
	if therapyName != "" {
		therapies = append(therapies, eligibility.Therapy{Name: therapyName})
	}
	tree := `{"TISSUE":{"children":{"LUNG":{"name":"Lung","children":{"LUAD":{"name":"Lung Adenocarcinoma"},"SCLC":{"name":"Small Cell Lung Cancer"}` + cancerNode + `}}}}}`
	return definition.NewDefinition(therapies, require.Value(vocabulary.LoadVocabulary(strings.NewReader(tree), strings.NewReader("symbol,aliases\n"+aliasRow))), "")
}

// describeCounts returns the patient count of each therapy in the packets of several profiles.
func describeCounts(version *disclosure.Version) (description string) {
	for _, tumor := range []profile.Profile{{CancerType: "LUNG"}, {CancerType: "LUSC"}, {CancerType: "LUNG", Biomarkers: profile.SplitBiomarkers("BRAF")}} {
		tumor.Endpoint = profile.EndpointResponse
		if packet, isReleased := version.Release(tumor); isReleased {
			description += fmt.Sprintln(tumor.Key(), packet.PatientCount, packet.Responders)
		}
	}
	return description
}

func TestRebuildHasChangedTermsExactlyIfAnImportDiffers(t *testing.T) {
	newDrug, newType, newAlias := newLungDefinition("tolveranib", "", ""), newLungDefinition("", `,"LUSC":{"name":"Lung Squamous Cell Carcinoma"}`, ""), newLungDefinition("", "", "BRAF,ZQX1")
	for name, test := range map[string]struct {
		later                          *definition.Definition
		export, mapping, expectedTerms string
	}{
		"therapy":            {newDrug, formatCaseFile("LUAD,tolveranib,,"), "", "tolveranib"},
		"regimen with dose":  {newDrug, formatCaseFile("LUAD,,tolveranib 600 mg,"), "", "tolveranib"},
		"regimen of two":     {newDrug, formatCaseFile(`LUAD,,"carboplatin, tolveranib",`), "", "platinum tolveranib"},
		"beside mapped drug": {newDrug, formatCaseFile("LUAD,,zorb/tolveranib,"), "[drugs]\nzorb = 'taxane'\n", "taxane tolveranib"},
		"own class":          {newLungDefinition("car_t", "", ""), formatCaseFile("LUAD,,CAR-T,"), "", "car_t"},
		"bare regimen":       {newDrug, formatCaseFile("LUAD,,tolveranib,"), "", ""},
		"ignored drug":       {newDrug, formatCaseFile("LUAD,,tolveranib 600 mg,"), "[drugs]\n'tolveranib 600 mg' = 'ignore'\n", ""},
		"dictionary drug":    {newLungDefinition("pemetrexed", "", ""), formatCaseFile("LUAD,,Alimta 500 mg,"), "", ""},
		"another drug":       {newDrug, formatCaseFile("LUAD,,examplinib 600 mg,"), "", ""},
		"FHIR drug":          {newDrug, formatBundle("", "tolveranib 100 mg tablet", ""), "", "tolveranib"},
		"cancer code":        {newType, formatCaseFile("LUSC,taxane,,"), "", "LUSC"},
		"ICD code":           {newType, formatCaseFile("C34.1+8070/3,taxane,,"), "", "LUSC"},
		"another code":       {newType, formatCaseFile("ZQXT,taxane,,"), "", ""},
		"FHIR diagnosis":     {newType, formatBundle("Lung squamous cell carcinoma", "", ""), "", "LUSC"},
		"mixed-case partner": {newAlias, formatCaseFile("LUAD,taxane,,EML4-Zqx1 fusion"), "", "BRAF"},
		"FHIR test":          {newAlias, formatBundle("", "", "ZQX1 mutation analysis"), "", "BRAF"},
		"another FHIR test":  {newAlias, formatBundle("", "", "ZQX12 mutation analysis"), "", ""},
	} {
		t.Run(name, func(t *testing.T) {
			store, parent := importExport(t, newLungDefinition("", "", ""), test.export, test.mapping)
			input := store.newBuildInput(&parent.Head, parent.Version, parent.Head.Rules, nil)
			input.Definition = test.later
			rebuilt := require.Value(disclosure.Rebuild(input))
			_, imported := importExport(t, test.later, test.export, test.mapping)
			terms, actual, expected := strings.Join(rebuilt.ListChangedTerms(), " "), describeCounts(rebuilt), describeCounts(imported.Version)
			if terms != test.expectedTerms || (actual == expected) != (terms == "") {
				t.Errorf("got the terms %q, expected %q; the rebuild has\n%sand the import\n%s", terms, test.expectedTerms, actual, expected)
			}
			if excess := rebuilt.ComputeImportExcess(); terms != "" && (excess < testedPatientCount || excess >= plainPatientCount/2) {
				t.Errorf("the excess is %d, expected a close bound of %d", excess, testedPatientCount)
			}
		})
	}
}

// rebuildWithoutTexts imports export without its texts, and rebuilds it under later.
func rebuildWithoutTexts(t *testing.T, export string, later *definition.Definition) *disclosure.Version {
	store, parent := importExportWithOptions(t, newLungDefinition("", "", ""), export, "", optionsWithoutTexts)
	input := store.newBuildInput(&parent.Head, parent.Version, parent.Head.Rules, nil)
	input.Definition, input.HasNoAddedTerms = later, !cohort.HasAddedTerms(store.definition, later)
	return require.Value(disclosure.Rebuild(input))
}

func TestRebuildWithoutTextsBoundsThePatientsOfAddedTerms(t *testing.T) {
	newDrug, newType := newLungDefinition("tolveranib", "", ""), newLungDefinition("", `,"LUSC":{"name":"Lung Squamous Cell Carcinoma"}`, "")
	for name, test := range map[string]struct {
		later          *definition.Definition
		export         string
		expectedExcess int32
	}{
		"therapy":                  {newDrug, formatCaseFile("LUAD,tolveranib,,"), 16},
		"regimen with dose":        {newDrug, formatCaseFile("LUAD,,tolveranib 600 mg,"), 16},
		"own class":                {newLungDefinition("car_t", "", ""), formatCaseFile("LUAD,,CAR-T,"), 16},
		"cancer code":              {newType, formatCaseFile("LUSC,taxane,,"), 16},
		"FHIR drug":                {newDrug, formatBundle("", "tolveranib 100 mg tablet", ""), evidence.UnknownBound},
		"bare regimen":             {newDrug, formatCaseFile("LUAD,,tolveranib,"), 0},
		"another drug":             {newDrug, formatCaseFile("LUAD,,examplinib 600 mg,"), 0},
		"FHIR and dictionary drug": {newLungDefinition("pemetrexed", "", ""), formatBundle("", "tolveranib 100 mg tablet", ""), 0},
	} {
		t.Run(name, func(t *testing.T) {
			require.Equal(t, rebuildWithoutTexts(t, test.export, test.later).ComputeImportExcess(), test.expectedExcess)
		})
	}
}

// Two exports leave equal courses and drop no row, but an import under the later definition counts only one of them for BRAF.
func TestFaultModelImportWithoutTextsHidesAnUnreadFinding(t *testing.T) {
	later := newLungDefinition("", "", "BRAF,ZQX1")
	var storedCourses, importedCounts []string
	for _, symbol := range []string{"Zqx1", "Zqx2"} {
		export := formatCaseFile("LUAD,taxane,,EML4-" + symbol + " fusion")
		rebuilt, description := rebuildWithoutTexts(t, export, later), ""
		require.Equal(t, rebuilt.ComputeImportExcess(), 0)
		for _, courses := range require.Value(rebuilt.ListPatients(later)) {
			description += fmt.Sprintln(courses)
		}
		_, imported := importExport(t, later, export, "")
		storedCourses, importedCounts = append(storedCourses, description), append(importedCounts, describeCounts(imported.Version))
	}
	require.Equal(t, [2]bool{storedCourses[0] == storedCourses[1], importedCounts[0] == importedCounts[1]}, [2]bool{true, false})
}
