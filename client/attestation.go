package client

import (
	"context"
	"net/url"
	"strconv"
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
	return c.GetStratumAttestations(ctx, queryID, 0, nonce)
}

// GetStratumAttestations is GetAttestations for the element of a consultation's Answer.Strata at stratumIndex.
func (c *Client) GetStratumAttestations(ctx context.Context, queryID string, stratumIndex int, nonce string) ([]SiteAttestation, error) {
	read := c.newReadRequest(queryID, "/attestations?nonce="+url.QueryEscape(nonce)+"&stratum="+strconv.Itoa(stratumIndex))
	read.latency = nil // the sites' work would distort the estimate for a read
	list, err := decodeJSON[struct{ Sites []SiteAttestation }](c.call(ctx, read, MaxTimeout))
	if err != nil {
		return nil, err
	}
	return list.Sites, nil
}
