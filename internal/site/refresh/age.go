package refresh

import "slices"

// maxContentDateCount covers three years of daily imports.
const maxContentDateCount = 1100

// ContentDate is the import time, in Unix seconds, of the records with a hash.
type ContentDate struct {
	ContentHash uint64
	ImportedAt  int64
}

// ResolveImportTime returns the time that answers state for the next version, and dates with that version. Data that was
// imported before gets its earlier time back, data without a new course keeps previousTime, and only other data gets now.
func (c *Comparison) ResolveImportTime(dates []ContentDate, previousTime, now int64) (importedAt int64, nextDates []ContentDate, isNew bool) {
	if len(dates) == 0 && c.previousContentHash != 0 { // the previous version is from a release that kept no dates
		dates = []ContentDate{{c.previousContentHash, previousTime}}
	}
	if index := slices.IndexFunc(dates, func(date ContentDate) bool { return date.ContentHash == c.contentHash }); index >= 0 {
		return dates[index].ImportedAt, dates, false
	}
	date := ContentDate{c.contentHash, now}
	if isNew = c.hasNewCourses || previousTime == 0; !isNew {
		date.ImportedAt = previousTime
	}
	return date.ImportedAt, append(slices.Clone(dates[max(0, len(dates)+1-maxContentDateCount):]), date), isNew
}
