// Package datadir names the entries of a site's data_dir, and reads and writes its state files.
package datadir

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"tolvera.example/oncopool/internal/platform/durable"
	"tolvera.example/oncopool/internal/platform/wire"
)

// The entries of data_dir.
const (
	EvidenceDirectoryName = "evidence"
	LedgerDirectoryName   = "ledger"
	AuditDirectoryName    = "audit"
	HeadFileName          = "head.cbor"
	ImportLockFileName    = "import.lock"
	SettingsFileName      = "settings.cbor"
	DefinitionsFileName   = "definitions.cbor"
	PauseFileName         = "pause-pending"
)

// fileFormat 2 only adds fields to format 1.
const fileFormat = 2

type stateFile[Value any] struct {
	Format int
	Value  Value
}

// ReadStateFile returns the zero Value if path does not exist.
func ReadStateFile[Value any](path string) (Value, error) {
	var file stateFile[Value]
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return file.Value, nil
	}
	if err == nil {
		err = wire.Unmarshal(data, &file)
	}
	if err == nil && (file.Format < 1 || file.Format > fileFormat) {
		err = fmt.Errorf("unsupported format %d, expected 1 to %d", file.Format, fileFormat)
	}
	if err != nil {
		return *new(Value), fmt.Errorf("read %s: %w", path, err)
	}
	return file.Value, nil
}

// WriteStateFile replaces path atomically and durably.
func WriteStateFile[Value any](path string, value Value) error {
	return durable.WriteFile(path, MarshalStateFile(value), 0o600)
}

// MarshalStateFile returns the content of a state file that holds value.
func MarshalStateFile[Value any](value Value) []byte {
	return wire.Marshal(stateFile[Value]{fileFormat, value})
}
