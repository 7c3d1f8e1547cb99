// Package control defines the privacy officer's settings and commands, and the local
// socket that carries a command to the running site.
package control

import (
	"bytes"
	"crypto/sha256"
	"path/filepath"
	"slices"

	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/site/datadir"
	"tolvera.example/oncopool/internal/site/ledger"
)

const (
	defaultPointsPerPatient      = 25
	defaultRequesterSharePercent = 10
	// MaxWithdrawnCount keeps the settings within wire.MaxRegisterDataBytes.
	MaxWithdrawnCount = 100_000
)

// Mode says whether a site takes part in queries.
type Mode string

// The modes of a site.
const (
	// ModeEnabled answers queries.
	ModeEnabled Mode = "enabled"
	// ModePaused refuses every query and publishes no evidence version.
	ModePaused Mode = "paused"
	// ModeLeft is not on the roster.
	ModeLeft Mode = "left"
)

// VersionName identifies an evidence version. Its ID tells apart two
// versions that got the same number on a disk and on a snapshot of that disk.
// The ID is random for an import, and a digest of the parent and the content for a rebuild.
type VersionName struct {
	Number uint64
	ID     [16]byte
}

// Settings is the state that must not roll back with the site's disk. The store
// holds it, and data_dir has a copy for imports and for a restored store.
type Settings struct {
	Revision uint64
	// A zero value of the next five fields selects the configuration file's
	// value or the default.
	Mode                  Mode
	BudgetLimit           *uint64
	RequesterSharePercent uint64
	Floor                 int
	NoiseVariance         int32
	// Withdrawn holds sorted pseudonyms, and never shrinks.
	Withdrawn []uint64
	// Published is the newest evidence version that may have been served.
	Published VersionName
	// Imported is the newest import that was confirmed, also while the site was paused or stopped. It can be zero after an earlier release.
	Imported VersionName `cbor:",omitzero"`
	// MaxPatientCount is the size of the largest published version.
	MaxPatientCount uint64
	Retained        RetainedPolicy
	// HeldFor names an import that dropped the unsent releases of Published from the guard's history.
	// It is cleared before Published makes another first release.
	HeldFor VersionName `cbor:",omitzero"`
	// ExportedWithdrawnCount is the number of withdrawn patients in the last export, for an import after the loss of their records.
	ExportedWithdrawnCount int `cbor:",omitempty"`
	// AreWithdrawalsChecked says that no earlier release, which could miss a patient with several ids, has
	// handled Withdrawn, or that the officer has repeated the withdrawals since. Such a release drops this field.
	AreWithdrawalsChecked bool `cbor:",omitempty"`
	// HasPauseWitness says that credentials_dir has had datadir.PauseWitnessFileName, so its absence shows a loss of that directory.
	HasPauseWitness bool `cbor:",omitempty"`
	// WitnessCount is at most the count in that file, unless credentials_dir has gone back.
	WitnessCount uint64 `cbor:",omitempty"`
	// PauseStamp is at least the stamp of every pause that Mode has applied. A stamp is a time in Unix microseconds, raised so that it never repeats.
	PauseStamp int64 `cbor:",omitempty"`
	// IsGrowthConfirmed says that the officer has confirmed that the default limit rises with each imported patient.
	IsGrowthConfirmed bool      `cbor:",omitempty"`
	Allowance         Allowance `cbor:",omitzero"`
	Denied            Denials   `cbor:",omitempty"`
	// StoreRestoreID is the last restore of the store after which the site has written its budget and settings back.
	StoreRestoreID uint64 `cbor:",omitempty"`
	// IsHistoryInDoubt says that the store and data_dir have both gone back in time. The site stays paused until the officer sets its limit.
	IsHistoryInDoubt bool `cbor:",omitempty"`
	// UnloggedActions holds the changes whose audit rows data_dir could not take.
	UnloggedActions []UnloggedAction `cbor:",omitempty"`
}

// MergeSettings returns the later of stored and local, with the withdrawals of both.
func MergeSettings(stored, local Settings) Settings {
	merged := stored
	if local.Revision > stored.Revision {
		merged = local
	}
	if merged.Retained.Floor == 0 || local.Revision == stored.Revision {
		merged.Retained = stored.Retained.selectStricter(local.Retained)
	}
	if local.Revision == stored.Revision { // RetainPolicy may have lowered the local one
		merged.BudgetLimit = selectLowerLimit(stored.BudgetLimit, local.BudgetLimit)
	}
	merged.WitnessCount = max(stored.WitnessCount, local.WitnessCount)
	merged.HasPauseWitness = stored.HasPauseWitness || local.HasPauseWitness
	if stored.Imported.Number > merged.Imported.Number { // An import at a stopped site keeps the revision.
		merged.Imported = stored.Imported
	}
	merged.Withdrawn = mergePseudonyms(stored.Withdrawn, local.Withdrawn)
	return merged
}

func mergePseudonyms(a, b []uint64) []uint64 {
	merged := slices.Concat(a, b)
	slices.Sort(merged)
	return slices.Compact(merged)
}

// IsEqual compares every field.
func (s *Settings) IsEqual(other *Settings) bool {
	return bytes.Equal(wire.Marshal(s), wire.Marshal(other))
}

// GetMode returns the mode in effect.
func (s *Settings) GetMode(cfg *config.Site) Mode {
	switch {
	case s.Mode != "":
		return s.Mode
	case cfg.StartEnabled:
		return ModeEnabled
	}
	return ModePaused
}

func (s *Settings) getRequesterSharePercent() uint64 {
	if s.RequesterSharePercent == 0 {
		return defaultRequesterSharePercent
	}
	return s.RequesterSharePercent
}

// ComputeLimits returns the budget limits in effect.
func (s *Settings) ComputeLimits(cfg *config.Site) ledger.Limits {
	limit := s.computeDefaultLimit()
	if chosen := s.GetBudgetLimit(cfg); chosen != nil {
		limit = *chosen
	}
	limit += s.Allowance.SumPoints()
	share := ledger.ComputeShare(limit, s.getRequesterSharePercent())
	// Every requester can afford one packet of the highest cost.
	return ledger.Limits{SitePoints: limit, RequesterPoints: max(share, ledger.ComputeCost(config.MinFloor)), IsPaused: s.GetMode(cfg) != ModeEnabled}
}

// BuildRules are the settings that an evidence version is built under.
type BuildRules struct {
	Floor           int
	NoiseVariance   int32
	WithdrawnDigest [sha256.Size]byte
}

// ComputeRules returns the rules that a served version must have been built under.
func (s *Settings) ComputeRules(cfg *config.Site) BuildRules {
	return NewBuildRules(s.GetFloor(cfg), s.NoiseVariance, s.Withdrawn)
}

// NewBuildRules takes the sorted pseudonyms of the withdrawn patients.
func NewBuildRules(floor int, noiseVariance int32, withdrawn []uint64) BuildRules {
	return BuildRules{floor, noiseVariance, sha256.Sum256(wire.Marshal(slices.Concat(withdrawn)))}
}

// ReadLocalSettings returns the copy of the settings in data_dir, which is zero if there is none.
func ReadLocalSettings(cfg *config.Site) (Settings, error) {
	return datadir.ReadStateFile[Settings](filepath.Join(cfg.DataDir, datadir.SettingsFileName))
}
