package timeline

import (
	"strings"
	"time"

	"tolvera.example/oncopool/internal/platform/lazyregexp"
)

// DateOrder is the order of the day and the month in a date such as 03/04/2021.
type DateOrder string

// The orders. The zero value is an undeclared order.
const (
	DayFirst   DateOrder = "day-first"
	MonthFirst DateOrder = "month-first"
	// YearFirst applies to a two-digit year, as in 21/03/24.
	YearFirst DateOrder = "year-first"
)

var (
	timeOfDayPattern = lazyregexp.New(`(?i)((T|:|,?\s+)\d{1,2}:\d\d(:\d\d([.,]\d+)?)?|\s+\d{1,2}\.\d\d\.\d\d([.,]\d+)?)\s*([ap]m)?\s*(z|utc|gmt)?\s*([+-]\d\d(:?\d\d)?)?$`)
	weekdayPattern   = lazyregexp.New(`(?i)^(mon|tue|wed|thu|fri|sat|sun)[a-z]*[.,]*`)
	datePartPattern  = lazyregexp.New(`(?i)(\d+)(?:(?:st|nd|rd|th)\b|[年月日])?|(\pL+|[^\s,./-])`)
)

// dateLayouts apply after the parts of a date are joined by single spaces.
var dateLayouts = []struct {
	layout     string
	order      DateOrder // the layout applies under this order only, if it is set
	monthCount int       // the length of a partial date
}{
	{"2006 1 2", "", 0}, {"20060102", "", 0}, {"2006 Jan 2", "", 0}, {"2006 January 2", "", 0},
	{"2 1 2006", DayFirst, 0}, {"2 1 06", DayFirst, 0}, {"1 2 2006", MonthFirst, 0}, {"1 2 06", MonthFirst, 0}, {"06 1 2", YearFirst, 0}, {"06 Jan 2", YearFirst, 0}, {"06 January 2", YearFirst, 0},
	{"2 Jan 2006", "", 0}, {"2 January 2006", "", 0}, {"2 Jan 06", "", 0}, {"2 January 06", "", 0}, {"Jan 2 06", "", 0}, {"January 2 06", "", 0}, {"Jan 2 2006", "", 0}, {"January 2 2006", "", 0},
	{"2006 1", "", 1}, {"1 2006", "", 1}, {"Jan 2006", "", 1}, {"January 2006", "", 1}, {"2006", "", 12},
}

// ParseISODay returns the unknown date unless text is a valid YYYY-MM-DD.
func ParseISODay(text string) Date {
	// Package time has a fast parser for RFC 3339 only.
	var midnight time.Time
	if len(text) != len(time.DateOnly) || midnight.UnmarshalText([]byte(text+"T00:00:00Z")) != nil {
		return Date{}
	}
	return NewDay(int32(midnight.Unix() / secondsPerDay))
}

// ParseDate reads a calendar day, month or year, and ignores a time of day. It returns
// the unknown date if text is none of these, or needs an order other than order.
func ParseDate(text string, order DateOrder) Date {
	if date := ParseISODay(text); date.IsKnown {
		return date
	}
	// The weekday goes first, so that "Mon 22.09.23" has no time of day.
	text = timeOfDayPattern.ReplaceAllString(strings.TrimSpace(weekdayPattern.ReplaceAllString(text, "")), "")
	var parts []string
	for _, match := range datePartPattern.FindAllStringSubmatch(text, 4) {
		if strings.EqualFold(match[2], "sept") {
			match[2] = "Sep"
		}
		parts = append(parts, match[1]+match[2])
	}
	for _, candidate := range dateLayouts {
		if candidate.order != "" && candidate.order != order {
			continue
		}
		if first, err := time.Parse(candidate.layout, strings.Join(parts, " ")); err == nil {
			date := NewCalendarDay(first)
			date.Last = max(date.First, NewCalendarDay(first.AddDate(0, candidate.monthCount, -1)).Last)
			return date
		}
	}
	return Date{}
}
