package api

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"unicode"

	"github.com/danielgtaylor/huma/v2"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/platform/wire"
)

type definitionInput struct {
	KnownVersion string `query:"known_version" maxLength:"64" doc:"If the definition still has this version, the response omits the files."`
}

func (s *server) registerDefinitionOperations() {
	register(s, access{}, huma.Operation{
		OperationID: "getDefinition", Method: http.MethodGet, Path: "/v1/definition", Summary: "Read the network's therapies and vocabulary",
		Description: "With them, the page and the command parse a report themselves. It also prepares this coordinator for a clinician's queries.",
	}, s.getDefinition)
	register(s, access{}, huma.Operation{
		OperationID: "listProfileWords", Method: http.MethodGet, Path: "/v1/profile-words", Summary: "List the words that this network adds to the built-in vocabulary",
	}, s.listProfileWords)
}

func (s *server) getDefinition(ctx context.Context, input *definitionInput) (*output[client.Definition], error) {
	s.leaseQuota(ctx, s.limiter.RequestIdleLease, 0) // a query usually follows
	active := s.GetDefinitions().Active
	result := client.Definition{DefaultEndpoint: s.applyDefaultEndpoint(active).DefaultEndpoint}
	result.ConsultationLevel = cmp.Or(s.network.Load().ConsultationLevel, profile.LevelRegimen)
	result.HasStrata = config.GetNetworkVersion() >= wire.PartsNetworkVersion
	result.Version = fmt.Sprintf("%.16x", sha256.Sum256(fmt.Appendln(nil, active.HexDigest, active.Key, result.DefaultEndpoint, result.ConsultationLevel,
		result.HasStrata)))
	if result.Version != input.KnownVersion {
		result.Files = active.Files[:]
	}
	return &output[client.Definition]{result}, nil
}

func (s *server) listProfileWords(context.Context, *struct{}) (*output[client.ProfileWords], error) {
	listWords := func(phrases []string) []string {
		isSeparator := func(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsDigit(r) }
		return slices.Compact(slices.Sorted(strings.FieldsFuncSeq(strings.ToLower(strings.Join(phrases, " ")), isSeparator)))
	}
	builtinPhrases, added := definition.DefaultDefinition().ListPhrases(), map[string][]string{}
	for field, phrases := range s.GetDefinitions().Active.ListPhrases() {
		builtinWords := listWords(builtinPhrases[field])
		for _, word := range listWords(phrases) {
			if _, isBuiltin := slices.BinarySearch(builtinWords, word); !isBuiltin {
				added[field] = append(added[field], word)
			}
		}
	}
	return &output[client.ProfileWords]{client.ProfileWords{Words: added}}, nil
}
