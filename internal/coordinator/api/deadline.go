package api

import (
	"context"
	"net"
	"net/http"
	"time"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/platform/transport"
)

// A load balancer or a forwarding coordinator reports a failure once a request's timeout has passed.
// No delay in this process may therefore move the start of that timeout, or the query could be saved after a 404.

type connKey struct{}

// AddConnToContext is the http.Server.ConnContext of a server with the Handler.
func AddConnToContext(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(ctx, connKey{}, conn)
}

// getConn returns nil for a request that another coordinator has forwarded.
func getConn(request *http.Request) net.Conn {
	conn, _ := request.Context().Value(connKey{}).(net.Conn)
	return conn
}

// getStartTime returns when the timeout began of a request whose body has been read.
// It includes the time in the socket, and a request whose client has left has no time.
func (c *caller) getStartTime() time.Time {
	if c.forwarded != nil || c.adjustQuery != nil {
		return c.receivedAt
	}
	now := time.Now()
	idleTime, isClosed := transport.GetIdleTime(getConn(c.request))
	if isClosed {
		idleTime = client.MaxTimeout
	}
	return now.Add(-max(c.authenticationTime, idleTime))
}
