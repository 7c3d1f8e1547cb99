package refresh

import (
	"archive/zip"
	"bufio"
	"compress/gzip"
	"fmt"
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

// maxContentDateCount covers three years of daily imports, each with four hashes.
const maxContentDateCount = 4 * 1100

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

// HashFiles identifies the export in a file or directory however it is read or compressed. It returns 0 if that has no
// regular file or is unreadable. Two bulk exports of the same resources can differ in their manifests, their order and
// their division into files, so it hashes only their lines.
func HashFiles(path string) uint64 { return hashExport(path, true) }

// HashCompressedFiles returns the hash that the previous release stored for an export with compressed files: that of
// their bytes. It returns 0 for any other export.
func HashCompressedFiles(path string) uint64 {
	if names, err := listExportFiles(path); err != nil || !slices.ContainsFunc(names, isCompressed) {
		return 0
	}
	return hashExport(path, false)
}

func isCompressed(name string) bool {
	extension := strings.ToLower(filepath.Ext(name))
	return extension == ".gz" || extension == ".xlsx"
}

// listExportFiles returns the paths of the regular files that hold the content of the export at path.
func listExportFiles(path string) (names []string, err error) {
	names = []string{path}
	if info, statErr := os.Stat(path); statErr == nil && info.IsDir() {
		err = importer.WalkExport(path, func(name string, entry fs.DirEntry) error {
			if entry.Name() != mcode.ManifestFileName && !strings.HasPrefix(entry.Name(), ".") {
				names = append(names, filepath.Join(path, name))
			}
			return nil
		})
	}
	return slices.DeleteFunc(names, func(name string) bool {
		info, err := os.Stat(name)
		return err != nil || !info.Mode().IsRegular() // A dangling link has no content.
	}), err
}

func hashExport(path string, decompresses bool) (sum uint64) {
	names, err := listExportFiles(path)
	if err != nil {
		return 0
	}
	_, manifestErr := os.Stat(filepath.Join(path, mcode.ManifestFileName))
	for _, name := range names {
		hash, err := hashFile(name, manifestErr == nil, decompresses)
		if err != nil {
			return 0
		}
		sum += hash
	}
	return sum
}

func hashFile(name string, isBulkExport, decompresses bool) (sum uint64, err error) {
	extension := strings.ToLower(filepath.Ext(name))
	if decompresses && extension == ".xlsx" {
		return hashWorkbook(name)
	}
	file, err := os.Open(name)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	var content io.Reader = file
	if decompresses && extension == ".gz" {
		decompressor, err := gzip.NewReader(file)
		if err != nil {
			return 0, err
		}
		content = io.LimitReader(decompressor, importer.MaxExportSize)
		name = name[:len(name)-len(extension)]
	}
	if isBulkExport && filepath.Ext(name) == ".ndjson" {
		lines := bufio.NewScanner(content)
		for lines.Buffer(nil, importer.MaxResourceSize); lines.Scan(); {
			sum += xxhash.Sum64(lines.Bytes())
		}
		return sum, lines.Err()
	}
	digest := xxhash.New()
	_, err = io.Copy(digest, content)
	return digest.Sum64(), err
}

// hashWorkbook uses the checksums of the archive's parts. It omits the properties, which hold the time of saving.
func hashWorkbook(name string) (sum uint64, err error) {
	archive, err := zip.OpenReader(name)
	if err != nil {
		return 0, err
	}
	defer archive.Close()
	for _, part := range archive.File {
		if !strings.HasPrefix(part.Name, "docProps/") && part.UncompressedSize64 > 0 {
			sum += xxhash.Sum64(fmt.Append(nil, part.Name, part.CRC32, part.UncompressedSize64))
		}
	}
	return sum, nil
}

// ResolveImportTime returns the time that answers state for the next version, and dates with that version. Data that was
// imported before gets its earlier time back, data without a new course keeps previousTime, and only other data gets now.
// exportHashes holds results of HashCourses, HashFiles and HashCompressedFiles.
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
