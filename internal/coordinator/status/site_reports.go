package status

import (
	"fmt"
	"strings"
	"sync"
	"unicode"

	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/platform/wire"
)

const maxReleaseLength = 64

// SiteReports holds the last wire.SiteReport of each connection from a site. The zero value is ready for concurrent use.
type SiteReports struct {
	mutex sync.Mutex
	// byConnection is keyed by a pointer to the site's name that each connection has for itself.
	byConnection map[*string]wire.SiteReport
}

// WrapHandler returns handler for a connection from the named site, which now also takes its reports.
func (s *SiteReports) WrapHandler(siteName string, handler transport.Handler) transport.Handler {
	handleMessage, handleClose := handler.OnMessage, handler.OnClose
	handler.OnMessage = func(kind transport.Kind, payload []byte) error {
		if kind != wire.KindSiteReport {
			return handleMessage(kind, payload)
		}
		var report wire.SiteReport
		if err := wire.Unmarshal(payload, &report); err != nil {
			return fmt.Errorf("report of site %s: %w", siteName, err)
		}
		report.Release = sanitizeRelease(report.Release)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if s.byConnection == nil {
			s.byConnection = map[*string]wire.SiteReport{}
		}
		s.byConnection[&siteName] = report
		return nil
	}
	handler.OnClose = func(cause error) {
		s.mutex.Lock()
		delete(s.byConnection, &siteName)
		s.mutex.Unlock()
		handleClose(cause)
	}
	return handler
}

// sanitizeRelease keeps a site's text from adding cells or escape sequences to the operator's table.
func sanitizeRelease(release string) string {
	release = strings.Map(func(character rune) rune {
		if character <= ' ' || character >= unicode.MaxASCII {
			return '_'
		}
		return character
	}, release)
	return release[:min(len(release), maxReleaseLength)]
}

// MapReports returns a report of each connected site that has sent one, by name.
func (s *SiteReports) MapReports() map[string]wire.SiteReport {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	reports := make(map[string]wire.SiteReport, len(s.byConnection))
	for siteName, report := range s.byConnection {
		reports[*siteName] = report
	}
	return reports
}
