package auth

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"
)

// SignIn is the state of one browser sign-in by authorization code and PKCE. The
// browser keeps it, because coordinators hold no state.
type SignIn struct {
	Issuer       string `json:"issuer"`
	State        string `json:"state"`
	Nonce        string `json:"nonce"`
	CodeVerifier string `json:"code_verifier"`
}

func (a *Authenticator) findIssuer(name string) (*issuer, error) {
	issuers := *a.issuers.Load()
	index := slices.IndexFunc(issuers, func(i *issuer) bool { return i.Name == name })
	if index < 0 {
		return nil, fmt.Errorf("issuer %.200q is not configured", name)
	}
	return issuers[index], nil
}

// BeginSignIn returns the provider's URL to send the browser to, and the state that FinishSignIn needs.
func (a *Authenticator) BeginSignIn(ctx context.Context, issuerName, redirectURL string) (string, SignIn, error) {
	i, err := a.findIssuer(issuerName)
	if err != nil {
		return "", SignIn{}, err
	}
	return i.beginSignIn(ctx, redirectURL)
}

// FinishSignIn exchanges the provider's code for an ID token, which is then the
// browser's bearer token. state is the value that the provider returned.
func (a *Authenticator) FinishSignIn(ctx context.Context, signIn SignIn, redirectURL, state, code string) (string, error) {
	i, err := a.findIssuer(signIn.Issuer)
	if err != nil {
		return "", fmt.Errorf("%w: %w", ErrNoAccess, err)
	}
	rawToken, _, err := i.finishSignIn(ctx, signIn, redirectURL, state, code)
	if err == nil {
		_, err = a.Authenticate(ctx, rawToken)
	}
	if err != nil {
		return "", err
	}
	return rawToken, nil
}

func (i *issuer) configureSignIn(ctx context.Context, redirectURL string) (*oauth2.Config, error) {
	clientSecret, err := i.readClientSecret()
	if err != nil {
		return nil, err
	}
	provider, err := i.discoverProvider(ctx)
	if err != nil {
		return nil, err
	}
	return &oauth2.Config{
		ClientID: i.ClientID, ClientSecret: clientSecret, Endpoint: provider.endpoint,
		RedirectURL: redirectURL, Scopes: append([]string{oidc.ScopeOpenID}, i.Scopes...),
	}, nil
}

func (i *issuer) beginSignIn(ctx context.Context, redirectURL string) (string, SignIn, error) {
	settings, err := i.configureSignIn(ctx, redirectURL)
	if err != nil {
		return "", SignIn{}, err
	}
	signIn := SignIn{Issuer: i.Name, State: rand.Text(), Nonce: rand.Text(), CodeVerifier: oauth2.GenerateVerifier()}
	return settings.AuthCodeURL(signIn.State, oidc.Nonce(signIn.Nonce), oauth2.S256ChallengeOption(signIn.CodeVerifier)), signIn, nil
}

// finishSignIn returns the verified ID token of signIn.
func (i *issuer) finishSignIn(ctx context.Context, signIn SignIn, redirectURL, state, code string) (rawToken string, token *oidc.IDToken, err error) {
	if state == "" || state != signIn.State {
		return "", nil, fmt.Errorf("%w: this browser did not start the sign-in; sign in again", ErrNoAccess)
	}
	settings, err := i.configureSignIn(ctx, redirectURL)
	if err != nil {
		return "", nil, err
	}
	response, err := settings.Exchange(oidc.ClientContext(ctx, i.httpClient), code, oauth2.VerifierOption(signIn.CodeVerifier))
	if refusal, ok := errors.AsType[*oauth2.RetrieveError](err); ok {
		// The provider's description can quote the client secret, so only the code is reported.
		return "", nil, fmt.Errorf("%w: issuer %q refused the authorization code with error %q; sign in again", ErrNoAccess, i.Name, refusal.ErrorCode)
	} else if err != nil {
		return "", nil, fmt.Errorf("exchange the authorization code with issuer %q: %w", i.Name, err)
	}
	rawToken, _ = response.Extra("id_token").(string)
	if token, err = i.verifyToken(ctx, rawToken); err != nil {
		return "", nil, err
	}
	if token.Nonce != signIn.Nonce {
		return "", nil, fmt.Errorf("%w: its nonce belongs to another sign-in", ErrInvalidToken)
	}
	return rawToken, token, nil
}
