package archive

import (
	"archive/zip"
	"bytes"
	"io"
	"os"
	"path/filepath"
	"testing"

	"tolvera.example/oncopool/internal/site/datadir"
	"tolvera.example/oncopool/internal/site/segment"
	"tolvera.example/oncopool/internal/testbed/require"
)

// hookWriter calls beforeWrite before each Write.
type hookWriter struct {
	io.Writer
	beforeWrite func()
}

func (w hookWriter) Write(data []byte) (int, error) {
	w.beforeWrite()
	return w.Writer.Write(data)
}

func (hookWriter) Close() error { return nil }

func TestBackupOfAGrowingSegmentHasNoGap(t *testing.T) {
	dataDirectory, restoredDirectory := t.TempDir(), filepath.Join(t.TempDir(), "restored")
	journal, err := segment.Create(filepath.Join(dataDirectory, datadir.LedgerDirectoryName))
	require.NoError(t, err)
	defer journal.Close()
	require.NoError(t, journal.Append([]byte("before the backup")))

	var content bytes.Buffer
	archive, isAppended := zip.NewWriter(&content), false
	archive.RegisterCompressor(zip.Deflate, func(output io.Writer) (io.WriteCloser, error) {
		return hookWriter{output, func() {
			if !isAppended {
				isAppended = true
				require.NoError(t, journal.Append(bytes.Repeat([]byte("a"), 40<<10)))
			}
		}}, nil
	})
	require.NoError(t, addToArchive(archive, dataDirectory, datadir.LedgerDirectoryName+"/0000000001.log"))
	require.NoError(t, archive.Close())

	reader, err := zip.NewReader(bytes.NewReader(content.Bytes()), int64(content.Len()))
	require.NoError(t, err)
	reader.RegisterDecompressor(zip.Deflate, io.NopCloser)
	require.NoError(t, os.CopyFS(restoredDirectory, reader))
	frameCount := 0
	damagedPaths, err := segment.Read(filepath.Join(restoredDirectory, datadir.LedgerDirectoryName), func([]byte) error { frameCount++; return nil })
	if err != nil || len(damagedPaths) > 0 || frameCount != 1 || !isAppended {
		t.Errorf("restored %d frames, expected 1; damage %q, error %v", frameCount, damagedPaths, err)
	}
}
