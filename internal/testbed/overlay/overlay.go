// Package overlay builds oncopool with patches, through `go build -overlay`, so that no source file changes.
package overlay

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// Patch replaces the only occurrence of Original in the file at Path.
type Patch = struct{ Path, Original, Replacement string }

// ApplyPatches returns the patched content of each changed file under root, by relative path.
func ApplyPatches(root string, patches []Patch) (map[string]string, error) {
	contents := map[string]string{}
	for _, change := range patches {
		content, isLoaded := contents[change.Path]
		if !isLoaded {
			data, err := os.ReadFile(filepath.Join(root, change.Path))
			if err != nil {
				return nil, err
			}
			content = string(data)
		}
		if count := strings.Count(content, change.Original); count != 1 {
			return nil, fmt.Errorf("%s has %d occurrences of %q, expected 1; update the patch", change.Path, count, change.Original)
		}
		contents[change.Path] = strings.Replace(content, change.Original, change.Replacement, 1)
	}
	return contents, nil
}

// Write puts the patched files and their overlay file, which is for a go command in root, into directory.
func Write(root string, patches []Patch, directory string) (overlayPath string, err error) {
	contents, err := ApplyPatches(root, patches)
	if err != nil {
		return "", err
	}
	replacements := map[string]string{}
	for path, content := range contents {
		replacements[path] = filepath.Join(directory, strings.ReplaceAll(path, "/", "_"))
		err = errors.Join(err, os.WriteFile(replacements[path], []byte(content), 0o600))
	}
	overlayPath = filepath.Join(directory, "overlay.json")
	overlay, encodeErr := json.Marshal(map[string]any{"Replace": replacements})
	return overlayPath, errors.Join(err, encodeErr, os.WriteFile(overlayPath, overlay, 0o600))
}

// Build writes the patched program of the repository at root to executable.
func Build(ctx context.Context, root string, patches []Patch, executable string) error {
	directory, err := os.MkdirTemp("", "overlay")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	overlayPath, err := Write(root, patches, directory)
	if err != nil {
		return err
	}
	command := exec.CommandContext(ctx, "go", "build", "-overlay", overlayPath, "-o", executable, "./cmd/oncopool")
	command.Dir = root
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("go build: %w\n%s", err, output)
	}
	return nil
}
