package drug

import (
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/platform/lazyregexp"
)

// Knowledge bases write a drug with its mechanism. Read as a class, that description could
// differ from the dictionary's class and count as a second drug: "crizotinib (MET inhibitor)".

const mechanismPattern = `(?:[\w/-]+ +){1,6}?(?:inhibitor|antagonist|agonist|antibody|degrader|TKI)`

var (
	// leadingDescriptionPattern matches "PI3K/mTOR inhibitor BEZ235".
	leadingDescriptionPattern = lazyregexp.New(`(?i)^\s*(` + mechanismPattern + `) +([\w -]+)$`)
	// trailingDescriptionPattern matches "dasatinib (BCR-ABL inhibitor 2nd gen)".
	trailingDescriptionPattern = lazyregexp.New(`(?i)\s\(((?:(?:` + mechanismPattern + `s?|chemotherapy)(?: +[1-4](?:st|nd|rd|th) gen(?:eration)?)?(?: ?[+&,;] ?)?)+)\)`)
	// restatementPattern matches "carboplatin and gemcitabine (GC)" and "Lonsurf (trifluridine and tipiracil)".
	restatementPattern     = lazyregexp.New(`^([^()]+) \(([^()]+)\)(.*)$`)
	developmentCodePattern = lazyregexp.New(`^[A-Z]{1,5}[ -]?\d{3,}[A-Za-z]?$`)
	chemotherapyPattern    = lazyregexp.New(`(?i)chemo|platinum|taxane|anthracycline|therapy|radiation`)
	initialPattern         = lazyregexp.New(`[A-Z](?:lb|b|e)?|d`)
	articlePattern         = lazyregexp.New(`(?i)^an? `)
	// initialismPattern matches the "(AI)" of "aromatase inhibitor (AI)".
	initialismPattern = lazyregexp.New(` \(([A-Z]{2,6})s?\)`)
	// introductionPattern matches "adjuvant chemotherapy with", and the list after it.
	introductionPattern = lazyregexp.New(`(?i)^([a-z ]*?)\bchemotherapy(?: regimen)?(?::| with| of| consisting of| using) +(.+)$`)
	listItemPattern     = lazyregexp.New(`[^+,;&|\n]+`)
	// classSuffixPattern matches a final word that repeats the class: "PARP inhibitor therapy", "ALK inhibitors (TKIs)".
	classSuffixPattern = lazyregexp.New(`(?:(inhibitors?) tkis?| therapy| treatment)$`)
	// targetingPattern matches the end of the key of "FGFR-targeted therapies".
	targetingPattern = lazyregexp.New(`(?:targeted|targeting|directed)(?:therapies)?$`)
	// classNoisePattern matches the words that do not change which class a name means.
	classNoisePattern = lazyregexp.New(`\b(?:(?:first|second|third|next|1st|2nd|3rd) gen(?:eration)?|tyrosine|kinase|tk|mab|monoclonal|allosteric|novel|irreversible|reversible)\b`)
)

// canAccompany reports whether word, which follows drugs in its item, names no further treatment.
// Unlike a qualifier, it is an unknown name without a drug. "Pembrolizumab-chemotherapy" is a combination.
func canAccompany(word string, drugs []Drug) bool {
	switch word {
	case "the":
		return true
	case "based", "therapy", "treatment", "combination", "as":
		return drugs != nil
	case "chemotherapy", "chemo":
		return slices.ContainsFunc(drugs, Drug.IsCytotoxic)
	case "immunotherapy":
		return drugs != nil && slices.Contains([]string{"anti_pd1", "anti_ctla4", "other_immunotherapy"}, drugs[len(drugs)-1].Class)
	}
	return false
}

// removeInitialisms removes each parenthesis that has only the initials of the words before it.
func removeInitialisms(list string) string {
	for _, match := range slices.Backward(initialismPattern.FindAllStringSubmatchIndex(list, -1)) {
		var initials strings.Builder
		for _, word := range splitWords(list[:match[0]]) {
			initials.WriteByte(word[0])
		}
		if strings.HasSuffix(initials.String(), strings.ToLower(list[match[2]:match[3]])) {
			list = list[:match[0]] + list[match[1]:]
		}
	}
	return list
}

// removeIntroduction removes "chemotherapy with" before a cytotoxic drug. In "chemotherapy with bevacizumab", it is an unnamed drug.
func (d *dictionary) removeIntroduction(list string) string {
	groups := introductionPattern.FindStringSubmatch(list)
	if groups == nil || len(d.listNameWords(groups[1])) > 0 || !slices.ContainsFunc(d.parseItem(separatorPattern.Split(groups[2], 2)[0]), Drug.IsCytotoxic) {
		return list
	}
	return groups[2]
}

// findClass returns the unspecified member of the class that words name, as "third-generation EGFR kinase inhibitors" does, or nil.
func (d *dictionary) findClass(words []string) []Drug {
	key := foldName(classNoisePattern.ReplaceAllString(classSuffixPattern.ReplaceAllString(strings.Join(words, " "), "$1"), ""))
	for _, spelling := range [...]string{key, strings.TrimSuffix(key, "s"), strings.Replace(key, "antibodies", "antibody", 1), targetingPattern.ReplaceAllString(key, "inhibitor")} {
		if drugs := d.drugsByKey[spelling]; len(drugs) == 1 && drugs[0].Name == drugs[0].Class {
			return drugs
		}
	}
	return nil
}

// removeDescriptions removes each description that precedes or follows the name of one drug.
// An unlisted development code after the name of a class is an unspecified member of that class.
func (d *dictionary) removeDescriptions(list string) string {
	for _, match := range slices.Backward(trailingDescriptionPattern.FindAllStringSubmatchIndex(list, -1)) {
		named, description := d.findLastDrug(d.listNameWords(list[:match[0]])), strings.ToLower(list[match[2]:match[3]])
		if named != nil && d.isDescription(description) && d.canDescribe(description, *named) {
			list = list[:match[0]] + " " + list[match[1]:]
		}
	}
	return listItemPattern.ReplaceAllStringFunc(list, func(item string) string {
		groups := leadingDescriptionPattern.FindStringSubmatch(item)
		if groups == nil || !d.isDescription(groups[1]) {
			return item
		}
		switch name, drugs := strings.TrimSpace(groups[2]), d.parseItem(groups[2]); {
		case len(drugs) == 1 && drugs[0].Name != drugs[0].Class && d.canDescribe(groups[1], drugs[0]):
			return name
		case drugs == nil && developmentCodePattern.MatchString(name) && d.findClass(splitWords(groups[1])) != nil:
			item = groups[1]
		}
		return strings.ReplaceAll(item, "/", "-") // the slash joins targets, not drugs
	})
}

// removeRestatement omits an acronym before or after the list of its drugs, because one letter can stand for
// either of two drugs. Any other list in parentheses after a known name continues that list.
func (d *dictionary) removeRestatement(list string) string {
	groups := restatementPattern.FindStringSubmatch(list)
	if groups == nil || d.findDrugs(splitWords(list)) != nil {
		return list
	}
	outer, inner, rest := strings.TrimSpace(groups[1]), groups[2], groups[3]
	switch _, unknownNames := ParseRegimen(outer); {
	case d.isAcronymOf(inner, outer):
		return outer + rest
	case d.isAcronymOf(outer, inner):
		return inner + rest
	case unknownNames == nil && separatorPattern.MatchString(inner):
		return outer + ", " + inner + rest
	}
	return list
}

// isAcronymOf reports whether name only repeats the drugs of list, as in "EP (epirubicin + paclitaxel)"
// and unlike "AC (trastuzumab + pertuzumab)".
func (d *dictionary) isAcronymOf(name, list string) bool {
	listed, unknownNames := ParseRegimen(list)
	if unknownNames != nil || len(listed) < 2 {
		return false
	}
	members, initials := d.findDrugs(splitWords(name)), initialPattern.FindAllString(name, -1)
	if len(members) == len(listed) && slices.ContainsFunc(members, func(member Drug) bool { return slices.Contains(listed, member) }) {
		return d.findDrugs(splitWords(list)) == nil || slices.Equal(members, listed) // "FOLFOX (FOLFIRI)" is two regimens
	}
	if len(members) == 1 || len(initials) != len(listed) || strings.Join(initials, "") != name {
		return false
	}
	return !slices.ContainsFunc(initials, func(initial string) bool {
		return !slices.ContainsFunc(listed, func(member Drug) bool {
			return strings.Contains(d.initialsByDrug[member], strings.ToLower(initial[:1]))
		})
	})
}

// IsCytotoxic reports whether d is a chemotherapy.
func (d Drug) IsCytotoxic() bool {
	return slices.Contains([]string{"platinum", "taxane", "fluoropyrimidine", "anthracycline", "alkylating_agent", "nucleoside_analog", "antifolate",
		"topoisomerase1_inhibitor", "topoisomerase2_inhibitor", "vinca_alkaloid", "other_cytotoxic"}, d.Class)
}

// canDescribe reports whether description can be the mechanism of named. Otherwise it is another
// drug of a combination, as in "palbociclib (aromatase inhibitor)" and "BRAF inhibitor cetuximab".
func (d *dictionary) canDescribe(description string, named Drug) bool {
	switch class := d.findClass(splitWords(description)); {
	case class != nil: // only a kinase inhibitor has the targets of a second class
		return class[0].Class == named.Class || strings.HasSuffix(named.Name, "nib") && class[0].Class != "anti_pd1" && class[0].Class != "endocrine"
	case named.IsCytotoxic():
		return strings.EqualFold(description, "chemotherapy")
	}
	return !named.IsSupportive() && !chemotherapyPattern.MatchString(description)
}

// isDescription reports whether text has only words of the names of classes, and no name of a drug.
func (d *dictionary) isDescription(text string) bool {
	words := splitWords(classNoisePattern.ReplaceAllString(strings.Join(splitWords(text), " "), ""))
	for index, word := range words {
		isClassWord := d.classWords[word] || d.classWords[strings.TrimSuffix(word, "s")] || word == "chemotherapy"
		if !isClassWord || d.findLastDrug(words[:index+1]) != nil {
			return false
		}
	}
	return true
}

// findLastDrug returns the named drug with which words end, or nil.
func (d *dictionary) findLastDrug(words []string) *Drug {
	for index := max(len(words)-maxNameWordCount, 0); index < len(words); index++ {
		if drugs := d.findDrugs(words[index:]); drugs != nil && drugs[0].Name != drugs[0].Class {
			return &drugs[0]
		}
	}
	return nil
}
