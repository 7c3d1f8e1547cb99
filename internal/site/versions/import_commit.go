package versions

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"runtime/debug"

	"tolvera.example/oncopool/internal/platform/durable"
	"tolvera.example/oncopool/internal/site/control"
	"tolvera.example/oncopool/internal/site/disclosure"
)

var errHoldRefused = errors.New("the site refused to hold its first releases")

// importCommit makes an imported version the successor of snapshot. head and rules are those of its stagedVersion.
type importCommit struct {
	versions *Store
	snapshot *HeadSnapshot
	head     Head
	rules    control.BuildRules
	// onWrite announces the last stage before the commit.
	onWrite func()
}

// stage writes version under a new name, since the site may have preloaded another one under its number.
func (c *importCommit) stage(version *disclosure.Version) (*stagedVersion, error) {
	if err := durable.MkdirAll(filepath.Dir(c.versions.getPath(0))); err != nil {
		return nil, err
	}
	if err := c.versions.removeStagedFiles(true); err != nil {
		return nil, err
	}
	staged := stagedVersion{FileSuffix: importSuffixPrefix, Head: c.head, Name: control.VersionName{Number: version.Number()}, Rules: c.rules}
	rand.Read(staged.Name.ID[:])
	return c.versions.stageVersion(version, staged)
}

func (c *importCommit) store(ctx context.Context, version *disclosure.Version) error {
	if err := errors.Join(ctx.Err(), c.snapshot.checkCurrent()); err != nil {
		return err
	}
	c.onWrite()
	staged, err := c.stage(version)
	if err != nil {
		return err
	}
	defer os.Remove(c.versions.getStagedPath(staged))
	return c.snapshot.RunIfCurrent(ctx, func() error {
		_, err := c.versions.commitStaged(staged)
		return err
	})
}

// storePruned lets the site preload pruned, so that the hold that follows covers only the head and the registration.
// If the site refuses the hold, storePruned leaves no file and returns errHoldRefused.
func (c *importCommit) storePruned(ctx context.Context, pruned *disclosure.Version, sent *SentReleases) error {
	if err := c.snapshot.checkCurrent(); err != nil {
		return err
	} else if sent.isOutdated(ctx) {
		return errHoldRefused
	}
	staged, err := c.stage(pruned)
	if err != nil {
		return err
	}
	stagedPath, path := c.versions.getStagedPath(staged), c.versions.getPath(staged.Name.Number)
	defer os.Remove(stagedPath)
	written, err := os.Stat(stagedPath)
	if err == nil {
		err = c.snapshot.RunIfCurrent(ctx, func() error { return c.versions.placeStaged(staged) })
	}
	if err != nil {
		return err
	}
	debug.FreeOSMemory()
	// After an error, and at an earlier release, the site loads the version during the hold.
	_, _ = control.SendCommand(ctx, c.versions.cfg, control.Command{IsReadOnly: true, Preload: &staged.Name})
	return c.snapshot.RunIfCurrent(ctx, func() error {
		// A rebuild that fails between its two steps replaces the file and leaves the head.
		if placed, err := os.Stat(path); err != nil {
			return err
		} else if !os.SameFile(placed, written) || !placed.ModTime().Equal(written.ModTime()) {
			return errPossibleConflict
		}
		hold, err := sent.HoldReleases(ctx, c.versions.cfg, staged.Name)
		if err != nil {
			return cmp.Or(os.Remove(path), errHoldRefused)
		}
		defer hold.Close()
		if err := ctx.Err(); err != nil {
			return err
		}
		c.onWrite()
		staged.Head.Pruned = staged.Name
		_, err = c.versions.writeHead(staged)
		return err
	})
}
