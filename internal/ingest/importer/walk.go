package importer

import (
	"io/fs"
	"os"
	"slices"
	"strings"
)

// WalkExport calls visit with the relative name of each file below the directory root, and of each directory that it skips.
// It skips the directories in which file servers keep snapshots and deleted files, such as .snapshot, ~snapshot and #recycle.
func WalkExport(root string, visit func(name string, entry fs.DirEntry) error) error {
	return fs.WalkDir(os.DirFS(root), ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil || name == ".":
			return err
		case !entry.IsDir():
			return visit(name, entry)
		case isSystemDirectory(entry.Name()):
			if err := visit(name, entry); err != nil {
				return err
			}
			return fs.SkipDir
		}
		return nil
	})
}

func isSystemDirectory(name string) bool {
	return strings.ContainsAny(name[:1], ".~#@") ||
		slices.Contains([]string{"$RECYCLE.BIN", "System Volume Information", "__MACOSX", "lost+found"}, name)
}
