package client

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"time"
)

func (c *Client) sendObserved(ctx context.Context, target *coordinator, r request, remaining time.Duration) Attempt {
	attempt := c.send(ctx, target, r, remaining)
	if c.options.OnAttempt != nil {
		c.options.OnAttempt(attempt)
	}
	return attempt
}

// sendDetached sends a request that belongs to no call.
func (c *Client) sendDetached(target *coordinator, r request) Attempt {
	ctx, cancel := context.WithTimeout(context.Background(), MaxTimeout)
	defer cancel()
	return c.send(ctx, target, r, MaxTimeout)
}

func (c *Client) send(ctx context.Context, target *coordinator, r request, remaining time.Duration) Attempt {
	attempt := Attempt{QueryID: r.queryID, Method: r.method, URL: target.url, Path: r.path, Start: time.Now()}
	attempt.Err = c.exchange(ctx, &attempt, r, remaining)
	attempt.End = time.Now()
	return attempt
}

// exchange sends r to attempt.URL, and stores a complete response in attempt.
func (c *Client) exchange(ctx context.Context, attempt *Attempt, r request, remaining time.Duration) (err error) {
	var body []byte
	if r.encodeBody != nil {
		if body, err = r.encodeBody(remaining); err != nil {
			return err
		}
	}
	httpRequest, err := http.NewRequestWithContext(ctx, r.method, attempt.URL+r.path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	httpRequest.Header.Set("Authorization", "Bearer "+c.options.Token)
	c.setUserHeader(httpRequest)
	if digest := GetSourceDigest(httpRequest.Context()); digest != "" {
		httpRequest.Header.Set(SourceHeader, digest)
	}
	httpRequest.Header.Set("Content-Type", "application/json")
	if r.needsAcknowledgement {
		// The default transport has no ExpectContinueTimeout, so it sends the body without waiting.
		httpRequest.Header.Set("Expect", "100-continue")
		httpRequest.Header.Set(HeartbeatHeader, "1")
	}
	response, err := c.options.HTTPClient.Do(httpRequest)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	var source io.Reader = response.Body
	if r.onBytes != nil {
		r.onBytes()
		source = io.TeeReader(source, notifyingWriter(r.onBytes))
	}
	buffer := bytes.NewBuffer(make([]byte, 0, min(max(response.ContentLength, 0), maxResponseBytes)+bytes.MinRead))
	if _, err := buffer.ReadFrom(io.LimitReader(source, maxResponseBytes+1)); err != nil {
		return fmt.Errorf("read the response of %s: %w", attempt.URL, err)
	}
	body = buffer.Bytes()
	if len(body) > maxResponseBytes {
		return fmt.Errorf("the response of %s exceeds %d bytes", attempt.URL, maxResponseBytes)
	}
	attempt.Status, attempt.Body, attempt.ServerTiming = response.StatusCode, body, response.Header.Get("Server-Timing")
	if response.StatusCode != http.StatusOK {
		return parseProblem(response, body)
	}
	return nil
}

// notifyingWriter calls itself for each write, and discards the data.
type notifyingWriter func()

func (notify notifyingWriter) Write(data []byte) (int, error) {
	notify()
	return len(data), nil
}
