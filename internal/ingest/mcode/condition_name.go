package mcode

import (
	"cmp"
	"slices"
	"strings"
)

// spreadState is what a Condition states about a metastasis or a relapse.
type spreadState struct {
	// isSpread is set for either, and isDistant for a metastasis outside the lymph nodes.
	isSpread, isDistant, isRelapse bool
	// isInOrgan is set for a metastasis in a site that only stage IV includes, such as the liver.
	isInOrgan bool
	// isUnclear is set if the record can also deny the spread.
	isUnclear bool
	// sites holds the words for the organs of an active metastasis, each followed by a space.
	sites string
	// possibleSites holds those of the organs that the record mentions, but can deny.
	possibleSites string
}

func (s *spreadState) addState(other spreadState) {
	s.isSpread, s.isDistant, s.isRelapse = s.isSpread || other.isSpread, s.isDistant || other.isDistant, s.isRelapse || other.isRelapse
	s.isInOrgan, s.isUnclear = s.isInOrgan || other.isInOrgan, s.isUnclear || other.isUnclear
	s.sites, s.possibleSites = s.sites+other.sites, s.possibleSites+other.possibleSites
}

// conditionName is the meaning of one name of a Condition.
type conditionName struct {
	spreadState
	// isCancer is true if the name is the diagnosis of a primary cancer. mentionsCancer is also true for its history, risk or symptoms.
	isCancer, mentionsCancer bool
	// isDenied is true if a denial or a doubt precedes the cancer or ends the name.
	isDenied     bool
	isUnderstood bool
	// primaryName is the cancer in a name such as "Liver metastases from colorectal cancer", or "".
	primaryName string
}

var (
	metastasisRoles = []string{"metastasis", "distant"}
	spreadRoles     = []string{"metastasis", "distant", "relapse", "recurrent", "ambiguous"}
)

// parseConditionName reads name. bodySite holds the tokens of Condition.bodySite.
func (c *Collector) parseConditionName(name string, bodySite tokenList) conditionName {
	tokens := removeDeniedSpreads(c.tokenizeTexts(conditionLexicon, name))
	// Only their letter case distinguishes the metabolic syndrome and the unit of exercise from metastases.
	tokens = slices.DeleteFunc(tokens, func(item token) bool {
		return name[item.start:item.end] == "MetS" || name[item.start:item.end] == "METs"
	})
	tokens = restoreOrgans(name, tokens)
	parsed := conditionName{isUnderstood: !tokens.hasRole(roleUnknown)}
	parsed.mentionsCancer = tokens.hasRole("cancer", "histology") || tokens.hasRole("malignant") && tokens.hasRole("tumor")
	isMetastasis := tokens.hasRole(metastasisRoles...)
	canBeTumor := parsed.mentionsCancer || !tokens.hasRole("disease")
	parsed.isRelapse = canBeTumor && tokens.hasRole("relapse") || parsed.mentionsCancer && tokens.hasRole("recurrent")
	isStated := isMetastasis || parsed.isRelapse
	isAmbiguous := tokens.hasRole("ambiguous")
	if !parsed.mentionsCancer {
		isAmbiguous = canBeTumor && tokens.hasRole("ambiguous", "recurrent", "stage") && !tokens.hasRole("other") && (parsed.isUnderstood || tokens.hasRole("tumor"))
	}
	parsed.isSpread = isStated || isAmbiguous
	parsed.isUnclear = parsed.isSpread && (!isStated || !parsed.isUnderstood || tokens.hasRole("denial"))

	originIndex, cancerIndex := tokens.findRole("origin"), tokens.findRole("cancer", "histology", "malignant")
	if parsed.mentionsCancer {
		parsed.readCancerWord(tokens, cancerIndex)
	}
	if originIndex >= 0 && originIndex < cancerIndex && tokens[:originIndex].hasRole(metastasisRoles...) && namesPrimarySite(tokens[originIndex:]) {
		parsed.primaryName, tokens = name[tokens[originIndex+1].start:], tokens[:originIndex]
	}
	if isMetastasis {
		sites := slices.Concat(tokens, bodySite)
		if parsed.isCancer { // The bodySite of a primary cancer is that of the tumor.
			sites = removePrimarySite(tokens)
		}
		parsed.addState(classifyMetastasis(sites))
	}
	return parsed
}

// restoreOrgans returns tokens, which are of name, with the organ of "metastatic liver disease", and with "and" for the slash in "liver/lymph nodes".
func restoreOrgans(name string, tokens tokenList) (restored tokenList) {
	for index, item := range tokens {
		if index > 0 {
			previous := tokens[index-1]
			if organ, isDisease := strings.CutSuffix(item.entry, "_disease"); isDisease && item.role == "disease" && previous.entry == "metastatic" {
				item.role, item.entry = conditionLexicon.getRole(organ), organ
			}
			if item.role == "nodal" && strings.Contains(name[previous.end:item.start], "/") {
				restored = append(restored, token{roleNeutral, "and", previous.end, item.start})
			}
		}
		restored = append(restored, item)
	}
	return restored
}

// readCancerWord decides whether tokens[cancerIndex] is the subject of the name, and whether it is denied.
func (n *conditionName) readCancerWord(tokens tokenList, cancerIndex int) {
	prefix := slices.DeleteFunc(slices.Clone(tokens[:cancerIndex]), func(item token) bool { return item.entry == "non" && item != tokens[cancerIndex-1] })
	// A further clause, as in "breast cancer, history of radiation", has its own subject unless it is one word.
	suffix := tokens[cancerIndex:]
	if index := suffix.findRole("boundary"); index >= 0 && index < len(suffix)-2 {
		suffix = suffix[:index]
	}
	n.isDenied = prefix.hasRole("denial") || suffix[len(suffix)-1].role == "denial"
	n.isUnderstood = n.isUnderstood && (n.isDenied || !tokens.hasRole("denial"))
	isSubject := !prefix.hasRole("origin", "symptom", "disease") && (namesPrimarySite(tokens) || !n.isSpread && !tokens.hasRole("symptom", "disease"))
	n.isCancer = isSubject && !n.isDenied && !prefix.hasRole("other") && !suffix.hasRole("other")
}

// classifyMetastasis returns a distant metastasis unless all of sites are lymph nodes.
func classifyMetastasis(sites tokenList) spreadState {
	isInOrgan := sites.hasRole("organ", "distant")
	state := spreadState{isSpread: true, isInOrgan: isInOrgan, isDistant: isInOrgan || !sites.hasRole("nodal") || sites.hasRole("site", roleUnknown)}
	for index, item := range sites {
		if !slices.Contains([]string{"organ", "site", "distant", roleUnknown}, item.role) {
			continue
		}
		var next token
		if index+1 < len(sites) {
			next = sites[index+1]
		}
		previous := slices.DeleteFunc(slices.Clone(sites[max(0, index-3):index]), func(other token) bool { return other.entry == "the" || other.role == "left" || other.role == "right" })
		isAfter := func(roles ...string) bool {
			return slices.EqualFunc(previous[max(0, len(previous)-len(roles)):], roles, func(other token, role string) bool { return other.role == role })
		}
		switch word := cmp.Or(siteNamesByWord[item.entry], strings.ReplaceAll(item.entry, "_", " ")) + " "; {
		case next.role == "nodal", isAfter("nodal", "of"), next.role == "disease", next.entry == "cyst", isPrimaryOrgan(sites, index):
			// The organ locates something else, as in "hepatic lymph nodes" or "liver cyst".
		case (next.role == "tumor" || next.entry == "lesion" || next.entry == "lesions") && !isAfter("metastasis"):
			state.possibleSites += word
		default:
			state.sites += word
		}
	}
	return state
}

// isPrimaryOrgan reports whether a word "primary" beside sites[index] describes that organ, unlike in "metastasis to brain, primary colon".
func isPrimaryOrgan(sites tokenList, index int) bool {
	getToken := func(offset int) token {
		if index+offset < 0 || index+offset >= len(sites) {
			return token{role: roleNeutral}
		}
		return sites[index+offset]
	}
	hasOwnOrgan := func(other token) bool {
		return other.role == "organ" || other.role == "site" || other.entry == "unknown"
	}
	return getToken(1).entry == "primary" && getToken(-1).entry != "to" && !hasOwnOrgan(getToken(2)) ||
		getToken(-1).entry == "primary" && !sites[index:].hasRole("metastasis") && getToken(-2).entry != "unknown" && getToken(1).entry != "and"
}

// siteNamesByWord translates the words of lexicon.txt that the profile grammar has under another name.
var siteNamesByWord = map[string]string{
	"cerebral": "brain", "cerebrum": "brain", "cerebellar": "brain", "cerebellum": "brain", "intracranial": "brain",
	"meninges": "leptomeningeal", "meningeal": "leptomeningeal", "omentum": "peritoneal", "omental": "peritoneal",
}

// removeDeniedSpreads returns a copy of tokens without each clause that is nothing but a denied or suspected spread.
func removeDeniedSpreads(tokens tokenList) (kept tokenList) {
	for len(tokens) > 0 {
		end := 1
		for end < len(tokens) && !startsClause(tokens, end) {
			end++
		}
		clause := tokens[:end]
		isDenied := clause.hasRole("denial") && clause.hasRole(spreadRoles...) && !clause.hasRole(roleUnknown, "course")
		for index := 0; index < len(clause); index++ {
			if clause[index].entry == "non" && clause[index:min(index+2, len(clause))].hasRole(spreadRoles...) { // The prefix denies only its own word.
				index, isDenied = index+1, false
			} else if !isDenied {
				kept = append(kept, clause[index])
			}
		}
		tokens = tokens[end:]
	}
	return kept
}

// startsClause is false for a final doubt, as in "liver metastases, suspected", which belongs to the previous clause.
// A denial starts a clause only directly after a cancer or a spread, or as "and no", because "cannot rule out" denies nothing.
func startsClause(tokens tokenList, index int) bool {
	if tokens[index].role == "denial" {
		previous := index - 1
		if previous > 0 && tokens[previous].entry == "and" && slices.Contains([]string{"no", "without"}, tokens[index].entry) {
			previous--
		}
		return index < len(tokens)-1 && tokens[previous:previous+1].hasRole("cancer", "histology", "metastasis", "organ", "site")
	}
	isFinalDoubt := index == len(tokens)-2 && tokens[index+1].role == "denial"
	return tokens[index].role == "boundary" && !isFinalDoubt
}

// namesPrimarySite reports whether tokens name a histology or the site of a cancer, unlike "metastatic carcinoma to liver".
func namesPrimarySite(tokens tokenList) bool {
	tokens = slices.DeleteFunc(slices.Clone(tokens), func(item token) bool { return item.role == roleNeutral })
	index := tokens.findRole("cancer", "tumor")
	return tokens.hasRole("histology") || index > 0 && tokens[index-1:index].hasRole("organ", "site", roleUnknown) || index >= 0 && tokens[index+1:].findRole("of") == 0
}

// removePrimarySite returns the tokens of a primary cancer's name that can describe its metastases.
func removePrimarySite(tokens tokenList) tokenList {
	metastasisIndex, cancerIndex := tokens.findRole(metastasisRoles...), tokens.findRole("cancer", "histology", "tumor")
	if metastasisIndex < cancerIndex { // "Metastatic adenocarcinoma of lung to bone"
		rest := tokens[cancerIndex:]
		if index := slices.IndexFunc(rest, func(item token) bool { return item.role == "boundary" || item.entry == "to" }); index >= 0 {
			return rest[index:]
		}
		return nil
	}
	start := metastasisIndex
	for index := cancerIndex; index < metastasisIndex && tokens[start].entry != "with"; index++ {
		if tokens[index].role == "boundary" {
			start = index
		}
	}
	return tokens[start:]
}
