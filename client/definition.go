package client

import (
	"context"
	"net/http"

	"tolvera.example/oncopool/internal/method/profile"
)

// Definition holds what a client needs to parse a profile as the network does.
type Definition struct {
	Version           string           `json:"version" doc:"Changes with any other member."`
	DefaultEndpoint   profile.Endpoint `json:"default_endpoint"`
	ConsultationLevel string           `json:"consultation_level" enum:"class,regimen" doc:"With regimen, the page and board lists ask for regimens."`
	Files             [][]byte         `json:"files,omitempty" doc:"The therapies, OncoTree, gene alias and regimens files in base64, or null for a built-in one."`
	HasStrata         bool             `json:"has_strata,omitempty" doc:"Whether a consultation chooses its matched findings itself, as from network version 6 on."`
}

// GetDefinition returns the network's active definition.
func (c *Client) GetDefinition(ctx context.Context) (*Definition, error) {
	return decodeJSON[Definition](c.call(ctx, request{method: http.MethodGet, path: "/v1/definition"}, MaxTimeout))
}
