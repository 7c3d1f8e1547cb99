// Package roster keeps a coordinator's copy of the enrolled sites, and
// keeps their registrations and catalogs in the store.
package roster

import (
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/coordinator/definitionstore"
	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/store/kv"
)

const siteKeyPrefix = kv.DirectoryPrefix + "site/"

// Site is a site's registration.
type Site struct {
	Name string
	// Registration is zero if the store holds an unreadable one. Of two catalogs, PairedCatalog is not that of the active definition.
	wire.Registration
	// IsCatalogCurrent is false if the site may hold anything: it has no readable
	// registration, or it has not confirmed its evidence version since a restore of the store.
	IsCatalogCurrent bool

	registerVersion uint64
	// definitionExcess is DroppedExcess if the site has no catalog under the active definition, and otherwise 0.
	definitionExcess int32
}

// GetMaxBound returns the bound that holds for every profile.
func (s *Site) GetMaxBound() int32 { return s.AdjustBound(evidence.UnknownBound) }

// AdjustBound returns the bound of the site's newest evidence for a profile that has catalogBound in the registered catalog.
func (s *Site) AdjustBound(catalogBound int32) int32 {
	if !s.IsCatalogCurrent {
		return evidence.UnknownBound
	}
	if s.CatalogPartCount > 0 {
		catalogBound = min(catalogBound, s.PatientBound)
	}
	excess := int(s.BoundExcess) + int(s.definitionExcess)
	if excess == 0 {
		return catalogBound
	}
	if sum := int(catalogBound) + excess; sum <= evidence.MaxPatientCount {
		return evidence.RoundUpToStep(sum)
	}
	return evidence.UnknownBound
}

// IsPrepared reports whether the site has registered evidence under the definition with key.
func (s *Site) IsPrepared(key wire.DefinitionKey) bool {
	return !key.IsZero() && (s.Definition == key.ID || s.PairedCatalog.Definition == key.ID)
}

// Roster is an immutable list of the enrolled sites.
type Roster struct {
	// Sites is sorted by name, and has no site that has left.
	Sites []*Site
	// Names and EmptyResults follow Sites. A gather starts from a copy of EmptyResults.
	Names        []string
	EmptyResults []evidence.SiteResult
	SiteTable    *answer.SiteTable
	// DuplicatesBySite is nil, or follows Sites and lists the indexes of those with nearly the same records.
	DuplicatesBySite [][]int
	// EvidenceVersions follows Sites. A query compares each packet with it, without loading the site's registration.
	EvidenceVersions []uint64
	// PatientBound sums that of Sites.
	PatientBound int64
	// RegimenBounds divides PatientBound by whether the sites record regimens, and EndpointBounds
	// by whether they record the endpoint with each profile.Endpoint.Index.
	RegimenBounds  RecordingBounds
	EndpointBounds [profile.EndpointCount]RecordingBounds
	// DefinitionState is that of the same directory as the registrations.
	DefinitionState wire.DefinitionState

	// definitionVersion is the version of kv.DefinitionKey.
	definitionVersion uint64
	// restoreID is the version of kv.RestoreKey against which the registrations were read.
	restoreID uint64
	// departed holds the sites that have left, by name.
	departed map[string]*Site
	// indexByName holds each site's index in Sites.
	indexByName map[string]int
}

// NewEmpty returns a roster without sites.
func NewEmpty() *Roster {
	empty := &Roster{departed: map[string]*Site{}}
	empty.buildIndex()
	empty.buildResults()
	return empty
}

// ApplyDirectory returns r if it holds every registration in directory, and otherwise a
// roster that does. It contains an unreadable registration to its site.
func (r *Roster) ApplyDirectory(directory *kv.Directory, logger *slog.Logger) *Roster {
	registers := r.findNewerRegisters(directory)
	if len(registers) == 0 && !r.hasOlderDefinition(directory) {
		return r
	}
	updated := *r
	updated.restoreID = max(r.restoreID, getRestoreID(directory))
	if r.hasOlderDefinition(directory) {
		stored, err := definitionstore.GetState(directory)
		if err != nil {
			logger.Error("the state of the network's definition is unreadable", "error", err)
		} else {
			updated.DefinitionState = stored
		}
		updated.definitionVersion = directory.Registers[kv.DefinitionKey].Version
	}
	changed, active := make([]*Site, 0, len(registers)), updated.DefinitionState.Active
	for name, register := range registers {
		registration, err := decodeRegistration(register.Data)
		if err != nil {
			logger.Error("a registration is unreadable; queries escalate while its site is missing", "site", name, "error", err)
		}
		if !active.IsZero() && registration.PairedCatalog.Definition == active.ID {
			registration.CatalogDescription, registration.PairedCatalog = registration.PairedCatalog, registration.CatalogDescription
		}
		site := &Site{
			Name: name, Registration: registration, registerVersion: register.Version,
			IsCatalogCurrent: registration.CatalogDigest != "" && registration.RestoreID >= updated.restoreID,
		}
		if !active.IsZero() && !site.IsPrepared(active) {
			site.definitionExcess = site.DroppedExcess
		}
		changed = append(changed, site)
	}
	updated.replaceSites(r, changed)
	return &updated
}

// replaceSites applies changed to r, which is a shallow copy of previous. It rebuilds only the tables that depend on
// a changed field, so the restart or pause of a site costs one copy of Sites.
func (r *Roster) replaceSites(previous *Roster, changed []*Site) {
	r.Sites, r.departed = slices.Clone(previous.Sites), maps.Clone(previous.departed)
	var hasOtherMembers, hasOtherResults, hasOtherSketches bool
	for _, site := range changed {
		delete(r.departed, site.Name)
		if site.HasLeft {
			r.departed[site.Name] = site
		}
		index, wasEnrolled := previous.FindIndex(site.Name)
		hasOtherMembers = hasOtherMembers || wasEnrolled == site.HasLeft
		if !wasEnrolled {
			r.Sites = append(r.Sites, site)
			continue
		}
		earlier := previous.Sites[index]
		r.Sites[index] = site
		hasOtherResults = hasOtherResults || earlier.Region != site.Region || earlier.ImportedAt != site.ImportedAt
		hasOtherSketches = hasOtherSketches || !earlier.GetSketch().Equal(site.GetSketch())
	}
	r.Sites = slices.DeleteFunc(r.Sites, func(site *Site) bool { return site.HasLeft })
	r.sumBounds()
	if hasOtherMembers {
		r.buildIndex()
	}
	r.EvidenceVersions = make([]uint64, len(r.Sites))
	for index, site := range r.Sites {
		r.EvidenceVersions[index] = site.EvidenceVersion
	}
	if hasOtherMembers || hasOtherResults {
		r.buildResults()
	}
	if hasOtherMembers || hasOtherSketches {
		r.DuplicatesBySite = previous.listDuplicates(r.Sites)
	}
}

// buildIndex sorts Sites, and sets Names and indexByName.
func (r *Roster) buildIndex() {
	slices.SortFunc(r.Sites, func(a, b *Site) int { return strings.Compare(a.Name, b.Name) })
	r.Names, r.indexByName = make([]string, len(r.Sites)), make(map[string]int, len(r.Sites))
	for index, site := range r.Sites {
		r.Names[index], r.indexByName[site.Name] = site.Name, index
	}
}

// buildResults sets EmptyResults and SiteTable.
func (r *Roster) buildResults() {
	r.EmptyResults = make([]evidence.SiteResult, len(r.Sites))
	for index, site := range r.Sites {
		r.EmptyResults[index] = evidence.SiteResult{Name: site.Name, Region: site.Region, ImportedAt: site.ImportedAt}
	}
	r.SiteTable = answer.NewSiteTable(r.EmptyResults)
}

// IsRestartOf reports whether r equals previous, except for new incarnations of the sites for which mayRestart holds.
func (r *Roster) IsRestartOf(previous *Roster, mayRestart func(siteIndex int) bool) bool {
	if len(r.Sites) != len(previous.Sites) || r.definitionVersion != previous.definitionVersion {
		return false
	}
	for index, site := range r.Sites {
		if site == previous.Sites[index] {
			continue
		}
		restarted := *previous.Sites[index]
		restarted.Incarnation, restarted.Sequence, restarted.registerVersion = site.Incarnation, site.Sequence, site.registerVersion
		if restarted != *site || !mayRestart(index) {
			return false
		}
	}
	return true
}

func (r *Roster) isCurrent(directory *kv.Directory) bool {
	return !r.hasOlderDefinition(directory) && len(r.findNewerRegisters(directory)) == 0
}

func (r *Roster) hasOlderDefinition(directory *kv.Directory) bool {
	return r.definitionVersion < directory.Registers[kv.DefinitionKey].Version
}

// CheckIncarnation returns an error if the site has left or was started again after incarnation.
func (r *Roster) CheckIncarnation(siteName string, incarnation uint64) error {
	if site := r.FindSite(siteName); site != nil && (site.Incarnation > incarnation || site.Incarnation == incarnation && site.HasLeft) {
		return fmt.Errorf("site %s has left or has a newer process than incarnation %d", siteName, incarnation)
	}
	return nil
}

// FindIndex returns the index in Sites of the named site.
func (r *Roster) FindIndex(name string) (index int, isEnrolled bool) {
	index, isEnrolled = r.indexByName[name]
	return index, isEnrolled
}

// FindSite returns the named site, which may have left, or nil if it never registered.
func (r *Roster) FindSite(name string) *Site {
	if index, isEnrolled := r.indexByName[name]; isEnrolled {
		return r.Sites[index]
	}
	return r.departed[name]
}

// findNewerRegisters returns the site registers of directory that r lacks, by site name.
func (r *Roster) findNewerRegisters(directory *kv.Directory) map[string]kv.Register {
	newer, areAllOutdated := map[string]kv.Register{}, r.restoreID < getRestoreID(directory) || r.hasOlderDefinition(directory)
	for key, register := range directory.Registers {
		name, isSite := strings.CutPrefix(key, siteKeyPrefix)
		if site := r.FindSite(name); isSite && (site == nil || site.registerVersion < register.Version || areAllOutdated) {
			newer[name] = register
		}
	}
	return newer
}

func getRestoreID(directory *kv.Directory) uint64 { return directory.Registers[kv.RestoreKey].Version }
