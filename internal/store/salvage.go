package store

import (
	"context"
	"errors"
	"path/filepath"
	"strings"

	"tolvera.example/oncopool/internal/store/acceptor"
)

// A database that was moved aside has one of these between databaseName and the time. An abandoned one may hold the only copy of saved values.
const (
	abandonedInfix  = ".abandoned-"
	quarantineInfix = ".quarantine-"
)

// salvageAbandonedDatabases adds the values of each abandoned database once the node votes, and then quarantines it.
// The next run repeats one that fails or is not finished when ctx is done.
func (s *Server) salvageAbandonedDatabases(ctx context.Context) {
	names, err := s.options.FileSystem.List(s.options.DataDirectory)
	if err != nil {
		s.logger.Error("cannot look for abandoned databases", "error", err)
	}
	for _, name := range names {
		suffix, isAbandoned := strings.CutPrefix(name, databaseName+abandonedInfix)
		if !isAbandoned {
			continue
		}
		for ctx.Err() == nil && !s.acceptor.IsRecovered() {
			sleepUnlessDone(ctx, pullInterval)
		}
		path, quarantinePath := filepath.Join(s.options.DataDirectory, name), s.options.getDatabasePath()+quarantineInfix+suffix
		storedCount, err := s.salvageDatabase(ctx, path)
		if err == nil {
			err = s.options.FileSystem.Rename(path, quarantinePath)
		}
		switch {
		case err == nil:
			s.logger.Warn("added the abandoned database's answers to the store; the quarantined directory can be deleted",
				"directory", quarantinePath, "record_count", storedCount)
		case ctx.Err() == nil:
			s.logger.Error("cannot add the abandoned database's answers to the store; keep the directory", "directory", path, "error", err)
		}
	}
}

func (s *Server) salvageDatabase(ctx context.Context, path string) (storedCount int, err error) {
	if ctx.Err() != nil {
		return 0, ctx.Err()
	}
	options := s.options
	options.CacheBytes = verificationCacheBytes
	abandoned, err := openDatabase(options, path, readOnly)
	if err != nil {
		return 0, err
	}
	err = acceptor.CatchCorruption(func() (err error) {
		storedCount, err = s.acceptor.Salvage(ctx, abandoned)
		return err
	})
	s.database.sync()
	return storedCount, errors.Join(err, abandoned.close())
}
