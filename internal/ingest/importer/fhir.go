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
	fileNames := map[string]bool{}
	for _, path := range paths {
		name, _ := filepath.Rel(root, path) // path is root or below it
		fileNames[filepath.Base(path)] = true
		addFile := addJSONFile
		if isNDJSON(path) {
			addFile = addNDJSONFile
		}
		if err := files.readFile(path, func(input io.Reader) error { return addFile(collector, input) }); err != nil {
			if path != root {
				err = fmt.Errorf("%s: %w", name, err)
			}
			return err
		}
		if !collector.EndFile() {
			if path == root {
				return errors.New(reasonNotFHIR)
			}
			result.addNote(name, reasonNotFHIR)
		}
	}
	if err := collector.CheckComplete(fileNames); err != nil {
		return err
	}
	return addCollectedResources(collector, terms, result)
}

const reasonNotFHIR = "resourceType is missing, so the file holds no FHIR resource and is not read"

// listFHIRFiles returns root if it is a file, and otherwise the JSON and NDJSON files below it.
func listFHIRFiles(root string, result *Result) ([]string, error) {
	if info, err := os.Stat(root); err != nil || !info.IsDir() {
		return []string{root}, err
	}
	var paths []string
	err := fs.WalkDir(os.DirFS(root), ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil || entry.IsDir() || strings.HasPrefix(entry.Name(), "."):
		case hasFHIRExtension(name):
			paths = append(paths, filepath.Join(root, name))
		case getExtension(name) == gzipExtension:
			return fmt.Errorf("%s is compressed, and is not named *.json.gz or *.ndjson.gz; decompress it first", name)
		default:
			result.addNote(name, "the file is not read")
		}
		return err
	})
	if err == nil && len(paths) == 0 {
		err = errors.New("the directory has no .json or .ndjson file and no data_clinical_patient.txt; for a case file, give the path of the file")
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
