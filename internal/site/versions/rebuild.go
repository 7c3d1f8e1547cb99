package versions

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/platform/definitions"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/site/control"
	"tolvera.example/oncopool/internal/site/disclosure"
)

// ErrNotReproducible means that the logged rebuilds do not lead from the version on disk to the published one.
var ErrNotReproducible = errors.New("the published evidence version is no rebuild of the one on disk")

// readDefinitionFiles returns the encoded definition files under which the site builds, or nil.
func (v *Store) readDefinitionFiles() []byte {
	if isStored(v.definitionKey) {
		return v.encodedDefinition
	}
	// Files that have become unreadable or have changed since the start must not block a withdrawal.
	network, err := config.LoadDistributedNetwork(v.cfg.NetworkFile)
	if err != nil {
		return nil
	}
	if own, err := definitions.ReadOwnFiles(network); err == nil && own.ID == v.definitionKey.ID {
		return own.Encoded
	}
	return nil
}

// rebuildInput holds the arguments of applyRebuild. For rebuildTask, Rebuild.Withdrawn has all withdrawn pseudonyms.
type rebuildInput struct {
	Rebuild      Rebuild
	EncodedFiles []byte
	// CoveringDigest names a definition to which that of the rebuild adds no terms, or is empty. rebuildTask sets Rebuild.HasNoAddedTerms from it.
	CoveringDigest string
}

var (
	rebuildTask = newRebuildTask("rebuild the evidence", (*Store).applySettings)
	repeatTask  = newRebuildTask("repeat a rebuild of the evidence", (*Store).applyLoggedRebuild)
)

// newRebuildTask returns a task that calls build with the head on disk. Only replaceNewest may run it.
func newRebuildTask(name string, build func(*Store, Head, rebuildInput) (*stagedVersion, error)) Task[rebuildInput, *stagedVersion] {
	return NewTask(name, func(_ context.Context, v *Store, input rebuildInput) (*stagedVersion, error) {
		head, err := v.ReadHead()
		if err != nil {
			return nil, err
		}
		return build(v, head, input)
	})
}

// rebuildVersion commits a version that applies current and the network's definition to the courses of the newest one.
func (v *Store) rebuildVersion(ctx context.Context, loaded *Loaded, current *control.Settings, coveringDigest string) (*Loaded, error) {
	rebuild := Rebuild{Definition: v.definitionKey, Rules: current.ComputeRules(v.cfg), Withdrawn: current.Withdrawn, FileFormat: disclosure.FileFormat}
	rebuild.HasRetirements, rebuild.ComparesPersons = true, true
	head, err := v.replaceNewest(ctx, rebuildTask, rebuildInput{rebuild, v.readDefinitionFiles(), coveringDigest})
	if err != nil {
		return nil, err
	}
	return v.openSuccessor(loaded, head)
}

// openSuccessor opens the version of head, and pairs it with loaded if that is its Head.PairedNumber.
func (v *Store) openSuccessor(loaded *Loaded, head Head) (*Loaded, error) {
	if head.GetName() == loaded.Head.GetName() {
		return loaded, nil
	}
	opened, err := v.Open(head)
	if err == nil && head.PairedNumber == loaded.Number() && head.IsDescendantOf(loaded.Head.GetName()) {
		opened.Paired = loaded.Version
	}
	return opened, err
}

// applySettings stages the successor of head. It returns nil if an import has applied input first.
func (v *Store) applySettings(head Head, input rebuildInput) (*stagedVersion, error) {
	rebuild := input.Rebuild
	previous, err := v.Open(head)
	if err != nil || v.canServe(previous, rebuild.Rules) && !previous.NeedsSections() && !previous.HasOtherNames(v.definition) {
		return nil, err
	}
	rebuild.Withdrawn = slices.DeleteFunc(slices.Clone(rebuild.Withdrawn), func(pseudonym uint64) bool {
		_, isExcluded := slices.BinarySearch(previous.ListWithdrawn(), pseudonym)
		return isExcluded
	})
	rebuild.HasNoAddedTerms = input.CoveringDigest == previous.DefinitionDigest()
	reverted, err := v.findRevertedVersion(&previous.Head, rebuild.Rules)
	if err != nil {
		return nil, err
	} else if reverted != nil {
		rebuild.RevertedNumber = reverted.Number()
	}
	return v.applyRebuild(previous, reverted, rebuild, input.EncodedFiles)
}

// findRevertedVersion returns the disclosure.BuildInput.Reverted of a successor of head under rules, or nil. Without a lost one, the rebuild only charges more.
func (v *Store) findRevertedVersion(head *Head, rules control.BuildRules) (*disclosure.Version, error) {
	if head.PairedNumber == 0 || head.Rules != rules {
		return nil, nil
	}
	rebuilds := head.mergeRebuildLogs().Rebuilds
	for number := head.PairedNumber; ; number-- {
		// An import has no entry, and neither do the versions before it.
		index := slices.IndexFunc(rebuilds, func(r Rebuild) bool { return r.Name.Number == number })
		if index >= 0 && rebuilds[index].Rules != rules {
			return nil, nil
		} else if index >= 0 && number != head.PairedNumber && rebuilds[index].Definition.ID != v.definitionKey.ID {
			continue
		}
		version, err := v.openUnlessLost(number)
		if version != nil && version.CanServe(v.getDefinitionDigest()) && (number == head.PairedNumber || version.HasSections() && hasRules(version, rules)) {
			return version, nil
		} else if err != nil || index < 0 {
			return nil, err
		}
	}
}

func hasRules(version *disclosure.Version, rules control.BuildRules) bool {
	policy := version.Policy()
	return control.NewBuildRules(policy.Floor, policy.NoiseVariance, version.ListWithdrawn()) == rules
}

// replaceNewest runs task under the import lock, commits its result and returns the head on disk.
// The lock and the commit stay in this process, so a stopped or abandoned task blocks and changes nothing.
func (v *Store) replaceNewest(ctx context.Context, task Task[rebuildInput, *stagedVersion], input rebuildInput) (Head, error) {
	lock, err := lockImportsForRebuild(ctx, v.cfg)
	if err != nil {
		return Head{}, err
	}
	defer lock.Close()
	if err := v.removeTemporaryFiles(); err != nil {
		return Head{}, err
	}
	staged, err := task.Run(ctx, v, input)
	if err != nil {
		return Head{}, err
	} else if staged == nil {
		return v.ReadHead()
	}
	return v.commitStaged(staged)
}

// applyRebuild stages the successor of previous. If rebuild has a name, the result must have the same one.
func (v *Store) applyRebuild(previous *Loaded, reverted *disclosure.Version, rebuild Rebuild, encodedFiles []byte) (*stagedVersion, error) {
	previous.DropTallies()
	head := previous.Head
	input := v.newBuildInput(&head, previous.Version, rebuild.Rules, rebuild.Withdrawn)
	input.Reverted, input.IsFormat3, input.HasRetirements = reverted, rebuild.FileFormat == 0, rebuild.HasRetirements
	input.OmitsSections, input.WalksLinks, input.HasNoAddedTerms = rebuild.FileFormat <= disclosure.FileFormatWithoutSections, !rebuild.ComparesPersons, rebuild.HasNoAddedTerms
	version, err := disclosure.Rebuild(input)
	if err != nil {
		return nil, err
	}
	name := control.VersionName{Number: version.Number(), ID: [16]byte(version.ComputeReleasesDigest(head.GetName().ID))}
	rebuild.Name = cmp.Or(rebuild.Name, name)
	if rebuild.Name != name {
		switch { // A downgrade may have dropped a field of the entry.
		case input.IsFormat3:
			rebuild.FileFormat = disclosure.FileFormatWithoutSections
		case input.WalksLinks:
			rebuild.ComparesPersons = true
		default:
			return nil, ErrNotReproducible
		}
		return v.applyRebuild(previous, reverted, rebuild, encodedFiles)
	}
	head.PairedNumber = 0
	if head.Rules == rebuild.Rules {
		head.PairedNumber = previous.Number()
	}
	head.addRebuild(rebuild, encodedFiles)
	return v.stageVersion(version, stagedVersion{Head: head, Name: name, Rules: rebuild.Rules})
}

// RepeatRebuild commits and returns the first version of log that loaded lacks. If loaded has other rebuilds of
// that version's parent, which were never published, it replaces them. An equal name proves equal
// releases, so the guard's history is complete. readEncoded reads a definition from the store.
func (v *Store) RepeatRebuild(ctx context.Context, loaded *Loaded, log *RebuildLog, set *definitions.Set, readEncoded func(wire.DefinitionKey) ([]byte, error)) (*Loaded, error) {
	index := slices.IndexFunc(log.Rebuilds, func(r Rebuild) bool { return !loaded.Head.IsDescendantOf(r.Name) })
	if index < 0 {
		return nil, ErrNotReproducible
	}
	rebuild := log.Rebuilds[index]
	state, encodedFiles := wire.DefinitionState{Active: rebuild.Definition}, log.getFiles(rebuild.Definition)
	if encodedFiles != nil {
		readEncoded = func(wire.DefinitionKey) ([]byte, error) { return encodedFiles, nil }
	} else if !isStored(rebuild.Definition) {
		state = wire.DefinitionState{} // selects the site's current files
	}
	resolved, err := set.Resolve(state, readEncoded)
	if err != nil {
		return nil, err
	}
	head, err := v.WithDefinition(resolved.Active).replaceNewest(ctx, repeatTask, rebuildInput{Rebuild: rebuild, EncodedFiles: encodedFiles})
	if err != nil {
		return nil, err
	}
	return v.openSuccessor(loaded, head)
}

// applyLoggedRebuild stages the version that input names.
func (v *Store) applyLoggedRebuild(head Head, input rebuildInput) (_ *stagedVersion, err error) {
	var previous *Loaded
	rebuild := input.Rebuild
	if head.GetName().Number >= rebuild.Name.Number {
		previous, err = v.openParent(head, rebuild.Name.Number-1)
	} else {
		previous, err = v.Open(head)
	}
	if err != nil {
		return nil, err
	}
	var reverted *disclosure.Version
	if rebuild.RevertedNumber != 0 {
		if reverted, err = v.openUnlessLost(rebuild.RevertedNumber); reverted == nil {
			return nil, cmp.Or(err, ErrNotReproducible)
		}
	}
	return v.applyRebuild(previous, reverted, rebuild, input.EncodedFiles)
}

// openParent returns version number with the head that it had, if only rebuilds follow it in head.
func (v *Store) openParent(head Head, number uint64) (*Loaded, error) {
	rebuilds := head.RebuildLog.Rebuilds
	index := slices.IndexFunc(rebuilds, func(r Rebuild) bool { return r.Name.Number == number+1 })
	if last := len(head.EarlierRebuildLogs) - 1; index < 0 && last >= 0 {
		head.Lineage = head.Lineage[:len(head.Lineage)-len(rebuilds)]
		head.RebuildLog, head.EarlierRebuildLogs = head.EarlierRebuildLogs[last], head.EarlierRebuildLogs[:last]
		return v.openParent(head, number)
	}
	if index < 0 {
		return nil, ErrNotReproducible
	}
	head.Lineage, head.RebuildLog.Rebuilds = head.Lineage[:len(head.Lineage)-len(rebuilds[index:])], rebuilds[:index]
	head.Rules = (control.BuildRules{})
	if index > 0 { // Unknown rules only keep the parent from serving beside its successor.
		head.Rules = rebuilds[index-1].Rules
	}
	return v.Open(head)
}

// isStored is false for the key of a node's own files.
func isStored(key wire.DefinitionKey) bool { return key != wire.DefinitionKey{ID: key.ID} }
