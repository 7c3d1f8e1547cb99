package refresh

import (
	"bufio"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"tolvera.example/oncopool/internal/ingest/importer"
	"tolvera.example/oncopool/internal/ingest/mcode"
	"tolvera.example/oncopool/internal/site/cohort"
)

// maxContentDateCount covers three years of daily imports, each with three hashes.
const maxContentDateCount = 3 * 1100

// ContentDate is the import time, in Unix seconds, of the data with a hash: that of
// a version's records, or a result of HashCourses or HashFiles.
type ContentDate struct {
	ContentHash uint64
	ImportedAt  int64
}

// HashCourses identifies an export whatever its ids, its order and the withdrawals.
func HashCourses(courses []cohort.Course) (sum uint64) {
	for index := range courses {
		sum += hashPair(hashRecord(courses[index:index+1]), 1)
	}
	return sum
}

// HashFiles identifies the export in a file or directory however it is read. It returns 0 if that has no regular file or is unreadable.
// Two bulk exports of the same resources can differ in their manifests, their order and their division into files, so it hashes only their lines.
func HashFiles(path string) (sum uint64) {
	_, manifestErr := os.Stat(filepath.Join(path, mcode.ManifestFileName))
	addFile := func(name string) error {
		if info, err := os.Stat(name); err != nil || !info.Mode().IsRegular() {
			return nil // A dangling link has no content.
		}
		file, err := os.Open(name)
		if err != nil {
			return err
		}
		defer file.Close()
		if manifestErr == nil && filepath.Ext(name) == ".ndjson" {
			lines := bufio.NewScanner(file)
			for lines.Buffer(nil, importer.MaxResourceSize); lines.Scan(); {
				sum += xxhash.Sum64(lines.Bytes())
			}
			return lines.Err()
		}
		digest := xxhash.New()
		_, err = io.Copy(digest, file)
		sum += digest.Sum64()
		return err
	}
	err := addFile(path)
	if info, statErr := os.Stat(path); statErr == nil && info.IsDir() {
		err = importer.WalkExport(path, func(name string, entry fs.DirEntry) error {
			if entry.Name() == mcode.ManifestFileName || strings.HasPrefix(entry.Name(), ".") {
				return nil
			}
			return addFile(filepath.Join(path, name))
		})
	}
	if err != nil {
		return 0
	}
	return sum
}

// ResolveImportTime returns the time that answers state for the next version, and dates with that version. Data that was
// imported before gets its earlier time back, data without a new course keeps previousTime, and only other data gets now.
// exportHashes holds results of HashCourses and HashFiles.
func (c *Comparison) ResolveImportTime(dates []ContentDate, previousTime, now int64, exportHashes ...uint64) (importedAt int64, nextDates []ContentDate, isNew bool) {
	if len(dates) == 0 && c.previousContentHash != 0 { // the previous version is from a release that kept no dates
		dates = []ContentDate{{c.previousContentHash, previousTime}}
	}
	hashes := append(slices.DeleteFunc(slices.Clone(exportHashes), func(hash uint64) bool { return hash == 0 }), c.contentHash)
	if index := slices.IndexFunc(dates, func(date ContentDate) bool { return slices.Contains(hashes, date.ContentHash) }); index >= 0 {
		importedAt = dates[index].ImportedAt
	} else if isNew = c.hasNewCourses || previousTime == 0; isNew {
		importedAt = now
	} else {
		importedAt = previousTime
	}
	// A later time than now is from a clock that was ahead.
	importedAt, nextDates = min(importedAt, now), slices.Clone(dates)
	for index := range nextDates {
		nextDates[index].ImportedAt = min(nextDates[index].ImportedAt, now)
	}
	for _, hash := range hashes {
		if !slices.ContainsFunc(dates, func(date ContentDate) bool { return date.ContentHash == hash }) {
			nextDates = append(nextDates, ContentDate{hash, importedAt})
		}
	}
	return importedAt, nextDates[max(0, len(nextDates)-maxContentDateCount):], isNew
}
