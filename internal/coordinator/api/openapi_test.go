package api

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/danielgtaylor/huma/v2"

	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestDocumentsOfEveryMethodVersionFitTheOpenAPISchemas(t *testing.T) {
	f := newFixture(t, config.Network{})
	registry := f.handlers[0].(*Handler).server.api.OpenAPI().Components.Schemas
	paths := require.Value(filepath.Glob("../../method/answer/testdata/records_v*.json"))
	require.Equal(t, len(paths) >= 4, true)
	for _, path := range paths {
		var encodedRecords []struct {
			Body   []byte
			Chunks [][]byte
		}
		require.NoError(t, json.Unmarshal(require.Value(os.ReadFile(path)), &encodedRecords))
		messages := map[string]bool{}
		for _, encoded := range encodedRecords {
			record := require.Value(answer.DecodeRecord(encoded.Body, encoded.Chunks))
			for name, document := range map[string][]byte{"Answer": record.AnswerJSON(), "Packets": record.PacketsJSON()} {
				var value map[string]any
				require.NoError(t, json.Unmarshal(document, &value))
				value["member_of_a_later_release"] = true
				var result huma.ValidateResult
				huma.Validate(registry, registry.Map()[name], huma.NewPathBuffer(nil, 0), huma.ModeReadFromServer, value, &result)
				for _, err := range result.Errors {
					messages[name+": "+err.(*huma.ErrorDetail).Message] = true //nolint:errorlint // Validate wraps no error.
				}
			}
		}
		for message := range messages {
			t.Errorf("%s: %s", path, message)
		}
	}
	f.expect(422, f.clinician, postQuery, `{"profile": {"cancer_type": "LUAD", "stge": "IV"}}`, "stge")
}
