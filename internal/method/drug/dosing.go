package drug

import "tolvera.example/oncopool/internal/platform/lazyregexp"

const (
	// quantityPattern matches a positive number or a range. Without a unit, it can be part of a development code, such as AC-220.
	quantityPattern = `\b(?:0[0.,]*)?[1-9][\d.,]*(?:\s?(?:[-–/]|to)\s?\d[\d.,]*)*`
	countPattern    = `(?:[1-9][\d.]*(?:\s?(?:[-–/]|to)\s?\d+)?|(?:one|two|three|four|five|six|seven|eight|nine|ten|eleven|twelve))`
	timeUnitPattern = `(?:cycles?|courses?|doses|times|min|mins|minutes?|h|hrs?|hours?|days?|weeks?|wks?|months?|years?|yrs?)\b`
)

// dosingPatterns match the phrases that name no drug. An earlier one consumes numbers that a later one would misread: "day 1, 75 mg".
var dosingPatterns = [...]*lazyregexp.Regexp{
	// Strengths and doses.
	lazyregexp.New(`(?i)(?:\b(?:at )?a dose of )?` + quantityPattern + `\s*(?:%|(?:mg|mcg|ug|[µμ]g|gm?|grams?|ml|m?iu|(?:million )?units?|unt|mci|mbq|gbq|kbq)\b)` +
		`(?:\s*(?:/|per)\s*[\d.,]*\s*(?:m2|m²|m\^2|m\(2\)|(?:sqm|square meter|ml|kg|day|d|hr|h|week|dose|vial)\b))*(?: of\b)?|\b\d-auc\b|\bauc\s*(?:=|of)?\s*\d[\d.]*(?:-\d\b)?|\s?\(\d{2,4}(?:-\d{2,4})?\)`),
	// Days and cycles by number, and intervals.
	lazyregexp.New(`(?i)(?:\b(?:on|from) )?(?:\bdays? ?\d\d?|\b(?:c\d\d?)?d(?:15|1|8))(?:(?:,? and | to | ?[-–,+&] ?)(?:d|day )?\d\d?)*\b|\bq ?\d\d? ?(?:d|w|` + timeUnitPattern + `)\b|` +
		`\bcycles? \d\d?(?:-\d\d?)?\b|#\d\d?(?:-\d\d?)?\b`),
	// Counts and durations. The group is the preceding character, which is kept, and is not the hyphen of "CPT-11".
	lazyregexp.New(`(?i)\s[x×] ?[1-9]\d?(?: ?` + timeUnitPattern + `|\b)|\s\d\d?-weekly\b|` +
		`(^|[^-\w])(?:(?:over|a total of|of (?:each|every|an?)) )?` + countPattern + `[ -]?` + timeUnitPattern + `(?: of\b)?`),
	// Other phrases.
	lazyregexp.New(`(?i)\b[sl]-malate\b|\b(?:pre|peri|post)-?operative\b|\bneo-adjuvant\b|[®™]|\bcompassionate use\b|\bco-?pack\b|\bnot otherwise specified\b|` +
		`\bchemo(?:therapy)? (?:infusion|injection|iv|ivpb|syringe|tablet|capsule)\b|\b(?:as (?:an? |the )?)?(?:first|second|third|fourth|1st|2nd|3rd|4th|front)\p{Pd}? ?line\b|` +
		`\b(?:i\.v|p\.o|s\.c|b\.i\.d|q\.d)\b\.?|\b(?:(?:once|twice) a|per|every other) (?:day|week|month)\b|^\s*(?:(?:treated|treatment|(?:combination )?therapy) with|received|(?:a |the )?combination (?:therapy )?of)\b`),
}

// removeDosing replaces each dose, schedule and route in text by a space.
func removeDosing(text string) string {
	for _, pattern := range dosingPatterns {
		text = pattern.ReplaceAllString(text, "$1 ")
	}
	return text
}
