package main

import (
	"io"
	"slices"
	"strconv"
	"strings"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/coordinator/answertext"
	"tolvera.example/oncopool/internal/coordinator/boardlist/table"
	"tolvera.example/oncopool/internal/coordinator/consultation"
)

const therapyCSVUsage = "print a CSV table with one row per therapy"

var (
	therapyNumberColumns = []string{"rank", "rate", "lower", "upper", "patient_count", "site_count"}
	therapyColumns       = slices.Concat(
		[]string{"label", "query_id", "profile", "relaxed", "endpoint", "status", "therapy", "suggested"}, therapyNumberColumns,
		[]string{"unranked_reason", "note", "headline", "cautions", "not_matched", "not_read", "follow_up", "error"})
)

// writeAnswerTherapyCSV writes the rows of the answer in response. relaxed is "" unless that is a broader one.
func writeAnswerTherapyCSV(writer io.Writer, response *client.Response, relaxed string) error {
	answer, err := response.DecodeAnswer()
	if err != nil {
		return err
	}
	return writeConsultationTherapyCSV(writer, &consultation.Consultation{Exact: &consultation.Result{Answer: answer, View: answertext.NewView(answer), Relaxed: relaxed}})
}

func writeConsultationTherapyCSV(writer io.Writer, built *consultation.Consultation) error {
	return writeTherapyCSV(writer, []boardResult{{built: built, Error: built.Summary.Incomplete, FollowUp: consultation.SummarizeFollowUps(built.FollowUps)}})
}

// writeTherapyCSV writes each patient's exact answer, and then the broader one. A failed query has a row with its error.
func writeTherapyCSV(writer io.Writer, patients []boardResult) error {
	records := [][]string{therapyColumns}
	for _, patient := range patients {
		rows := []map[string]string{{"profile": patient.Profile}}
		if patient.built != nil {
			rows = slices.Concat(listTherapyRows(patient.built, patient.built.Exact), listTherapyRows(patient.built, patient.built.Broader))
		}
		for _, cells := range rows {
			cells["label"], cells["not_read"], cells["follow_up"], cells["error"] = patient.Label, patient.NotRead, patient.FollowUp, patient.Error
			record := make([]string, len(therapyColumns))
			for index, column := range therapyColumns {
				record[index] = cells[column]
			}
			records = append(records, record)
		}
	}
	_, err := io.WriteString(writer, table.FormatCSV(records, therapyNumberColumns...))
	return err
}

// listTherapyRows returns cells by column, and nothing for a nil result. An answer without figures has one row without a therapy.
func listTherapyRows(built *consultation.Consultation, result *consultation.Result) (rows []map[string]string) {
	if result == nil {
		return nil
	}
	answer, view := result.Answer, result.View
	cautions := built.ListCautions(result)
	for _, reason := range view.Reasons {
		cautions = append(cautions, reason.Text)
	}
	formatRate := func(rate float64) string { return strconv.FormatFloat(rate, 'f', -1, 64) }
	for _, row := range slices.Concat(view.Ranked, view.Unranked) {
		suggested := "no"
		if row.IsSuggested {
			suggested = "yes"
		}
		rows = append(rows, map[string]string{
			"therapy": row.Therapy, "suggested": suggested, "rank": strings.TrimSuffix(row.RankText, "="),
			"rate": formatRate(row.ResponseRate), "lower": formatRate(row.Lower), "upper": formatRate(row.Upper),
			"patient_count": strconv.Itoa(row.PatientCount), "site_count": strconv.Itoa(row.SiteCount), "unranked_reason": row.Reason, "note": row.Note,
		})
	}
	if len(rows) == 0 {
		rows = append(rows, map[string]string{})
	}
	for _, cells := range rows {
		cells["query_id"], cells["profile"], cells["relaxed"], cells["endpoint"] = answer.QueryID, answer.Profile.String(), result.Relaxed, view.Endpoint
		cells["status"], cells["headline"] = answer.Status, view.Headline
		cells["cautions"], cells["not_matched"] = strings.Join(cautions, " "), strings.Join(view.NotMatched, "; ")
	}
	return rows
}
