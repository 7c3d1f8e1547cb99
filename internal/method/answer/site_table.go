package answer

import (
	"sync"

	"tolvera.example/oncopool/internal/method/document"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/frozen"
)

// SiteTable holds the rendered names of the sites. The answers of one roster share it.
// Each form is rendered at its first use.
type SiteTable struct {
	sites []evidence.SiteResult

	queryOnce, consultationOnce sync.Once
	queryTable                  *frozen.SiteTable
	consultationTable           *document.SiteTable
}

// NewSiteTable returns the table of sites, whose names, regions and import times must not change. It ignores their replies.
func NewSiteTable(sites []evidence.SiteResult) *SiteTable { return &SiteTable{sites: sites} }

func (t *SiteTable) getQueryTable() *frozen.SiteTable {
	t.queryOnce.Do(func() { t.queryTable = frozen.NewSiteTable(t.sites) })
	return t.queryTable
}

func (t *SiteTable) getConsultationTable() *document.SiteTable {
	t.consultationOnce.Do(func() { t.consultationTable = document.NewSiteTable(t.sites) })
	return t.consultationTable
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
