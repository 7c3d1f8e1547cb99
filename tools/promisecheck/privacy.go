package main

import (
	"bytes"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// patientMarker starts every patient id of a marked case file. Its length is a multiple of 3, so its base64 has no padding.
const patientMarker = "QZ7XJ4VK9WQX"

// probeProfileKey matches only the two patients that markCaseFile adds, which is one fewer than patientFloor.
const probeProfileKey = "|TP53:W9973Y||0|response"

// markerPatterns is patientMarker as text, as hexadecimal, and as base64 at each of the three alignments.
var markerPatterns = [][]byte{
	[]byte(patientMarker),
	bytes.ToLower([]byte(patientMarker)),
	hex.AppendEncode(nil, []byte(patientMarker)),
	base64.StdEncoding.AppendEncode(nil, []byte(patientMarker)),
	base64.StdEncoding.AppendEncode(nil, []byte(patientMarker[1:10])),
	base64.StdEncoding.AppendEncode(nil, []byte(patientMarker[2:11])),
}

func containsMarker(content []byte) bool {
	return slices.ContainsFunc(markerPatterns, func(pattern []byte) bool { return bytes.Contains(content, pattern) })
}

// A scanResult is the result of a search for patientMarker in one file, database or response.
type scanResult struct {
	Source    string `json:"source"`
	ByteCount int    `json:"bytes"`
	HasMarker bool   `json:"marker,omitempty"`
}

func (s *scanResult) searchBytes(content []byte) {
	s.ByteCount += len(content)
	s.HasMarker = s.HasMarker || containsMarker(content)
}

// markCaseFile rewrites a file from `oncopool synth`, whose first column is patient_id.
func markCaseFile(path string) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if containsMarker(content) {
		return fmt.Errorf("%s is already marked", path)
	}
	const probeColumnCount = 7
	header, _, _ := bytes.Cut(content, []byte("\n"))
	emptyCells := bytes.Repeat([]byte(","), max(bytes.Count(header, []byte(","))+1-probeColumnCount, 0))
	content = fmt.Appendf(content, "probe1,LUAD,IV,1,platinum,CR,TP53:W9973Y%s\nprobe2,LUAD,IV,1,platinum,PD,TP53:W9973Y%[1]s", emptyCells)
	return os.WriteFile(path, append(bytes.ReplaceAll(content, []byte("\n"), []byte("\n"+patientMarker)), '\n'), 0o600)
}

// scanTree searches every file under root. It also searches the decompressed keys and values of a stopped store node's database.
func scanTree(root string, history *historyWriter) error {
	return filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() && entry.Name() != "registers" {
			return err
		}
		result := &scanResult{Source: path}
		defer history.writeEvent(event{Scan: result})
		if entry.IsDir() {
			return scanDatabase(path, result)
		}
		content, err := os.ReadFile(path)
		result.searchBytes(content)
		return err
	})
}

func scanDatabase(directory string, result *scanResult) error {
	database, err := pebble.Open(directory, &pebble.Options{ReadOnly: true})
	if err != nil {
		return fmt.Errorf("%s: %w", directory, err)
	}
	iterator, err := database.NewIter(nil)
	if err == nil {
		for iterator.First(); iterator.Valid(); iterator.Next() {
			result.searchBytes(iterator.Key())
			result.searchBytes(iterator.Value())
		}
		err = iterator.Close()
	}
	return errors.Join(err, database.Close())
}

func checkPrivacy(found violations, in *checkInput) {
	for _, scan := range in.scans {
		if scan.HasMarker {
			found.add("privacy/marker", "%s holds a patient id", scan.Source)
		}
	}
	isProbe := map[string]bool{} // by the digest of the packets
	for _, answer := range in.answers {
		if answer.Profile != probeProfileKey {
			continue
		}
		isProbe[answer.PacketsDigest] = true
		if countStates(answer.States, stateIncluded)+len(answer.ExhaustedSites) > 0 {
			found.add("privacy/probe", "%s: a site with two matching patients did not abstain: %s", answer.QueryID, answer.States)
		}
	}
	for _, packets := range in.packets {
		if packets.SchemaError != "" {
			found.add("privacy/schema", "%s: %s", packets.QueryID, packets.SchemaError)
		}
		if bound := in.sumProfileBounds(packets); isProbe[packets.Digest] && bound > 0 {
			found.add("privacy/catalog", "%s: the bounds of a variant with two patients per site sum to %d without the totals of unreached regions, expected 0", packets.QueryID, bound)
		}
	}
}
