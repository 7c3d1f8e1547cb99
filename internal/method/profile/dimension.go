package profile

import (
	"slices"
	"strconv"
	"strings"
)

// Dimension identifies a field of a profile that has one value and reaches the sites. The empty value
// is the parent of all others: as a criterion, it matches every course.
type Dimension int

// The dimensions. The named fields of a key have this order, so those stay sorted by name.
const (
	DimensionStage Dimension = iota
	DimensionLine
	DimensionAfter
	DimensionECOG
	DimensionTherapyLevel
	DimensionCount

	// firstNamedDimension and the later ones are "name=value" fields of a key, and need network version 4.
	firstNamedDimension = DimensionAfter
)

// The values of Profile.TherapyLevel. The canonical form of LevelClass is empty.
const (
	LevelClass   = "class"
	LevelRegimen = "regimen"
)

// The values of Profile.ECOG.
const (
	ECOGLow  = "0-1"
	ECOGHigh = "2+"
)

// MaxECOGScore is the highest performance status of a living patient.
const MaxECOGScore = 4

// Stages lists the canonical stages in order.
var Stages = []string{"I", "II", "III", "IV"}

// DimensionSchema declares a dimension.
type DimensionSchema struct {
	// Field is the name in JSON and in errors, and KeyName the name in a key. A positional field has no KeyName.
	Field, KeyName string
	// Values lists the canonical values. It is nil if the drug dictionary supplies them.
	Values []string
	// Prefix precedes a value in Profile.String.
	Prefix string
	// Unrestricted describes the empty value. It is empty for a dimension that selects no patients.
	Unrestricted string
	// MinFloor is the lowest floor of a packet for a profile with this dimension, whatever the site's own floor is.
	MinFloor int
	// Excludes lists the dimensions that a canonical profile cannot have beside this one.
	Excludes []Dimension
}

// Dimensions declares every dimension. The caller must not modify it.
var Dimensions = [DimensionCount]DimensionSchema{
	DimensionStage: {Field: "stage", Values: Stages, Prefix: "stage ", Unrestricted: "any stage"},
	DimensionLine:  {Field: "line", Values: []string{"1", "2", "3"}, Prefix: "line ", Unrestricted: "any line of therapy"},
	DimensionAfter: {
		Field: "after", KeyName: "after", Prefix: "after ", Unrestricted: "any earlier therapy",
		MinFloor: 5, Excludes: []Dimension{DimensionLine, DimensionECOG},
	},
	DimensionECOG: {
		Field: "ecog", KeyName: "ecog", Values: []string{ECOGLow, ECOGHigh}, Prefix: "ECOG ",
		Unrestricted: "any performance status", MinFloor: 11,
	},
	DimensionTherapyLevel: {Field: "therapy_level", KeyName: "level", Values: []string{LevelRegimen}, Prefix: "by "},
}

// GetValue returns the value of dimension as a key has it, or "".
func (p *Profile) GetValue(dimension Dimension) string {
	if dimension != DimensionLine {
		return *p.getTextField(dimension)
	} else if p.Line == 0 {
		return ""
	}
	return strconv.Itoa(p.Line)
}

// SetValue sets dimension to value, which must be canonical or empty.
func (p *Profile) SetValue(dimension Dimension, value string) {
	if dimension == DimensionLine {
		p.Line = slices.Index(Dimensions[DimensionLine].Values, value) + 1
	} else {
		*p.getTextField(dimension) = value
	}
}

func (p *Profile) getTextField(dimension Dimension) *string {
	return [DimensionCount]*string{
		DimensionStage: &p.Stage, DimensionAfter: &p.After, DimensionECOG: &p.ECOG, DimensionTherapyLevel: &p.TherapyLevel,
	}[dimension]
}

// IsRegimenLevel reports whether the rows of the canonical profile p are regimens.
func (p Profile) IsRegimenLevel() bool { return p.TherapyLevel == LevelRegimen }

// FindNamedDimension returns the first dimension of p that needs network version 4.
func (p Profile) FindNamedDimension() (_ Dimension, isFound bool) {
	for dimension := firstNamedDimension; dimension < DimensionCount; dimension++ {
		if p.GetValue(dimension) != "" {
			return dimension, true
		}
	}
	return 0, false
}

// GetMinFloor returns the highest DimensionSchema.MinFloor of the dimensions that p has, or 0.
func (p Profile) GetMinFloor() (floor int) {
	for dimension := range DimensionCount {
		if p.GetValue(dimension) != "" {
			floor = max(floor, Dimensions[dimension].MinFloor)
		}
	}
	return floor
}

// CheckExclusions returns a *FieldError if p has two dimensions that exclude each other.
func (p Profile) CheckExclusions() error {
	for dimension := range DimensionCount {
		for _, excluded := range Dimensions[dimension].Excludes {
			if p.GetValue(dimension) != "" && p.GetValue(excluded) != "" {
				field := Dimensions[excluded].Field
				return NewFieldError(field, nil, "a profile has %s or %s, not both", Dimensions[dimension].Field, field)
			}
		}
	}
	return nil
}

// GetECOGValue returns the value of Profile.ECOG that a score of 0 to MaxECOGScore matches.
func GetECOGValue(score int) string {
	if score <= 1 {
		return ECOGLow
	}
	return ECOGHigh
}

// FormatQualifier returns the term of Profile.Qualifiers for a value that is stated and not matched.
func (d Dimension) FormatQualifier(value string) string { return strings.ToLower(d.FormatValue(value)) }

// FormatValue returns the canonical value for display.
func (d Dimension) FormatValue(value string) string {
	if d == DimensionLine && value == strconv.Itoa(MaxLine) {
		value += " or later"
	}
	return Dimensions[d].Prefix + value
}
