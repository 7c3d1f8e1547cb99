// Command brokenbuilds shows that the history checker catches deliberate defects. For
// each one it runs a fault schedule on a control build, which must pass, and on a
// broken build, which must violate the expected promise. The builds use
// `go build -overlay`, so no source file changes.
//
//	go run ./tools/brokenbuilds [TEST_FLAG...]
//
// Run it in the repository's root. The flags, such as -rate, go to TestFaultSchedule.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

func main() {
	if err := checkDefects(context.Background(), os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, "brokenbuilds:", err)
		os.Exit(1)
	}
}

func checkDefects(ctx context.Context, testFlags []string) error {
	var failures []error
	for _, current := range defects {
		flags := append([]string{"-faults", current.faults}, testFlags...)
		if output, err := runPatched(ctx, current.conditions, flags); err != nil {
			failures = append(failures, fmt.Errorf("%s: the control build failed: %w\n%s", current.name, err, output))
			continue
		}
		output, err := runPatched(ctx, slices.Concat(current.conditions, current.bug), flags)
		finding := regexp.MustCompile(`promise "` + current.promise + `" was violated.*\n.*`).Find(output)
		if err == nil || finding == nil {
			failures = append(failures, fmt.Errorf("%s: no violation of %q was found (error: %v)\n%s", current.name, current.promise, err, output)) //nolint:errorlint // err can be nil.
			continue
		}
		fmt.Printf("%s: the control passed, and %s\n", current.name, strings.Join(strings.Fields(string(finding)), " "))
	}
	return errors.Join(failures...)
}

// applyPatches returns the patched content of each changed file under root, by relative path.
func applyPatches(root string, patches []patch) (map[string]string, error) {
	contents := map[string]string{}
	for _, change := range patches {
		content, isLoaded := contents[change.path]
		if !isLoaded {
			data, err := os.ReadFile(filepath.Join(root, change.path))
			if err != nil {
				return nil, err
			}
			content = string(data)
		}
		if count := strings.Count(content, change.original); count != 1 {
			return nil, fmt.Errorf("%s has %d occurrences of %q, expected 1; update tools/brokenbuilds/defects.go", change.path, count, change.original)
		}
		contents[change.path] = strings.Replace(content, change.original, change.replacement, 1)
	}
	return contents, nil
}

// runPatched builds oncopool with patches and returns the output of TestFaultSchedule on it.
func runPatched(ctx context.Context, patches []patch, testFlags []string) ([]byte, error) {
	contents, err := applyPatches(".", patches)
	if err != nil {
		return nil, err
	}
	directory, err := os.MkdirTemp("", "brokenbuilds")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(directory)
	replacements := map[string]string{}
	for path, content := range contents {
		replacements[path] = filepath.Join(directory, strings.ReplaceAll(path, "/", "_"))
		err = errors.Join(err, os.WriteFile(replacements[path], []byte(content), 0o600))
	}
	overlayPath, executable := filepath.Join(directory, "overlay.json"), filepath.Join(directory, "oncopool")
	overlay, encodeErr := json.Marshal(map[string]any{"Replace": replacements})
	if err := errors.Join(err, encodeErr, os.WriteFile(overlayPath, overlay, 0o600)); err != nil {
		return nil, err
	}
	if output, err := exec.CommandContext(ctx, "go", "build", "-overlay", overlayPath, "-o", executable, "./cmd/oncopool").CombinedOutput(); err != nil {
		return output, err
	}
	arguments := []string{"test", "./internal/testbed/endtoend", "-count=1", "-run", "^TestFaultSchedule$", "-executable", executable}
	return exec.CommandContext(ctx, "go", append(arguments, testFlags...)...).CombinedOutput()
}
