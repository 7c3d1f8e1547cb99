package unattended

import (
	"slices"

	"tolvera.example/oncopool/internal/ingest/importer"
	"tolvera.example/oncopool/internal/platform/lazyregexp"
	"tolvera.example/oncopool/internal/site/control"
)

const (
	quotedText = `"(?:\\.|[^"\\])*"`
	// detailsAdvice follows a redacted error.
	detailsAdvice = "\n`oncopool site refresh --dry-run` prints the details"
)

var (
	// A message quotes every text of an export. It also names FHIR resources, and files, which can be named after their patient.
	quotedPattern      = lazyregexp.New(quotedText)
	resourcePattern    = lazyregexp.New(`\b(Patient|Condition|Observation|Specimen|Encounter|Medication\w*)/\S*[^\s:,;)]`)
	fhirFilePattern    = lazyregexp.New(`(?im)(^|: )[^:\n]*(?:\.(?:nd)?jsonl?(?:\.gz)?(: )|( is compressed))`)
	diagnosticsPattern = lazyregexp.New(`diagnostics ` + quotedText)
)

// redactedError has the causes of another error, without its message.
type redactedError struct {
	message string
	cause   error
}

func (e redactedError) Error() string { return e.message }
func (e redactedError) Unwrap() error { return e.cause }

func redactText(text string) string {
	text = resourcePattern.ReplaceAllString(quotedPattern.ReplaceAllString(text, `"…"`), "$1/…")
	return fhirFilePattern.ReplaceAllString(text, "${1}a FHIR file$2$3")
}

// redactDetails removes the locations and the export's text from r, and returns err, the result of setResult, without them.
func (r *Report) redactDetails(err error) error {
	if r.Import != nil {
		r.Import.Dropped, r.Import.Notes = redactRemarks(r.Import.Dropped), redactRemarks(r.Import.Notes)
	}
	message := diagnosticsPattern.ReplaceAllString(r.Error, `diagnostics "…"`)
	if r.Result == control.RefreshRefused {
		message = redactText(r.Error)
	}
	if message == r.Error {
		return err
	}
	r.Error = message + detailsAdvice
	return redactedError{r.Error, err}
}

// redactRemarks sorts the reasons, because their order is that of the patients.
func redactRemarks(remarks []importer.Remark) (redacted []importer.Remark) {
	reasons, redactedReasons := make([]string, len(remarks)), map[string]string{}
	for index, remark := range remarks {
		if redactedReasons[remark.Reason] == "" {
			redactedReasons[remark.Reason] = redactText(remark.Reason)
		}
		reasons[index] = redactedReasons[remark.Reason]
	}
	slices.Sort(reasons)
	for _, reason := range reasons {
		redacted = append(redacted, importer.Remark{Reason: reason})
	}
	return redacted
}
