package disclosure

import (
	"maps"
	"slices"

	"tolvera.example/oncopool/internal/method/vocabulary"
	"tolvera.example/oncopool/internal/site/cohort"
)

// updateCurrentCodes returns the storedVersion.CurrentCodes of a successor of s under current.
func (s *storedVersion) updateCurrentCodes(current *vocabulary.Vocabulary) map[string]string {
	codes := map[string]string{}
	for _, code := range s.Table.CancerTypes[1:] {
		codes[code] = code
	}
	maps.Copy(codes, s.CurrentCodes)
	for code, latest := range codes {
		codes[code] = cohort.FindSuccessor(current, latest)
	}
	return codes
}

// setCurrentCodes relates all codes with one latest code to each other, because a renaming can be reverted.
func (s *fingerprinter) setCurrentCodes(currentCodes map[string]string) {
	groups := map[string][]string{}
	for code, latest := range currentCodes {
		if code != latest {
			groups[latest] = append(groups[latest], code)
		}
	}
	for latest, codes := range groups {
		codes = append(codes, latest)
		for index, code := range codes {
			s.otherCodes[code] = slices.Concat(s.otherCodes[code], codes[:index], codes[index+1:])
		}
	}
}

// listVariants returns courses, and a copy for each other code of one of their cancer types.
func (s *fingerprinter) listVariants(courses []cohort.Course) [][]cohort.Course {
	variants := [][]cohort.Course{courses}
	for index := range courses {
		code := courses[index].CancerType
		if slices.ContainsFunc(courses[:index], func(earlier cohort.Course) bool { return earlier.CancerType == code }) {
			continue
		}
		for _, otherCode := range s.otherCodes[code] {
			variant := slices.Clone(courses)
			for position := range variant {
				if variant[position].CancerType == code {
					variant[position].CancerType = otherCode
				}
			}
			variants = append(variants, variant)
		}
	}
	return variants
}
