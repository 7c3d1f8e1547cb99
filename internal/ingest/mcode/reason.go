package mcode

import (
	"cmp"
	"encoding/json"
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/ingest/mapping"
	"tolvera.example/oncopool/internal/platform/lazyregexp"
)

// cancerReasonRoles are the roles of the words that tie a medication to a neoplasm or its care.
var cancerReasonRoles = []string{"cancer", "histology", "tumor", "metastasis", "distant", "care", "adjuvant", "neoadjuvant", "palliative"}

// readReasons reads the reasonCode and the intent of a medication.
func (c *Collector) readReasons(read *content, item *resource) {
	intent, _ := item.getExtension("mcode-procedure-intent")
	earlierIntent, _ := item.getExtension("mcode-treatment-intent") // the name of mCODE 1
	var stated tokenList
	var diagnosis mapping.Term
	for index, reason := range append(slices.Clip(item.ReasonCode), intent, earlierIntent) {
		tokens, isResolved := c.resolveReason(reason)
		codes := listICDCodes(reason)
		if !isResolved {
			read.addReviewItem(mapping.Reasons, reason.toMappingKeys())
			// An ICD-10 code establishes the disease, but not the setting or the hospital.
			if len(codes) == 0 || tokens.hasRole("adjuvant", "elsewhere") {
				read.dose.HasUnresolvedReason = true
				continue
			}
		}
		stated = append(stated, tokens...)
		if index < len(item.ReasonCode) && !tokens.hasRole("elsewhere") && !c.statesNoDisease(reason, tokens) {
			term := reason.toTerm()
			diagnosis.Codes, diagnosis.Names = append(diagnosis.Codes, term.Codes...), append(diagnosis.Names, term.Names...)
			read.hasCancerReason = read.hasCancerReason || tokens.hasRole(cancerReasonRoles...) || slices.ContainsFunc(codes, neoplasmCodePattern.MatchString)
			read.condition.siteCode = cmp.Or(read.condition.siteCode, findSiteCode(reason))
		}
	}
	read.reason, read.dose.hasSymptomReason = newStoredTerm(diagnosis), stated.hasRole("symptom")
	product := item.MedicationCodeableConcept
	if keyword, isMapped := c.mapping.LookupEntry(mapping.Reasons, product.toMappingKeys()); isMapped {
		stated = append(stated, token{role: keyword})
	} else if mapping.StatesAdjuvant(joinNames(product)) {
		stated = append(stated, token{role: "adjuvant"})
	} else if mapping.MentionsAdjuvant(joinNames(product)) {
		read.addReviewItem(mapping.Reasons, product.toMappingKeys())
		read.dose.HasUnresolvedReason = true
	}
	read.dose.IsAdjuvant = stated.hasRole("adjuvant") && !stated.hasRole("neoadjuvant")
	read.dose.IsAdvanced = !read.dose.IsAdjuvant && stated.hasRole("neoadjuvant", "palliative")
	read.dose.IsNeoadjuvant = stated.hasRole("neoadjuvant") && !stated.hasRole("palliative")
	if stated.hasRole("elsewhere") {
		read.dose.Kind = Reported
	}
}

// inlineReasons turns each reasonReference that is a Condition in contained, the element of that name, or only a display into a reasonCode.
func (r *resource) inlineReasons(contained json.RawMessage) {
	if len(r.ReasonReference) == 0 || !strings.HasPrefix(r.ResourceType, "Medication") {
		return
	}
	isTarget := map[string]bool{}
	r.ReasonReference = slices.DeleteFunc(r.ReasonReference, func(target reference) bool {
		if target.Reference == "" && target.Display != "" {
			r.ReasonCode = append(r.ReasonCode, concept{Text: target.Display})
		} else if strings.HasPrefix(target.Reference, "#") {
			isTarget[target.Reference] = true
		}
		return target.Reference == "" || isTarget[target.Reference]
	})
	if len(isTarget) == 0 {
		return
	}
	for _, item := range decodeList[resource](contained) {
		if item.ResourceType == "Condition" && isTarget["#"+item.ID] {
			r.ReasonCode = append(r.ReasonCode, item.Code)
		}
	}
}

var (
	// statusCodePattern matches the ICD-10 chapters of signs and of health status, and ICD-9's V codes and neoplasms, which are not translated.
	statusCodePattern = lazyregexp.New(`^(?:[RVZ]|1[4-9]\d|2[0-3]\d)`)
	// transplantCodePattern matches the status codes that are a reason for everolimus or sirolimus.
	transplantCodePattern = lazyregexp.New(`^(?:Z94|Z482|V42)`)
	// complicationCodePattern and complicationPattern match the effusions, obstructions and compressions that a tumor causes. They are model-labelled.
	complicationCodePattern = lazyregexp.New(`^(?:J9[0146]|J981|I313|I871|K311|K56|K831|N13[0-3]|G936|G952|M845)`)
	complicationPattern     = lazyregexp.New(`(?i)^(?:(?:pleural|pericardial) effusion|ascites|(?:(?:small |large )?bowel|intestinal|biliary|airway) obstruction|hydronephrosis|(?:spinal )?cord compression)$`)
	// reproductionCodePattern matches contraception, fertility treatment and abortion, which use hormonal drugs and methotrexate.
	reproductionCodePattern = lazyregexp.New(`^(?:Z3[01]|Z332|V2[56])`)
)

// statesNoDisease reports whether reason, which has tokens, names neither a cancer nor another disease, as "long-term drug therapy" (Z79.899) does,
// or only a complication of a tumor. It then says no more than an absent reason.
func (c *Collector) statesNoDisease(reason concept, tokens tokenList) bool {
	_, isDiagnosis := mapping.Lookup(c.mapping.Diagnoses, reason.toTerm())
	_, isMapped := c.mapping.LookupEntry(mapping.Reasons, reason.toMappingKeys())
	if isDiagnosis || isMapped || tokens.hasRole("disease", "symptom") || tokens.hasRole(cancerReasonRoles...) {
		return false
	}
	if codes := listICDCodes(reason); len(codes) > 0 {
		return !slices.ContainsFunc(codes, func(code string) bool {
			return !statusCodePattern.MatchString(code) && !secondaryCodePattern.MatchString(code) && !complicationCodePattern.MatchString(code) ||
				transplantCodePattern.MatchString(code) || reproductionCodePattern.MatchString(code) || neoplasmCodePattern.MatchString(code)
		})
	}
	return slices.ContainsFunc(reason.toTerm().Names, complicationPattern.MatchString) || !slices.ContainsFunc(tokens, func(item token) bool { return item.role != roleNeutral })
}

// classifyOtherCondition sets what a Condition that concerns no cancer means as the reason of a medication.
func (c *Collector) classifyOtherCondition(read *content, diagnosis concept) {
	tokens, isUnderstood := c.resolveConcept(mapping.Reasons, reasonLexicon, diagnosis)
	_, isMapped := mapping.Lookup(c.mapping.Diagnoses, diagnosis.toTerm())
	read.statesNoDisease = isUnderstood && c.statesNoDisease(diagnosis, tokens)
	if len(listICDCodes(diagnosis)) > 0 {
		read.statesNoDisease = c.statesNoDisease(diagnosis, tokens)
	} else if !isUnderstood && !isMapped && !tokens.hasRole("disease", "symptom") {
		var unresolved content
		unresolved.addReviewItem(mapping.Conditions, diagnosis.toMappingKeys())
		read.nameItem = unresolved.reviewItems
	}
}

// resolveReason accepts an entry of [reasons] or [diagnoses], the ICD-10 code of another disease, and names that are diagnoses or have only known words.
func (c *Collector) resolveReason(reason concept) (tokens tokenList, isResolved bool) {
	tokens, isUnderstood := c.resolveConcept(mapping.Reasons, reasonLexicon, reason)
	// "Relapse after adjuvant therapy" and "not adjuvant" do not state the setting of this medication.
	hasOpenSetting := tokens.hasRole("adjuvant", "neoadjuvant", "elsewhere") &&
		(tokens.hasRole("denial", "course", "other") || tokens.hasRole(spreadRoles...) || slices.ContainsFunc(tokens, func(item token) bool { return item.entry == "progression" }))
	if hasOpenSetting || isUnderstood && !tokens.hasRole("denial") {
		return tokens, !hasOpenSetting
	}
	term, codes := reason.toTerm(), listICDCodes(reason)
	if _, isMapped := mapping.Lookup(c.mapping.Diagnoses, term); isMapped || len(codes) > 0 && !slices.ContainsFunc(codes, neoplasmCodePattern.MatchString) {
		return tokens, true
	}
	isOpen := func(name string) bool {
		return removeDeniedSpreads(c.tokenizeTexts(reasonLexicon, name)).hasRole(roleUnknown, "denial") && !c.isDiagnosisName(name)
	}
	return tokens, len(term.Names)+len(codes) > 0 && !slices.ContainsFunc(term.Names, isOpen)
}

// readSource reads the elements that can mark a medication as given by another hospital. A text without such a phrase is not read.
func (c *Collector) readSource(read *content, item *resource) {
	sources := append(decodeList[concept](item.Category), concept{Text: item.InformationSource.Display})
	for _, requester := range decodeList[reference](item.Requester) {
		sources = append(sources, concept{Text: requester.Display})
	}
	for _, tag := range item.Meta.Tag {
		sources = append(sources, concept{Coding: []coding{tag}})
	}
	for _, source := range append(sources, decodeList[concept](item.Note)...) {
		switch tokens, isUnderstood := c.resolveConcept(mapping.Reasons, elsewhereLexicon, source); {
		case !tokens.hasRole("elsewhere"):
		case isUnderstood, source.hasCode("patientspecified"):
			read.dose.Kind = Reported
		default:
			read.addReviewItem(mapping.Reasons, source.toMappingKeys())
			read.dose.HasUnresolvedReason = true
		}
	}
}

// readStopReasons reads why a medication ended. An unresolved reason is read like an absent one.
func (c *Collector) readStopReasons(read *content, item *resource) {
	earlierReason, _ := item.getExtension("mcode-termination-reason") // the name of mCODE 1
	for _, reason := range append(decodeList[concept](item.StatusReason), earlierReason) {
		tokens, isUnderstood := c.resolveConcept(mapping.StopReasons, stopReasonLexicon, reason)
		if !isUnderstood {
			read.addReviewItem(mapping.StopReasons, reason.toMappingKeys())
			read.dose.HasUnreadStopReason = true
		}
		read.dose.HasProgressed = read.dose.HasProgressed || isUnderstood && tokens.hasRole("progression")
		read.dose.HasNoResponse = read.dose.HasNoResponse || isUnderstood && tokens.hasRole("ineffective")
		if read.dose.Kind == Ordered && tokens.hasRole("refused") {
			read.exclusion = "the order ended because the drug was refused or not available, so it is not known to have been given"
		}
	}
}
