package importer

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"tolvera.example/oncopool/internal/ingest/mapping"
	"tolvera.example/oncopool/internal/ingest/mcode"
)

func isNDJSON(path string) bool {
	return getContentExtension(path) == ".ndjson" || getContentExtension(path) == ".jsonl"
}

func hasFHIRExtension(path string) bool {
	return isNDJSON(path) || getContentExtension(path) == ".json"
}

func readFHIR(root string, files *inputFiles, terms *mapping.Mapping, result *Result) error {
	paths, err := listFHIRFiles(root, result)
	if err != nil {
		return err
	}
	if err := files.addSizes(paths...); err != nil {
		return err
	}
	collector := mcode.NewCollector(terms)
	collector.UnreadCodes = &result.Review
	countsByFileName := map[string]mcode.ResourceCounts{}
	for _, path := range paths {
		name, _ := filepath.Rel(root, path) // path is root or below it
		addFile := addJSONFile
		if isNDJSON(path) {
			addFile = addNDJSONFile
		}
		if err := files.readFile(path, func(input io.Reader) error { return addFile(collector, input) }); err != nil {
			if path != root {
				err = fmt.Errorf("%s: %w", formatFileName(name), err)
			}
			return err
		}
		collector.CountFileResources(countsByFileName, filepath.Base(path))
		if !collector.EndFile() {
			if path == root {
				return errors.New(reasonNotFHIR)
			}
			result.addNote(name, reasonNotFHIR)
		}
	}
	if err := collector.CheckComplete(countsByFileName); err != nil {
		return err
	}
	result.addServerWarnings(collector)
	return addCollectedResources(collector, terms, result)
}

// formatFileName quotes a name that has a separator of a message, so that a refresh can redact all of it.
func formatFileName(name string) string {
	if strings.ContainsAny(name, ":\"\n") {
		return strconv.Quote(name)
	}
	return name
}

// addServerWarnings reports what a server says about its own export.
func (r *Result) addServerWarnings(collector *mcode.Collector) {
	requestedTypes, omittedTypes := collector.ListAbsentTypes()
	for _, resourceType := range omittedTypes {
		r.addNote(resourceType, "the export was requested without "+resourceType+"; add it to _type")
	}
	for _, resourceType := range requestedTypes {
		r.addNote(resourceType, "the export was requested with "+resourceType+", and has none; check that the token's scope covers the type")
	}
	for _, warning := range collector.ListServerWarnings() {
		if warning.StatesOmission {
			r.addMissingMapping(warning.Item)
		} else {
			r.Review.Add(warning.Item, "OperationOutcome", "")
			r.addNote("OperationOutcome", "the server gave a warning, which can mean that resources are missing; it is a review item of [warnings]")
		}
	}
}

const reasonNotFHIR = "resourceType is missing, so the file holds no FHIR resource and is not read"

// listFHIRFiles returns root if it is a file, and otherwise the JSON and NDJSON files below it.
func listFHIRFiles(root string, result *Result) ([]string, error) {
	if info, err := os.Stat(root); err != nil || !info.IsDir() {
		return []string{root}, err
	}
	var paths []string
	err := WalkExport(root, func(name string, entry fs.DirEntry) error {
		switch {
		case entry.IsDir():
			result.addNote(name, "the directory is hidden or belongs to the file system, and is not read")
		case strings.HasPrefix(entry.Name(), "."):
		case hasFHIRExtension(name):
			paths = append(paths, filepath.Join(root, name))
		case getExtension(name) == gzipExtension:
			return fmt.Errorf("%s is compressed, and is not named *.json.gz or *.ndjson.gz; decompress it first", formatFileName(name))
		default:
			result.addNote(name, "the file is not read")
		}
		return nil
	})
	if err == nil && len(paths) == 0 {
		err = errors.New("the directory has no .json or .ndjson file and no data_clinical_patient.txt; " +
			"for a case file, give the path of the file; for tables, put all CSV files in it, without a subdirectory")
	}
	return paths, err
}

func addJSONFile(collector *mcode.Collector, input io.Reader) error {
	document, err := io.ReadAll(io.LimitReader(input, MaxBundleSize+1))
	if err != nil {
		return err
	}
	if len(document) > MaxBundleSize {
		return fmt.Errorf("file size exceeds the limit of %d MiB; export NDJSON instead", MaxBundleSize>>20)
	}
	_, err = collector.AddDocuments([][]byte{document})
	return err
}

// ndjsonBatchSize is the number of bytes whose lines are decoded in parallel.
const ndjsonBatchSize = 1 << 20

func addNDJSONFile(collector *mcode.Collector, input io.Reader) error {
	scanner := bufio.NewScanner(input)
	scanner.Buffer(make([]byte, readBufferSize), MaxResourceSize)
	lineNumber := 1
	var batch []byte
	var lines [][]byte
	var lineNumbers []int
	for {
		batch, lines, lineNumbers = batch[:0], lines[:0], lineNumbers[:0]
		// After a read error the scanner returns an incomplete last line, which is not decoded.
		for ; len(batch) < ndjsonBatchSize && scanner.Scan() && scanner.Err() == nil; lineNumber++ {
			if line := bytes.TrimSpace(scanner.Bytes()); len(line) > 0 {
				batch = append(batch, line...)
				lines, lineNumbers = append(lines, batch[len(batch)-len(line):]), append(lineNumbers, lineNumber)
			}
		}
		if index, err := collector.AddDocuments(lines); err != nil {
			return fmt.Errorf("line %d: %w", lineNumbers[index], err)
		}
		if errors.Is(scanner.Err(), bufio.ErrTooLong) {
			return fmt.Errorf("line %d: resource size exceeds the limit of %d MiB", lineNumber, MaxResourceSize>>20)
		}
		if len(lines) == 0 || scanner.Err() != nil {
			return scanner.Err()
		}
	}
}
