package cdshooks

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"

	"tolvera.example/oncopool/internal/identity/jwks"
)

const (
	// MaxTokenLifetime bounds exp minus iat, and so the time for which a jti is remembered.
	MaxTokenLifetime = 15 * time.Minute
	// MaxLiveTokenCount bounds the remembered jti values: over 1,000 requests/s at MaxTokenLifetime.
	MaxLiveTokenCount = 1_000_000

	maxClockSkew  = 30 * time.Second
	sweepInterval = time.Minute
	keySetTimeout = 3 * time.Second
)

var errTooManyTokens = fmt.Errorf("the count of unexpired tokens exceeds the limit of %d", MaxLiveTokenCount)

// LoadKeySet returns the CDS client's public keys from a JWK Set file or URL. A
// token's own jku header is never followed.
func LoadKeySet(ctx context.Context, location string) (oidc.KeySet, error) {
	if strings.Contains(location, "://") {
		keySet, err := jwks.NewRemote(location, jwks.NewHTTPClient(keySetTimeout))
		if err != nil {
			return nil, err
		}
		go keySet.RefreshPeriodically(ctx)
		return keySet, nil
	}
	data, err := os.ReadFile(location)
	if err != nil {
		return nil, err
	}
	keySet, err := jwks.Parse(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", location, err)
	}
	if len(keySet.PublicKeys) == 0 {
		return nil, fmt.Errorf("%s holds no usable signing key", location)
	}
	return keySet, nil
}

// authenticator verifies the JWTs of one CDS client and accepts each of them once.
type authenticator struct {
	issuer  string
	keySet  oidc.KeySet
	getTime func() time.Time
	// startTime is the earliest valid iat. The jti values of an earlier process are unknown.
	startTime time.Time

	mutex       sync.Mutex
	expiryTimes map[[sha256.Size]byte]time.Time // by hash of the jti
	sweepTime   time.Time
}

func newAuthenticator(issuer string, keySet oidc.KeySet, getTime func() time.Time) *authenticator {
	return &authenticator{
		issuer: issuer, keySet: keySet,
		getTime: getTime, startTime: getTime().Truncate(time.Second), expiryTimes: map[[sha256.Size]byte]time.Time{},
	}
}

// verifyRequest checks the bearer token of a request to the endpoint whose URL is audience.
func (a *authenticator) verifyRequest(request *http.Request, audience string) error {
	scheme, rawToken, _ := strings.Cut(request.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return errors.New("the Authorization header must be Bearer followed by the CDS client's JWT")
	}
	token, err := jwks.Verify(request.Context(), a.keySet, a.issuer, strings.TrimSpace(rawToken), a.getTime())
	if errors.Is(err, jwks.ErrUnavailable) {
		return err
	}
	if err != nil {
		return fmt.Errorf("invalid JWT: %w", err)
	}
	var claims struct {
		ID string `json:"jti"`
	}
	switch {
	case !slices.Contains(token.Audience, audience):
		return fmt.Errorf("aud must contain %q", audience)
	case token.Claims(&claims) != nil || claims.ID == "":
		return errors.New("jti is missing or not a string")
	case token.IssuedAt.Before(a.startTime) || token.IssuedAt.After(a.getTime().Add(maxClockSkew)):
		return errors.New("iat is missing, in the future, or before the start of this service; sign a new token and check the clocks")
	case token.Expiry.Sub(token.IssuedAt) > MaxTokenLifetime:
		return fmt.Errorf("exp is more than %v after iat", MaxTokenLifetime)
	}
	return a.consumeTokenID(claims.ID, token.Expiry)
}

func (a *authenticator) consumeTokenID(id string, expiryTime time.Time) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	now, key := a.getTime(), sha256.Sum256([]byte(id))
	if now.After(a.sweepTime) {
		a.sweepTime = now.Add(sweepInterval)
		maps.DeleteFunc(a.expiryTimes, func(_ [sha256.Size]byte, expiry time.Time) bool { return expiry.Before(now) })
	}
	// The expiry is checked again under the lock, because a sweep may have followed the verification.
	if _, isUsed := a.expiryTimes[key]; isUsed || expiryTime.Before(now) {
		return errors.New("jti was already used or has expired; sign a new token for each request")
	}
	if len(a.expiryTimes) >= MaxLiveTokenCount {
		return errTooManyTokens
	}
	a.expiryTimes[key] = expiryTime
	return nil
}
