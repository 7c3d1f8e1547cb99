package versions

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/gofrs/flock"

	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/platform/durable"
	"tolvera.example/oncopool/internal/site/control"
	"tolvera.example/oncopool/internal/site/datadir"
)

// updateHeadFile calls update with the path and content of the head's file, or nil content if there is none. Its lock is
// apart from that of LockImports, so that a site can publish a version while another process holds that one.
func (v *Store) updateHeadFile(ctx context.Context, update func(path string, content []byte) error) error {
	lock := flock.New(filepath.Join(v.cfg.DataDir, datadir.HeadLockFileName))
	if _, err := lock.TryLockContext(ctx, time.Millisecond); err != nil {
		return err
	}
	defer lock.Close()
	content, err := readHeadFile(v.cfg)
	if err != nil {
		return err
	}
	return update(filepath.Join(v.cfg.DataDir, datadir.HeadFileName), content)
}

// readHeadFile returns nil if there is no head.
func readHeadFile(cfg *config.Site) ([]byte, error) {
	content, err := os.ReadFile(filepath.Join(cfg.DataDir, datadir.HeadFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return content, err
}

// writeHead commits staged, after placeStaged, and returns its head. If only the sync after the rename fails, it puts the previous head back.
func (v *Store) writeHead(staged *stagedVersion) (Head, error) {
	head := staged.Head
	head.Lineage, head.Rules = append(slices.Clip(head.Lineage), staged.Name), staged.Rules
	return head, v.updateHeadFile(context.Background(), func(path string, previous []byte) error {
		err := datadir.WriteStateFile(path, head)
		if !errors.Is(err, durable.ErrUnsynced) {
			return err
		} else if previous == nil {
			return errors.Join(err, os.Remove(path))
		}
		return errors.Join(err, durable.WriteFile(path, previous, 0o600))
	})
}

// SyncHead returns nil once the disk durably holds a head whose lineage includes name. It writes
// the file again, because an fsync that follows a failed one can succeed without writing.
func (v *Store) SyncHead(ctx context.Context, name control.VersionName) error {
	return v.updateHeadFile(ctx, func(path string, content []byte) error {
		if head, err := datadir.UnmarshalStateFile[Head](content); err != nil || !head.IsDescendantOf(name) {
			return errors.Join(fmt.Errorf("%s no longer has evidence version %d", path, name.Number), err)
		}
		return durable.WriteFile(path, content, 0o600)
	})
}
