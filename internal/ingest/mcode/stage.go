package mcode

import (
	"slices"
	"strings"
	"time"

	"tolvera.example/oncopool/internal/ingest/timeline"
	"tolvera.example/oncopool/internal/method/profile"
)

var stageGroupCodes = []string{"399390009", "399537006", "399588009", "21908-9", "21902-2", "21914-7"}

// unknownDate stands for the date of an undated metastasis. It precedes every recorded date.
const unknownDate = "0000"

type stageGroup struct {
	Origin
	stage string
}

// parseStageGroup returns the stage of a TNM stage group, or "" for any other staging system.
func parseStageGroup(value concept) string {
	for _, name := range value.toTerm().Names {
		name = strings.TrimPrefix(strings.TrimPrefix(name, "American Joint Committee on Cancer "), "AJCC ")
		if stage, _ := profile.NormalizeStage(name); stage != "" {
			return stage
		}
	}
	for _, item := range value.Coding {
		if stage, _ := profile.NormalizeStage(item.Code); stage != "" && strings.Contains(item.System, "cancerstaging.org") {
			return stage
		}
	}
	return ""
}

// GetStage returns the last stage group of cancer on or before day, or "" if it
// is unknown. A stage below IV is unknown once a later metastasis is recorded.
func (c *Chart) GetStage(cancer *Cancer, day timeline.Date) string {
	date := day.GetFirstTime().Format(time.DateOnly)
	var latest *stageGroup
	hasGroup := false
	for index, group := range c.stageGroups {
		if group.belongsTo(cancer) {
			hasGroup = true
			if addDays(group.Date, 0) <= date && (latest == nil || group.Date >= latest.Date) {
				latest = &c.stageGroups[index]
			}
		}
	}
	if !hasGroup {
		latest = &cancer.stage
	}
	if latest == nil || (latest.stage != "IV" && slices.ContainsFunc(c.metastasisDates, func(metastasisDate string) bool {
		return metastasisDate <= date && (metastasisDate > latest.Date || metastasisDate == unknownDate)
	})) {
		return ""
	}
	return latest.stage
}
