package officerpage

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"

	"golang.org/x/net/html"

	"tolvera.example/oncopool/internal/method/vocabulary"
	"tolvera.example/oncopool/internal/site/versions"
)

// catalogGroup holds the entries of one cancer type.
type catalogGroup struct {
	title        string
	patientBound int32
	// biomarkersByBound shortens a list of hundreds of entries to a few rows.
	biomarkersByBound map[int32][]string
}

func (p *page) serveCatalog(w http.ResponseWriter, r *http.Request) {
	version := p.GetVersion()
	if version == nil {
		p.writeError(w, r, http.StatusServiceUnavailable, errors.New("there is no catalog until the site has loaded an import"))
		return
	}
	catalog := versions.NewCoarseCatalog(version.Version)
	search := strings.TrimSpace(r.URL.Query().Get("search"))
	var sections []*html.Node
	for _, group := range p.groupEntries(catalog, search) {
		sections = append(sections, group.newSection(search != ""))
	}
	p.writeDocument(w, r, http.StatusOK, "Catalog",
		newCard("What the catalog discloses",
			newElement("p", "An enabled site gives the network's coordinators these patient counts, so that an answer can state how much evidence it may lack. "+
				"They are rounded up to a power of two, and hold no outcome, drug or patient id."),
			newFacts("Evidence version", formatCount(catalog.EvidenceVersion), "All patients", "at most "+formatCount(catalog.PatientBound), "Entries", formatCount(len(catalog.Entries))),
			newElement("p", "The site also publishes a keyed table. From it a coordinator learns the rounded patient count of each profile that someone has asked about, "+
				"outside the budget and the audit log. The command ", newElement("code", "oncopool site catalog --profiles"), " lists that table.")),
		newCard("Entries by cancer type", attributes{"id", "entries"},
			newElement("form", newField("Cancer type, gene or variant", "Search", "name", "search", "type", "search", "value", search)),
			includeIf(len(sections) == 0, newElement("p", "No entry matches.")), newElement("div", sections)))
}

// groupEntries returns the groups with an entry that contains every word of search, largest first.
// A word can be any alias of the entry's gene.
func (p *page) groupEntries(catalog *versions.CoarseCatalog, search string) (groups []*catalogGroup) {
	terms := p.GetVocabulary()
	words := strings.Fields(strings.ToLower(search))
	symbolsByWord := map[string]string{}
	for _, word := range words {
		symbolsByWord[word] = terms.FindGene(strings.ToUpper(word))
	}
	var group *catalogGroup
	for index, entry := range catalog.Entries {
		if index == 0 || entry.CancerType != catalog.Entries[index-1].CancerType {
			group = &catalogGroup{title: "Any cancer type", patientBound: catalog.PatientBound, biomarkersByBound: map[int32][]string{}}
			if entry.CancerType != "" {
				group.title = fmt.Sprintf("%s (%s)", terms.GetCancerTypeName(entry.CancerType), entry.CancerType)
			}
		}
		gene := entry.Biomarker.Gene
		biomarker := strings.TrimSpace(vocabulary.FormatGene(gene) + " " + entry.Biomarker.Variant)
		if biomarker == "" {
			group.patientBound, biomarker = entry.PatientBound, "all patients"
		}
		text := strings.ToLower(group.title + " " + biomarker + " " + entry.Biomarker.String())
		isMissing := func(word string) bool {
			return !strings.Contains(text, word) && (gene == "" || symbolsByWord[word] != gene)
		}
		if slices.ContainsFunc(words, isMissing) {
			continue
		}
		if len(group.biomarkersByBound) == 0 {
			groups = append(groups, group)
		}
		group.biomarkersByBound[entry.PatientBound] = append(group.biomarkersByBound[entry.PatientBound], biomarker)
	}
	slices.SortStableFunc(groups, func(a, b *catalogGroup) int { return cmp.Compare(b.patientBound, a.patientBound) })
	return groups
}

func (g *catalogGroup) newSection(isOpen bool) *html.Node {
	var rows [][]any
	for _, bound := range slices.Backward(slices.Sorted(maps.Keys(g.biomarkersByBound))) {
		rows = append(rows, []any{formatCount(bound), strings.Join(g.biomarkersByBound[bound], ", ")})
	}
	var state attributes
	if isOpen {
		state = attributes{"open", ""}
	}
	return newElement("details", state, newElement("summary", g.title, newElement("span.hint", fmt.Sprintf(" at most %s patients", formatCount(g.patientBound)))),
		newTable([]string{"Patients, at most", "With each of these findings"}, rows))
}
