package bulkdata

import (
	"cmp"
	"context"
	"crypto"
	"crypto/elliptic"
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"net/url"
	"os"
	"strings"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/golang-jwt/jwt/v5"
	"golang.org/x/oauth2"
	"golang.org/x/oauth2/clientcredentials"

	"tolvera.example/oncopool/internal/platform/config"
)

const (
	defaultScope = "system/*.read"
	// assertionLifetime is below SMART's limit of 5 minutes, so that the server's clock may be behind.
	assertionLifetime = 4 * time.Minute
)

// loadKey returns the private key of server.KeyFile, with the algorithm that SMART specifies for its type.
func loadKey(server *config.BulkDataServer) (*jose.JSONWebKey, error) {
	text, err := os.ReadFile(server.KeyFile)
	if err != nil {
		return nil, fmt.Errorf("fhir.key_file: %w", err)
	}
	key := &jose.JSONWebKey{Use: "sig"}
	rsaKey, rsaErr := jwt.ParseRSAPrivateKeyFromPEM(text)
	ecKey, ecErr := jwt.ParseECPrivateKeyFromPEM(text)
	switch {
	case rsaErr == nil:
		key.Key, key.Algorithm = rsaKey, "RS384"
	case ecErr == nil && ecKey.Curve == elliptic.P384():
		key.Key, key.Algorithm = ecKey, "ES384"
	default:
		return nil, fmt.Errorf("fhir.key_file %s does not start with an unencrypted RSA or P-384 private key in PEM format", server.KeyFile)
	}
	thumbprint, err := key.Thumbprint(crypto.SHA256)
	key.KeyID = cmp.Or(server.KeyID, base64.RawURLEncoding.EncodeToString(thumbprint))
	return key, err
}

// LoadPublicKeySet returns the JWK Set to register at the authorization server.
func LoadPublicKeySet(server *config.BulkDataServer) (*jose.JSONWebKeySet, error) {
	key, err := loadKey(server)
	if err != nil {
		return nil, err
	}
	return &jose.JSONWebKeySet{Keys: []jose.JSONWebKey{key.Public()}}, nil
}

// renewToken replaces c.token unless it is valid for a few more seconds. An assertion is valid for one request.
func (c *client) renewToken(ctx context.Context) error {
	if c.token.Valid() {
		return nil
	}
	now := time.Now() // Keycloak limits an assertion without iat to one minute.
	assertion := jwt.NewWithClaims(jwt.GetSigningMethod(c.key.Algorithm), jwt.MapClaims{
		"iss": c.server.ClientID, "sub": c.server.ClientID, "aud": c.server.TokenURL,
		"iat": now.Unix(), "exp": now.Add(assertionLifetime).Unix(), "jti": rand.Text(),
	})
	assertion.Header["kid"] = c.key.KeyID
	signed, err := assertion.SignedString(c.key.Key)
	if err != nil {
		return err
	}
	grant := clientcredentials.Config{
		TokenURL: c.server.TokenURL, Scopes: strings.Fields(cmp.Or(c.server.Scope, defaultScope)), AuthStyle: oauth2.AuthStyleInParams,
		EndpointParams: url.Values{
			"client_assertion_type": {"urn:ietf:params:oauth:client-assertion-type:jwt-bearer"}, "client_assertion": {signed},
		},
	}
	c.token, err = grant.Token(context.WithValue(ctx, oauth2.HTTPClient, c.httpClient))
	c.hasSignedIn = c.hasSignedIn || err == nil
	return err
}
