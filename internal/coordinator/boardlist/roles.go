package boardlist

import (
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/platform/lazyregexp"
)

// Role says what the cells of a column mean.
type Role string

// The roles. Those from CancerType to Endpoint are also the JSON names of the members of input.Row.
const (
	Unassigned     Role = ""
	Label          Role = "label"
	CancerType     Role = "cancer_type"
	Findings       Role = "findings" // whole findings, or the tests of a Result column
	Stage          Role = "stage"
	Line           Role = "line"
	ECOG           Role = "ecog"
	PriorTherapies Role = "prior_therapies"
	Endpoint       Role = "endpoint"
	Result         Role = "result"   // completes the nearest Findings column, whose cells then need a result
	Detail         Role = "detail"   // is joined like Result, but can be blank: a method or a classification
	Marker         Role = "marker"   // is parsed after its own heading, such as "PD-L1" or "Not detected"
	Negative       Role = "negative" // holds what was tested and not found
	Ignore         Role = "ignore"
)

// Roles lists the roles that a user can assign.
var Roles = []Role{
	Label, CancerType, Findings, Negative, Result, Detail, Marker, Stage, Line, ECOG, PriorTherapies, Endpoint, Ignore,
}

// negativeHeading precedes each cell of a Negative column.
const negativeHeading = "Negative"

// knownHeadings holds the headings that need no declaration, as foldHeading returns them. The list is closed: the user declares any other.
var knownHeadings = map[Role][]string{
	Label:      strings.Fields("label patient patientlabel patientid patientname name firstname lastname surname initials id mrn case caseid no"),
	CancerType: strings.Fields("cancertype cancer diagnosis dx tumortype tumourtype oncotree oncotreecode"),
	Findings:   strings.Fields("findings finding biomarkers biomarker mutations mutation alterations molecular molecularfindings ngs"),
	Stage:      {"stage"},
	Line:       strings.Fields("line lineoftherapy lineoftreatment therapyline treatmentline lot"),
	PriorTherapies: strings.Fields(`priortherapies priortherapy priortreatments priortreatment previoustherapies previoustherapy
		previoustreatments previoustreatment failedtherapies failedtherapy prior failed`),
	ECOG:     strings.Fields("ecog ecogps ecogscore ecogstatus ecogperformancestatus"),
	Endpoint: {"endpoint"},
}

// minusSignPattern matches the sign of "Biomarkers (-)" and "- Biomarkers", whose cells are not alterations,
// but not that of "Biomarkers (+/-)".
var minusSignPattern = lazyregexp.New(`^[^\pL\d+]*[\p{Pd}−⁻]|[^+/\s]\s*[\p{Pd}−⁻](\s*[)\]]|[\s:*?.]*$)`)

// foldHeading joins the words of heading, so that "Biomarker 2" is another column of findings.
func foldHeading(heading string) string { return strings.Join(splitHeading(heading), "") }

func findKnownRole(heading string) Role {
	folded := foldHeading(heading)
	for role, headings := range knownHeadings {
		if slices.Contains(headings, folded) {
			return role
		}
	}
	return Unassigned
}

// isInProfile reports whether the cells of a column with role r are parsed.
func (r Role) isInProfile() bool { return r != Unassigned && r != Label && r != Ignore }

// hasHeading reports whether the cells of a column with role r are parsed after a heading.
func (r Role) hasHeading() bool { return r == Marker || r == Negative }

// isJoined reports whether the cells of a column with role r complete those of a Findings column.
func (r Role) isJoined() bool { return r == Result || r == Detail }

// hasOneValue reports whether a patient has at most one value of role r.
func (r Role) hasOneValue() bool {
	return slices.Contains([]Role{CancerType, Stage, Line, ECOG, Endpoint}, r)
}
