package endtoend

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/testbed/require"
)

func TestReleaseArchiveHasEveryLinkedFile(t *testing.T) {
	checkout, isArchived := os.DirFS("../../.."), map[string]bool{}
	for _, root := range strings.Fields(string(require.Value(fs.ReadFile(checkout, "deploy/release-files.txt")))) {
		require.NoError(t, fs.WalkDir(checkout, root, func(name string, _ fs.DirEntry, err error) error {
			isArchived[name] = true
			return err
		}))
	}
	codePattern, relativeLinkPattern, linkCount := regexp.MustCompile("`[^`\n]*`"), regexp.MustCompile(`\]\(([^):#\s]+)[#)]`), 0
	for name := range isArchived {
		if path.Ext(name) != ".md" {
			continue
		}
		for _, match := range relativeLinkPattern.FindAllSubmatch(codePattern.ReplaceAll(require.Value(fs.ReadFile(checkout, name)), nil), -1) {
			if linkCount++; !isArchived[path.Join(path.Dir(name), string(match[1]))] {
				t.Errorf("%s links to %s, which deploy/release-files.txt does not include", name, match[1])
			}
		}
	}
	if linkCount == 0 {
		t.Error("the archive's pages have no link")
	}
}
