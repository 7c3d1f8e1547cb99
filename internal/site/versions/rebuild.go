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

// retirementsNetworkVersion is the network version from which a rebuild has disclosure.BuildInput.HasRetirements.
const retirementsNetworkVersion = 5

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

// rebuildVersion commits a version that applies current and the network's definition to the courses of the newest one.
func (v *Store) rebuildVersion(ctx context.Context, loaded *Loaded, current *control.Settings) (*Loaded, error) {
	return v.replaceNewest(ctx, loaded, func(previous *Loaded) (*Loaded, error) {
		if v.CanServe(previous, current) && !previous.NeedsSections() && !previous.HasOtherNames(v.definition) { // an import applied them first
			return previous, nil
		}
		withdrawn := slices.DeleteFunc(slices.Clone(current.Withdrawn), func(pseudonym uint64) bool {
			_, isExcluded := slices.BinarySearch(previous.ListWithdrawn(), pseudonym)
			return isExcluded
		})
		rebuild := Rebuild{Definition: v.definitionKey, Rules: current.ComputeRules(v.cfg), Withdrawn: withdrawn, FileFormat: disclosure.FileFormat}
		rebuild.HasRetirements, rebuild.ComparesPersons = config.GetNetworkVersion() >= retirementsNetworkVersion, true
		reverted, err := v.findRevertedVersion(&previous.Head, rebuild.Rules)
		if err != nil {
			return nil, err
		} else if reverted != nil {
			rebuild.RevertedNumber = reverted.Number()
		}
		return v.applyRebuild(previous, reverted, rebuild, v.readDefinitionFiles())
	})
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

// replaceNewest calls build with the newest version on disk, under the import lock. If that
// is loaded, it is not read again, since a second copy would raise the peak memory.
func (v *Store) replaceNewest(ctx context.Context, loaded *Loaded, build func(previous *Loaded) (*Loaded, error)) (*Loaded, error) {
	lock, err := LockImports(ctx, v.cfg)
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	head, err := v.ReadHead()
	if err == nil && loaded.Head.GetName() != head.GetName() {
		loaded, err = v.Open(head)
	}
	if err != nil {
		return nil, err
	}
	return build(loaded)
}

// applyRebuild commits the successor of previous. If rebuild has a name, the result must have the same one.
func (v *Store) applyRebuild(previous *Loaded, reverted *disclosure.Version, rebuild Rebuild, encodedFiles []byte) (*Loaded, error) {
	defer lowerGCPercent()()
	head := previous.Head
	input := v.newBuildInput(&head, previous.Version, rebuild.Rules, rebuild.Withdrawn)
	input.Reverted, input.IsFormat3, input.HasRetirements = reverted, rebuild.FileFormat == 0, rebuild.HasRetirements
	input.OmitsSections, input.WalksLinks = rebuild.FileFormat <= disclosure.FileFormatWithoutSections, !rebuild.ComparesPersons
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
	rebuilt, err := v.commit(head, name, version, rebuild.Rules)
	if err == nil && head.PairedNumber != 0 {
		rebuilt.Paired = previous.Version
	}
	return rebuilt, err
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
	return v.replaceNewest(ctx, loaded, func(previous *Loaded) (*Loaded, error) {
		if previous.Number() >= rebuild.Name.Number {
			if previous, err = v.openParent(previous.Head, rebuild.Name.Number-1); err != nil {
				return nil, err
			}
		}
		var reverted *disclosure.Version
		if rebuild.RevertedNumber != 0 {
			if reverted, err = v.openUnlessLost(rebuild.RevertedNumber); reverted == nil {
				return nil, cmp.Or(err, ErrNotReproducible)
			}
		}
		return v.WithDefinition(resolved.Active).applyRebuild(previous, reverted, rebuild, encodedFiles)
	})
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
