package store

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// checksumsName is the file of a backup that lists its other files, in the format of sha256sum.
// Pebble's own checksums do not suffice: it opens a truncated log or manifest without an error.
const checksumsName = "SHA256SUMS"

func computeChecksums(fileSystem vfs.FS, directory string) (listing []byte, err error) {
	names, err := fileSystem.List(directory)
	if err != nil {
		return nil, err
	}
	slices.Sort(names)
	for _, name := range names {
		if name == checksumsName {
			continue
		}
		hash := sha256.New()
		if err := copyFileContent(hash, fileSystem, filepath.Join(directory, name)); err != nil {
			return nil, err
		}
		listing = fmt.Appendf(listing, "%x  %s\n", hash.Sum(nil), name)
	}
	return listing, nil
}

func copyFileContent(output io.Writer, fileSystem vfs.FS, path string) error {
	file, err := fileSystem.Open(path)
	if err != nil {
		return err
	}
	_, err = io.Copy(output, file)
	return errors.Join(err, file.Close())
}

// writeChecksums adds the list to a new backup. The caller syncs directory.
func writeChecksums(fileSystem vfs.FS, directory string) error {
	listing, err := computeChecksums(fileSystem, directory)
	if err != nil {
		return err
	}
	file, err := fileSystem.Create(filepath.Join(directory, checksumsName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(listing)
	return errors.Join(err, file.Sync(), file.Close())
}

// verifyChecksums checks a backup against its list.
func verifyChecksums(fileSystem vfs.FS, directory string) error {
	path := filepath.Join(directory, checksumsName)
	var expected bytes.Buffer
	if err := copyFileContent(&expected, fileSystem, path); err != nil {
		return fmt.Errorf("%s holds no store database from `oncopool store backup`: %w", directory, err)
	}
	actual, err := computeChecksums(fileSystem, directory)
	if err != nil {
		return err
	}
	if !bytes.Equal(actual, expected.Bytes()) {
		return fmt.Errorf("a file was added, is missing or has another checksum than in %[1]s; `sha256sum -c %[1]s` names the damaged ones", checksumsName)
	}
	return nil
}
