package answer

import (
	"reflect"
	"slices"
	"sync"
	"sync/atomic"

	"tolvera.example/oncopool/internal/method/eligibility"
	"tolvera.example/oncopool/internal/method/frozen"
	"tolvera.example/oncopool/internal/method/profile"
)

// RuleCache holds what the clinical rules said about the last profile that it was used for. They read no packet, so
// queries can share it. It also holds their frozen.SumCache. The zero value is empty. It is safe for concurrent use.
type RuleCache struct {
	mutex sync.Mutex
	ruleResults
	sums         frozen.SumCache
	consultation atomic.Pointer[consultationRules]
}

type ruleResults struct {
	profile     profile.Profile
	therapies   []eligibility.Therapy
	assessments []eligibility.Assessment
	// warnings are those of an answer with rows, if hasWarnings is set.
	warnings    []profile.Warning
	rows        answerRows
	hasWarnings bool
}

func isSameList(a, b []eligibility.Therapy) bool {
	return len(a) > 0 && len(a) == len(b) && &a[0] == &b[0]
}

// selectInputs empties the cache unless it is for the profile and the therapies of inputs.
func (c *RuleCache) selectInputs(inputs *Inputs) {
	if !isSameList(c.therapies, inputs.Therapies) || !reflect.DeepEqual(&c.profile, &inputs.Profile) {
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

// answerRows is what the warnings depend on in an answer.
type answerRows struct {
	rankedNames, leaderNames []string
	// lacksEvidence marks an escalation that missing sites have not caused. shownNames then holds its therapies with figures.
	lacksEvidence bool
	shownNames    []string
}

func (r *answerRows) equal(other *answerRows) bool {
	return r.lacksEvidence == other.lacksEvidence && slices.Equal(r.rankedNames, other.rankedNames) &&
		slices.Equal(r.leaderNames, other.leaderNames) && slices.Equal(r.shownNames, other.shownNames)
}

// findWarnings keeps rows, which the caller must not modify afterwards.
func (c *RuleCache) findWarnings(inputs *Inputs, assessments []eligibility.Assessment, rows answerRows) []profile.Warning {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.selectInputs(inputs)
	if !c.hasWarnings || !c.rows.equal(&rows) {
		c.rows, c.hasWarnings = rows, true
		c.warnings = append(eligibility.FindWarnings(inputs.Profile, inputs.Therapies, rows.rankedNames),
			eligibility.FindLeaderWarnings(inputs.Profile, inputs.Therapies, rows.leaderNames)...)
		if rows.lacksEvidence {
			c.warnings = append(c.warnings, eligibility.FindEscalationWarnings(inputs.Profile, inputs.Therapies, rows.shownNames)...)
		}
	}
	return append(slices.Clone(c.warnings), eligibility.ListCautions(inputs.Therapies, assessments, rows.leaderNames)...)
}
