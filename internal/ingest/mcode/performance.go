package mcode

import (
	"cmp"
	"encoding/json"
	"slices"
	"strconv"
	"strings"

	"tolvera.example/oncopool/internal/ingest/mapping"
	"tolvera.example/oncopool/internal/ingest/timeline"
	"tolvera.example/oncopool/internal/method/notation"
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
	ecogNamePattern = lazyregexp.New(`(?i)^((ecog|eastern co-?operative oncology group|zubrod|who|ps|performance|status|scale|score|grade|assessment|finding|result|value|` +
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
	return c.mentionsAny("ecog", "operative oncology group", "zubrod", "who performance") && slices.ContainsFunc(c.toTerm().Names, func(name string) bool {
		return ecogNamePattern.MatchString(name) && !scoreAnnotationPattern.MatchString(name)
	})
}

var (
	// scoreAnnotationPattern matches the name of a field that describes a score, or that concerns the trial group ECOG-ACRIN.
	scoreAnnotationPattern  = lazyregexp.New(`(?im)\b(?:date|used|acrin)\b|\bby\W*$`)
	karnofskyAcronymPattern = lazyregexp.New(`\bKPS\b`)
)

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

// readScaleComponent returns the performance status among the components of a panel. It prefers an ECOG score.
func (c *Collector) readScaleComponent(item *resource) (read content) {
	for _, component := range item.Component {
		if readScale := selectScaleReader(component.Code); readScale != nil {
			if next := readScale(c, &resource{codedValue: component}); read.kind == kindNone || read.ecog == "" && next.ecog != "" {
				read = next
			}
		}
	}
	return read
}

// performanceMentionPattern matches a name that can be that of a performance status.
var performanceMentionPattern = lazyregexp.New(`\b(?:ECOG|[Ee]cog)(?:\b|_)|(?i:operative oncology group|zubrod|performance (?:status|score|scale))`)

func (c concept) mentionsPerformanceStatus() bool {
	return c.mentionsAny("ecog", "operative oncology group", "zubrod", "performance s") && performanceMentionPattern.MatchString(joinNames(c))
}

// readUnknownScale reads a score whose name is only partly understood. It gives no ECOG. Unless its value
// excludes a poor status as an ECOG score or a percentage, it is an unread status, which outdates the earlier ones.
func (c *Collector) readUnknownScale(item *resource) content {
	const minAmbulatoryPercentage = 60
	term := item.getScoreTerm()
	score := c.readScore(term)
	percentage, _ := strconv.ParseFloat(strings.TrimSuffix(cmp.Or(term.Names...), "%"), 64) // 0 for any other text
	isText := !score.hasPoorECOG && percentage == 0
	isHarmless := !score.hasPoorECOG && score.reviewItems == "" || percentage >= minAmbulatoryPercentage || isText && scoreAnnotationPattern.MatchString(joinNames(item.Code))
	return content{kind: kindPerformance, isOtherScale: isHarmless, isScoreText: isText && !isHarmless, note: "the name of the performance status is not understood, so its score is not used"}
}

// readOtherScale makes a Karnofsky or Lansky score a review item, because the tables that convert it to an ECOG score disagree.
func (c *Collector) readOtherScale(item *resource) content {
	scale, value := "Karnofsky", cmp.Or(item.getScoreTerm().Names...)
	if value == "" {
		return content{}
	} else if item.Code.mentionsAny("lansky") {
		scale = "Lansky"
	}
	read := c.readScore(mapping.NewTerm(scale + " " + value))
	read.isOtherScale = true
	return read
}

func (c *Collector) readECOG(item *resource) content {
	for score := range ecogAnswerCodes {
		if item.ValueCodeableConcept.hasCode(ecogAnswerCodes[score], ecogGradeCodes[score]) || item.Code.hasCode(ecogGradeCodes[score]) && !item.hasCodedValue() && !item.hasNumericValue() {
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
	isPoor := func(score string) bool { return notation.ListECOGQualifiers(score) != nil }
	read := content{kind: kindPerformance, ecog: ecog, hasPoorECOG: slices.ContainsFunc(scores, isPoor)}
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
