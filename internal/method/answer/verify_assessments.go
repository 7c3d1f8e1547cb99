package answer

import (
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/eligibility"
	"tolvera.example/oncopool/internal/method/profile"
)

// The results of VerifyAssessments for documents that it can neither confirm nor refute.
var (
	ErrEarlierRules    = errors.New("the answer has the clinical rules of an earlier release")
	ErrOtherDefinition = errors.New("the answer has other therapies, cancer types or regimens")
)

// firstVersion5Rules is the RulesVersion of the first release with method version 5.
const firstVersion5Rules = 14

var rulesVersionPattern = regexp.MustCompile(`^[0-9]+(\+[0-9a-f]{16})?$`)

// VerifyAssessments applies the clinical rules under network to the profile of the packets document. It returns nil only if that
// reproduces both documents. Verify takes the recorded assessments and warnings as inputs instead.
func VerifyAssessments(answerJSON, packetsJSON []byte, network *definition.Definition) error {
	packets, err := ParsePackets(packetsJSON)
	if err != nil {
		return err
	}
	inputs := packets.Inputs
	if err := checkRulesVersion(packetsJSON, inputs.MethodVersion, network); err != nil {
		return err
	}
	recordedNames, assessed := listTherapyNames(inputs.Therapies), inputs.ListStrata()[0].Profile
	inputs.Therapies = network.ListAssessedRows(assessed)
	if !slices.Equal(listTherapyNames(inputs.Therapies), recordedNames) {
		return fmt.Errorf("%w: the therapies are not those of the recorded rules_version", ErrMismatch)
	}
	if inputs.IsConsultation() && !hasPlannedStrata(inputs, network) {
		return fmt.Errorf("%w: the strata are not those that the recorded rules_version gives for the profile", ErrMismatch)
	}
	inputs.IsSingleStratum = network.Vocabulary.IsSingleStratum(assessed)
	inputs.PatientBlock = network.Vocabulary.FindPatientBlock(assessed)
	recomputed := NewRecord(inputs, Decide(inputs), packets.ClosedBy)
	if err := recomputed.documents.Verify(answerJSON, packetsJSON); err != nil {
		return fmt.Errorf("under the clinical rules: %w", err)
	}
	return nil
}

// hasPlannedStrata reports whether the strata of inputs are those of its profile.
// Which other endpoints a consultation asks for depends on the sites of its time.
func hasPlannedStrata(inputs *Inputs, network *definition.Definition) bool {
	_, planned := network.PlanConsultation(inputs.Profile)
	endpoints := convertItems(inputs.Strata, func(stratum Stratum) profile.Endpoint { return stratum.Profile.Endpoint })
	planned = definition.AddOtherEndpoints(planned, slices.Compact(endpoints))
	return planned[0].Profile.Equal(inputs.Strata[0].Profile) &&
		slices.EqualFunc(planned, inputs.Strata, func(expected profile.Stratum, actual Stratum) bool {
			return expected.Role == actual.Role && expected.Profile.Key() == actual.Profile.Key()
		})
}

// checkRulesVersion returns nil if the packets document records the rules that this release applies under network.
func checkRulesVersion(packetsJSON []byte, methodVersion int, network *definition.Definition) error {
	var recorded struct {
		RulesVersion string `json:"rules_version"`
	}
	if err := json.Unmarshal(packetsJSON, &recorded); err != nil {
		return fmt.Errorf("packets document: %w", err)
	}
	versionText, _, _ := strings.Cut(recorded.RulesVersion, "+")
	version, err := strconv.Atoi(versionText)
	newestVersion, _ := strconv.Atoi(eligibility.RulesVersion)
	switch {
	case methodVersion < MethodVersion4:
		return ErrEarlierRules
	case err != nil || !rulesVersionPattern.MatchString(recorded.RulesVersion), version > newestVersion || methodVersion >= MethodVersion5 && version < firstVersion5Rules:
		return fmt.Errorf("rules_version %q of method version %d is unknown to this release", recorded.RulesVersion, methodVersion)
	case version < newestVersion:
		return ErrEarlierRules
	case recorded.RulesVersion != eligibility.FormatRulesVersion(network.Therapies):
		return ErrOtherDefinition
	}
	return nil
}
