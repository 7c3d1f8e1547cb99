package history

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/ingest/importer"
	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/site/disclosure"
	"tolvera.example/oncopool/internal/testbed/oracle"
	"tolvera.example/oncopool/internal/testbed/synth"
)

// CaseFiles maps each enrolled site to the case files of its evidence versions, from version 1.
type CaseFiles map[string][]string

// FindCaseFiles lists directory/REGION/SITE.csv as version 1 of each site.
func FindCaseFiles(directory string) (CaseFiles, error) {
	paths, err := filepath.Glob(filepath.Join(directory, "*", "*.csv"))
	if err != nil || len(paths) == 0 {
		return nil, fmt.Errorf("directory %s holds no REGION/SITE.csv", directory)
	}
	files := CaseFiles{}
	for _, path := range paths {
		files[strings.TrimSuffix(filepath.Base(path), ".csv")] = []string{path}
	}
	return files, nil
}

// SitePolicy describes the evidence versions of a site that has one case file.
type SitePolicy struct {
	// Versions starts with version 1.
	Versions []VersionPolicy
	// FirstServedVersion is the version at the start of the history. A reply that
	// only an earlier version gives, such as a packet with a withdrawn patient, is a violation.
	FirstServedVersion int
}

// VersionPolicy is what a privacy officer had set for one evidence version.
type VersionPolicy struct {
	Floor int
	// IsWithdrawn may be nil.
	IsWithdrawn func(patientID string) bool
	// OpenStored may be nil. It loads the site's own copy of the version instead of a
	// rebuild, so the check then accepts whichever patients the site omits.
	OpenStored func() (*disclosure.Version, error)
}

// versionSource is what one evidence version was built from.
type versionSource struct {
	VersionPolicy
	path string
	// key is the site's secret, or nil if no version of the site has isUnsent.
	key      []byte
	isUnsent func(evidence.ReleaseID, uint64) bool
	// isRebuild is set for a version from the stored courses of the previous one, whose guard counts no patient as corrected.
	isRebuild bool
}

// PrunedImport describes an import that dropped unsent releases from the guard's history.
type PrunedImport struct {
	// Key is the site's secret, on which the release ids depend.
	Key []byte
	// IsUnsent is that of disclosure.BuildInput.
	IsUnsent func(id evidence.ReleaseID, evidenceVersion uint64) bool
}

// listVersionSources returns the versions of site from version 1, and the index of the first that may have served.
func (o *CheckOptions) listVersionSources(site string) (sources []versionSource, firstServedIndex int) {
	if o.NextDefinition != nil {
		sources = slices.Repeat([]versionSource{{VersionPolicy: VersionPolicy{Floor: packetFloor}, path: o.CaseFiles[site][0]}}, 2)
		sources[1].isRebuild = true
		return sources, 1
	}
	if policy, hasPolicy := o.Policies[site]; hasPolicy {
		for _, version := range policy.Versions {
			sources = append(sources, versionSource{VersionPolicy: version, path: o.CaseFiles[site][0]})
		}
		return sources, policy.FirstServedVersion - 1
	}
	var key []byte
	for _, path := range o.CaseFiles[site] {
		if pruned, isPruned := o.PrunedImports[path]; isPruned {
			key = pruned.Key
		}
	}
	for _, path := range o.CaseFiles[site] {
		sources = append(sources, versionSource{VersionPolicy{Floor: packetFloor}, path, key, o.PrunedImports[path].IsUnsent, false})
	}
	return sources, 0
}

func (s *versionSource) buildVersion(definition *definition.Definition, previous *disclosure.Version, needsOnlyClasses bool) (*disclosure.Version, error) {
	if s.OpenStored != nil {
		return s.OpenStored()
	}
	export, err := importer.Read(s.path, importer.Options{Definition: definition})
	if err != nil {
		return nil, err
	}
	if needsOnlyClasses {
		synth.KeepClassLevel(export.Courses)
	}
	// The omitted patients do not depend on the key.
	input := disclosure.BuildInput{
		Number: 1, Courses: export.Courses, Previous: previous, Definition: definition, Key: make([]byte, 32), Policy: disclosure.Policy{Floor: s.Floor},
	}
	if s.key != nil {
		input.Key, input.IsUnsent = s.key, s.isUnsent
	}
	if previous != nil {
		input.Number = previous.Number() + 1
	}
	for _, course := range export.Courses {
		if s.IsWithdrawn != nil && s.IsWithdrawn(course.PatientID) {
			input.Withdrawn = append(input.Withdrawn, disclosure.GetPseudonym(input.Key, course.PatientID))
		}
	}
	if s.isRebuild {
		return disclosure.Rebuild(input)
	}
	return disclosure.Build(input)
}

func (s *versionSource) readCases(definition *definition.Definition) (*oracle.Cases, error) {
	file, err := os.Open(s.path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	cases, err := oracle.ReadCases(file, definition, s.IsWithdrawn)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", s.path, err)
	}
	return cases, nil
}
