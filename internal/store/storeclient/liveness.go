package storeclient

import (
	"context"
	"errors"

	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/store/liveness"
)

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
