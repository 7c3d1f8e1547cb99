// Package roster keeps a coordinator's copy of the enrolled sites and their
// catalogs, and writes sites' registrations to the store.
package roster

import (
	"slices"
	"strings"
	"time"

	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/store/kv"
)

const (
	siteKeyPrefix      = kv.DirectoryPrefix + "site/"
	catalogKeyPrefix   = "catalog/"
	registrationFormat = 1
)

// Site is a site's registration and the catalog of its evidence version.
type Site struct {
	Name string
	wire.Registration
	Catalog evidence.Catalog
	// LoadedAt is when this process read the registration.
	LoadedAt time.Time

	registerVersion uint64
}

// Roster is an immutable list of the enrolled sites.
type Roster struct {
	// Sites is sorted by name, and has no site that has left.
	Sites []*Site
	// EmptyResults follows Sites. A gather starts from a copy of it.
	EmptyResults []evidence.SiteResult
	SiteTable    *answer.SiteTable

	// byName also holds the sites that have left.
	byName map[string]*Site
	// indexByName holds each site's index in Sites.
	indexByName map[string]int
}

func newRoster(byName map[string]*Site) *Roster {
	roster := &Roster{byName: byName}
	for _, site := range byName {
		if !site.HasLeft {
			roster.Sites = append(roster.Sites, site)
		}
	}
	slices.SortFunc(roster.Sites, func(a, b *Site) int { return strings.Compare(a.Name, b.Name) })
	roster.indexByName = make(map[string]int, len(roster.Sites))
	for index, site := range roster.Sites {
		roster.indexByName[site.Name] = index
		roster.EmptyResults = append(roster.EmptyResults, evidence.SiteResult{Name: site.Name, Region: site.Region, ImportedAt: site.ImportedAt})
	}
	roster.SiteTable = answer.NewSiteTable(roster.EmptyResults)
	return roster
}

// FindIndex returns the index in Sites of the named site.
func (r *Roster) FindIndex(name string) (index int, isEnrolled bool) {
	index, isEnrolled = r.indexByName[name]
	return index, isEnrolled
}

// FindSite returns the named site, which may have left, or nil if it never registered.
func (r *Roster) FindSite(name string) *Site { return r.byName[name] }

// HoldsGene reports whether any site's catalog has an alteration of gene.
func (r *Roster) HoldsGene(gene string) bool {
	probe := evidence.NewCatalogProbe(profile.Profile{Biomarkers: []profile.Biomarker{{Gene: gene}}})
	return slices.ContainsFunc(r.Sites, func(site *Site) bool { return site.Catalog.LookUp(probe) > 0 })
}

// findNewerRegisters returns the site registers of directory that r lacks, by site name.
func (r *Roster) findNewerRegisters(directory *kv.Directory) map[string]kv.Register {
	newer := map[string]kv.Register{}
	for key, register := range directory.Registers {
		name, isSite := strings.CutPrefix(key, siteKeyPrefix)
		if site := r.byName[name]; isSite && (site == nil || site.registerVersion < register.Version) {
			newer[name] = register
		}
	}
	return newer
}
