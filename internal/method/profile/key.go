package profile

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

// Key returns the text form of the matched fields of a canonical profile, such as "LUAD|EGFR:L858R;TP53|IV|2".
// It is all that a site learns of the profile. Named fields follow the endpoint, which is otherwise
// omitted if it is response: "LUAD|EGFR|IV||response|after=osimertinib|level=regimen".
func (p Profile) Key() string { return string(p.AppendKey(make([]byte, 0, 64))) }

// AppendKey appends the result of Key.
func (p Profile) AppendKey(key []byte) []byte {
	key = append(append(key, p.CancerType...), '|')
	for index, biomarker := range p.Biomarkers {
		if index > 0 {
			key = append(key, ';')
		}
		key = append(key, biomarker.Gene...)
		if biomarker.Variant != "" {
			key = append(append(key, ':'), biomarker.Variant...)
		}
	}
	for dimension := range firstNamedDimension {
		key = append(append(key, '|'), p.GetValue(dimension)...)
	}
	_, hasNamedField := p.FindNamedDimension()
	if hasNamedField || p.Endpoint.Index() != 0 {
		key = append(append(key, '|'), Endpoints[p.Endpoint.Index()]...)
	}
	for dimension := firstNamedDimension; hasNamedField && dimension < DimensionCount; dimension++ {
		if value := p.GetValue(dimension); value != "" {
			key = append(append(key, '|'), Dimensions[dimension].KeyName...)
			key = append(append(key, '='), value...)
		}
	}
	return key
}

// ParseKey is the inverse of Profile.Key. It checks the structure of key, not its vocabulary.
func ParseKey(key string) (Profile, error) { return ParseKeyInto(key, nil) }

// ParseKeyInto is ParseKey that appends the biomarkers to buffer. It does not
// allocate for a valid key if buffer has a capacity of MaxBiomarkerCount.
func ParseKeyInto(key string, buffer []Biomarker) (Profile, error) {
	cancerType, rest, _ := strings.Cut(key, "|")
	biomarkers, rest, _ := strings.Cut(rest, "|")
	parsed, err := parseDimensions(rest)
	if err != nil {
		return Profile{}, fmt.Errorf("profile key %s: %w", QuoteTerm(key), err)
	}
	parsed.CancerType, parsed.Biomarkers = cancerType, buffer
	if biomarkers != "" {
		for item := range strings.SplitSeq(biomarkers, ";") {
			gene, variant, hasVariant := strings.Cut(item, ":")
			if gene == "" || (hasVariant && variant == "") || len(parsed.Biomarkers) == MaxBiomarkerCount {
				return Profile{}, fmt.Errorf("profile key %s: invalid biomarkers", QuoteTerm(key))
			}
			parsed.Biomarkers = append(parsed.Biomarkers, Biomarker{gene, variant})
		}
	}
	if parsed.CancerType == "" && len(parsed.Biomarkers) == 0 {
		return Profile{}, fmt.Errorf("profile key %s: no cancer type and no biomarker", QuoteTerm(key))
	}
	return parsed, nil
}

// parseDimensions reads the fields of a key that follow the biomarkers. It accepts only the form that AppendKey writes.
func parseDimensions(fields string) (parsed Profile, _ error) {
	var values [DimensionCount]string
	hasMore := true
	for dimension := range firstNamedDimension {
		if !hasMore {
			return parsed, errors.New("expected at least 4 fields")
		}
		values[dimension], fields, hasMore = strings.Cut(fields, "|")
	}
	parsed.Endpoint = EndpointResponse
	if hasMore {
		var endpoint string
		endpoint, fields, hasMore = strings.Cut(fields, "|")
		index := slices.Index(Endpoints[:], Endpoint(endpoint))
		if index < 0 || index == 0 && !hasMore {
			return parsed, errors.New("the fifth field must be an endpoint, and response only before a named field")
		}
		parsed.Endpoint = Endpoints[index]
	}
	for dimension := firstNamedDimension; hasMore && dimension < DimensionCount; dimension++ {
		field, rest, hasRest := strings.Cut(fields, "|")
		if name, value, _ := strings.Cut(field, "="); name == Dimensions[dimension].KeyName && value != "" {
			values[dimension], fields, hasMore = value, rest, hasRest
		}
	}
	if hasMore {
		return parsed, errors.New("a named field is unknown, empty or out of order")
	}
	for dimension, value := range values {
		schema := &Dimensions[dimension]
		if value != "" && schema.Values != nil && !slices.Contains(schema.Values, value) {
			return parsed, fmt.Errorf("invalid %s", schema.Field)
		}
		parsed.SetValue(Dimension(dimension), value)
	}
	return parsed, parsed.CheckExclusions()
}
