package client

import (
	"context"
	"net/url"
)

// SiteAttestation is one site's signed statement of what it sent for a query, or the reason why there is none.
type SiteAttestation struct {
	Site        string `json:"site"`
	Statement   []byte `json:"statement,omitempty" doc:"CBOR. It holds digests of packets, and no counts."`
	Signature   []byte `json:"signature,omitempty"`
	Certificate []byte `json:"certificate,omitempty" doc:"The site's, in DER."`
	IsPending   bool   `json:"is_pending,omitempty" doc:"Whether the site is still reading its audit log. Repeat the request with the same nonce."`
	Problem     string `json:"problem,omitempty" doc:"Why there is no statement."`
}

// GetAttestations asks every site of the saved answer of queryID for its statement, which includes nonce. It needs the auditor role.
func (c *Client) GetAttestations(ctx context.Context, queryID, nonce string) ([]SiteAttestation, error) {
	read := c.newReadRequest(queryID, "/attestations?nonce="+url.QueryEscape(nonce))
	read.latency = nil // the sites' work would distort the estimate for a read
	list, err := decodeJSON[struct{ Sites []SiteAttestation }](c.call(ctx, read, MaxTimeout))
	if err != nil {
		return nil, err
	}
	return list.Sites, nil
}
