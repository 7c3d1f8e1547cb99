// Package jwks verifies JWTs against a JWK Set. It replaces oidc.RemoteKeySet, which
// trusts a withdrawn key until the process ends, and fetches once per invalid token.
package jwks

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/go-jose/go-jose/v4"
	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"tolvera.example/oncopool/client"
)

const (
	// RefreshInterval is how long a withdrawn key stays valid while its URL is reachable.
	RefreshInterval = time.Minute
	// minFetchInterval bounds the load that invalid tokens put on the URL.
	minFetchInterval = 250 * time.Millisecond
	maxDocumentBytes = 1 << 20
	maxRedirectCount = 5
)

// ErrUnavailable reports that a token could not be checked, because the keys could not be fetched.
var ErrUnavailable = errors.New("the signing keys are unavailable")

// signingAlgorithms holds only asymmetric algorithms.
var signingAlgorithms = []string{oidc.ES256, oidc.ES384, oidc.ES512, oidc.RS256, oidc.RS384, oidc.RS512, oidc.PS256, oidc.PS384, oidc.PS512, oidc.EdDSA}

// closingTransport keeps no connection between requests, because one that a NAT has dropped silently would fail them for minutes.
type closingTransport struct{}

func (closingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	request = request.Clone(request.Context())
	request.Close = true
	return http.DefaultTransport.RoundTrip(request)
}

// NewHTTPClient returns a client that follows no redirect to plain HTTP outside loopback.
func NewHTTPClient(timeout time.Duration) *http.Client {
	return &http.Client{Timeout: timeout, Transport: closingTransport{}, CheckRedirect: func(request *http.Request, earlier []*http.Request) error {
		if len(earlier) > maxRedirectCount {
			return fmt.Errorf("more than %d redirects", maxRedirectCount)
		}
		return client.CheckURL(request.URL.String())
	}}
}

// Verify checks the signature, iss, exp and nbf of rawToken at time now. The caller checks aud.
func Verify(ctx context.Context, keySet oidc.KeySet, issuer, rawToken string, now time.Time) (*oidc.IDToken, error) {
	recorder := &errorRecorder{keySet: keySet}
	settings := &oidc.Config{SkipClientIDCheck: true, SupportedSigningAlgs: signingAlgorithms, Now: func() time.Time { return now }}
	token, err := oidc.NewVerifier(issuer, recorder, settings).Verify(ctx, rawToken)
	if errors.Is(recorder.err, ErrUnavailable) {
		return nil, recorder.err
	}
	return token, err
}

// errorRecorder keeps the key set's error, which the verifier reduces to text.
type errorRecorder struct {
	keySet oidc.KeySet
	err    error
}

func (r *errorRecorder) VerifySignature(ctx context.Context, rawToken string) (payload []byte, err error) {
	payload, r.err = r.keySet.VerifySignature(ctx, rawToken)
	return payload, r.err
}

// Parse returns the signing keys of a JWK Set. It skips keys of an unknown type, as RFC 7517 section 5 asks.
func Parse(data []byte) (*oidc.StaticKeySet, error) {
	var document struct{ Keys []json.RawMessage }
	if err := json.Unmarshal(data, &document); err != nil || document.Keys == nil {
		return nil, errors.New(`it is not a JWK Set of the form {"keys": [...]}`)
	}
	keySet := &oidc.StaticKeySet{}
	for index, encoded := range document.Keys {
		key, err := parseKey(encoded)
		if err != nil || key.Use == "enc" {
			continue
		}
		if !key.IsPublic() {
			return nil, fmt.Errorf("keys[%d] is a private or symmetric key, expected a public key", index)
		}
		keySet.PublicKeys = append(keySet.PublicKeys, key.Key)
	}
	return keySet, nil
}

// parseKey ignores the certificate members. Verification does not need them, and Go refuses some certificates that providers generate.
func parseKey(encoded []byte) (key jose.JSONWebKey, _ error) {
	var members map[string]json.RawMessage
	if err := json.Unmarshal(encoded, &members); err != nil {
		return key, err
	}
	maps.DeleteFunc(members, func(name string, _ json.RawMessage) bool { return strings.HasPrefix(name, "x5") })
	for _, name := range []string{"n", "e", "x", "y"} { // Some providers pad these, although base64url in JOSE has no padding.
		var text string
		if json.Unmarshal(members[name], &text) == nil {
			members[name], _ = json.Marshal(strings.TrimRight(text, "="))
		}
	}
	encoded, _ = json.Marshal(members) // decoded members always encode
	err := json.Unmarshal(encoded, &key)
	return key, err
}

// Remote is the oidc.KeySet at a URL. It keeps its keys while the URL is unreachable.
type Remote struct {
	// OnFetch may be set before the first use. It takes each valid JWK Set that the URL returns, and must not block.
	OnFetch func(document []byte)
	// FindURL may be set before the first use. It returns the current URL, and is called before each periodic fetch and after a failed one.
	FindURL func() (string, error)

	url        atomic.Pointer[string]
	httpClient *http.Client
	limiter    *rate.Limiter
	fetches    singleflight.Group
	keys       atomic.Pointer[oidc.StaticKeySet]
}

// NewRemote returns the key set at url, which it fetches on first use or in RefreshPeriodically.
func NewRemote(url string, httpClient *http.Client) (*Remote, error) {
	r := &Remote{httpClient: httpClient, limiter: rate.NewLimiter(rate.Every(minFetchInterval), 1)}
	r.url.Store(&url)
	r.keys.Store(&oidc.StaticKeySet{})
	return r, client.CheckURL(url)
}

// RefreshPeriodically fetches the keys at once, so that they are known before an outage, and then every RefreshInterval until ctx is done.
func (r *Remote) RefreshPeriodically(ctx context.Context) {
	RetryUntilSuccess(ctx, func() bool { return r.HasKeys() || r.refresh(ctx) == nil })
	for {
		select {
		case <-time.After(RefreshInterval):
			r.updateURL()      // the earlier URL can go on serving withdrawn keys
			_ = r.refresh(ctx) // VerifySignature reports the failure if it needs a new key
		case <-ctx.Done():
			return
		}
	}
}

// RetryUntilSuccess calls attempt until it returns true or ctx is done. The delay doubles from 1 s to RefreshInterval.
func RetryUntilSuccess(ctx context.Context, attempt func() bool) {
	for delay := time.Second; !attempt(); delay = min(2*delay, RefreshInterval) {
		select {
		case <-time.After(delay):
		case <-ctx.Done():
			return
		}
	}
}

// HasKeys reports whether the latest successful fetch returned a signing key.
func (r *Remote) HasKeys() bool { return len(r.keys.Load().PublicKeys) > 0 }

// VerifySignature implements oidc.KeySet. It fetches the keys again if none of them verifies rawToken.
func (r *Remote) VerifySignature(ctx context.Context, rawToken string) ([]byte, error) {
	if payload, err := r.keys.Load().VerifySignature(ctx, rawToken); err == nil {
		return payload, nil
	}
	if err := r.refresh(ctx); err != nil {
		return nil, fmt.Errorf("%w: %s: %w", ErrUnavailable, *r.url.Load(), err)
	}
	return r.keys.Load().VerifySignature(ctx, rawToken)
}

// refresh shares one fetch between concurrent callers. The fetch outlives a caller whose ctx is done.
func (r *Remote) refresh(ctx context.Context) error {
	results := r.fetches.DoChan("", func() (any, error) {
		time.Sleep(r.limiter.Reserve().Delay())
		err := r.fetchKeys()
		if err != nil && r.updateURL() {
			err = r.fetchKeys()
		}
		return nil, err
	})
	select {
	case result := <-results:
		return result.Err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// updateURL keeps the URL unless FindURL returns a valid one.
func (r *Remote) updateURL() (isChanged bool) {
	if r.FindURL == nil {
		return false
	}
	url, err := r.FindURL()
	return err == nil && client.CheckURL(url) == nil && *r.url.Swap(&url) != url
}

func (r *Remote) fetchKeys() error {
	response, err := r.httpClient.Get(*r.url.Load())
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("status is %d, expected 200", response.StatusCode)
	}
	data, err := io.ReadAll(http.MaxBytesReader(nil, response.Body, maxDocumentBytes))
	if err != nil {
		return err
	}
	keys, err := Parse(data)
	if err != nil {
		return err
	}
	r.keys.Store(keys)
	if r.OnFetch != nil {
		r.OnFetch(data)
	}
	return nil
}
