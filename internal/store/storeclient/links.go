package storeclient

import "tolvera.example/oncopool/internal/platform/transport"

// ListLinks returns the link to each node, for diagnostic calls. The caller must not modify the slice.
func (c *Client) ListLinks() []*transport.Link { return c.links }
