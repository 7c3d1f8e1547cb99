package faultrun

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/site/versions"
	"tolvera.example/oncopool/internal/testbed/history"
	"tolvera.example/oncopool/internal/testbed/manifest"
	"tolvera.example/oncopool/internal/testbed/synth"
)

func (r *runner) newScratchPath() string {
	r.scratchCount++
	return filepath.Join(r.options.ScratchDirectory, strconv.Itoa(r.scratchCount))
}

// takeSnapshot copies the data directory of a running node, as a file system snapshot would.
func (r *runner) takeSnapshot(target manifest.Node) (snapshotPath string) {
	r.pause(target)
	snapshotPath = r.copyData(target)
	r.resume(target)
	return snapshotPath
}

// copyData copies the data directory of a node that is not running.
func (r *runner) copyData(target manifest.Node) (copyPath string) {
	copyPath = r.newScratchPath()
	if r.err == nil {
		r.err = copyDirectory(target.DataDir, copyPath)
	}
	return copyPath
}

// wipe empties the disk of a node that is not running.
func (r *runner) wipe(target manifest.Node) {
	r.isDiskReplaced[target.Name] = true
	if r.err == nil {
		r.err = os.RemoveAll(target.DataDir)
	}
}

// restore replaces the disk of a node that is not running, and consumes the snapshot.
func (r *runner) restore(target manifest.Node, snapshotPath string) {
	r.wipe(target)
	if r.err == nil {
		r.err = errors.Join(copyDirectory(snapshotPath, target.DataDir), os.RemoveAll(snapshotPath))
	}
}

// copyDirectory skips sockets, which os.CopyFS refuses.
func copyDirectory(source, destination string) error {
	return filepath.WalkDir(source, func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		copyPath := filepath.Join(destination, path[len(source):])
		if entry.IsDir() {
			return os.MkdirAll(copyPath, 0o700)
		}
		if !entry.Type().IsRegular() {
			return nil
		}
		content, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		return os.WriteFile(copyPath, content, 0o600)
	})
}

// addClone returns a stopped node with the identity of site and a snapshot of its disk.
func (r *runner) addClone(site manifest.Node) manifest.Node {
	clone := site
	clone.DataDir, clone.ConfigFile = r.takeSnapshot(site), r.newScratchPath()
	clone.Name, clone.LogFile = site.Name+"-clone-"+filepath.Base(clone.DataDir), r.newScratchPath()
	clone.Command = slices.Clone(site.Command)
	clone.Command[slices.Index(clone.Command, site.ConfigFile)] = clone.ConfigFile
	r.isDiskReplaced[site.Name] = true
	r.forEach([]manifest.Node{site}, func(manifest.Node) error {
		settings, err := config.LoadSite(site.ConfigFile)
		if err != nil {
			return err
		}
		settings.DataDir, settings.AdminAddress = clone.DataDir, "127.0.0.1:0"
		r.cluster.AddNode(clone)
		return config.WriteFile(clone.ConfigFile, settings)
	})
	clone.Role = "" // A clone has no outages or budget readings of its own.
	return clone
}

// importNextMonth publishes a site's next monthly export as its next evidence version.
func (r *runner) importNextMonth(site manifest.Node) {
	r.forEach([]manifest.Node{site}, func(manifest.Node) error {
		if r.cluster.Manifest.Synthetic == nil {
			return errors.New("a new evidence version needs a synthetic cluster")
		}
		network, err := synth.NewNetwork(synth.Options(*r.cluster.Manifest.Synthetic))
		if err != nil {
			return err
		}
		sites, err := network.SelectSites([]string{site.Name})
		if err != nil {
			return err
		}
		directory, month := r.newScratchPath(), len(r.check.CaseFiles[site.Name])
		if err := synth.WriteCaseFiles(directory, sites, month); err != nil {
			return err
		}
		caseFile := sites[0].GetCasePath(directory)
		r.check.CaseFiles[site.Name] = append(r.check.CaseFiles[site.Name], caseFile)
		if err := r.cluster.ImportCases(r.ctx, site.Name, caseFile); err != nil {
			return err
		}
		return r.recordPruning(site, caseFile)
	})
}

// recordPruning gives the check the site's ledger, if the import of caseFile dropped the releases that it lacks.
func (r *runner) recordPruning(site manifest.Node, caseFile string) error {
	cfg, err := config.LoadSite(site.ConfigFile)
	if err != nil {
		return err
	}
	store, err := versions.NewStore(cfg, nil)
	if err != nil {
		return err
	}
	if version, err := store.OpenNewest(); err != nil || !version.IsPruned() {
		return err
	}
	// A packet that was first sent after the import has a new id, so it does not change the result.
	sent, err := versions.ReadSentReleases(r.ctx, cfg)
	if err == nil {
		r.check.PrunedImports[caseFile] = history.PrunedImport{Key: store.Secret, IsUnsent: sent.IsUnsent}
	}
	return err
}
