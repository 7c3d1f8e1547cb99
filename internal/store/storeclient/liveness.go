package storeclient

import (
	"context"
	"errors"

	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/store/liveness"
)

// SetSiteMessageCounter takes the count that decides a coordinator's responses to liveness.KindProbe. It starts at 0, and getCount must not block.
func (c *Client) SetSiteMessageCounter(getCount func() uint64) { c.siteMessageCounter.Store(&getCount) }

// newProbeHandler returns the handler of a new connection.
func (c *Client) newProbeHandler() transport.Handler {
	var initialCount uint64
	if getCount := c.siteMessageCounter.Load(); getCount != nil {
		initialCount = (*getCount)()
	}
	return transport.Handler{OnCall: func(call transport.Call, _ []byte) {
		if getCount := c.siteMessageCounter.Load(); call.Kind == liveness.KindProbe && getCount != nil && (*getCount)() == initialCount {
			call.Respond(nil)
			return
		}
		call.Fail(errors.New("only the probe of an unattached coordinator succeeds"))
	}}
}

// AskWitnesses implements liveness.Asker.
func (c *Client) AskWitnesses(names []string, onReport func(liveness.Report)) {
	links, request := c.ListLinks(), wire.Marshal(names)
	for index, link := range links {
		conn := link.Conn()
		if conn == nil {
			continue
		}
		go func() {
			ctx, cancel := context.WithTimeout(c.ctx, liveness.ReportLifetime)
			defer cancel()
			report := liveness.Report{NodeIndex: index, NodeCount: len(links)}
			result, err := conn.Call(ctx, liveness.KindAsk, request)
			if err == nil {
				err = wire.Unmarshal(result, &report.SilentNames)
			}
			// A node that refuses the call is no witness, but shows that the path to it works.
			var remoteError *transport.RemoteError
			if err == nil || errors.As(err, &remoteError) {
				onReport(report)
			}
		}()
	}
}
