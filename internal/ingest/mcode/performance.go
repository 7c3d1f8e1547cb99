package mcode

import (
	"cmp"
	"encoding/json"
	"slices"
	"strconv"
	"strings"

	"tolvera.example/oncopool/internal/ingest/mapping"
	"tolvera.example/oncopool/internal/ingest/timeline"
	"tolvera.example/oncopool/internal/platform/lazyregexp"
)

var (
	// ecogCodes holds the LOINC codes of the ECOG score and of its interpretation, and the SNOMED CT code of the scale.
	ecogCodes = []string{"89247-1", "89262-0", "423740007"}
	// ecogAnswerCodes holds the LOINC answer of each score.
	ecogAnswerCodes = []string{"LA9622-7", "LA9623-5", "LA9624-3", "LA9625-0", "LA9626-8"}
	// ecogGradeCodes holds the SNOMED CT code of each score, which can be the code of an Observation or its value.
	ecogGradeCodes = []string{"425389002", "422512005", "422894000", "423053003", "423237006"}
	// karnofskyCodes holds the LOINC code of the Karnofsky score.
	karnofskyCodes = []string{"89243-0"}
	// ecogNamePattern matches a whole name of the scale. ECoG is also an electrocorticogram, whose value is no score.
	ecogNamePattern = lazyregexp.New(`(?i)^((ecog|eastern co-?operative oncology group|acrin|zubrod|who|ps|performance|status|scale|score|grade|assessment|finding|result|value|` +
		`physician|provider|clinician|nurse|nursing|rated|assessed|by|current|` +
		`observable entity|0 ?(-|to) ?[45])[ /():,-]*)+$`)
)

// mentionsAny reports whether a name of c contains one of words, which are in lower case.
func (c concept) mentionsAny(words ...string) bool {
	hasWord := func(name string) bool {
		name = strings.ToLower(name)
		return slices.ContainsFunc(words, func(word string) bool { return strings.Contains(name, word) })
	}
	return hasWord(c.Text) || slices.ContainsFunc(c.Coding, func(item coding) bool { return hasWord(item.Display) })
}

func (c concept) namesECOG() bool {
	return c.mentionsAny("ecog", "operative oncology group", "zubrod", "who performance", "who ps", "who-ps") && slices.ContainsFunc(c.toTerm().Names, func(name string) bool {
		return ecogNamePattern.MatchString(name) && !namesScoreAnnotation(name)
	})
}

var (
	scoreAnnotationPattern  = lazyregexp.New(`(?im)\b(?:date|used)\b|\bby\W*$`)
	scoreWordPattern        = lazyregexp.New(`(?i)performance|\b(?:ps|score|scale|grade)\b`)
	karnofskyAcronymPattern = lazyregexp.New(`\bKPS\b`)
)

// namesScoreAnnotation reports whether name is that of a field that describes a score, or that concerns only the trial group ECOG-ACRIN.
func namesScoreAnnotation(name string) bool {
	return scoreAnnotationPattern.MatchString(name) || strings.Contains(strings.ToLower(name), "acrin") && !scoreWordPattern.MatchString(name)
}

// selectScaleReader returns the reader of the performance status that code names, or nil.
func selectScaleReader(code concept) func(*Collector, *resource) content {
	switch {
	case code.hasCode(karnofskyCodes...) || code.mentionsAny("karnofsky", "lansky"):
		return (*Collector).readOtherScale
	case code.hasCode(ecogCodes...) || code.hasCode(ecogGradeCodes...) || code.namesECOG():
		return (*Collector).readECOG
	case code.mentionsPerformanceStatus():
		return (*Collector).readUnknownScale
	case code.mentionsAny("kps") && karnofskyAcronymPattern.MatchString(joinNames(code)):
		return (*Collector).readOtherScale
	}
	return nil
}

// readScales returns the one performance status that the value and the components of item state.
func (c *Collector) readScales(item *resource) (read content) {
	for _, component := range item.Component {
		if readScale := selectScaleReader(component.Code); readScale != nil {
			read = mergeScores(read, readScale(c, &resource{codedValue: component}))
		}
	}
	isPanel := read.kind != kindNone && !item.hasCodedValue() && !item.hasNumericValue() && !item.Code.hasCode(ecogGradeCodes...)
	if readScale := selectScaleReader(item.Code); readScale != nil && !isPanel {
		read = mergeScores(readScale(c, item), read)
	}
	return read
}

// mergeScores returns the status of an Observation with two readings. It is unread if they disagree, or if an unread one can be poor beside a good one.
func mergeScores(first, second content) content {
	const absent, harmless, comment, unread, score = 0, 1, 2, 3, 4
	getRank := func(read content) int {
		switch {
		case read.kind == kindNone:
			return absent
		case read.ecog != "" || read.hasPoorECOG:
			return score
		case read.isOtherScale:
			return harmless
		case read.isScoreText:
			return comment
		}
		return unread
	}
	if getRank(second) > getRank(first) || first.ecog == "" && second.ecog != "" {
		first, second = second, first
	}
	switch {
	case getRank(second) == unread && !first.hasPoorECOG:
		return second
	case getRank(second) == score && (first.hasPoorECOG != second.hasPoorECOG || second.ecog != "" && first.ecog != second.ecog):
		return content{kind: kindPerformance, note: "the scores of one Observation disagree, so none is used"}
	}
	return first
}

// performanceMentionPattern matches a name that can be that of a performance status.
var performanceMentionPattern = lazyregexp.New(`\b(?:ECOG|[Ee]cog|WHO[ -]PS)(?:\b|_)|(?i:operative oncology group|zubrod|performance (?:status|score|scale))`)

func (c concept) mentionsPerformanceStatus() bool {
	return c.mentionsAny("ecog", "operative oncology group", "zubrod", "performance s", "who ps", "who-ps") && performanceMentionPattern.MatchString(joinNames(c))
}

// readUnknownScale reads a score whose name is only partly understood. It gives no ECOG. Unless its value
// excludes a poor status as an ECOG score or a percentage, it is an unread status, which outdates the earlier ones.
func (c *Collector) readUnknownScale(item *resource) content {
	const minAmbulatoryPercentage = 60
	term := item.getScoreTerm()
	score := c.readScore(term)
	percentage, _ := strconv.ParseFloat(strings.TrimSuffix(cmp.Or(term.Names...), "%"), 64) // 0 for any other text
	isText := !score.hasPoorECOG && percentage == 0
	isHarmless := !score.hasPoorECOG && score.reviewItems == "" || percentage >= minAmbulatoryPercentage || isText && namesScoreAnnotation(joinNames(item.Code))
	return content{kind: kindPerformance, isOtherScale: isHarmless, isScoreText: isText && !isHarmless, note: "the name of the performance status is not understood, so its score is not used"}
}

// describedScorePattern matches a number that its definition follows, as in "30 - Severely disabled".
var describedScorePattern = lazyregexp.New(`^(\d+) ?%? ?[-–:=(,]? ?\pL{3}`)

// readOtherScale makes a Karnofsky or Lansky score a review item, because the tables that convert it to an ECOG score disagree.
func (c *Collector) readOtherScale(item *resource) content {
	scale, value := "Karnofsky", cmp.Or(item.getScoreTerm().Names...)
	if value == "" {
		return content{}
	} else if item.Code.mentionsAny("lansky") {
		scale = "Lansky"
	}
	read := c.readScore(mapping.NewTerm(scale + " " + value))
	read.isOtherScale, read.isScoreText = true, read.reviewItems != "" && !strings.ContainsAny(value, digits) && !mapping.IsMissingValue(value)
	if match := describedScorePattern.FindStringSubmatch(value); match != nil && !read.hasPoorECOG {
		read.hasPoorECOG = mapping.StatesPoorECOG(scale + " " + match[1])
	}
	return read
}

func (c *Collector) readECOG(item *resource) content {
	for score := range ecogAnswerCodes {
		value := item.ValueCodeableConcept
		if value.hasCode(ecogAnswerCodes[score], ecogGradeCodes[score]) ||
			value.hasSystem("leistungszustand-ecog") && value.hasCode(strconv.Itoa(score)) ||
			item.Code.hasCode(ecogGradeCodes[score]) && !item.hasCodedValue() && !item.hasNumericValue() {
			return c.readScore(mapping.NewTerm(strconv.Itoa(score)))
		}
	}
	return c.readScore(item.getScoreTerm())
}

func (c *Collector) readScore(term mapping.Term) content {
	ecog, unresolved := c.mapping.ResolveECOG(term)
	scores := term.Names
	if score, isMapped := c.mapping.LookupEntry(mapping.ECOG, term); isMapped {
		scores = []string{score}
	}
	read := content{kind: kindPerformance, ecog: ecog, hasPoorECOG: slices.ContainsFunc(scores, mapping.StatesPoorECOG)}
	if unresolved != nil {
		read.addReviewItem(mapping.ECOG, term)
	}
	return read
}

func (r *resource) getScoreTerm() mapping.Term {
	var quantity struct {
		Comparator string
		Value      json.Number
	}
	switch {
	case len(r.ValueInteger) > 0:
		return mapping.NewTerm(string(r.ValueInteger))
	case json.Unmarshal(r.ValueQuantity, &quantity) == nil:
		return mapping.NewTerm(quantity.Comparator + quantity.Value.String())
	}
	return r.getValue().toTerm()
}

// addPerformanceStatus lets an untranslated score of another scale neither hide an ECOG score nor count toward the limits of the review.
func (b *chartBuilder) addPerformanceStatus(origin Origin, read *content) {
	b.addUnresolvedTerms(origin.Key, read.reviewItems, !read.isOtherScale)
	if read.note != "" {
		b.Notes = append(b.Notes, Note{Key: origin.Key, TestName: "a performance status", Reason: read.note})
	}
	if read.isScoreText {
		b.scoreTextDates = append(b.scoreTextDates, toRange(origin.Date))
	} else if !read.isOtherScale || read.ecog != "" || read.hasPoorECOG {
		b.PerformanceStatuses = append(b.PerformanceStatuses, timeline.PerformanceStatus{Date: toRange(origin.Date), ECOG: read.ecog, IsPoor: read.hasPoorECOG})
	}
}

// addScoreTexts adds an unread status for each of b.scoreTextDates that has no score. Beside a score, such a text only comments on it.
func (b *chartBuilder) addScoreTexts() {
	if len(b.scoreTextDates) == 0 {
		return
	}
	hasStatus := map[timeline.Date]bool{}
	for _, status := range b.PerformanceStatuses {
		hasStatus[status.Date] = true
	}
	for _, date := range b.scoreTextDates {
		if !hasStatus[date] {
			b.PerformanceStatuses = append(b.PerformanceStatuses, timeline.PerformanceStatus{Date: date})
		}
	}
}
