package archive

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"time"

	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/platform/durable"
	"tolvera.example/oncopool/internal/site/datadir"
	"tolvera.example/oncopool/internal/site/versions"
)

// A rotated backup is named after the site and the time, in an order that sorts by time.
const (
	rotatedSuffixLayout  = "-20060102T150405.000Z.backup"
	rotatedSuffixPattern = `-\d{8}T\d{6}\.\d{3}Z\.backup`
)

// RotateBackups is Backup into a new file of directory, whose path it returns. It then deletes the site's backups there
// except for the newest keptCount, and for those with a version or audit rows that data_dir has lost. Calls must not overlap.
func RotateBackups(ctx context.Context, cfg *config.Site, directory string, keptCount int, readStored versions.SettingsReader) (string, error) {
	if err := durable.MkdirAll(directory); err != nil {
		return "", err
	}
	entries, err := os.ReadDir(directory)
	if err != nil {
		return "", err
	}
	namePattern := regexp.QuoteMeta(cfg.Name) + rotatedSuffixPattern
	completePattern, temporaryPattern := regexp.MustCompile("^"+namePattern+"$"), regexp.MustCompile(`^\.`+namePattern)
	var earlierPaths []string
	for _, entry := range entries {
		switch path := filepath.Join(directory, entry.Name()); {
		case completePattern.MatchString(entry.Name()):
			earlierPaths = append(earlierPaths, path)
		case temporaryPattern.MatchString(entry.Name()): // of a killed process
			err = errors.Join(err, os.Remove(path))
		}
	}
	newPath := filepath.Join(directory, cfg.Name+time.Now().UTC().Format(rotatedSuffixLayout))
	if _, err := Backup(ctx, cfg, newPath, readStored); err != nil {
		return "", err
	}
	for _, path := range earlierPaths[:max(0, len(earlierPaths)+1-keptCount)] {
		if checkErr := checkCurrent(ctx, cfg, path, readStored); checkErr == nil {
			err = errors.Join(err, os.Remove(path))
		} else if _, isFileError := errors.AsType[*fs.PathError](checkErr); isFileError {
			err = errors.Join(err, checkErr)
		}
	}
	return newPath, err
}

// ReadLastBackupTime returns the zero time if data_dir records no backup.
func ReadLastBackupTime(cfg *config.Site) (time.Time, error) {
	info, err := os.Stat(filepath.Join(cfg.DataDir, datadir.LastBackupFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return time.Time{}, nil
	} else if err != nil {
		return time.Time{}, err
	}
	return info.ModTime(), nil
}
