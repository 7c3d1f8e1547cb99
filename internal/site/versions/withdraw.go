package versions

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/site/control"
	"tolvera.example/oncopool/internal/site/disclosure"
)

// ErrUnknownPatient reports a patient id that the site has never imported.
var ErrUnknownPatient = errors.New("unknown patient")

// Withdraw permanently excludes patients from every packet that the running site
// sends after it returns nil. Unless allowUnknown is set it refuses ids that were
// never imported, because a mistyped id would leave the patient included.
func Withdraw(ctx context.Context, cfg *config.Site, patientIDs []string, allowUnknown bool) (control.Status, error) {
	versions, err := NewStore(cfg, nil)
	if err != nil {
		return control.Status{}, err
	}
	if len(patientIDs) == 0 {
		return control.Status{}, errors.New("no patient id was given")
	}
	patientIDs = slices.Clone(patientIDs)
	var command control.Command
	for index, patientID := range patientIDs {
		patientIDs[index] = strings.TrimSpace(patientID)
		command.Withdrawn = append(command.Withdrawn, disclosure.GetPseudonym(versions.Secret, patientIDs[index]))
	}
	if !allowUnknown {
		unknownIndexes, err := versions.FindUnknownPatients(patientIDs)
		if err != nil {
			return control.Status{}, err
		}
		if len(unknownIndexes) > 0 {
			return control.Status{}, fmt.Errorf("%w: %d of %d ids are in no evidence version, first the id at position %d; nothing was withdrawn. "+
				"Correct them, or pass --allow-unknown to exclude them from future imports",
				ErrUnknownPatient, len(unknownIndexes), len(patientIDs), unknownIndexes[0]+1)
		}
	}
	return control.SendCommand(ctx, cfg, command)
}

// FindUnknownPatients returns the indexes of the ids that no version on disk holds.
func (v *Store) FindUnknownPatients(patientIDs []string) ([]int, error) {
	head, err := v.ReadHead()
	if err != nil {
		return nil, err
	}
	unknownIndexes := make([]int, len(patientIDs))
	for index := range unknownIndexes {
		unknownIndexes[index] = index
	}
	for _, name := range slices.Backward(head.Lineage) {
		if len(unknownIndexes) == 0 {
			break
		}
		version, err := v.OpenWithAnyDefinition(name.Number)
		if errors.Is(err, fs.ErrNotExist) { // lost with an earlier disk
			continue
		} else if err != nil {
			return nil, err
		}
		knownIDs := version.NewMembership(patientIDs...).ListKnown()
		unknownIndexes = slices.DeleteFunc(unknownIndexes, func(index int) bool {
			_, isKnown := slices.BinarySearch(knownIDs, patientIDs[index])
			return isKnown
		})
	}
	return unknownIndexes, nil
}
