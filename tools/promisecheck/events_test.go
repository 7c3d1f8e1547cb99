package main

import (
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"testing"
)

func formatResponseEvent(operation, queryID string, end int, body string) string {
	return fmt.Sprintf(`{"request": {"op": %q, "id": %q, "end": %d, "status": 200, "sha256": %q, "body": %q}}`+"\n", operation, queryID, end, computeDigest([]byte(body)), body)
}

func TestSeveralHistoriesEqualTheirConcatenation(t *testing.T) {
	const packets = `{"therapies": ["platinum"], "packets": [{"site": "s0", "release_id": "r", "patient_count": 3, "responders": [1], "non_responders": [2]}]}`
	const otherEvents = `{"call": {"op": "submit"}}` + "\n" + `{"budget": {"site": "s0"}}` + "\n" + `{"fault": {"down": "s0"}}` + "\n" + `{"scan": {"bytes": 1}}` + "\n"
	first := formatResponseEvent(operationRead, "a", 10, "{}") + formatResponseEvent(operationReadPackets, "a", 20, packets)
	second := first + formatResponseEvent(operationRead, "b", 30, "{}") + formatResponseEvent(operationReadPackets, "b", 40, packets) + otherEvents
	var paths []string
	for index, content := range []string{first, second, first + second} {
		paths = append(paths, filepath.Join(t.TempDir(), fmt.Sprint(index)))
		if err := os.WriteFile(paths[index], []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	merged, expected := &checkInput{sites: []string{"s0"}}, &checkInput{sites: []string{"s0"}}
	if err := merged.readHistories(paths[:2]); err != nil {
		t.Fatal(err)
	}
	if err := readJSONLines(paths[2], expected.add); err != nil {
		t.Fatal(err)
	}
	if len(expected.answers) != 2 || len(expected.packets) != 2 || len(expected.releases) != 1 {
		t.Fatalf("the concatenation has %d answers, %d packets documents and %d releases, expected 2, 2 and 1", len(expected.answers), len(expected.packets), len(expected.releases))
	}
	if !reflect.DeepEqual(merged, expected) {
		t.Errorf("readHistories gave %+v, expected %+v", merged, expected)
	}
}
