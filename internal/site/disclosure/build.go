package disclosure

import (
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"fmt"
	"iter"
	"maps"
	"runtime"
	"slices"
	"sync"

	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/site/cohort"
)

// DefaultFloor is the default and the lowest value of Policy.Floor.
const DefaultFloor = cohort.MinPatientCount

// minKeyLength is the shortest accepted secret key, in bytes.
const minKeyLength = 16

// Policy holds the settings that a site's privacy officer controls.
type Policy struct {
	// Floor is the fewest patients in a packet. 0 means DefaultFloor.
	Floor int
	// NoiseVariance is the variance of the keyed integer noise added to each count.
	// The default of 0 gives exact counts: a variance of 1 makes a single packet much
	// less informative about one patient, but costs most answers that rest on a few
	// small sites. Set it where exact small counts may not leave the hospital.
	// journal/noise.md has the figures.
	NoiseVariance int32
}

// BuildInput is the argument of Build and Rebuild.
type BuildInput struct {
	// Number is the new evidence version. It must exceed that of Previous.
	Number uint64
	// Courses is the site's complete export. Rebuild ignores it.
	Courses []cohort.Course
	// MergedIDs maps each id that the export has merged into another to the id that Courses uses.
	MergedIDs map[string]string
	// DefinitionDependentRowCount is the number of the export's rows that Courses lacks, wholly or in part, and that another definition may read.
	DefinitionDependentRowCount int
	DependentTerms              cohort.DependentTerms
	Declarations                Declarations
	// Previous is the site's latest version, or nil for the first one. It carries
	// the history of everything that the site has made releasable.
	Previous *Version
	// OpenEarlier returns a version that Previous was built on. A build needs it only after a merge of two imported ids.
	// It returns nil to go without a lost version. An import then leaves that version's releases as they are, and a rebuild leaves them to the next build.
	OpenEarlier func(number uint64) (*Version, error)
	// Reverted is nil, or an ancestor of Previous that has Definition, and after which only the definition has changed.
	// Rebuild then continues its rows and decisions, which the history of Previous contains, so its packets stay paid.
	Reverted   *Version
	Definition *definition.Definition
	// ImportedRowCount is the number of rows of the last import's export, or 0 if that is unknown.
	// Only a Rebuild of an import without cohort.Readings uses it and HasNoAddedTerms.
	ImportedRowCount int
	// HasNoAddedTerms says that cohort.HasAddedTerms is false for the definition of Previous and Definition.
	HasNoAddedTerms bool
	// IsFormat3 selects cohort.BuildAsFormat3.
	IsFormat3 bool
	// HasRetirements selects cohort.BuildWithRetirements. The preceding release could not repeat such a rebuild.
	HasRetirements bool
	// WalksLinks selects linkGuard in place of the comparison by person, for the repeat of an earlier release's rebuild. The next build applies the links.
	WalksLinks bool
	// OmitsSections selects evidence format 4, for the repeat of a rebuild from before network version 4.
	OmitsSections bool
	// Key is the site's secret. It must be the same for every version.
	Key    []byte
	Policy Policy
	// Withdrawn holds the pseudonyms (GetPseudonym) of the patients to exclude, in
	// addition to those that Previous excludes.
	Withdrawn []uint64
	// IsUnsent reports that a packet of Previous has never been sent and can no longer be. The guard
	// drops such a release from its history. A wrong true breaks the guard's invariants; nil treats
	// every release as sent. It is called concurrently.
	IsUnsent func(id evidence.ReleaseID, evidenceVersion uint64) bool
	// ScratchDirectory takes the encrypted temporary files of a large history. If it is empty, the system's temporary directory does.
	ScratchDirectory string
	// residentBytes replaces defaultResidentBytes in tests.
	residentBytes int
}

// GetPseudonym returns the keyed hash that stands for patientID at a site.
func GetPseudonym(key []byte, patientID string) uint64 {
	return cohort.NewHasher(key).GetPseudonym(patientID)
}

// Build computes an evidence version from an export.
func Build(input BuildInput) (*Version, error) {
	draft, err := NewDraft(input)
	if err != nil {
		return nil, err
	}
	return draft.BuildVersion(context.Background(), input.IsUnsent)
}

// Draft is the first step of Build: an export in compact form, without its withdrawn patients.
// It does not retain BuildInput.Courses, so the guard can use their memory.
type Draft struct {
	input         BuildInput
	stored        storedVersion
	previousTable *cohort.Table
	state         buildState
	// previousSource is that of input.Previous, until TakePreviousPatients.
	previousSource *cohort.Source
	Identities     IdentityCheck
}

// NewDraft validates input. It ignores input.IsUnsent.
func NewDraft(input BuildInput) (*Draft, error) {
	stored, err := newStoredVersion(input)
	if err != nil {
		return nil, err
	}
	d := &Draft{input: input, stored: *stored}
	d.input.Courses = nil
	if input.Previous != nil {
		if d.state, err = input.Previous.loadBuildState(); err != nil {
			return nil, err
		}
		d.previousSource = input.Previous.getSource(d.state, input.Definition)
		d.stored.addWithdrawnSignatures(d.previousSource, &input) // After a restore, no rebuild may have applied a withdrawal yet.
		// Without the earlier names, therapies get their ids by index, as in format 2.
		d.previousTable = input.Previous.stored.getNamedTable(input.Definition)
	}
	var links []pseudonymLink
	if input.Previous != nil || len(d.stored.Withdrawn)+len(input.MergedIDs) > 0 {
		matcher := newPatientMatcher(&d.stored, &input, d.previousTable)
		matcher.checkIdentities(input.Declarations, d.previousSource)
		input.Courses, d.Identities = matcher.excludeWithdrawn(), matcher.check
		links = matcher.links
	}
	if d.state.source, err = cohort.NewSource(input.Courses, input.Definition, d.NewHasher(), d.previousTable); err != nil {
		return nil, err
	}
	d.state.source.DefinitionDependentRowCount, d.state.source.DependentTerms = input.DefinitionDependentRowCount, input.DependentTerms
	d.state.source.ExcludesSecondTargets = true
	if d.previousTable != nil {
		d.stored.Links = appendLinks(d.stored.Links, links, d.state.source.Pseudonyms, d.previousTable)
	}
	return d, nil
}

// NewHasher returns a Hasher that maps the export's ids to the pseudonyms of ListPatients.
func (d *Draft) NewHasher() *cohort.Hasher {
	hasher := cohort.NewHasher(d.input.Key)
	hasher.Aliases = d.stored.Aliases
	return hasher
}

// ListPatients returns the result of Version.ListPatients.
func (d *Draft) ListPatients() iter.Seq2[uint64, []cohort.Course] {
	return d.state.source.ListPatients()
}

// TakePreviousPatients returns the result of ListPatients for BuildInput.Previous, with current cancer types and without reading its file again.
// It returns nil for a first version, and on every further call.
func (d *Draft) TakePreviousPatients() iter.Seq2[uint64, []cohort.Course] {
	source := d.previousSource
	if source == nil {
		return nil
	}
	d.previousSource = nil
	return source.RenameCancerTypes(d.input.Definition.Vocabulary).ListPatients()
}

// Summary holds the results of the methods of Version with the same names.
type Summary struct {
	Number                    uint64
	PatientCount, CourseCount int
	Changes                   cohort.Changes
}

// Summarize describes the result of BuildVersion without running the guard, which takes most of its time.
func (d *Draft) Summarize() (*Summary, error) {
	if err := d.stored.resolveTable(&d.input, d.previousTable, d.state); err != nil {
		return nil, err
	}
	patientCount, courseCount := d.stored.Table.CountImported()
	return &Summary{d.input.Number, patientCount, courseCount, d.stored.Changes}, nil
}

// BuildVersion is the second step of Build, with isUnsent as BuildInput.IsUnsent. It can be repeated, also after it has returned the cause of ctx.
func (d *Draft) BuildVersion(ctx context.Context, isUnsent func(evidence.ReleaseID, uint64) bool) (*Version, error) {
	input, stored := d.input, d.stored
	input.IsUnsent = isUnsent
	stored.AppliedLinkCount = len(stored.Links)
	return finishVersion(ctx, &stored, &input, d.previousTable, d.state)
}

// Rebuild computes an evidence version from the courses of input.Previous, to apply
// withdrawals, a new policy or another definition without the export.
func Rebuild(input BuildInput) (*Version, error) {
	if input.Previous == nil {
		return nil, errors.New("a rebuild requires a previous evidence version")
	}
	stored, err := newStoredVersion(input)
	if err != nil {
		return nil, err
	}
	state, err := input.Previous.loadBuildState()
	if err != nil {
		return nil, err
	}
	previousTable := input.Previous.stored.getNamedTable(input.Definition)
	if previousTable.TherapyNames == nil {
		return nil, ErrUnknownTherapies
	}
	state.source = input.Previous.getSource(state, input.Definition)
	stored.addWithdrawnSignatures(state.source, &input)
	state.source = state.source.RemovePatients(stored.isWithdrawn)
	if state.source.DependentTerms.Readings.NamesDigest == "" {
		state.source.DependentTerms.Unrecorded = updateUnrecordedImport(state.source, &input)
	}
	stored.ChangedTerms, stored.ChangedPatientCount = findChangedTerms(state.source, input.Definition)
	version, err := finishVersion(context.Background(), stored, &input, previousTable, state)
	if err != nil {
		return nil, err
	}
	// Another definition changes rows, but no patient's record.
	stored.Changes = cohort.Changes{Removed: stored.Changes.Removed, Unchanged: version.PatientCount()}
	return version, nil
}

// newStoredVersion validates input and returns everything that does not depend on the courses.
func newStoredVersion(input BuildInput) (*storedVersion, error) {
	input.Policy.Floor = cmp.Or(input.Policy.Floor, DefaultFloor)
	switch {
	case input.Number == 0:
		return nil, errors.New("evidence version number must be at least 1")
	case input.Policy.Floor < DefaultFloor:
		return nil, fmt.Errorf("floor %d is below the minimum of %d", input.Policy.Floor, DefaultFloor)
	case input.Policy.NoiseVariance < 0 || input.Policy.NoiseVariance > evidence.MaxNoiseVariance:
		return nil, fmt.Errorf("noise variance %d is outside 0 to %d", input.Policy.NoiseVariance, evidence.MaxNoiseVariance)
	case len(input.Key) < minKeyLength:
		return nil, fmt.Errorf("site key has %d bytes, expected at least %d", len(input.Key), minKeyLength)
	}
	stored := &storedVersion{
		DefinitionDigest:    input.Definition.Digest(),
		NamesDigest:         input.Definition.Vocabulary.GetNamesDigest(),
		KeyDigest:           deriveKey(input.Key, keyDigestPurpose),
		Policy:              input.Policy,
		Withdrawn:           slices.Clone(input.Withdrawn),
		WithdrawnSignatures: map[uint64]fingerprint{},
		Aliases:             cohort.Aliases{},
		RemovedRecords:      map[uint64]uint64{},
	}
	if previous := input.Previous; previous != nil {
		if err := previous.stored.checkKey(input.Key); err != nil {
			return nil, err
		}
		if input.Number <= previous.Number() {
			return nil, fmt.Errorf("evidence version %d does not exceed the previous version %d", input.Number, previous.Number())
		}
		stored.Numbers = slices.Clone(previous.stored.Numbers)
		stored.Format2TherapyCount, stored.Format2GenerationCount = previous.stored.Format2TherapyCount, previous.stored.Format2GenerationCount
		stored.CurrentCodes = previous.stored.updateCurrentCodes(input.Definition.Vocabulary)
		stored.IndexCounts = map[uint64]int{previous.Number(): len(previous.stored.Table.Pseudonyms)}
		maps.Copy(stored.IndexCounts, previous.stored.IndexCounts)
		stored.NoiseGeneration = previous.stored.NoiseGeneration
		if previous.Policy().NoiseVariance != input.Policy.NoiseVariance {
			stored.NoiseGeneration = uint16(len(stored.Numbers))
		}
		stored.PrunedGeneration = previous.stored.PrunedGeneration
		stored.HasHadLifeTables = previous.stored.HasHadLifeTables
		stored.LifeTableGeneration = previous.stored.LifeTableGeneration
		stored.SectionsGeneration, stored.ReleasesWithoutPartners = previous.stored.SectionsGeneration, previous.stored.ReleasesWithoutPartners
		if !previous.HasSections() && !input.OmitsSections {
			stored.SectionsGeneration = uint16(len(stored.Numbers))
		}
		stored.RedefinedGenerations = slices.Clone(previous.stored.RedefinedGenerations)
		if !previous.CanServe(stored.DefinitionDigest) || previous.HasOtherNames(input.Definition) {
			stored.RedefinedGenerations = append(stored.RedefinedGenerations, uint16(len(stored.Numbers)))
		}
		maps.Copy(stored.WithdrawnSignatures, previous.stored.WithdrawnSignatures)
		maps.Copy(stored.Aliases, previous.stored.Aliases)
		if !input.IsFormat3 { // That release dropped both.
			stored.Links, stored.AppliedLinkCount = slices.Clip(previous.stored.Links), previous.stored.AppliedLinkCount
			maps.Copy(stored.RemovedRecords, previous.stored.RemovedRecords)
		}
		stored.AbsentWithdrawn, stored.Undeclared = previous.stored.AbsentWithdrawn, previous.stored.Undeclared
		stored.Withdrawn = append(stored.Withdrawn, previous.stored.Withdrawn...)
	}
	stored.Numbers = append(stored.Numbers, input.Number)
	stored.Withdrawn = stored.listAllPseudonyms(stored.Withdrawn)
	return stored, nil
}

// finishVersion resolves state.source, and passes every profile through the differencing guard.
// state.readRetired is that of input.Previous.
func finishVersion(ctx context.Context, stored *storedVersion, input *BuildInput, previousTable *cohort.Table, state buildState) (_ *Version, err error) {
	defer catchScratchError(&err)
	if err := stored.resolveTable(input, previousTable, state); err != nil {
		return nil, err
	}
	stored.DroppedRowCount, stored.HasDroppedRowCount = state.source.CountDroppedRows()
	personLinks := stored.Links
	if input.WalksLinks {
		personLinks, stored.AppliedLinkCount = nil, 0
	}
	paging := pagingOptions{input.ScratchDirectory, cmp.Or(input.residentBytes, defaultResidentBytes)}
	earlier := newHistory(len(state.source.Pseudonyms), personLinks, stored.HasHadLifeTables, paging)
	tallies := newTallyLog(paging.divideMemory(minorListDivisor))
	defer earlier.freeResources()
	defer tallies.closeFiles()
	if input.WalksLinks && len(stored.Links) > 0 {
		earlier.prefixLists = make(prefixLists, len(state.source.Pseudonyms))
	}
	var isRenumbered bool
	var historyErr error
	var historyLoad sync.WaitGroup
	defer historyLoad.Wait()
	if input.Previous != nil {
		if input.IsUnsent != nil {
			stored.PrunedGeneration = uint16(len(stored.Numbers) - 1)
		}
		historyLoad.Go(func() { isRenumbered, historyErr = earlier.addVersion(ctx, input, state.readRetired) })
	}
	version, err := newVersion(stored, input.Key)
	if err != nil {
		return nil, err
	}
	historyLoad.Wait()
	if ctx.Err() != nil { // The history is incomplete.
		return nil, context.Cause(ctx)
	} else if historyErr != nil {
		return nil, historyErr
	}
	if isRenumbered {
		stored.AppliedLinkCount = len(stored.Links)
	}
	g := newGuard(version, input, earlier, tallies)
	if earlier.prefixLists != nil {
		if g.linkGuard, err = newLinkGuard(g, state.readRetired); err != nil {
			return nil, err
		}
	}
	// The class level is complete before any named dimension, so that a first version's packets at that level do not depend on them.
	for _, scope := range [...]cohort.Scope{cohort.ScopeClasses, cohort.ScopeNamed} {
		if err := version.decideReleases(ctx, g, scope); err != nil {
			return nil, err
		}
		stored.exceptions = g.exceptions.buildTable()
		if version.HasSections() && version.noise == nil {
			g.decideSections(scope, cmp.Or(input.Reverted, input.Previous))
		}
	}
	if version.HasSections() {
		stored.sections = g.sections.buildTable()
	}
	stored.ReleasesWithoutLifeTable = g.listReleasesWithoutTable()
	state.readRetired = g.history.listRetired(g.computeReleaseMoments, paging.divideMemory(minorListDivisor))
	earlier.freeResources()
	if tallies.chunks.file != nil {
		runtime.GC() // A large table then reuses the memory of the history.
	}
	stored.Tallies = tallies.buildTable()
	version.loadBuildState = func() (buildState, error) { return state, nil }
	return version, nil
}

// resolveTable sets s.Table to the rows of state.source, with the fields that follow from it. It does nothing if that is done.
func (s *storedVersion) resolveTable(input *BuildInput, previousTable *cohort.Table, state buildState) (err error) {
	if state.isArchived {
		return ErrArchived
	} else if s.Table != nil {
		return nil
	}
	buildTable := cohort.Build
	switch {
	case input.IsFormat3:
		buildTable = cohort.BuildAsFormat3
	case input.OmitsSections:
		buildTable = cohort.BuildWithoutTraits
	case input.HasRetirements:
		buildTable = cohort.BuildWithRetirements
	}
	if s.Table, s.Changes, err = buildTable(state.source, input.Definition, input.Key, previousTable); err != nil {
		return err
	}
	if s.Table.HasEventTimes && (input.Previous == nil || !input.Previous.HasLifeTables()) {
		s.HasHadLifeTables = true
		s.LifeTableGeneration = s.Table.Generation
	}
	if input.Reverted != nil {
		s.Table.RestoreGenerations(input.Reverted.stored.Table)
	}
	if input.IsFormat3 { // The repeated rebuild must list the same evidence version as the original file.
		s.ChangedGeneration = 0
	} else if s.ChangedGeneration = s.Table.Generation; input.Previous != nil && s.hasSameMatches(input.Previous.stored) {
		s.ChangedGeneration = input.Previous.stored.ChangedGeneration
	}
	return nil
}

func (s *storedVersion) hasSameMatches(other *storedVersion) bool {
	hasSameRows := slices.EqualFunc(s.Table.EndpointRows[:], other.Table.EndpointRows[:], func(a, b []cohort.Row) bool { return hashCourses(a) == hashCourses(b) })
	hasSameRules := s.Table.RematchedRowCount == other.Table.RematchedRowCount && s.Table.RefinementHash == other.Table.RefinementHash
	return hasSameRows && hasSameRules && s.Policy.Floor == other.Policy.Floor
}

// Purposes of the keys derived from the site's secret.
const (
	keyDigestPurpose = "key digest"
	releaseIDPurpose = "release id"
	noisePurpose     = "noise"
)

func deriveKey(key []byte, purpose string) []byte {
	mac := hmac.New(sha256.New, key)
	mac.Write([]byte("disclosure:" + purpose))
	return mac.Sum(nil)
}
