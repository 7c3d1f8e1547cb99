package input

import (
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"tolvera.example/oncopool/internal/method/eligibility"
	"tolvera.example/oncopool/internal/method/notation"
	"tolvera.example/oncopool/internal/method/profile"
)

// maxCorrectionBytes limits the suggestions of one row, each of which repeats a whole cell.
const maxCorrectionBytes = 64 << 10

// Row is one patient of a board list, as text. It converts to client.BoardRow, whose package would add net/http to the page's module.
type Row struct {
	CancerType     string `json:"cancer_type"`
	Findings       string `json:"findings"`
	Stage          string `json:"stage"`
	Line           string `json:"line"`
	PriorTherapies string `json:"prior_therapies"`
	Endpoint       string `json:"endpoint"`
	ECOG           string `json:"ecog"`
}

// RowResult has either a Profile or Problems, whose fields are the JSON names of the members of Row.
type RowResult struct {
	Profile        *profile.Profile `json:"profile,omitempty"`
	CancerTypeName string           `json:"cancer_type_name,omitempty"`
	Problems       []Problem        `json:"problems,omitempty"`
	// Unused says why an item that was understood is not in Profile.
	Unused          []string `json:"unused,omitempty"`
	correctionBytes int
}

// canModifyDiagnosis reports whether cell is a term such as "metastatic" or "adjuvant" that can precede cancerType without changing it.
func (p *Parser) canModifyDiagnosis(cell, cancerType string) bool {
	alone, aloneErr := notation.ParseQueryDiagnosis(p.Definition.Vocabulary, cancerType)
	joined, joinedErr := notation.ParseQueryDiagnosis(p.Definition.Vocabulary, cell+" "+cancerType)
	return aloneErr == nil && joinedErr == nil && joined.CancerType == alone.CancerType && slices.Equal(joined.Findings, alone.Findings)
}

// ParseRow checks each cell by itself, so that one error does not hide another.
func (p *Parser) ParseRow(row Row) RowResult {
	var result RowResult
	tumor := profile.Profile{CancerType: normalizeCell(row.CancerType), Stage: strings.TrimSuffix(normalizeCell(row.Stage), ".")}
	if _, err := notation.NormalizeStage(tumor.Stage); err != nil && p.canModifyDiagnosis(tumor.Stage, tumor.CancerType) {
		tumor.CancerType, tumor.Stage = tumor.Stage+" "+tumor.CancerType, ""
	}
	line := strings.TrimSuffix(normalizeCell(row.Line), ".")
	if _, err := notation.ParseLineNumber(line); err != nil && notation.ListPatientTerms(line) != nil && p.canModifyDiagnosis(line, tumor.CancerType) {
		tumor.CancerType, line = line+" "+tumor.CancerType, ""
	}
	if tumor.CancerType != "" {
		_, err := notation.ParseQueryDiagnosis(p.Definition.Vocabulary, tumor.CancerType)
		result.addError("cancer_type", err)
	} else if text := strings.TrimSpace(row.CancerType); text != "" {
		result.Unused = append(result.Unused, fmt.Sprintf("%q names no cancer type, so every cancer type is matched", text))
	}
	var err error
	tumor.ECOG, err = notation.NormalizeECOG(normalizeCell(row.ECOG))
	result.addError("ecog", err)
	p.parseFindingsCell(row.Findings, &tumor, &result)
	_, err = notation.NormalizeStage(tumor.Stage)
	result.addChoiceError("stage", row.Stage, err)
	tumor.Line, err = notation.ParseLineNumber(line)
	result.addChoiceError("line", row.Line, err)
	tumor.PriorTherapies = SplitTherapies(row.PriorTherapies)
	for _, item := range tumor.PriorTherapies[:min(len(tumor.PriorTherapies), eligibility.MaxTherapyCount)] { // NormalizeReport reports the limit
		if _, invalid := p.Definition.ParsePriorTherapy(item); invalid != nil {
			invalid.Text, invalid.Term = item, item
			result.addItemError(Problem{Field: "prior_therapies"}, row.PriorTherapies, invalid)
		}
	}
	tumor.Endpoint, err = profile.NormalizeEndpoint(normalizeCell(row.Endpoint))
	result.addChoiceError("endpoint", row.Endpoint, err)
	if len(result.Problems) > 0 {
		return result
	}
	tumor.Qualifiers = append(notation.ListFindingQualifiers(p.Definition.Vocabulary, normalizeCell(row.Findings)), notation.ListECOGQualifiers(row.ECOG)...)
	if tumor.ECOG != "" && !p.RefinesProfiles {
		result.Unused = append(result.Unused, "ECOG "+tumor.ECOG+" is not matched, because the list is asked by drug class")
		tumor.Qualifiers, tumor.ECOG = append(tumor.Qualifiers, profile.DimensionECOG.FormatQualifier(tumor.ECOG)), ""
	}
	canonical, err := p.NormalizeConsultation(tumor)
	if err == nil {
		result.Profile, result.CancerTypeName = &canonical, p.Definition.Vocabulary.GetCancerTypeName(canonical.CancerType)
	} else if field := NewProblem(err).Field; slices.Contains([]string{"cancer_type", "stage", "prior_therapies"}, field) {
		result.addError(field, err)
	} else {
		result.Problems = []Problem{{Field: "findings", Message: err.Error()}}
	}
	return result
}

func (p *Parser) parseFindingsCell(cell string, tumor *profile.Profile, result *RowResult) {
	if length := utf8.RuneCountInString(cell); length > MaxFindingsLength {
		result.addError("findings", fmt.Errorf("the cell has %d characters; the limit is %d", length, MaxFindingsLength))
		return
	}
	var findings []profile.Biomarker
	statements := p.ParseStatements(normalizeCell(cell))
	// Without any gene, "negative" or "pending" is the result of the whole test.
	namesGene := slices.ContainsFunc(statements, func(statement notation.Statement) bool { return statement.NamesGene })
	for _, statement := range statements {
		if ecog := FindECOG(statement.Text); ecog != "" {
			result.addError("findings", MergeECOG(tumor, ecog))
			continue
		} else if notation.ListPatientTerms(statement.Text) != nil { // ListFindingQualifiers has its terms
			continue
		}
		if statement.IsBareResult && namesGene {
			statement.Error, statement.NonAlterations = NewUnattachedResultError(statement.Text), nil
		}
		if statement.Error != nil {
			result.addItemError(Problem{Field: "findings", UnknownSymbol: p.FindUnknownSymbol(statement.Error)}, cell, statement.Error)
		}
		for _, item := range statement.NonAlterations {
			result.Unused = append(result.Unused, item.Error())
		}
		findings = append(findings, statement.Findings...)
	}
	tumor.Biomarkers = profile.ListSpecificFindings(findings)
}

func normalizeCell(text string) string {
	if IsPlaceholder(text) {
		return ""
	}
	return strings.TrimSpace(text)
}

// addError ignores a nil err.
func (r *RowResult) addError(field string, err error) {
	if err != nil {
		problem := NewProblem(err)
		problem.Field = field
		r.Problems = append(r.Problems, problem)
	}
}

// addChoiceError also refuses the error value #N/A, which the parsers of stages and lines read as "N/A".
func (r *RowResult) addChoiceError(field, cell string, err error) {
	if strings.EqualFold(strings.TrimSpace(cell), "#N/A") {
		err = fmt.Errorf("the cell has the error value %q", cell)
	}
	r.addError(field, err)
}

// addItemError completes problem with the error of one item of cell.
func (r *RowResult) addItemError(problem Problem, cell string, invalid *profile.FieldError) {
	problem.Message = invalid.Message
	r.correctionBytes += len(cell) * len(invalid.Suggestions)
	if r.correctionBytes <= maxCorrectionBytes {
		problem.Suggestions = invalid.ListCorrections(cell)
	}
	r.Problems = append(r.Problems, problem)
}
