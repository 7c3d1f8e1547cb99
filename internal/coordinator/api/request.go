package api

import (
	"cmp"
	"context"
	"encoding/json"
	"strings"

	"github.com/danielgtaylor/huma/v2"

	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/notation"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/platform/definitions"
)

// queryRequest is the body of POST /v1/queries. huma validates the last of repeated
// members; with pointers, the decoder keeps that one too when it is null.
type queryRequest struct {
	QueryID   *string      `json:"query_id,omitempty" pattern:"^[A-Za-z0-9._:-]+$" minLength:"1" maxLength:"128" doc:"Generated if absent. Choose one to make retries safe. It is stored, so do not put a patient identifier in it."`
	TimeoutMS *int         `json:"timeout_ms,omitempty" minimum:"1" maximum:"3000" doc:"Defaults to 3000. A retry passes what is left."`
	Profile   profileInput `json:"profile"`
	FollowUp  bool         `json:"follow_up,omitempty" doc:"If missing sites cause an escalation or could change the result, ask again once they return within seven days."`
}

// profileInput is a profile as a clinician writes it.
type profileInput struct {
	CancerType        string              `json:"cancer_type,omitempty" example:"LUAD" doc:"An OncoTree code or name, which also matches its descendants. Optional if there is a biomarker."`
	Biomarkers        []profile.Biomarker `json:"biomarkers,omitempty" doc:"At most 2. A case must match all of them."`
	Stage             textOrInteger       `json:"stage,omitempty" doc:"I to IV, also written as IVB or 4."`
	Line              textOrInteger       `json:"line,omitempty" doc:"Line of therapy: 1, 2, or 3 for third and later."`
	Endpoint          string              `json:"endpoint,omitempty" doc:"The outcome to count: response, no_next_treatment_6m or alive_12m. Defaults to the network's default_endpoint."`
	Context           []profile.Biomarker `json:"context,omitempty" doc:"The report's other findings. The clinical rules read them, and they are not sent to sites."`
	PriorTherapies    []string            `json:"prior_therapies,omitempty" doc:"Therapies, drugs or regimens that have failed. The clinical rules read them, and they are not sent to sites."`
	Qualifiers        []string            `json:"qualifiers,omitempty" maxItems:"1024" doc:"Vocabulary terms for what no other field holds, such as brain metastases. They are not sent to sites."`
	ContextCancerType string              `json:"context_cancer_type,omitempty" doc:"The OncoTree code of the patient's tumor, if cancer_type is wider. The clinical rules read it, and it is not sent to sites."`
	After             string              `json:"after,omitempty" doc:"One drug or class that the matched patients received in an earlier line. It has failed for this patient, and takes the place of line."`
	ECOG              textOrInteger       `json:"ecog,omitempty" doc:"The performance status: 0-1 or 2+, or a score from 0 to 4. A profile has after or ecog, not both."`
	TherapyLevel      string              `json:"therapy_level,omitempty" doc:"What the rows are: class, the default, or regimen."`
}

// textOrInteger is a JSON string or integer, kept as text.
type textOrInteger string

func (textOrInteger) Schema(huma.Registry) *huma.Schema {
	return &huma.Schema{OneOf: []*huma.Schema{{Type: huma.TypeString}, {Type: huma.TypeInteger}}}
}

func (t *textOrInteger) UnmarshalJSON(data []byte) error {
	if text := string(data); text != "null" && !strings.HasPrefix(text, `"`) {
		*t = textOrInteger(text)
		return nil
	}
	return json.Unmarshal(data, (*string)(t))
}

func (p *profileInput) toProfile(line int) profile.Profile {
	return profile.Profile{
		CancerType: p.CancerType, Biomarkers: p.Biomarkers, Stage: string(p.Stage), Line: line,
		Endpoint: profile.Endpoint(p.Endpoint), Context: p.Context, PriorTherapies: p.PriorTherapies,
		Qualifiers: p.Qualifiers, ContextCancerType: p.ContextCancerType,
		After: p.After, ECOG: string(p.ECOG), TherapyLevel: p.TherapyLevel,
	}
}

func (s *server) normalizeProfile(ctx context.Context, definition *definitions.Loaded, input *profileInput) (profile.Profile, error) {
	line, err := notation.ParseLineNumber(string(input.Line))
	if err != nil {
		return profile.Profile{}, err
	}
	var canonical profile.Profile
	lookupErr := s.parseWithCatalogGenes(ctx, func(isKnownGene func(string) bool) error {
		canonical, err = s.applyDefaultEndpoint(definition).NormalizeProfile(input.toProfile(line), isKnownGene)
		return nil
	})
	if err := cmp.Or(lookupErr, err); err != nil {
		return profile.Profile{}, err
	}
	return canonical, nil
}

// applyDefaultEndpoint returns definition with the current default_endpoint, which can change without a new definition.
func (s *server) applyDefaultEndpoint(definition *definitions.Loaded) *definition.Definition {
	current := *definition.Definition
	current.DefaultEndpoint = cmp.Or(s.network.Load().DefaultEndpoint, profile.EndpointResponse)
	return &current
}
