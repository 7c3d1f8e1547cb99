package client

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"net/http"
)

// UserHeader carries the pseudonym of the person for whom a service with a per-user token asks.
const UserHeader = "Oncopool-User"

type userKey struct{}

// WithUser makes the requests under ctx count against the limits of userID, if the token was
// issued with --per-user. The network receives only a hash of userID, keyed with the token.
func WithUser(ctx context.Context, userID string) context.Context {
	return context.WithValue(ctx, userKey{}, userID)
}

func (c *Client) setUserHeader(request *http.Request) {
	if userID, _ := request.Context().Value(userKey{}).(string); userID != "" {
		mac := hmac.New(sha256.New, []byte(c.options.Token))
		mac.Write([]byte(userID))
		request.Header.Set(UserHeader, hex.EncodeToString(mac.Sum(nil)[:8]))
	}
}
