// Package datadir names the entries of a site's data_dir, and reads and writes its state files.
package datadir

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/fxamacker/cbor/v2"

	"tolvera.example/oncopool/internal/platform/durable"
	"tolvera.example/oncopool/internal/platform/wire"
)

// The entries of data_dir.
const (
	EvidenceDirectoryName = "evidence"
	LedgerDirectoryName   = "ledger"
	AuditDirectoryName    = "audit"
	CheckpointFileName    = "checkpoint.cbor"
	HeadFileName          = "head.cbor"
	ImportLockFileName    = "import.lock"
	CommandLockFileName   = "command.lock"
	HoldLockFileName      = "hold.lock"
	HeadLockFileName      = "head.lock"
	SettingsFileName      = "settings.cbor"
	DefinitionsFileName   = "definitions.cbor"
	PauseFileName         = "pause-pending"
	PauseWitnessFileName  = "pause-witness"
	RefreshFileName       = "refresh.cbor"
	RefreshLockFileName   = "refresh.lock"
	// RefreshStatusURLFileName names the export that a refresh has started at a Bulk Data server, until it has deleted it.
	RefreshStatusURLFileName = "refresh-status-url"
	// RefreshExportDirectoryName holds a downloaded export during its import.
	RefreshExportDirectoryName = "refresh-export"
	// ReplacedDirectoryPrefix starts the name of each directory to which `site restore` has moved the previous entries.
	ReplacedDirectoryPrefix = "replaced-"
	// RestoredFileName is an empty file that exists from `site restore` until the site has compared the disk with the store.
	RestoredFileName = "restored"
	// RegisteredFileName holds the number of an evidence version that the site has registered, and served unless it was paused.
	RegisteredFileName = "registered.cbor"
	// RevisionFileName, in credentials_dir, holds a revision of the settings that data_dir has had.
	RevisionFileName = "settings-revision.cbor"
	// PauseStampFileName holds the stamp of the last pause that data_dir has had. The preceding release drops that of the settings.
	PauseStampFileName = "pause-stamp.cbor"
	// LastBackupFileName is an empty file, whose modification time is the end of the last backup.
	LastBackupFileName = "last-backup"
)

// fileFormat 2 only adds fields to format 1.
const fileFormat = 2

type stateFile[Value any] struct {
	Format int
	Value  Value
}

// decoding accepts every string that the encoder writes. An earlier release stored actor names that are not UTF-8.
var decoding, _ = cbor.DecOptions{UTF8: cbor.UTF8DecodeInvalid}.DecMode() // The options are constant and valid.

// ReadStateFile returns the zero Value if path does not exist.
func ReadStateFile[Value any](path string) (value Value, err error) {
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return value, nil
	}
	if err == nil {
		value, err = UnmarshalStateFile[Value](data)
	}
	if err != nil {
		return value, fmt.Errorf("read %s: %w", path, err)
	}
	return value, nil
}

// UnmarshalStateFile decodes the content of a state file. After an error it returns the zero Value.
func UnmarshalStateFile[Value any](data []byte) (Value, error) {
	var file stateFile[Value]
	if err := decoding.Unmarshal(data, &file); err != nil {
		return *new(Value), err
	}
	if file.Format < 1 || file.Format > fileFormat {
		return *new(Value), fmt.Errorf("unsupported format %d, expected 1 to %d", file.Format, fileFormat)
	}
	return file.Value, nil
}

// WriteStateFile replaces path atomically and durably, unless ReadStateFile would refuse the new content.
func WriteStateFile[Value any](path string, value Value) error {
	data := MarshalStateFile(value)
	if _, err := UnmarshalStateFile[Value](data); err != nil {
		return fmt.Errorf("%s is unchanged, because its new content cannot be decoded: %w", path, err)
	}
	return durable.WriteFile(path, data, 0o600)
}

// UpdateStateFile is WriteStateFile, unless path already holds value.
func UpdateStateFile[Value comparable](path string, value Value) error {
	if stored, err := ReadStateFile[Value](path); err == nil && stored == value {
		return nil
	}
	return WriteStateFile(path, value)
}

// MarshalStateFile returns the content of a state file that holds value.
func MarshalStateFile[Value any](value Value) []byte {
	return wire.Marshal(stateFile[Value]{fileFormat, value})
}
