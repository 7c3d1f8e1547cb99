package auth

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/store/kv"
)

// Errors of Authenticate. Any other error means that it could not decide.
var (
	ErrInvalidToken = errors.New("invalid bearer token")
	ErrNoAccess     = errors.New("access denied")
)

// ErrSuspended refuses every token while the registry may lack revocations and blocks.
var ErrSuspended = errors.New("access is suspended because the store was restored from a backup or rolled back; the network's operator must run `oncopool token resume`")

const (
	refreshInterval = time.Second
	// MaxRevocationDelay is the oldest registry that Authenticate relies on. Reading
	// the registry for each request would add a store round trip to every query.
	MaxRevocationDelay = 5 * time.Second
	// lookupTimeout bounds the wait for the store or for a provider's keys.
	lookupTimeout = time.Second
)

// Authenticator checks bearer tokens. It is safe for concurrent use.
type Authenticator struct {
	store      kv.Client
	fileTokens map[string]Session // by hash
	issuers    []*issuer

	refreshMutex sync.Mutex // orders the writes of snapshot
	snapshot     atomic.Pointer[registrySnapshot]
}

// registrySnapshot is an immutable, indexed copy of the registry.
type registrySnapshot struct {
	*Registry
	tokens          map[string]Session // by hash
	registerVersion uint64
	storeRestoreID  uint64
	// readAt is the start of the read, so the snapshot holds every earlier write. It is zero before the first read.
	readAt time.Time
}

// NewAuthenticator returns an authenticator for the tokens in tokenFile (which can
// be empty), in store's registry and from issuers. It follows the registry until ctx is done.
func NewAuthenticator(ctx context.Context, store kv.Client, tokenFile string, issuers []config.OIDCIssuer) (*Authenticator, error) {
	a := &Authenticator{store: store}
	a.snapshot.Store(&registrySnapshot{Registry: &Registry{}})
	if tokenFile != "" {
		records, err := LoadTokenFile(tokenFile)
		if err != nil {
			return nil, err
		}
		a.fileTokens = indexTokens(records)
	}
	for _, settings := range issuers {
		issuer, err := newIssuer(ctx, settings)
		if err != nil {
			return nil, err
		}
		a.issuers = append(a.issuers, issuer)
	}
	go a.followRegistry(ctx)
	return a, nil
}

func indexTokens(records []TokenRecord) map[string]Session {
	sessions := make(map[string]Session, len(records))
	for _, record := range records {
		sessions[record.SHA256] = record.Session
	}
	return sessions
}

func (a *Authenticator) followRegistry(ctx context.Context) {
	ticker := time.NewTicker(refreshInterval)
	defer ticker.Stop()
	for {
		_ = a.refreshRegistry(ctx) // Authenticate reports the failure once the snapshot is too old
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
	}
}

func (a *Authenticator) refreshRegistry(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	readAt := time.Now()
	directory, err := a.store.SyncDirectory(ctx)
	if err != nil {
		return fmt.Errorf("read the token registry from the store: %w", err)
	}
	register := directory.Registers[registryKey]
	a.refreshMutex.Lock()
	defer a.refreshMutex.Unlock()
	next := *a.snapshot.Load()
	if register.Version > next.registerVersion {
		if next.Registry, err = parseRegistry(register.Data); err != nil {
			return err
		}
		next.tokens, next.registerVersion = indexTokens(next.Tokens), register.Version
	}
	next.storeRestoreID = max(next.storeRestoreID, getRestoreID(directory))
	if readAt.After(next.readAt) {
		next.readAt = readAt
	}
	a.snapshot.Store(&next)
	return nil
}

// Authenticate returns the session of token. A token is accepted as soon as it
// is issued, and refused at most MaxRevocationDelay after its revocation.
func (a *Authenticator) Authenticate(ctx context.Context, token string) (Session, error) {
	if time.Since(a.snapshot.Load().readAt) > MaxRevocationDelay {
		if err := a.refreshRegistry(ctx); err != nil {
			return Session{}, err
		}
	}
	return a.AuthenticateFromCache(ctx, token)
}

// AuthenticateFromCache is Authenticate without the bound on revocation delay. It
// works during a store outage, and is only for requests that return no evidence.
func (a *Authenticator) AuthenticateFromCache(ctx context.Context, token string) (session Session, err error) {
	if strings.Contains(token, ".") {
		session, err = a.verifyJWT(ctx, token)
	} else {
		session, err = a.findIssuedToken(ctx, token)
	}
	if err != nil {
		return Session{}, err
	}
	if err := a.CheckSuspension(); err != nil {
		return Session{}, err
	}
	if !time.Now().Before(session.ExpiresAt) {
		return Session{}, fmt.Errorf("%w: it expired at %s", ErrInvalidToken, session.ExpiresAt.Format(time.RFC3339))
	}
	if _, isBlocked := slices.BinarySearch(a.snapshot.Load().BlockedRequesters, session.Requester()); isBlocked {
		return Session{}, fmt.Errorf("%w: the network operator has blocked %s", ErrNoAccess, session.Requester())
	}
	return session, nil
}

// CheckSuspension returns ErrSuspended from a restore of the store until ResumeAccess, and otherwise nil.
func (a *Authenticator) CheckSuspension() error {
	if snapshot := a.snapshot.Load(); snapshot.RestoreID < snapshot.storeRestoreID {
		return ErrSuspended
	}
	return nil
}

func (a *Authenticator) findIssuedToken(ctx context.Context, token string) (Session, error) {
	hash := hashToken(token)
	session, isFound := a.fileTokens[hash]
	if !isFound {
		session, isFound = a.snapshot.Load().tokens[hash]
	}
	if !isFound && strings.HasPrefix(token, tokenPrefix) { // it may be newer than the snapshot
		if err := a.refreshRegistry(ctx); err != nil {
			return Session{}, err
		}
		session, isFound = a.snapshot.Load().tokens[hash]
	}
	if _, isRevoked := slices.BinarySearch(a.snapshot.Load().RevokedIDs, hash[:tokenIDLength]); isRevoked {
		return Session{}, fmt.Errorf("%w: it was revoked", ErrInvalidToken)
	}
	if !isFound {
		return Session{}, fmt.Errorf("%w: this network did not issue it, or it has expired", ErrInvalidToken)
	}
	return session, nil
}
