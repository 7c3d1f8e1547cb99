package refresh

import (
	"archive/zip"
	"bytes"
	"compress/gzip"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"

	"tolvera.example/oncopool/internal/testbed/require"
)

func TestSameFilesKeepTheirDateHoweverTheyAreRead(t *testing.T) {
	directory := t.TempDir()
	var dates []ContentDate
	for index, test := range []struct {
		content  string
		expected int64
	}{{"first", 1}, {"second", 2}, {"first", 1}} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, "cases.csv"), []byte(test.content), 0o600))
		comparison := &Comparison{contentHash: uint64(index + 1), hasNewCourses: true}
		var importedAt int64
		if importedAt, dates, _ = comparison.ResolveImportTime(dates, int64(index), int64(index+1), HashFiles(directory)); importedAt != test.expected {
			t.Errorf("import %d is dated %d, expected %d", index+1, importedAt, test.expected)
		}
	}
}

func TestManifestAndSnapshotsAreNoContent(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.Mkdir(directory+"/.snapshot", 0o700))
	var hashes []uint64
	for _, name := range []string{"a.ndjson", "manifest.json", ".snapshot/a.ndjson", "b.ndjson"} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(name), 0o600))
		hashes = append(hashes, HashFiles(directory))
	}
	require.Equal(t, hashes[0] == hashes[2] && hashes[2] != hashes[3], true)
}

func TestDateOfAClockThatWasAheadIsNotKept(t *testing.T) {
	importedAt, dates, _ := (&Comparison{contentHash: 1}).ResolveImportTime([]ContentDate{{1, 900}}, 900, 100)
	require.Equal(t, [2]int64{importedAt, dates[0].ImportedAt}, [2]int64{100, 100})
}

func TestBulkExportHasOneHashInAnyOrder(t *testing.T) {
	hashExport := func(contents ...string) uint64 {
		directory := t.TempDir()
		for index, name := range []string{"manifest.json", "a.ndjson", "b.ndjson"} {
			require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(contents[index]), 0o600))
		}
		return HashFiles(directory)
	}
	require.Equal(t, hashExport("first", "1\n2\n", "3\n"), hashExport("second", "3\n", "2\n1\n"))
	require.Equal(t, hashExport("first", "1\n2\n", "3\n") == hashExport("first", "1\n2\n", "4\n"), false)
}

func TestCompressionDoesNotChangeTheHash(t *testing.T) {
	writeFile := func(name string, content []byte) string {
		path := filepath.Join(t.TempDir(), name)
		require.NoError(t, os.WriteFile(path, content, 0o600))
		return path
	}
	compressFile := func(content string, level int) []byte {
		var output bytes.Buffer
		compressor := require.Value(gzip.NewWriterLevel(&output, level))
		compressor.ModTime = time.Unix(int64(level), 0)
		require.Value(io.WriteString(compressor, content))
		require.NoError(t, compressor.Close())
		return output.Bytes()
	}
	hashWorkbookWith := func(content, savedAt string, method uint16) uint64 {
		var output bytes.Buffer
		archive := zip.NewWriter(&output)
		for name, text := range map[string]string{"xl/worksheets/sheet1.xml": content, "docProps/core.xml": savedAt} {
			part := require.Value(archive.CreateHeader(&zip.FileHeader{Name: name, Method: method}))
			require.Value(io.WriteString(part, text))
		}
		require.NoError(t, archive.Close())
		return HashFiles(writeFile("cases.xlsx", output.Bytes()))
	}
	expected := HashFiles(writeFile("cases.csv", []byte("rows")))
	for _, level := range []int{gzip.BestSpeed, gzip.BestCompression} {
		path := writeFile("cases.csv.GZ", compressFile("rows", level))
		require.Equal(t, HashFiles(path), expected)
		require.Equal(t, HashCompressedFiles(path), xxhash.Sum64(compressFile("rows", level)))
	}
	require.Equal(t, HashFiles(writeFile("cases.csv.gz", compressFile("more rows", 1))) == expected, false)
	require.Equal(t, hashWorkbookWith("rows", "May", zip.Store), hashWorkbookWith("rows", "June", zip.Deflate))
	require.Equal(t, hashWorkbookWith("rows", "May", zip.Store) == hashWorkbookWith("cows", "May", zip.Store), false)
}
