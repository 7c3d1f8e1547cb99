package versions

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/site/control"
	"tolvera.example/oncopool/internal/site/disclosure"
)

// VersionPolicy is what the privacy officer had set when an evidence version was built.
type VersionPolicy struct {
	disclosure.Policy
	IsWithdrawn func(patientID string) bool
	// HasNewExport is set for a version after the first whose import changed a patient.
	HasNewExport bool
	// NeedsStoredCopy is set if the export does not determine the omitted patients: they
	// depend on the packets that were sent, an earlier definition or an earlier release's guard.
	NeedsStoredCopy bool
}

// ReadNewestVersionNumber returns the newest evidence version in data_dir, or 0 if there is none.
func ReadNewestVersionNumber(cfg *config.Site) (uint64, error) {
	head, err := (&Store{cfg: cfg}).ReadHead()
	return head.GetName().Number, err
}

// ListVersionPolicies returns the policy of each evidence version in data_dir, from version 1.
// The last one comes from the settings, so that a checker can detect a version that ignores them.
func ListVersionPolicies(cfg *config.Site) ([]VersionPolicy, error) {
	versions, err := NewStore(cfg, nil)
	if err != nil {
		return nil, err
	}
	head, headErr := versions.ReadHead()
	current, settingsErr := control.ReadLocalSettings(cfg)
	newestNumber := head.GetName().Number
	if err := errors.Join(headErr, settingsErr); err != nil || newestNumber == 0 {
		return nil, err
	}
	rules := current.ComputeRules(cfg)
	if head.Rules != rules {
		return nil, fmt.Errorf("evidence version %d was not built under the current settings", newestNumber)
	}
	newPredicate := func(withdrawn []uint64) func(string) bool {
		return func(patientID string) bool {
			if len(withdrawn) == 0 {
				return false
			}
			_, isFound := slices.BinarySearch(withdrawn, disclosure.GetPseudonym(versions.Secret, patientID))
			return isFound
		}
	}
	policies := make([]VersionPolicy, newestNumber)
	previousWithdrawnCount, firstDigest := 0, ""
	for index := 0; index < len(policies) && newestNumber > 1; index++ {
		version, err := versions.OpenWithAnyDefinition(uint64(index + 1))
		if err != nil {
			return nil, err
		}
		changes, withdrawn := version.Changes(), version.ListWithdrawn()
		isChanged := changes.Added+changes.Extended+changes.Corrected > 0 || changes.Removed > len(withdrawn)-previousWithdrawnCount
		firstDigest = cmp.Or(firstDigest, version.DefinitionDigest())
		needsStoredCopy := version.IsPruned() || !version.CanServe(firstDigest)
		policies[index], previousWithdrawnCount = VersionPolicy{version.Policy(), newPredicate(withdrawn), index > 0 && isChanged, needsStoredCopy}, len(withdrawn)
	}
	newest := &policies[newestNumber-1]
	newest.Policy, newest.IsWithdrawn = disclosure.Policy{Floor: rules.Floor, NoiseVariance: rules.NoiseVariance}, newPredicate(current.Withdrawn)
	return policies, nil
}
