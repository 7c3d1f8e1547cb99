package main

import (
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
)

func addProbeAnswer(in *checkInput, states string, catalogBound int) {
	in.answers = append(in.answers, &answerSummary{
		QueryID: "probe", Profile: probeProfileKey, Status: statusEscalation, Message: escalationMessage, Reasons: []string{"too_few_sites"},
		States: states, SiteCoverage: 1, ClosedBy: "complete", PacketsDigest: "probe",
	})
	in.packets = append(in.packets, &packetsSummary{QueryID: "probe", Digest: "probe", HeardBound: catalogBound})
}

func TestMarkerIsFoundInEachEncoding(t *testing.T) {
	for _, prefix := range []string{"", "a", "ab"} {
		text := []byte(prefix + patientMarker + "P1")
		for _, encoded := range [][]byte{text, hex.AppendEncode(nil, text), base64.StdEncoding.AppendEncode(nil, text)} {
			if !containsMarker(encoded) {
				t.Errorf("containsMarker(%q) = false", encoded)
			}
		}
	}
}

func TestMarkerIsFoundInFilesAndDatabases(t *testing.T) {
	root, historyPath := t.TempDir(), filepath.Join(t.TempDir(), "history.gz")
	markedPath, databasePath, cases := filepath.Join(root, "marked.csv"), filepath.Join(root, "registers"), []byte("patient_id\nP1\n")
	history, historyErr := createHistory(historyPath)
	database, err := pebble.Open(databasePath, &pebble.Options{DisableWAL: true})
	if err != nil || historyErr != nil {
		t.Fatal(err, historyErr)
	}
	// Compression replaces the marker by references to its halves, so the table file does not hold it.
	value := strings.Repeat(patientMarker[:8]+"-"+patientMarker[4:]+"-", 2) + patientMarker + strings.Repeat("-", 1000)
	var sources []string
	err = errors.Join(
		database.Set([]byte("key"), []byte(value), pebble.NoSync), database.Flush(), database.Close(),
		os.WriteFile(filepath.Join(root, "unmarked.csv"), cases, 0o600), os.WriteFile(markedPath, cases, 0o600), markCaseFile(markedPath),
		scanTree(root, history), history.Close(),
		readJSONLines(historyPath, func(e *event) {
			if e.Scan != nil && e.Scan.HasMarker {
				sources = append(sources, e.Scan.Source)
			}
		}))
	if expected := []string{markedPath, databasePath}; err != nil || !slices.Equal(sources, expected) {
		t.Fatalf("sources with the marker = %q, err = %v, expected %q", sources, err, expected)
	}
}

func TestMarkerIsFoundInResponses(t *testing.T) {
	for _, logged := range []loggedRequest{{Body: patientMarker}, {Header: patientMarker}} {
		var in checkInput
		if in.addRequest(&logged); len(in.scans) != 1 || !in.scans[0].HasMarker {
			t.Errorf("scans of %+v = %v, expected one with the marker", logged, in.scans)
		}
	}
}

func TestMarkerIsFoundInBudgetResponses(t *testing.T) {
	var in checkInput
	for _, text := range []string{"P1", patientMarker + "P1"} {
		var logged event
		if err := json.Unmarshal([]byte(`{"site_response": {"site": "s0", "text": "`+text+`"}}`), &logged); err != nil {
			t.Fatal(err)
		}
		in.add(&logged)
	}
	if len(in.scans) != 1 || !in.scans[0].HasMarker {
		t.Errorf("scans = %v, expected one with the marker", in.scans)
	}
}

func TestSchemaAdmitsOnlyCounts(t *testing.T) {
	const valid = `{"therapies": ["platinum"], "sites": [{"site": "s0", "state": "included", "catalog_bound": 4}], "packets": [{"patient_count": 3, "site": "s0",
		"release_id": "0123456789abcdef0123456789abcdef", "responders": [1], "non_responders": [2], "std_error": [0.2]}]}`
	for original, replacement := range map[string]string{
		"":                   "",
		`"therapies"`:        `"rows": [], "therapies"`,
		`"release_id"`:       `"patient_ids": ["P1"], "release_id"`,
		`"included"`:         `"included", "reason": "P1"`,
		`"catalog_bound": 4`: `"catalog_bound": 3`,
		`3, "site": "s0"`:    `3, "site": "P1"`,
		`"patient_count": 3`: `"patient_count": 2`,
		`cdef"`:              `cdef01"`,
		`[0.2]`:              `[0.20001]`,
	} {
		summary, _, err := summarizePackets("q", []byte(strings.Replace(valid, original, replacement, 1)), []string{"s0"})
		if err != nil || (summary.SchemaError == "") != (replacement == "") {
			t.Errorf("with %q: summary = %+v, err = %v", replacement, summary, err)
		}
	}
}
