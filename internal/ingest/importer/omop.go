package importer

import (
	"slices"

	"tolvera.example/oncopool/internal/ingest/mapping"
	"tolvera.example/oncopool/internal/ingest/omop"
	"tolvera.example/oncopool/internal/ingest/timeline"
)

// omopImporter converts the charts of an OMOP database to one history per patient.
type omopImporter struct {
	*cellParser
	result         *Result
	untreatedCount int
}

// readOMOP reads the output of deploy/omop/cases.sql, whose rows readRow returns.
func readOMOP(readRow func() ([]string, error), terms *mapping.Mapping, result *Result) error {
	result.Format = FormatOMOP
	result.declarePatients(terms.Patients)
	reader := omop.NewReader(terms, result.today)
	importer := &omopImporter{cellParser: newCellParser(terms), result: result}
	if err := reader.ReadCharts(readRow, importer.addChart); err != nil {
		return err
	}
	for _, table := range reader.AbsentTables {
		result.addNote(table, "the database lacks the table "+table+", so a treatment that only it would hold is "+
			"missing")
	}
	if importer.untreatedCount > 0 {
		result.addNote("export", formatCount(importer.untreatedCount, "patient")+" without an anticancer treatment")
	}
	return nil
}

func (i *omopImporter) addChart(chart *omop.Chart) error {
	isTreated := len(chart.Administrations) > 0
	for _, term := range chart.Unresolved {
		affectedID := ""
		if term.IsLoss && isTreated {
			affectedID = chart.PatientID
		}
		i.result.Review.AddOccurrences(term.Item, omop.FormatLocation(term.RowNumber), affectedID, term.RecordCount)
	}
	for _, note := range chart.Notes {
		i.result.addNote(note.Location, note.Reason)
	}
	if !isTreated {
		i.untreatedCount++
		return nil
	}
	history := &cancerHistory{
		patientID: chart.PatientID, cancerType: chart.CancerType, dropReason: chart.DropReason,
		administrations: chart.Administrations, assessments: chart.Assessments,
		performanceStatuses: chart.PerformanceStatuses, getStage: chart.GetStage,
		death: chart.Death, isDeathUndated: chart.IsDeathUndated, lastContact: chart.LastContact,
		// A patient is in the database whether or not a later sample is sequenced, so that does not delay the report.
		findings: []timeline.Finding{{}},
	}
	for _, finding := range chart.Findings {
		i.addFinding(history, finding)
	}
	if chart.DropReason == "" {
		i.result.checkPossibleDeath(history, chart.PossibleDeath, chart.PossibleDeathItem, chart.Location)
	}
	courseCount := len(i.result.Courses)
	err := i.result.addHistory(history)
	if len(i.result.Courses) == courseCount {
		i.result.UncountedPatientIDs = append(i.result.UncountedPatientIDs, chart.PatientID)
	}
	return err
}

func (i *omopImporter) addFinding(history *cancerHistory, finding omop.Finding) {
	cell, err := i.parseFindings(finding.Text)
	if err != nil {
		i.result.addError(finding.Location, err.Error())
	}
	for _, note := range cell.notes {
		i.result.addNote(finding.Location, note)
	}
	for _, item := range cell.items {
		i.result.Review.Add(item, finding.Location, history.patientID)
	}
	for _, item := range cell.deferredItems {
		i.result.Review.Add(item, finding.Location, "")
	}
	i.terms.RecordSymbols(cell.unreadTexts)
	for _, biomarker := range cell.biomarkers {
		history.findings = append(history.findings, timeline.Finding{Biomarker: biomarker, Sampled: finding.Date})
	}
	for _, gene := range cell.storedGenes {
		if !slices.ContainsFunc(history.unreadResults, func(listed unreadResult) bool { return listed.gene == gene }) {
			history.unreadResults = append(history.unreadResults, unreadResult{gene, true, finding.Date})
		}
	}
}
