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
	attempt.Status, attempt.Body, attempt.Err = c.exchange(ctx, target.url, r, remaining)
	attempt.End = time.Now()
	return attempt
}

func (c *Client) exchange(ctx context.Context, baseURL string, r request, remaining time.Duration) (status int, body []byte, err error) {
	if r.encodeBody != nil {
		if body, err = r.encodeBody(remaining); err != nil {
			return 0, nil, err
		}
	}
	httpRequest, err := http.NewRequestWithContext(ctx, r.method, baseURL+r.path, bytes.NewReader(body))
	if err != nil {
		return 0, nil, err
	}
	httpRequest.Header.Set("Authorization", "Bearer "+c.options.Token)
	c.setUserHeader(httpRequest)
	httpRequest.Header.Set("Content-Type", "application/json")
	if r.needsAcknowledgement {
		// The default transport has no ExpectContinueTimeout, so it sends the body without waiting.
		httpRequest.Header.Set("Expect", "100-continue")
	}
	response, err := c.options.HTTPClient.Do(httpRequest)
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	buffer := bytes.NewBuffer(make([]byte, 0, min(max(response.ContentLength, 0), maxResponseBytes)+bytes.MinRead))
	if _, err := buffer.ReadFrom(io.LimitReader(response.Body, maxResponseBytes+1)); err != nil {
		return 0, nil, fmt.Errorf("read the response of %s: %w", baseURL, err)
	}
	if body = buffer.Bytes(); len(body) > maxResponseBytes {
		return 0, nil, fmt.Errorf("the response of %s exceeds %d bytes", baseURL, maxResponseBytes)
	}
	if response.StatusCode != http.StatusOK {
		return response.StatusCode, body, parseProblem(response, body)
	}
	return response.StatusCode, body, nil
}
