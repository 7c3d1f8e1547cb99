package mcode

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/platform/lazyregexp"
)

// patient is what a Collector keeps of a Patient resource.
type patient struct {
	id                   string
	version              version
	birthDate, deathDate string
	gender               string
	isDeceased           bool
	isTestData           bool
	// identifiers holds "system|value" items. recordNumbers is the subset of medical record numbers.
	identifiers, recordNumbers stringList
	links                      []patientLink
}

type patientLink struct {
	Type  string
	Other reference
}

// testNamePattern matches the family names that health record systems reserve for test patients.
var testNamePattern = lazyregexp.New(`(?i)^(z{2,}[ _-]?test|zzz|test[ _-]?patient)`)

func decodePatient(document []byte, item *resource, parent bundleContext, stated *account) (*patient, error) {
	var elements struct {
		BirthDate        string `json:"birthDate"`
		Gender           string `json:"gender"`
		DeceasedDateTime string `json:"deceasedDateTime"`
		DeceasedBoolean  bool   `json:"deceasedBoolean"`
		// AbsentDeathDate has the extensions that replace the date of a death, such as data-absent-reason.
		AbsentDeathDate struct {
			Extension []struct{ ValueCode string }
		} `json:"_deceasedDateTime"`
		Identifier []struct {
			Type          concept
			System, Value string
		} `json:"identifier"`
		Name []struct{ Family string } `json:"name"`
		Link []patientLink             `json:"link"`
	}
	if err := json.Unmarshal(document, &elements); err != nil {
		return nil, err
	}
	read := &patient{
		id: cmp.Or(item.ID, parent.fullURL), version: readVersion(item, parent.fullURL), birthDate: elements.BirthDate, deathDate: elements.DeceasedDateTime,
		gender: elements.Gender, isDeceased: elements.DeceasedBoolean, isTestData: parent.isTestData, links: elements.Link,
	}
	for _, extension := range elements.AbsentDeathDate.Extension {
		read.isDeceased = read.isDeceased || elements.DeceasedDateTime == "" && extension.ValueCode != "not-applicable"
	}
	for _, fact := range stated.facts {
		if slices.Contains(deathMeanings, fact.Meaning) {
			read.isDeceased = true
			read.deathDate = cmp.Or(read.deathDate, fact.Date)
		}
	}
	for _, name := range elements.Name {
		read.isTestData = read.isTestData || testNamePattern.MatchString(name.Family)
	}
	var identifiers, recordNumbers []string
	for _, identifier := range elements.Identifier {
		text := identifier.System + "|" + identifier.Value
		identifiers = append(identifiers, text)
		isRecordNumber := identifier.Type.hasCode("MR") || strings.HasSuffix(strings.ToLower(identifier.System), "mrn")
		// A masked value, such as 000000, 999999 or REDACTED, identifies nobody.
		if isRecordNumber && identifier.System != "" && strings.ContainsAny(identifier.Value, "12345678") {
			recordNumbers = append(recordNumbers, text)
		}
	}
	read.identifiers, read.recordNumbers = newStringList(identifiers), newStringList(recordNumbers)
	return read, truncateDates(&read.birthDate, &read.deathDate)
}

// isOtherPerson reports whether two Patient resources with one id describe different people.
func (p *patient) isOtherPerson(other *patient) bool {
	hasOtherBirthDate, isUnordered := areKnownToDiffer(p.birthDate, other.birthDate), p.version.compare(other.version) == 0
	if p.identifiers == "" || other.identifiers == "" {
		return hasOtherBirthDate || isUnordered && areKnownToDiffer(p.gender, other.gender) || areKnownToDiffer(p.version.serverHash, other.version.serverHash)
	}
	identifiers := map[string]bool{}
	for _, identifier := range p.identifiers.listItems() {
		identifiers[identifier] = true
	}
	hasSharedIdentifier := slices.ContainsFunc(other.identifiers.listItems(), func(identifier string) bool { return identifiers[identifier] })
	// A newer version can correct the birth date.
	return !hasSharedIdentifier || hasOtherBirthDate && isUnordered
}

// areKnownToDiffer takes the zero value for unknown.
func areKnownToDiffer[T comparable](first, second T) bool {
	var unknown T
	return first != second && first != unknown && second != unknown
}

func (c *Collector) addPatient(added *patient) error {
	previous := c.patients[added.id]
	switch {
	case added.id == "": // no resource can refer to it
	case previous != nil && previous.isOtherPerson(added):
		return newCollisionError("Patient")
	case previous == nil || added.version.compare(previous.version) > 0:
		c.patients[added.id] = added
	case added.version.compare(previous.version) == 0:
		previous.addFacts(added)
	}
	return nil
}

// addFacts completes p with another resource of the same person.
func (p *patient) addFacts(other *patient) {
	p.birthDate, p.deathDate = cmp.Or(p.birthDate, other.birthDate), cmp.Or(p.deathDate, other.deathDate)
	p.isDeceased, p.isTestData = p.isDeceased || other.isDeceased, p.isTestData || other.isTestData
	p.links = append(p.links, other.links...)
}

// findMergedIDs maps each id of a person with several Patient resources, except the surviving id, to the surviving id.
// Every type of Patient.link states that both resources are one person, and so does an equal record number with an
// equal birth date. The smallest id that no link replaces survives.
func (c *Collector) findMergedIDs() map[string]string {
	var pairs [][2]string
	replacementCounts, idsByRecordNumber := map[string]int{}, map[[2]string]string{}
	for id, current := range c.patients {
		for _, link := range current.links {
			otherID, isPatient := strings.CutPrefix(c.resolveReference(link.Other.Reference), "Patient/")
			if !isPatient {
				continue
			}
			switch pairs = append(pairs, [2]string{id, otherID}); link.Type {
			case "replaced-by", "refer":
				replacementCounts[id]++
			case "replaces":
				replacementCounts[otherID]++
			}
		}
		for _, number := range current.recordNumbers.listItems() {
			key := [2]string{number, current.birthDate}
			if otherID := idsByRecordNumber[key]; otherID != "" {
				pairs = append(pairs, [2]string{id, otherID})
			}
			idsByRecordNumber[key] = id
		}
	}
	parents := map[string]string{} // a disjoint-set forest
	findRoot := func(id string) string {
		root := id
		for parents[root] != "" {
			root = parents[root]
		}
		for id != root {
			next := parents[id]
			parents[id], id = root, next
		}
		return root
	}
	for _, pair := range pairs {
		first, second := findRoot(pair[0]), findRoot(pair[1])
		if order := cmp.Or(cmp.Compare(replacementCounts[first], replacementCounts[second]), strings.Compare(first, second)); order < 0 {
			parents[second] = first
		} else if order > 0 {
			parents[first] = second
		}
	}
	for id := range maps.Keys(parents) {
		findRoot(id)
	}
	return parents
}
