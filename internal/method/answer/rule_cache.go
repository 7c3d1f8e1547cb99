package answer

import (
	"reflect"
	"slices"
	"sync"

	"tolvera.example/oncopool/internal/method/eligibility"
	"tolvera.example/oncopool/internal/method/profile"
)

// RuleCache holds what the clinical rules said about the last profile that it was used for. They read no packet, so
// queries can share it. The zero value is empty. It is safe for concurrent use.
type RuleCache struct {
	mutex sync.Mutex
	ruleResults
}

type ruleResults struct {
	profile     profile.Profile
	therapies   []eligibility.Therapy
	assessments []eligibility.Assessment
	// warnings are those of an answer with rankedNames and leaderNames, if hasWarnings is set.
	warnings                 []profile.Warning
	rankedNames, leaderNames []string
	hasWarnings              bool
}

// selectInputs empties the cache unless it is for the profile and the therapies of inputs.
func (c *RuleCache) selectInputs(inputs *Inputs) {
	isSameList := len(c.therapies) > 0 && len(c.therapies) == len(inputs.Therapies) && &c.therapies[0] == &inputs.Therapies[0]
	if !isSameList || !reflect.DeepEqual(&c.profile, &inputs.Profile) {
		c.ruleResults = ruleResults{profile: inputs.Profile, therapies: inputs.Therapies}
	}
}

// assessTherapies returns a slice that the caller must not modify.
func (c *RuleCache) assessTherapies(inputs *Inputs) []eligibility.Assessment {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.selectInputs(inputs)
	if c.assessments == nil {
		c.assessments = eligibility.AssessTherapies(inputs.Profile, inputs.Therapies)
	}
	return c.assessments
}

func (c *RuleCache) findWarnings(inputs *Inputs, rankedNames, leaderNames []string) []profile.Warning {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.selectInputs(inputs)
	if !c.hasWarnings || !slices.Equal(c.rankedNames, rankedNames) || !slices.Equal(c.leaderNames, leaderNames) {
		c.rankedNames, c.leaderNames, c.hasWarnings = slices.Clone(rankedNames), slices.Clone(leaderNames), true
		c.warnings = append(eligibility.FindWarnings(inputs.Profile, inputs.Therapies, rankedNames),
			eligibility.FindLeaderWarnings(inputs.Profile, inputs.Therapies, leaderNames)...)
	}
	return slices.Clone(c.warnings)
}
