package importer

import (
	"strings"

	"tolvera.example/oncopool/internal/ingest/timeline"
)

// newPerformanceHandler reads a timeline of performance statuses.
func (s *study) newPerformanceHandler(table *studyTable) (func(studyRow) error, error) {
	positions, err := table.findColumns(2, listColumnNames(s.terms, columnPatientID), []string{"START_DATE"}, listColumnNames(s.terms, columnECOG))
	if err != nil {
		return nil, err
	}
	if positions[2] == absentColumn {
		s.result.addNote(table.fileName, "the file is not read, because it has no column ECOG; [columns] ecog in a mapping file can name it")
		return func(studyRow) error { return nil }, nil
	}
	s.performanceStatuses = map[string][]timeline.PerformanceStatus{}
	parseECOG := newECOGParser(s.terms)
	return func(row studyRow) error {
		patientID, cell := strings.Clone(row.getField(positions[0])), parseECOG(row.getField(positions[2]))
		if cell.item != nil {
			s.result.Review.Add(cell.item, row.getLocation(), patientID)
		}
		if cell != (ecogCell{}) {
			status := timeline.PerformanceStatus{Date: parseDayOffset(row.getField(positions[1])), ECOG: cell.value}
			s.performanceStatuses[patientID] = append(s.performanceStatuses[patientID], status)
		}
		return nil
	}, nil
}
