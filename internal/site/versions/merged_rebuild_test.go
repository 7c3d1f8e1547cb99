package versions

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/site/control"
	"tolvera.example/oncopool/internal/site/disclosure"
	"tolvera.example/oncopool/internal/testbed/require"
)

func formatRows(prefix string, count int, cancerType string) (text string) {
	for index := range count {
		text += fmt.Sprintf("%s%d,%s,IV,1,platinum,PD,\n", prefix, index, cancerType)
	}
	return text
}

// importMerges returns a version whose LUSC patients, without the returned ones, are one person more than those of a retired release.
// That release has both ids of three merged patients and one id of three others, which the earlier guard did not recognize.
func importMerges(t *testing.T) (store *Store, loaded *Loaded, withdrawn []uint64) {
	store, _ = importPatients(t, definition.DefaultDefinition(), "taxane,PR,")
	options := ImportOptions{Path: filepath.Join(t.TempDir(), "cases.csv"), ConfirmChanges: true, ConfirmDuplicates: true, ConfirmRekeyedIDs: true}
	options.Reader.MappingFile = filepath.Join(t.TempDir(), "mapping.toml")
	text, mapping := "patient_id,cancer_type,stage,line,therapy,outcome,biomarkers\n", "version = 1\n[patients]\n"
	importRows := func(rows string) {
		text += rows
		require.NoError(t, os.WriteFile(options.Path, []byte(text), 0o600))
		require.NoError(t, os.WriteFile(options.Reader.MappingFile, []byte(mapping), 0o600))
		require.Value(Import(t.Context(), store.cfg, definition.DefaultDefinition(), options))
	}
	importRows(formatRows("a", 10, "LUAD") + formatRows("b", 10, "GIST") + formatRows("kept", 6, "LUSC") +
		formatRows("first", 3, "LUSC") + formatRows("second", 3, "LUSC") + formatRows("lung", 3, "LUSC") + formatRows("colon", 3, "COAD"))
	importRows(formatRows("early", 4, "LUSC"))
	for index := range 3 {
		mapping += fmt.Sprintf("second%d = \"first%[1]d\"\nlung%[1]d = \"colon%[1]d\"\n", index)
		withdrawn = append(withdrawn, disclosure.GetPseudonym(store.Secret, fmt.Sprint("early", index)), disclosure.GetPseudonym(store.Secret, fmt.Sprint("late", index)))
	}
	importRows(formatRows("late", 3, "LUSC"))
	return store, require.Value(store.Open(require.Value(store.ReadHead()))), withdrawn
}

func TestRebuildAfterMergesIsRepeatedByTheGuardOfItsRelease(t *testing.T) {
	store, parent, withdrawn := importMerges(t)
	countPatients := func(loaded *Loaded) int32 {
		packet, _ := loaded.Release(profile.Profile{CancerType: "LUSC", Endpoint: profile.EndpointResponse})
		return packet.PatientCount
	}
	const earlierCount = 13
	for _, comparesPersons := range []bool{false, true} {
		input := store.newBuildInput(&parent.Head, parent.Version, parent.Head.Rules, withdrawn)
		input.WalksLinks = !comparesPersons
		name := control.VersionName{Number: parent.Number() + 1, ID: [16]byte(require.Value(disclosure.Rebuild(input)).ComputeReleasesDigest(parent.Head.GetName().ID))}
		// The earlier release logs no ComparesPersons, and drops it after a downgrade.
		repeated := require.Value(store.commitRebuild(parent, nil, Rebuild{Name: name, Rules: parent.Head.Rules, Withdrawn: withdrawn, FileFormat: disclosure.FileFormat}, nil))
		require.Equal(t, repeated.Head.RebuildLog.Rebuilds[0].ComparesPersons, comparesPersons)
		require.Equal(t, countPatients(repeated) == earlierCount, !comparesPersons)
		if next := require.Value(store.rebuildVersion(t.Context(), repeated, &control.Settings{Withdrawn: []uint64{1}}, "")); countPatients(next) == earlierCount {
			t.Errorf("ComparesPersons %t: the next rebuild has a packet that is one person from a retired release", comparesPersons)
		}
	}
}
