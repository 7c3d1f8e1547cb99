package mcode

import (
	"encoding/json"
	"fmt"
	"slices"

	"tolvera.example/oncopool/internal/ingest/mapping"
	"tolvera.example/oncopool/internal/ingest/review"
	"tolvera.example/oncopool/internal/platform/lazyregexp"
)

// incompleteIssueCodes are the FHIR issue types with which a server warns that it has omitted results.
var incompleteIssueCodes = []string{"incomplete", "suppressed", "timeout", "too-costly", "throttled", "transient", "exception", "forbidden"}

var (
	omissionPattern = lazyregexp.New(`(?i)omit|skipp|truncat|incomplete|partial|exclud|dropped|withheld|redact|left out|could not|couldn't|cannot be|unable to|failed|` +
		`not (be |been )?(exported|included|returned|converted|written)`)
	// zeroCountPattern matches "0 resources were skipped" and "failed: 0".
	zeroCountPattern = lazyregexp.New(`(?i)(^|[\s(])(0|no)( [a-z]+){0,3}? (omitted|skipped|excluded|dropped|failed)|\w+ ?[:=] ?0\b`)
	// variableWordPattern matches the counts and ids in a server's message.
	variableWordPattern = lazyregexp.New(`\S*[\d/]\S*`)
)

// ServerWarning is an issue of an OperationOutcome that is neither an error nor known to be harmless.
type ServerWarning struct {
	Item *review.Item
	// StatesOmission is set if the text says that something failed or is left out.
	StatesOmission bool
}

// readOperationOutcome returns an *IncompleteError for an error, or for an issue type that states an omission and is not harmless by mapping.Warnings.
func (c *Collector) readOperationOutcome(document []byte) (warnings []ServerWarning, err error) {
	var outcome struct {
		Issue []struct {
			Severity, Code, Diagnostics string
			Details                     concept
		}
	}
	if err := json.Unmarshal(document, &outcome); err != nil {
		return nil, describeJSONError(document, err)
	}
	for _, issue := range outcome.Issue {
		text := zeroCountPattern.ReplaceAllString(joinNames(issue.Details, concept{Text: issue.Diagnostics}), "")
		term := concept{Coding: []coding{{Code: issue.Code}}, Text: fmt.Sprintf("%.200s", review.FoldKey(variableWordPattern.ReplaceAllString(text, "")))}.toMappingKeys()
		problem := fmt.Sprintf("has an OperationOutcome that reports a failed or partial search (severity %.16q, code %.32q)", issue.Severity, issue.Code)
		answer, isAnswered := c.mapping.LookupEntry(mapping.Warnings, term)
		switch statesOmission := omissionPattern.MatchString(text); {
		case issue.Severity == "fatal" || issue.Severity == "error" || isAnswered && answer != mapping.WarningHarmless:
			return nil, &IncompleteError{problem}
		case isAnswered:
		case slices.Contains(incompleteIssueCodes, issue.Code):
			return nil, &IncompleteError{problem + "; if no record of a cancer is missing, declare that code harmless in [warnings] of the mapping file"}
		case statesOmission || issue.Severity != "information" && issue.Severity != "success":
			warnings = append(warnings, ServerWarning{mapping.Warnings.NewItem(term), statesOmission})
		}
	}
	return warnings, nil
}

// ListServerWarnings returns the warnings of the added OperationOutcomes.
func (c *Collector) ListServerWarnings() []ServerWarning { return c.serverWarnings }
