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
	// strataNumberColumns are empty before method version 6.
	strataNumberColumns = []string{
		"with_finding_rate", "with_finding_patient_count", "with_finding_median_months",
		"in_line_rate", "in_line_patient_count", "in_line_median_months",
	}
	therapyColumns = slices.Concat(
		[]string{"label", "query_id", "profile", "relaxed", "endpoint", "status", "therapy", "suggested"}, therapyNumberColumns,
		[]string{"unranked_reason", "note", "headline", "cautions", "not_matched", "not_read", "follow_up", "error"},
		[]string{"option", "basis"}, strataNumberColumns)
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
	_, err := io.WriteString(writer, table.FormatCSV(records, slices.Concat(therapyNumberColumns, strataNumberColumns)...))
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
	for _, row := range slices.Concat(view.Ranked, view.Unranked) {
		cells := map[string]string{
			"therapy": row.Therapy, "suggested": formatYesOrNo(row.IsSuggested), "rank": strings.TrimSuffix(row.RankText, "="),
			"patient_count": strconv.Itoa(row.PatientCount), "site_count": strconv.Itoa(row.SiteCount), "unranked_reason": row.Reason, "note": row.Note,
		}
		if !row.CountOnly {
			cells["rate"] = formatNumber(row.ResponseRate)
			cells["lower"] = formatNumber(row.Lower)
			cells["upper"] = formatNumber(row.Upper)
		}
		if answer.HasStrata() {
			cells["option"] = formatYesOrNo(slices.Contains(answer.Options, row.Therapy))
			cells["basis"] = row.Basis
			setColumnCells(cells, "with_finding", row.WithFinding)
			setColumnCells(cells, "in_line", row.InLine)
		}
		rows = append(rows, cells)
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

// setColumnCells sets the cells whose names start with prefix. column can be nil.
func setColumnCells(cells map[string]string, prefix string, column *client.Column) {
	if column == nil {
		return
	}
	cells[prefix+"_patient_count"] = strconv.Itoa(column.PatientCount)
	if !column.CountOnly {
		cells[prefix+"_rate"] = formatNumber(column.ResponseRate)
	}
	if column.MedianMonths > 0 {
		cells[prefix+"_median_months"] = formatNumber(column.MedianMonths)
	}
}

func formatNumber(value float64) string { return strconv.FormatFloat(value, 'f', -1, 64) }

func formatYesOrNo(isTrue bool) string {
	if isTrue {
		return "yes"
	}
	return "no"
}
