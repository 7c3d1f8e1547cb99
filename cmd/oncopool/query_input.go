package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/coordinator/input"
	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/notation"
	"tolvera.example/oncopool/internal/method/profile"
)

// localParser parses the text of flags and lists in this process, so that only canonical profiles are sent.
type localParser struct {
	input.Parser
	apiClient *client.Client
	// isGeneBySymbol holds the results of lookUpGenes.
	isGeneBySymbol map[string]bool
	// lacksDefinition is set during an upgrade, if the coordinator does not serve the definition yet. The built-in one then applies.
	lacksDefinition bool
	// statedLevel is "" unless setTherapyLevel was called.
	statedLevel string
}

// newLocalParser leaves the default endpoint to the coordinator.
func newLocalParser(ctx context.Context, apiClient *client.Client) (*localParser, error) {
	p := &localParser{apiClient: apiClient, isGeneBySymbol: map[string]bool{}}
	p.IsCatalogGene = func(symbol string) bool { return p.isGeneBySymbol[symbol] }
	var files definition.Files
	served, err := apiClient.GetDefinition(ctx)
	switch {
	case hasStatus(err, http.StatusNotFound):
		p.lacksDefinition = true
	case err != nil:
		return nil, err
	default:
		copy(files[:], served.Files)
		p.RefinesProfiles = served.ConsultationLevel == profile.LevelRegimen
	}
	p.Definition, err = definition.Parse(files, definition.Paths{}, "")
	return p, err
}

// setTherapyLevel overrides the network's consultation_level.
func (p *localParser) setTherapyLevel(text string) error {
	level, err := notation.NormalizeTherapyLevel(text)
	p.RefinesProfiles, p.statedLevel = level == profile.LevelRegimen, cmp.Or(level, profile.LevelClass)
	return err
}

func hasStatus(err error, status int) bool {
	refusal, isRefusal := errors.AsType[*client.Problem](err)
	return isRefusal && refusal.Status == status
}

// lookUpGenes asks whether a site's catalog has each of symbols. It sends them, so the user must have declared them as genes.
func (p *localParser) lookUpGenes(ctx context.Context, symbols []string) error {
	for _, symbol := range symbols {
		symbol = strings.ToUpper(symbol)
		if _, isLookedUp := p.isGeneBySymbol[symbol]; isLookedUp {
			continue
		}
		_, err := p.apiClient.InterpretProfile(ctx, client.Profile{Biomarkers: []profile.Biomarker{{Gene: symbol}}})
		if err != nil && !hasStatus(err, http.StatusUnprocessableEntity) {
			return err
		}
		p.isGeneBySymbol[symbol] = err == nil
	}
	return nil
}

// parseProfile returns the canonical form of the profile that the flags give.
func (p *localParser) parseProfile(ctx context.Context, stated profile.Profile) (profile.Profile, error) {
	for _, biomarker := range slices.Concat(stated.Biomarkers, stated.Context) {
		if err := p.lookUpGenes(ctx, p.ListDeclaredSymbols(biomarker.String())); err != nil {
			return profile.Profile{}, err
		}
	}
	stated.PriorTherapies = input.SplitTherapies(strings.Join(stated.PriorTherapies, ","))
	canonical, err := p.Definition.NormalizeProfile(stated, p.IsCatalogGene)
	if invalid, isInvalid := errors.AsType[*profile.FieldError](err); isInvalid {
		return profile.Profile{}, fmt.Errorf("profile.%w%s", invalid, p.formatGeneAdvice(p.FindUnknownSymbol(invalid)))
	}
	p.keepDrugNames(&canonical, stated.PriorTherapies)
	return canonical, err
}

// keepDrugNames leaves priorTherapies, which have been parsed, to the coordinator if its therapies are unknown.
func (p *localParser) keepDrugNames(canonical *profile.Profile, priorTherapies []string) {
	if p.lacksDefinition {
		canonical.PriorTherapies = priorTherapies
		canonical.Qualifiers = nil // such a coordinator refuses the member, and its rules read no qualifier
	}
}

// formatGeneAdvice returns the end of the message on unknownSymbol, which can be "".
func (p *localParser) formatGeneAdvice(unknownSymbol string) string {
	if _, isLookedUp := p.isGeneBySymbol[unknownSymbol]; isLookedUp || unknownSymbol == "" {
		return ""
	}
	return "; if it is a gene that HGNC lacks, add --gene " + unknownSymbol
}
