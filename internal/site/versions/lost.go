package versions

import (
	"bytes"
	"io"
	"io/fs"
	"path/filepath"

	"tolvera.example/oncopool/internal/platform/durable"
	"tolvera.example/oncopool/internal/site/datadir"
	"tolvera.example/oncopool/internal/site/disclosure"
)

// FindLostFile returns the path of a version in the lineage of head that is absent or damaged in
// data_dir and intact in backup, or "". It ignores a copy that cannot be read.
func (v *Store) FindLostFile(head *Head, backup fs.FS) (string, error) {
	for _, name := range head.Lineage {
		path := v.getPath(name.Number)
		err := durable.ReadChecked(path, func(file *durable.CheckedFile) error {
			return disclosure.VerifyContent(io.NewSectionReader(file, 0, file.Size()), v.Secret)
		})
		if err == nil {
			continue
		} else if !disclosure.IsLost(err) {
			return "", err
		}
		content, err := fs.ReadFile(backup, datadir.EvidenceDirectoryName+"/"+filepath.Base(path))
		if err == nil && disclosure.VerifyContent(io.NewSectionReader(bytes.NewReader(content), 0, int64(len(content))), v.Secret) == nil {
			return path, nil
		}
	}
	return "", nil
}
