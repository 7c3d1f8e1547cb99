package mcode

import (
	"cmp"
	"errors"
	"slices"

	"tolvera.example/oncopool/internal/ingest/icd"
	"tolvera.example/oncopool/internal/ingest/mapping"
	"tolvera.example/oncopool/internal/ingest/review"
	"tolvera.example/oncopool/internal/site/cohort"
)

// maxICDCodeCount is the number of a Condition's sites, or of its morphologies, above which none is translated.
const maxICDCodeCount = 8

// codedType is a result of icd.Translate.
type codedType struct {
	cancerType string
	isCertain  bool
}

// listSites reads only the codings of an ICD system, because a code of the NCI Thesaurus such as C3411 has the same form.
func listSites(concepts ...concept) (sites []string) {
	for _, item := range concepts {
		for _, text := range listICDCodes(item) {
			code, _ := icd.Parse(text)
			if code.Site != "" {
				sites = append(sites, code.Site)
			}
		}
	}
	return sites
}

func (r *resource) listMorphologies() []icd.Code {
	return parseMorphologies(slices.Concat(r.Code.toTerm().Codes, r.getHistology().toTerm().Codes))
}

// parseMorphologies returns those of texts that are ICD-O-3 morphologies.
func parseMorphologies(texts []string) (morphologies []icd.Code) {
	for _, text := range texts {
		code, _ := icd.Parse(text)
		if code.Morphology != "" {
			morphologies = append(morphologies, code)
		}
	}
	return morphologies
}

// translateICDCodes returns the type on which all pairs of a Condition's sites and morphologies agree.
// It also returns the site of a Condition that has one site and no morphology.
func (c *Collector) translateICDCodes(item *resource) (_ codedType, siteWithoutMorphology string) {
	sites, morphologies := listSites(item.Code), item.listMorphologies()
	if len(sites) == 0 && len(morphologies) > 0 {
		sites = listSites(decodeList[concept](item.BodySite)...)
	}
	if max(len(sites), len(morphologies)) > maxICDCodeCount {
		return codedType{}, ""
	}
	if len(sites) == 1 && len(morphologies) == 0 {
		siteWithoutMorphology = sites[0]
	}
	if len(sites) == 0 {
		sites = []string{""}
	}
	if len(morphologies) == 0 {
		morphologies = []icd.Code{{}}
	}
	var results []codedType
	for _, site := range sites {
		for _, code := range morphologies {
			code.Site = site
			results = append(results, c.translateICDCode(code))
		}
	}
	if len(slices.Compact(results)) > 1 {
		return codedType{}, ""
	}
	return results[0], siteWithoutMorphology
}

func (c *Collector) translateICDCode(code icd.Code) codedType {
	cancerType, isCertain := icd.Translate(c.mapping.Definition.Vocabulary, code)
	c.mapping.RecordText(cohort.ReadingDiagnosis, mapping.NewTerm(code.String()), "")
	return codedType{cancerType, isCertain}
}

// applyCodedType combines what the names of term state with what its ICD codes do.
func (c *Collector) applyCodedType(named diagnosisTranslation, coded codedType, term mapping.Term) diagnosisTranslation {
	switch item, isUnresolved := errors.AsType[*review.Item](named.err); {
	case !coded.isCertain && isUnresolved:
		item.Suggestion = cmp.Or(coded.cancerType, item.Suggestion)
	case !coded.isCertain:
	case isUnresolved:
		named.CancerType, named.err = coded.cancerType, nil
	default:
		var isConsistent bool
		named.CancerType, isConsistent = icd.RefineType(c.mapping.Definition.Vocabulary, named.CancerType, coded.cancerType)
		if !isConsistent {
			return diagnosisTranslation{err: mapping.NewDiagnosisItem(term)}
		}
	}
	return named
}
