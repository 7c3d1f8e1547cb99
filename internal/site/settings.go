package site

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/platform/durable"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/site/ledger"
)

const (
	settingsFileName = "settings.cbor"
	fileFormat       = 1

	defaultPointsPerPatient      = 25
	defaultRequesterSharePercent = 10
	// maxWithdrawnCount keeps the settings within wire.MaxRegisterDataBytes.
	maxWithdrawnCount = 100_000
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

// settings is the state that must not roll back with the site's disk. The store
// holds it, and data_dir has a copy for imports and for a restored store.
type settings struct {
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
	Published versionName
	// MaxPatientCount is the size of the largest published version.
	MaxPatientCount uint64
}

// mergeSettings returns the later of stored and local, with the withdrawals of both.
func mergeSettings(stored, local settings) settings {
	merged := stored
	if local.Revision > stored.Revision {
		merged = local
	}
	merged.Withdrawn = mergePseudonyms(stored.Withdrawn, local.Withdrawn)
	return merged
}

func mergePseudonyms(a, b []uint64) []uint64 {
	merged := slices.Concat(a, b)
	slices.Sort(merged)
	return slices.Compact(merged)
}

func (s *settings) isEqual(other *settings) bool {
	return bytes.Equal(wire.Marshal(s), wire.Marshal(other))
}

func (s *settings) getMode(cfg *config.Site) Mode {
	switch {
	case s.Mode != "":
		return s.Mode
	case cfg.StartEnabled:
		return ModeEnabled
	}
	return ModePaused
}

func (s *settings) getRequesterSharePercent() uint64 {
	if s.RequesterSharePercent == 0 {
		return defaultRequesterSharePercent
	}
	return s.RequesterSharePercent
}

func (s *settings) computeLimits(cfg *config.Site) ledger.Limits {
	limit := defaultPointsPerPatient * s.MaxPatientCount
	if s.BudgetLimit != nil {
		limit = *s.BudgetLimit
	} else if cfg.BudgetLimit != nil {
		limit = uint64(*cfg.BudgetLimit)
	}
	percent := s.getRequesterSharePercent()
	share := limit/100*percent + limit%100*percent/100
	// Every requester can afford one packet of the highest cost.
	return ledger.Limits{SitePoints: limit, RequesterPoints: max(share, ledger.ComputeCost(config.MinFloor))}
}

// buildRules are the settings that an evidence version is built under.
type buildRules struct {
	Floor           int
	NoiseVariance   int32
	WithdrawnDigest [sha256.Size]byte
}

func (s *settings) computeRules(cfg *config.Site) buildRules {
	return buildRules{max(cfg.Floor, s.Floor), s.NoiseVariance, sha256.Sum256(wire.Marshal(slices.Concat(s.Withdrawn)))}
}

func readLocalSettings(cfg *config.Site) (settings, error) {
	return readStateFile[settings](filepath.Join(cfg.DataDir, settingsFileName))
}

type stateFile[Value any] struct {
	Format int
	Value  Value
}

// readStateFile returns the zero Value if path does not exist.
func readStateFile[Value any](path string) (Value, error) {
	var file stateFile[Value]
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return file.Value, nil
	}
	if err == nil {
		err = wire.Unmarshal(data, &file)
	}
	if err == nil && file.Format != fileFormat {
		err = fmt.Errorf("unsupported format %d, expected %d", file.Format, fileFormat)
	}
	if err != nil {
		return *new(Value), fmt.Errorf("read %s: %w", path, err)
	}
	return file.Value, nil
}

// writeStateFile replaces path atomically and durably.
func writeStateFile[Value any](path string, value Value) error {
	return durable.WriteFile(path, wire.Marshal(stateFile[Value]{fileFormat, value}), 0o600)
}
