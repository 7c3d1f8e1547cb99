package versions

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"text/tabwriter"

	"tolvera.example/oncopool/internal/identity/pki"
	"tolvera.example/oncopool/internal/method/duplicates"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/site/disclosure"
	"tolvera.example/oncopool/internal/site/refresh"
)

type catalogInput struct {
	File       fileReference
	CatalogKey []byte
}

type catalogResult struct {
	EncodedBounds []byte
	Sketches      duplicates.Sketches
}

var catalogTask = NewTask("build the catalog", func(_ context.Context, v *Store, input catalogInput) (catalogResult, error) {
	version, err := v.openReference(input.File)
	if err != nil {
		return catalogResult{}, err
	}
	version.DropTallies()
	bounds, sketches, err := v.BuildCatalog(version, input.CatalogKey)
	if err != nil {
		return catalogResult{}, err
	}
	return catalogResult{bounds.Encode(), sketches}, nil
})

// BuildCatalog returns what the site registers with a version that it can serve. catalogKey may be nil.
func (v *Store) BuildCatalog(version *disclosure.Version, catalogKey []byte) (*evidence.Bounds, duplicates.Sketches, error) {
	sketch, err := v.ComputeSketch(version, catalogKey)
	if err != nil {
		return nil, sketch, err
	}
	return version.BuildBounds(v.definition.Vocabulary, catalogKey, evidence.MaxTableKeyCount), sketch, nil
}

// RunCatalogTask is BuildCatalog as a Task, for a version that v has opened.
func (v *Store) RunCatalogTask(ctx context.Context, version *disclosure.Version, catalogKey []byte) (*evidence.Bounds, duplicates.Sketches, error) {
	result, err := catalogTask.Run(ctx, v, catalogInput{newFileReference(version), catalogKey})
	if err != nil {
		return nil, duplicates.Sketches{}, err
	}
	bounds, err := evidence.DecodeBounds(result.EncodedBounds)
	return bounds, result.Sketches, err
}

// ComputeSketch returns the sketches of BuildCatalog alone.
func (v *Store) ComputeSketch(version *disclosure.Version, catalogKey []byte) (duplicates.Sketches, error) {
	patients, err := version.ListPatients(v.definition)
	if err != nil {
		return duplicates.Sketches{}, err
	}
	return refresh.ComputeSketches(catalogKey, patients, v.definition.Vocabulary), nil
}

// CoarseCatalog is the part of a catalog that coordinators can read without its key.
type CoarseCatalog struct {
	EvidenceVersion uint64
	PatientBound    int32
	// Entries is sorted by cancer type and biomarker. An empty one of those stands for any.
	Entries []CoarseEntry
}

// CoarseEntry is one rounded patient count of a CoarseCatalog.
type CoarseEntry struct {
	evidence.CatalogKey
	PatientBound int32
}

// NewCoarseCatalog returns the coarse catalog of version.
func NewCoarseCatalog(version *disclosure.Version) *CoarseCatalog {
	patientCounts, total := version.CountCatalogPatients()
	coarse := &CoarseCatalog{EvidenceVersion: version.Number(), PatientBound: evidence.RoundUpToBound(total)}
	for key, patientCount := range patientCounts {
		coarse.Entries = append(coarse.Entries, CoarseEntry{key, evidence.RoundUpToBound(patientCount)})
	}
	slices.SortFunc(coarse.Entries, func(a, b CoarseEntry) int {
		return cmp.Or(cmp.Compare(a.CancerType, b.CancerType), profile.CompareBiomarkers(a.Biomarker, b.Biomarker))
	})
	return coarse
}

// WriteCatalog prints the catalog of the newest evidence version on disk. With
// hasProfiles it also lists the content of the keyed table, which can have millions of rows.
func WriteCatalog(output io.Writer, cfg *config.Site, hasProfiles bool) error {
	versions, err := NewStore(cfg, nil)
	if err != nil {
		return err
	}
	version, err := versions.OpenNewest()
	if err != nil {
		return err
	}
	catalogKey, err := pki.ReadCatalogKey(cfg.CredentialsDir)
	if err != nil {
		return err
	}
	coarse := NewCoarseCatalog(version)
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "Evidence version %d has %d catalog entries.\n\nCANCER TYPE\tBIOMARKER\tPATIENTS, AT MOST\n", coarse.EvidenceVersion, len(coarse.Entries))
	for _, entry := range coarse.Entries {
		fmt.Fprintf(table, "%s\t%s\t%d\n", cmp.Or(entry.CancerType, "any"), cmp.Or(entry.Biomarker.String(), "any"), entry.PatientBound)
	}
	fmt.Fprintf(table, "\nCoordinators also learn that the site has at most %d patients.\n", coarse.PatientBound)
	if catalogKey == nil {
		fmt.Fprintln(table, "The site has no catalog key yet, so it registers no keyed table.")
		return table.Flush()
	}
	type listing struct {
		profileCount int
		rows         []string
	}
	var listings []*listing
	version.VisitReleases(func() func(profile.Profile, int) {
		part := &listing{}
		listings = append(listings, part)
		return func(p profile.Profile, patientCount int) {
			part.profileCount++
			if hasProfiles {
				part.rows = append(part.rows, fmt.Sprintf("%s\t%d\n", p.Key(), evidence.RoundUpToStep(patientCount)))
			}
		}
	})
	var all listing
	for _, part := range listings {
		all.profileCount, all.rows = all.profileCount+part.profileCount, append(all.rows, part.rows...)
	}
	fmt.Fprintf(table, "A keyed table holds the rounded patient count of the packets of %d profiles. A coordinator can read\n"+
		"only those that someone has asked about. `oncopool site catalog --profiles` lists them.\n", all.profileCount)
	if version.HasLifeTables() {
		fmt.Fprintln(table, "For life tables, no_next_treatment_6m has the count of alive_12m if that is larger.")
	}
	if hasProfiles {
		fmt.Fprint(table, "\nPROFILE\tPATIENTS, AT MOST\n")
	}
	slices.Sort(all.rows)
	for _, row := range all.rows {
		fmt.Fprint(table, row)
	}
	return table.Flush()
}
