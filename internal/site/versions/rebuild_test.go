package versions

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/eligibility"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/method/vocabulary"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/platform/definitions"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/site/control"
	"tolvera.example/oncopool/internal/site/disclosure"
	"tolvera.example/oncopool/internal/testbed/require"
)

// importPatients returns a new site's first version, with ten plain patients and ten whose therapy, outcome and biomarkers are cells.
func importPatients(t *testing.T, definition *definition.Definition, cells string) (*Store, *Loaded) {
	t.Helper()
	directory, text := t.TempDir(), "patient_id,cancer_type,stage,line,therapy,outcome,biomarkers\n"
	for index := range 10 {
		text += fmt.Sprintf("a%d,LUAD,IV,1,platinum,PD,\nb%d,GIST,IV,1,%s\n", index, index, cells)
	}
	cfg, path := &config.Site{Node: config.Node{DataDir: directory}, SecretFile: filepath.Join(directory, "secret")}, filepath.Join(directory, "cases.csv")
	require.NoError(t, cfg.CreateSecret())
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	require.Value(Import(t.Context(), cfg, definition, ImportOptions{Path: path}))
	store := require.Value(NewStore(cfg, definition))
	return store, require.Value(store.Open(require.Value(store.ReadHead())))
}

func hasPacket(version *disclosure.Version, criterion string) bool {
	_, isReleased := version.Release(profile.Profile{Biomarkers: []profile.Biomarker{profile.SplitBiomarker(criterion)}, Endpoint: profile.EndpointResponse})
	return isReleased
}

func TestRebuildIsRepeatedByTheRulesOfItsRelease(t *testing.T) {
	store, parent := importPatients(t, definition.DefaultDefinition(), "taxane,PR,KIT:Q549_K558del")
	input := store.newBuildInput(&parent.Head, parent.Version, parent.Head.Rules, nil)
	input.IsFormat3 = true
	published := require.Value(disclosure.Rebuild(input))
	logged := Rebuild{Name: control.VersionName{Number: 2, ID: [16]byte(published.ComputeReleasesDigest(parent.Head.GetName().ID))}, Rules: parent.Head.Rules}
	repeated := require.Value(store.commitRebuild(parent, nil, logged, nil))
	next := require.Value(store.rebuildVersion(t.Context(), repeated, &control.Settings{Withdrawn: []uint64{1}}, ""))
	if isInRepeated, isInNext := hasPacket(repeated.Version, "KIT:exon11"), hasPacket(next.Version, "KIT:exon11"); isInRepeated || !isInNext {
		t.Errorf("the deletion is in exon 11: %t in the repeated rebuild and %t in the next, expected false and true", isInRepeated, isInNext)
	}
	if rebuilds := next.Head.RebuildLog.Rebuilds; len(rebuilds) != 2 || rebuilds[0].FileFormat != 0 || rebuilds[1].FileFormat != disclosure.FileFormat {
		t.Errorf("the log is %+v, expected the file formats 0 and %d", rebuilds, disclosure.FileFormat)
	}
}

func TestRebuildEqualsAnImportOrHasChangedTerms(t *testing.T) {
	loadDefinition := func(aliasRows string) *definition.Definition {
		return definition.NewDefinition(eligibility.DefaultTherapies(), require.Value(vocabulary.LoadVocabulary(nil, strings.NewReader("symbol,aliases\n"+aliasRows))), "")
	}
	for name, test := range map[string]struct{ earlierAliases, laterAliases, cells, criterion, expectedTerms string }{
		"changed alias":             {"TP53,ZQX1", "KRAS,ZQX1", "taxane,PR,ZQX1 amplification", "KRAS", "ZQX1"},
		"respelled alias":           {"TP53,ZQX-1", "KRAS,ZQX-1", "taxane,PR,zqx-1 amplification", "KRAS", "ZQX-1"},
		"row with an unread target": {"", "ZQX1,ZQX8", "alk_inhibitor,PR,ZQX1::ALK fusion", "ALK:fusion", "ZQX1"},
		"list with an unknown gene": {"", "ZQX1,ZQX8", `taxane,PR,"Not detected: KRAS, ZQX1"`, "KRAS:wildtype", "ZQX1"},
		"unused alias":              {"TP53,ZQX1", "KRAS,ZQX1", "taxane,PR,TP53 amplification", "TP53", ""},
		"unchanged alias":           {"TP53,ZQX1", "TP53,ZQX1\nZQX2,ZQX9", "taxane,PR,ZQX1 amplification", "TP53", ""},
		"deferred item":             {"", "ZQX1,ZQX8", "taxane,PR,ZQX1 amplification", "ZQX1", ""},
		"row and another gene":      {"", "ZQX2,ZQX9", "alk_inhibitor,PR,ZQX1::ALK fusion", "ALK:fusion", ""},
		"list and another gene":     {"", "ZQX2,ZQX9", `taxane,PR,"Not detected: KRAS, ZQX1"`, "KRAS:wildtype", ""},
	} {
		t.Run(name, func(t *testing.T) {
			later := loadDefinition(test.laterAliases)
			store, parent := importPatients(t, loadDefinition(test.earlierAliases), test.cells)
			input := store.newBuildInput(&parent.Head, parent.Version, parent.Head.Rules, nil)
			input.Definition = later
			rebuilt := require.Value(disclosure.Rebuild(input))
			_, imported := importPatients(t, later, test.cells)
			terms, isEqual := strings.Join(rebuilt.ListChangedTerms(), " "), hasPacket(rebuilt, test.criterion) == hasPacket(imported.Version, test.criterion)
			if terms != test.expectedTerms || isEqual != (terms == "") || !isEqual && rebuilt.ComputeImportExcess() < 10 {
				t.Errorf("got the terms %q, equal packets %t and the excess %d; expected the terms %q", terms, isEqual, rebuilt.ComputeImportExcess(), test.expectedTerms)
			}
		})
	}
}

func TestRebuildHasChangedTermsIfADroppedCourseWouldCount(t *testing.T) {
	store, parent := importPatients(t, definition.DefaultDefinition(), "alk_inhibitor,PR,ZQX1::ALK fusion")
	for _, expected := range []bool{false, true} {
		therapies := append(eligibility.DefaultTherapies(), eligibility.Therapy{Name: "sunitinib"})
		if expected {
			therapies[slices.IndexFunc(therapies, func(therapy eligibility.Therapy) bool { return therapy.Name == "alk_inhibitor" })].TargetGenes = []string{"ROS1"}
		}
		input := store.newBuildInput(&parent.Head, parent.Version, parent.Head.Rules, nil)
		input.Definition = definition.NewDefinition(therapies, vocabulary.BuiltinVocabulary(), "")
		if terms := require.Value(disclosure.Rebuild(input)).ListChangedTerms(); (terms != nil) != expected {
			t.Errorf("got the terms %v after a change of the targets: %t", terms, expected)
		}
	}
}

// After a downgrade, the release with format 3 rewrites the log without Rebuild.FileFormat.
func TestRebuildIsRepeatedAfterADowngradeDroppedItsFormat(t *testing.T) {
	newDefinition := func(therapyName string) *definition.Definition {
		return definition.NewDefinition(append(eligibility.DefaultTherapies(), eligibility.Therapy{Name: therapyName}), vocabulary.BuiltinVocabulary(), "")
	}
	store, parent := importPatients(t, newDefinition("zq-1234"), "zq-1234,PR,")
	store = require.Value(NewStore(store.cfg, newDefinition("ZQ-1234")))
	published := require.Value(store.commitRebuild(parent, nil, Rebuild{Rules: parent.Head.Rules, FileFormat: disclosure.FileFormatWithoutSections}, nil))
	repeated := require.Value(store.commitRebuild(parent, nil, Rebuild{Name: published.Head.GetName(), Rules: parent.Head.Rules}, nil))
	if actual := repeated.Head.RebuildLog.Rebuilds[0].FileFormat; actual != disclosure.FileFormatWithoutSections {
		t.Errorf("the repeated rebuild has FileFormat %d, expected %d", actual, disclosure.FileFormatWithoutSections)
	}
}

func isOversized(page RebuildLog) bool { return len(wire.Marshal(page)) > maxRebuildLogBytes }

func TestLogKeepsAnEntryAndADefinitionThatShareNoPage(t *testing.T) {
	const largeCount = 60_000
	key, encodedFiles := wire.DefinitionKey{FilesHash: [8]byte{1}}, make([]byte, maxRebuildLogBytes/2)
	for _, withdrawnCounts := range [][]int{{0, largeCount}, {largeCount, 0}, {0, largeCount, 0, largeCount, largeCount, 0}} {
		var head Head
		for index, withdrawnCount := range withdrawnCounts {
			head.addRebuild(Rebuild{Name: control.VersionName{Number: uint64(index)}, Definition: key, Withdrawn: slices.Repeat([]uint64{1 << 63}, withdrawnCount)}, encodedFiles)
			log := head.RebuildLog
			if len(log.Rebuilds) == 0 || isOversized(log) || slices.ContainsFunc(head.EarlierRebuildLogs, isOversized) {
				t.Fatalf("withdrawals of %v: the newest page is empty, or a page is oversized", withdrawnCounts[:index+1])
			}
			for _, page := range slices.Backward(head.EarlierRebuildLogs) {
				log.PrependPage(page)
			}
			if len(log.Rebuilds) != index+1 || !bytes.Equal(log.getFiles(key), encodedFiles) {
				t.Fatalf("withdrawals of %v: the log has %d entries and %d definitions", withdrawnCounts[:index+1], len(log.Rebuilds), len(log.Definitions))
			}
		}
	}
}

func TestLargestDefinitionIsLogged(t *testing.T) {
	// repeatRebuild logs a rebuild under a definition of about byteCount bytes, and repeats it without the store's copy.
	errLost := errors.New("the store has no such definition")
	repeatRebuild := func(byteCount int) error {
		noise, path := make([]byte, byteCount*3/4), filepath.Join(t.TempDir(), "aliases.csv")
		require.Value(rand.NewChaCha8([32]byte{}).Read(noise))
		require.NoError(t, os.WriteFile(path, []byte("symbol,aliases,note\nKRAS,ZQX1,"+base64.StdEncoding.EncodeToString(noise)), 0o600))
		networkDefinition := require.Value(definitions.ReadFiles(&config.Network{GeneAliasesFile: path}))
		store, parent := importPatients(t, definition.DefaultDefinition(), "taxane,PR,")
		published := require.Value(store.WithDefinition(networkDefinition).commitRebuild(parent, nil,
			Rebuild{Definition: networkDefinition.Key, Rules: parent.Head.Rules, FileFormat: disclosure.FileFormat}, networkDefinition.Encoded))
		_, err := store.RepeatRebuild(t.Context(), parent, new(published.Head.mergeRebuildLogs()), definitions.NewSet(definition.DefaultDefinition()),
			func(wire.DefinitionKey) ([]byte, error) { return nil, errLost })
		return err
	}
	require.NoError(t, repeatRebuild(wire.MaxRegisterDataBytes-12<<10))
	require.NoError(t, repeatRebuild(wire.MaxRegisterDataBytes-4<<10))
}

func TestFullLogKeepsOwnFilesAndNamesTheBackupsThatItDrops(t *testing.T) {
	head, encodedFiles := Head{Imports: []ImportRecord{{EvidenceVersion: 1}}}, []byte("own files")
	key, withdrawn := wire.DefinitionKey{ID: wire.DefinitionID{1}}, slices.Repeat([]uint64{1 << 63}, 60_000)
	for index := range wire.EarlierRebuildLogCount + 2 {
		if warnings := head.ListBackupWarnings(); warnings != nil {
			t.Fatalf("%d entries gave the warnings %q, expected none", index, warnings)
		}
		head.addRebuild(Rebuild{Name: control.VersionName{Number: uint64(index + 2)}, Definition: key, Withdrawn: withdrawn, FileFormat: disclosure.FileFormat}, encodedFiles)
	}
	if log := head.mergeRebuildLogs(); len(log.Rebuilds) != wire.EarlierRebuildLogCount+1 || len(log.Definitions) != 1 {
		t.Errorf("the log has %d entries and %d definitions, expected one entry per page and 1 definition", len(log.Rebuilds), len(log.Definitions))
	}
	if warnings := head.ListBackupWarnings(); len(warnings) != 1 || !strings.Contains(warnings[0], "below 2 does not restore") {
		t.Errorf("got the warnings %q, expected one for backups below version 2", warnings)
	}
}

// A file of format 3 has no last change. A backup with that file would list a lower version than the repeated rebuild did.
func TestRepeatedRebuildOfFormat3RecordsNoLastChange(t *testing.T) {
	store, parent := importPatients(t, definition.DefaultDefinition(), "taxane,PR,")
	rules := parent.Head.Rules
	rules.Floor = 5
	for fileFormat, expected := range map[int]uint64{0: 1, disclosure.FileFormat: 2} {
		if actual := require.Value(store.commitRebuild(parent, nil, Rebuild{Rules: rules, FileFormat: fileFormat}, nil)).GetLastChangeNumber(); actual != expected {
			t.Errorf("FileFormat %d gives the last change %d, expected %d", fileFormat, actual, expected)
		}
	}
}

func TestParentOpensAcrossPagesOfTheLog(t *testing.T) {
	store, loaded := importPatients(t, definition.DefaultDefinition(), "taxane,PR,")
	var names []control.VersionName
	for index := range byte(3) { // Each definition takes a page.
		names = append(names, loaded.Head.GetName())
		rebuild := Rebuild{Definition: wire.DefinitionKey{ID: wire.DefinitionID{1}, FilesHash: [8]byte{index + 1}}, Rules: loaded.Head.Rules, FileFormat: disclosure.FileFormat}
		loaded = require.Value(store.commitRebuild(loaded, nil, rebuild, make([]byte, maxRebuildLogBytes/2)))
	}
	for rebuildCount, name := range names {
		parent, err := store.openParent(loaded.Head, name.Number)
		require.NoError(t, err)
		if actual := len(parent.Head.mergeRebuildLogs().Rebuilds); parent.Head.GetName() != name || actual != rebuildCount {
			t.Errorf("got version %v with %d rebuilds, expected %v with %d", parent.Head.GetName(), actual, name, rebuildCount)
		}
	}
}

// commitRebuild commits and opens the result of applyRebuild.
func (v *Store) commitRebuild(previous *Loaded, reverted *disclosure.Version, rebuild Rebuild, encodedFiles []byte) (*Loaded, error) {
	staged, err := v.applyRebuild(previous, reverted, rebuild, encodedFiles)
	if err != nil {
		return nil, err
	}
	head, err := v.commitStaged(staged)
	if err != nil {
		return nil, err
	}
	return v.Open(head)
}
