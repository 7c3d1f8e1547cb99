package history

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"time"
)

// loggedRequestTimeout exceeds a call's timeout, so that a late response is logged too.
const loggedRequestTimeout = 5 * time.Second

// operationKey is the context key of the *Operation to which an HTTP request belongs.
type operationKey struct{}

// loggingTransport writes each HTTP request of an operation to the recorder's log.
type loggingTransport struct {
	*http.Transport
	recorder *Recorder
}

// WrapTransport returns the transport that a Submitter needs for its requests to reach the log. Without a log, that is transport itself.
func (r *Recorder) WrapTransport(transport *http.Transport) http.RoundTripper {
	if r.log == nil {
		return transport
	}
	return loggingTransport{transport, r}
}

// RoundTrip ignores the cancellation of a hedge that lost, because its response must equal the winner's.
func (t loggingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	operation, isRecorded := request.Context().Value(operationKey{}).(*Operation)
	if !isRecorded {
		return t.Transport.RoundTrip(request)
	}
	recorder, log := t.recorder, t.recorder.log
	log.requests.Add(1)
	defer log.requests.Done()
	ctx, cancel := context.WithTimeout(context.WithoutCancel(request.Context()), loggedRequestTimeout)
	defer cancel()
	logged := &loggedRequest{
		exchange:    exchange{Kind: operation.Kind, QueryID: operation.QueryID, Profile: operation.Profile, Start: ToUnixMillis(recorder.GetTime())},
		Coordinator: request.URL.Host,
	}
	var body []byte
	response, err := t.Transport.RoundTrip(request.WithContext(ctx))
	if err == nil {
		body, err = io.ReadAll(response.Body)
		_ = response.Body.Close()
	}
	logged.End = ToUnixMillis(recorder.GetTime())
	defer log.WriteEvent(Event{Request: logged})
	if err != nil {
		return nil, err
	}
	logged.Status, logged.SHA256 = response.StatusCode, fmt.Sprintf("%x", sha256.Sum256(body))
	if _, isRepeat := log.loggedBodies.LoadOrStore(logged.QueryID+logged.SHA256, true); !isRepeat || logged.Status != http.StatusOK || logged.Kind == Verify {
		logged.Header, logged.Body = fmt.Sprint(response.Header), string(body)
	}
	response.Body = io.NopCloser(bytes.NewReader(body))
	return response, nil
}

// SendProbe sends one HTTP request without a retry. kind is one that only tools/promisecheck checks,
// and the recorder must have a log. The result is only in that log.
func (r *Recorder) SendProbe(ctx context.Context, kind Kind, queryID, token string) {
	method, url := http.MethodGet, r.clinician.StartAt(int(r.requestCount.Add(1))).GetPreferredURL()+"/v1/queries/"+queryID
	switch kind {
	case Verify:
		method, url = http.MethodPost, url+"/verification"
	case ReadPackets, ReadPacketsAsClinician:
		url += "/packets"
	default:
	}
	ctx = context.WithValue(ctx, operationKey{}, &Operation{Kind: kind, QueryID: queryID})
	request, _ := http.NewRequestWithContext(ctx, method, url, nil) // The client has validated the URL, and an id needs no escaping.
	request.Header.Set("Authorization", "Bearer "+token)
	if response, err := r.transport.RoundTrip(request); err == nil {
		_ = response.Body.Close()
	}
}
