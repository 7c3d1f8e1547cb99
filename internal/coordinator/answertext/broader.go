package answertext

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"strings"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/method/profile"
)

// NeedsBroaderProfile reports whether a broader profile may get the suggestion that answer lacks.
// A spent budget depends on the profile, but an outage does not.
func NeedsBroaderProfile(answer *client.Answer) bool {
	if lacksEndpoint(answer) || answer.HasStrata() {
		return false
	}
	hasReason := func(reason string) bool { return slices.Contains(answer.Reasons, reason) }
	return hasReason("budget_exhausted") || len(answer.Reasons) > 0 && !hasReason("site_coverage") && !hasReason("evidence_coverage")
}

// lacksEndpoint reports whether most sites abstained because they do not record the endpoint.
func lacksEndpoint(answer *client.Answer) bool {
	return slices.ContainsFunc(answer.Warnings, func(warning client.Warning) bool { return warning.Code == client.WarningEndpointNotRecorded })
}

// HasRankableTherapy reports whether answer has enough evidence on a therapy that the patient could receive, with or without a clear benefit.
func HasRankableTherapy(answer *client.Answer) bool {
	// An escalation of method version 1 has no rows, and has this reason only if a therapy could be ranked.
	if isVersion1(answer) && slices.Equal(answer.Reasons, []string{"no_clear_benefit"}) {
		return true
	}
	return len(answer.Ranking) > 0 || slices.ContainsFunc(answer.Unranked, func(row client.RankedTherapy) bool { return row.Reason == "no_clear_benefit" })
}

// WriteBroaderProfiles writes each profile as the flags of the query command.
func WriteBroaderProfiles(writer io.Writer, profiles []client.BroaderProfile) error {
	if len(profiles) == 0 {
		return nil
	}
	text := bytes.NewBufferString("\nBroader profiles:\n")
	for _, broader := range profiles {
		p := broader.Profile
		text.WriteByte(' ')
		writeFlag(text, "cancer-type", p.CancerType)
		for _, biomarker := range p.Biomarkers {
			writeFlag(text, "biomarker", biomarker.String())
		}
		for dimension, schema := range profile.Dimensions {
			writeFlag(text, strings.ReplaceAll(schema.Field, "_", "-"), p.GetValue(profile.Dimension(dimension)))
		}
		writeFlag(text, "endpoint", string(p.Endpoint))
		for _, biomarker := range p.Context { // in one flag, a gene alone would share the next one's result
			writeFlag(text, "context", biomarker.String())
		}
		writeFlag(text, "prior-therapy", strings.Join(p.PriorTherapies, ","))
		writeFlag(text, "context-cancer-type", p.ContextCancerType)
		for _, qualifier := range p.Qualifiers {
			writeFlag(text, "qualifier", qualifier)
		}
		text.WriteByte('\n')
	}
	return WritePrintable(writer, text)
}

// writeFlag writes nothing for an empty value, and quotes a value that a POSIX shell would interpret, such as R213*.
func writeFlag(text *bytes.Buffer, name, value string) {
	const literalCharacters = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789_-+./:,"
	if strings.Trim(value, literalCharacters) != "" {
		value = "'" + strings.ReplaceAll(value, "'", `'\''`) + "'"
	}
	if value != "" {
		fmt.Fprintf(text, " --%s %s", name, value)
	}
}
