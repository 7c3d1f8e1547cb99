package bulkdata

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"time"
)

// idleTimeoutTransport fails a read of a response body that receives nothing within timeout.
type idleTimeoutTransport struct {
	*http.Transport
	timeout time.Duration
}

func (t *idleTimeoutTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	ctx, cancel := context.WithCancelCause(request.Context())
	response, err := t.Transport.RoundTrip(request.WithContext(ctx))
	if err != nil {
		cancel(nil)
		return nil, err
	}
	response.Body = &idleTimeoutBody{response.Body, t.timeout, cancel}
	return response, nil
}

type idleTimeoutBody struct {
	body    io.ReadCloser
	timeout time.Duration
	cancel  context.CancelCauseFunc
}

func (b *idleTimeoutBody) Read(buffer []byte) (int, error) {
	timer := time.AfterFunc(b.timeout, func() { b.cancel(fmt.Errorf("the response sent no data for %s", b.timeout)) })
	defer timer.Stop()
	return b.body.Read(buffer)
}

func (b *idleTimeoutBody) Close() error {
	defer b.cancel(nil)
	return b.body.Close()
}
