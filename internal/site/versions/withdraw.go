package versions

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"unicode/utf8"

	"tolvera.example/oncopool/internal/platform/lazyregexp"

	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/site/cohort"
	"tolvera.example/oncopool/internal/site/control"
	"tolvera.example/oncopool/internal/site/disclosure"
)

// ErrUnknownPatient reports a patient id that the site has never imported.
var ErrUnknownPatient = errors.New("unknown patient")

// ErrMovedPatient reports a withdrawal that may have excluded nobody.
var ErrMovedPatient = errors.New("the ids are withdrawn, but a patient may still be counted under another id")

// maxIDLength is not part of wellFormedID, whose compilation would then delay the start of every command.
const maxIDLength = 256

var (
	// wellFormedID excludes the quotes, separators and spaces that remain of a misread list.
	wellFormedID = lazyregexp.New(`^[\pL\pN_+/-][\pL\pM\pN_+/.:=#@^-]*$`)
	// roundedNumber is how a spreadsheet saves a long numeric id.
	roundedNumber = lazyregexp.New(`(?i)^\d(\.\d+)?e\+\d+$`)
	// idDecoration is what a FHIR reference, a label or a spreadsheet adds around an id.
	idDecoration = lazyregexp.New(`^.*[/:#=]|(\.0*|\^.*)$`)
)

// Withdraw permanently excludes patients from every packet that the running site
// sends after it returns nil. Unless allowUnknown is set it refuses ids that were
// never imported, because a mistyped id would leave the patient included, and can return ErrMovedPatient.
// Without an error, the status has an Effect.
func Withdraw(ctx context.Context, cfg *config.Site, patientIDs []string, allowUnknown bool) (control.Status, error) {
	versions, err := NewStore(cfg, nil)
	if err != nil {
		return control.Status{}, err
	}
	return versions.WithdrawPatients(ctx, patientIDs, allowUnknown)
}

var (
	unknownPatientsTask = NewTask("look the patients up", func(_ context.Context, v *Store, patientIDs []string) ([]int, error) {
		return v.FindUnknownPatients(patientIDs)
	})
	removedPatientsTask = NewTask("check the withdrawal", func(_ context.Context, v *Store, pseudonyms []uint64) ([]int, error) {
		return v.findRemovedPatients(pseudonyms)
	})
)

// WithdrawPatients is Withdraw for the site of v.
func (v *Store) WithdrawPatients(ctx context.Context, patientIDs []string, allowUnknown bool) (control.Status, error) {
	if len(patientIDs) == 0 || len(patientIDs) > control.MaxWithdrawnCount {
		return control.Status{}, fmt.Errorf("%d patient ids were given, expected 1 to %d", len(patientIDs), control.MaxWithdrawnCount)
	}
	patientIDs = slices.Clone(patientIDs)
	var command control.Command
	for index, patientID := range patientIDs {
		patientIDs[index] = NormalizePatientID(patientID)
		command.Withdrawn = append(command.Withdrawn, disclosure.GetPseudonym(v.Secret, patientIDs[index]))
	}
	unknownIndexes, err := unknownPatientsTask.Run(ctx, v, patientIDs)
	if err == nil {
		err = v.checkUnknownIDs(ctx, patientIDs, unknownIndexes)
	}
	if err != nil {
		return control.Status{}, fmt.Errorf("%w; nothing was withdrawn", err)
	}
	describeIDs := func(indexes []int, problem string) string {
		return fmt.Sprintf("%d of %d ids %s, first the id at position %d", len(indexes), len(patientIDs), problem, indexes[0]+1)
	}
	const unknownProblem = "are in no evidence version"
	if len(unknownIndexes) > 0 && !allowUnknown {
		return control.Status{}, fmt.Errorf("%w: %s; nothing was withdrawn. Correct them, or pass --allow-unknown to exclude them from future imports",
			ErrUnknownPatient, describeIDs(unknownIndexes, unknownProblem))
	}
	status, err := control.SendCommand(ctx, v.cfg, command)
	if len(unknownIndexes) > 0 {
		status.Warnings = append(status.Warnings, describeIDs(unknownIndexes, unknownProblem)+". They exclude nobody until an import has exactly those ids.")
	}
	if err != nil {
		return status, err
	}
	// This follows the command, which may have waited for the commit of an import.
	absentIndexes, err := removedPatientsTask.Run(ctx, v, command.Withdrawn)
	if err != nil {
		return status, fmt.Errorf("%w: %w", ErrMovedPatient, err)
	}
	absentIndexes = slices.DeleteFunc(absentIndexes, func(index int) bool {
		_, isUnknown := slices.BinarySearch(unknownIndexes, index)
		return isUnknown
	})
	status.Effect = describeWithdrawal(len(patientIDs), len(unknownIndexes)+len(absentIndexes))
	if len(absentIndexes) == 0 {
		return status, nil
	}
	summary := describeIDs(absentIndexes, "are not in the current evidence, and excluded nobody") + ". Withdraw the patient's id in the latest export too"
	if !allowUnknown {
		return status, fmt.Errorf("%w: %s, or pass --allow-unknown if there is none", ErrMovedPatient, summary)
	}
	status.Warnings = append(status.Warnings, summary+", if there is one.")
	return status, nil
}

func describeWithdrawal(idCount, unmatchedCount int) *control.Effect {
	effect := &control.Effect{RequestedCount: idCount, MatchedCount: idCount - unmatchedCount}
	switch {
	case effect.IsComplete():
		effect.Summary = "The patients are withdrawn, and are in no later packet."
	case effect.MatchedCount == 0:
		effect.Summary = "No patient was withdrawn, because the site counts nobody under these ids. " +
			"They are saved for later imports."
	default:
		effect.Summary = fmt.Sprintf("Only %d of %d ids withdrew a patient. The others are saved for later imports.",
			effect.MatchedCount, idCount)
	}
	return effect
}

// listPaddedSpellings returns patientID with each count of leading zeros in the number that follows its prefix.
func listPaddedSpellings(patientID string) (spellings []string) {
	prefix := strings.TrimRight(patientID, "0123456789")
	if prefix == "" || prefix == patientID {
		return nil
	}
	for _, number := range disclosure.ListSpellings(patientID[len(prefix):]) {
		if number != "" {
			spellings = append(spellings, prefix+number, strings.ToUpper(prefix)+number, strings.ToLower(prefix)+number)
		}
	}
	return spellings
}

// checkUnknownIDs refuses an unknown id that is probably a damaged form of another one.
// Withdrawing it would succeed and exclude nobody.
func (v *Store) checkUnknownIDs(ctx context.Context, patientIDs []string, unknownIndexes []int) error {
	var spellings []string
	var positions []int
	for _, index := range unknownIndexes {
		patientID := patientIDs[index]
		if !wellFormedID.MatchString(patientID) || utf8.RuneCountInString(patientID) > maxIDLength || roundedNumber.MatchString(patientID) {
			return fmt.Errorf("%w: the id at position %d is in no evidence version, and has a quote, separator, space, exponent or other character that suggests a misread list",
				ErrUnknownPatient, index+1)
		}
		bareID := cmp.Or(idDecoration.ReplaceAllString(patientID, ""), patientID)
		candidates := slices.Concat(disclosure.ListSpellings(patientID), disclosure.ListSpellings(bareID),
			listPaddedSpellings(bareID), []string{bareID, strings.ToUpper(bareID[:1]) + strings.ToLower(bareID[1:])})
		slices.Sort(candidates)
		for _, spelling := range slices.Compact(candidates) {
			spellings, positions = append(spellings, spelling), append(positions, index+1)
		}
	}
	if len(spellings) == 0 {
		return nil
	}
	unknownSpellings, err := unknownPatientsTask.Run(ctx, v, spellings)
	if err != nil {
		return err
	}
	for index, position := range positions {
		if index >= len(unknownSpellings) || unknownSpellings[index] != index {
			return fmt.Errorf("%w: the id at position %d differs from an imported one only in letter case, leading zeros, a prefix or a suffix, and must be written as in the export",
				ErrUnknownPatient, position)
		}
	}
	return nil
}

// FindUnknownPatients returns the indexes of the ids that no readable version holds.
func (v *Store) FindUnknownPatients(patientIDs []string) ([]int, error) {
	head, err := v.ReadHead()
	if err != nil {
		return nil, err
	}
	unknownIndexes := make([]int, len(patientIDs))
	for index := range unknownIndexes {
		unknownIndexes[index] = index
	}
	openBelow, hasher := v.newOpener(&head), cohort.NewHasher(v.Secret)
	for limit := uint64(math.MaxUint64); len(unknownIndexes) > 0; {
		version, err := openBelow(limit)
		if version == nil {
			return unknownIndexes, err
		}
		isKnown := version.NewKnownPredicate()
		unknownIndexes = slices.DeleteFunc(unknownIndexes, func(index int) bool { return isKnown(hasher.GetPseudonym(patientIDs[index])) })
		limit = version.GetFirstNumber()
	}
	return nil, nil
}

// ListPatientPseudonyms returns the pseudonym of every id that the newest readable version has for the patient with patientID,
// and the result of its FindUncertainIDChange.
func (v *Store) ListPatientPseudonyms(patientID string) (pseudonyms []uint64, uncertainNumber uint64, _ error) {
	head, err := v.ReadHead()
	if err != nil {
		return nil, 0, err
	}
	pseudonyms = []uint64{disclosure.GetPseudonym(v.Secret, patientID)}
	version, err := v.newOpener(&head)(math.MaxUint64)
	if version == nil {
		return pseudonyms, 0, err
	}
	return version.ListAllPseudonyms(pseudonyms...), version.FindUncertainIDChange(pseudonyms), nil
}

// findRemovedPatients returns the indexes of the withdrawn pseudonyms that had no course at their withdrawal, until an import has checked them.
func (v *Store) findRemovedPatients(pseudonyms []uint64) (indexes []int, err error) {
	head, err := v.ReadHead()
	if err != nil || head.GetName().Number == 0 {
		return nil, err
	}
	newest, err := v.OpenWithAnyDefinition(head.GetName().Number)
	if err != nil {
		return nil, err
	}
	untraced := newest.ListAllPseudonyms(newest.ListUntraced(pseudonyms)...)
	for index, pseudonym := range pseudonyms {
		if _, isListed := slices.BinarySearch(untraced, pseudonym); isListed {
			indexes = append(indexes, index)
		}
	}
	return indexes, nil
}
