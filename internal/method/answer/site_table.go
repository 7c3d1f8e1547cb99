package answer

import (
	"sync"

	"tolvera.example/oncopool/internal/method/document"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/frozen"
)

// SiteTable holds the rendered names of the sites. The answers of one roster share it.
type SiteTable struct {
	queries       func() *frozen.SiteTable
	consultations func() *document.SiteTable
}

// NewSiteTable returns the table of sites, whose names, regions and import times must not change. It ignores their replies.
func NewSiteTable(sites []evidence.SiteResult) *SiteTable {
	return &SiteTable{
		queries:       sync.OnceValue(func() *frozen.SiteTable { return frozen.NewSiteTable(sites) }),
		consultations: sync.OnceValue(func() *document.SiteTable { return document.NewSiteTable(sites) }),
	}
}

func (inputs *Inputs) getSiteTable() *SiteTable {
	if inputs.SiteTable == nil {
		return NewSiteTable(inputs.Sites)
	}
	return inputs.SiteTable
}

// PrerenderPacket stores the text of packet in it, so that the documents of answers like that of inputs only copy it.
func PrerenderPacket(inputs *Inputs, packet *evidence.Packet) {
	if inputs.IsConsultation() {
		document.PrerenderPacket(packet)
	} else {
		frozen.PrerenderPacket(packet)
	}
}
