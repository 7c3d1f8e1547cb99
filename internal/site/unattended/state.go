package unattended

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"tolvera.example/oncopool/internal/node"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/site/control"
	"tolvera.example/oncopool/internal/site/datadir"
)

// state is the content of datadir.RefreshFileName. Only the holder of the refresh lock writes it.
type state struct {
	Last control.RefreshRecord
	// RunningSince is set until a refresh records its result, so it reveals one that was killed.
	RunningSince time.Time
}

func getStatePath(cfg *config.Site) string {
	return filepath.Join(cfg.DataDir, datadir.RefreshFileName)
}

func getExportDirectory(cfg *config.Site) string {
	return filepath.Join(cfg.DataDir, datadir.RefreshExportDirectoryName)
}

// ReadLastRefresh returns the last refresh that has ended, or the zero value if there is none.
func ReadLastRefresh(cfg *config.Site) control.RefreshRecord {
	current, err := datadir.ReadStateFile[state](getStatePath(cfg))
	if err != nil {
		return control.RefreshRecord{Result: control.RefreshFailed, Error: err.Error()}
	}
	if node.FindLockHolder(cfg.DataDir, datadir.RefreshLockFileName) != 0 {
		return current.Last
	}
	return current.getLastRefresh()
}

// getLastRefresh requires that the process that wrote s has ended.
func (s *state) getLastRefresh() control.RefreshRecord {
	if s.RunningSince.IsZero() {
		return s.Last
	}
	return control.RefreshRecord{StartedAt: s.RunningSince, Result: control.RefreshFailed, Error: "the process was killed, or its host stopped"}
}

// RemoveAbandonedExport deletes the export that a killed refresh has left in data_dir.
func RemoveAbandonedExport(cfg *config.Site) error {
	_, err := os.Stat(getExportDirectory(cfg))
	if errors.Is(err, fs.ErrNotExist) || node.FindLockHolder(cfg.DataDir, datadir.RefreshLockFileName) != 0 {
		return nil
	}
	lock, err := node.LockDirectory(cfg.DataDir, datadir.RefreshLockFileName)
	if err != nil {
		return err
	}
	defer lock.Close()
	return os.RemoveAll(getExportDirectory(cfg))
}
