package durable

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestWriteFileStaysInItsPrivateDirectory(t *testing.T) {
	root, temporaryDirectory := t.TempDir(), t.TempDir()
	t.Setenv("TMPDIR", temporaryDirectory)
	past := time.Unix(1_000_000_000, 0)
	if err := os.Chtimes(temporaryDirectory, past, past); err != nil {
		t.Fatal(err)
	}
	path := filepath.Join(root, "node", "credentials", "secret")
	for _, content := range []string{"first", "second"} {
		if err := MkdirAll(filepath.Dir(path)); err != nil {
			t.Fatal(err)
		}
		if err := WriteFile(path, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		if data, err := os.ReadFile(path); string(data) != content {
			t.Errorf("content = %q, %v; expected %q", data, err, content)
		}
	}
	if info, err := os.Stat(temporaryDirectory); err != nil || !info.ModTime().Equal(past) {
		t.Errorf("a file was staged in TMPDIR; error = %v", err)
	}
	if info, err := os.Stat(filepath.Join(root, "node")); err != nil || info.Mode().Perm() != 0o700 {
		t.Errorf("the parent directory is not private; error = %v", err)
	}
	if err := MkdirAll(path); err == nil {
		t.Error("MkdirAll accepted the path of a regular file")
	}
}

func TestFailedStreamLeavesTheFileUnchanged(t *testing.T) {
	path, errWrite := filepath.Join(t.TempDir(), "file"), errors.New("write failed")
	for _, result := range []error{nil, errWrite} {
		if err := WriteStream(path, func(output io.Writer) error {
			fmt.Fprint(output, result)
			return result
		}); !errors.Is(err, result) {
			t.Fatalf("error = %v, expected %v", err, result)
		}
	}
	entries, _ := os.ReadDir(filepath.Dir(path))
	if content, err := os.ReadFile(path); string(content) != "<nil>" || len(entries) != 1 {
		t.Errorf("content = %q (%v) in %d files, expected the first write in one file", content, err, len(entries))
	}
}
