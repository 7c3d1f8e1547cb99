//go:build js

// Command parser is the module with which the page parses the form and board lists. assets/parser.js calls it.
package main

import (
	"runtime/debug"

	"tolvera.example/oncopool/internal/coordinator/boardlist"
	"tolvera.example/oncopool/internal/coordinator/boardlist/table"
	"tolvera.example/oncopool/internal/coordinator/input"
	"tolvera.example/oncopool/internal/coordinator/web/form"
	"tolvera.example/oncopool/internal/coordinator/web/wasm/bridge"
	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/notation"
	"tolvera.example/oncopool/internal/method/profile"
)

var (
	// catalogGenes holds the symbols that the user has looked up and the network has confirmed.
	catalogGenes = map[string]bool{}
	// hasStrata is that of the definition.
	hasStrata bool
	// parser needs setDefinition before any other call.
	parser = &input.Parser{IsCatalogGene: func(symbol string) bool { return catalogGenes[symbol] }}
)

// definitionRequest is the response of GET /v1/definition.
type definitionRequest struct {
	Files             definition.Files
	DefaultEndpoint   profile.Endpoint `json:"default_endpoint"`
	ConsultationLevel string           `json:"consultation_level"`
	HasStrata         bool             `json:"has_strata"`
}

type completionRequest struct {
	Kind, Text, Gene string
	Limit            int
}

type editRequest struct {
	Entries []form.Entry
	Edit    form.Edit
}

// listRequest has the Sheets of a workbook, or the Content of a text.
type listRequest struct {
	Content []byte
	Sheets  []table.Sheet
	Columns []boardlist.Column
}

func (r listRequest) openSource() (*boardlist.Source, error) {
	if r.Sheets != nil {
		return boardlist.OpenWorkbook(parser, r.Sheets)
	}
	return boardlist.OpenText(parser, r.Content)
}

func describeLayout(request listRequest) (map[string]any, error) {
	source, err := request.openSource()
	if err != nil {
		return nil, err
	}
	return map[string]any{"id": source.ComputeLayoutID(), "columns": append([]boardlist.Column{}, source.ListColumns()...)}, nil
}

func buildList(request listRequest) (*boardlist.List, error) {
	source, err := request.openSource()
	if err != nil {
		return nil, err
	}
	return source.BuildList(request.Columns)
}

func main() {
	debug.SetGCPercent(400) // the collector shares the only thread, and the heap grows quickly while the vocabulary is built
	bridge.Serve(map[string]bridge.Function{
		"setDefinition": bridge.NewFunction(func(request definitionRequest) (bool, error) {
			parsed, err := definition.Parse(request.Files, definition.Paths{}, request.DefaultEndpoint)
			if err == nil {
				parser.Definition, parser.RefinesProfiles = parsed, request.ConsultationLevel == profile.LevelRegimen
				hasStrata = request.HasStrata
			}
			return true, err
		}),
		"addCatalogGene": bridge.NewFunction(func(symbol string) (bool, error) {
			catalogGenes[symbol] = true
			return true, nil
		}),
		"listTerms": bridge.NewFunction(func(request completionRequest) ([]notation.Term, error) {
			return input.CompleteTerm(parser.Definition, request.Kind, request.Text, request.Gene, request.Limit), nil
		}),
		"parseForm":        bridge.NewFunction(func(state form.State) (form.View, error) { return form.Parse(parser, state), nil }),
		"normalizeChoices": bridge.NewFunction(func(stated form.Choices) (form.Choices, error) { return form.NormalizeChoices(parser, stated), nil }),
		"editForm": bridge.NewFunction(func(request editRequest) ([]form.Entry, error) {
			return form.ApplyEdit(parser, request.Entries, request.Edit), nil
		}),
		"hasStrata": bridge.NewFunction(func(struct{}) (bool, error) { return hasStrata, nil }),
		"planConsultation": bridge.NewFunction(func(tumor profile.Profile) (*form.Plan, error) {
			return form.NewPlan(parser.Definition, tumor), nil
		}),
		"describeLayout": bridge.NewFunction(describeLayout),
		"buildList":      bridge.NewFunction(buildList),
		"parsePatient":   bridge.NewFunction(func(patient boardlist.Patient) (input.RowResult, error) { return patient.Parse(parser), nil }),
		"makeLabelsDistinct": bridge.NewFunction(func(patients []boardlist.Patient) ([]boardlist.Patient, error) {
			boardlist.MakeLabelsDistinct(patients)
			return patients, nil
		}),
		"formatCSV": bridge.NewFunction(func(records [][]string) (string, error) { return table.FormatCSV(records), nil }),
	})
}
