package api

import (
	"github.com/danielgtaylor/huma/v2"
)

// allowAdditionalResponseMembers lets each object that occurs only in responses have further members, so that a generated client survives an upgrade.
// The schemas of requests stay closed, because huma validates with them.
func allowAdditionalResponseMembers(document *huma.OpenAPI) {
	registry, isInRequest := document.Components.Schemas, map[*huma.Schema]bool{}
	var markSchema func(*huma.Schema)
	markSchema = func(schema *huma.Schema) {
		if schema == nil || isInRequest[schema] {
			return
		}
		isInRequest[schema] = true
		markSchema(registry.SchemaFromRef(schema.Ref))
		markSchema(schema.Items)
		for _, property := range schema.Properties {
			markSchema(property)
		}
	}
	for _, path := range document.Paths {
		if path.Post != nil && path.Post.RequestBody != nil {
			for _, content := range path.Post.RequestBody.Content {
				markSchema(content.Schema)
			}
		}
	}
	for _, schema := range registry.Map() {
		if !isInRequest[schema] && schema.AdditionalProperties == false {
			schema.AdditionalProperties = true
		}
	}
}
