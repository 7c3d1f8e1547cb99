package auth

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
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

var errStaleRegistry = fmt.Errorf("no store quorum has returned the token registry in the last %v", MaxRevocationDelay)

const (
	refreshInterval = 500 * time.Millisecond
	// MaxRevocationDelay is the oldest registry that Authenticate relies on. Reading
	// the registry for each request would add a store round trip to every query.
	MaxRevocationDelay = 5 * time.Second
	// lookupTimeout bounds the wait for the store or for a provider's keys.
	lookupTimeout = time.Second
)

// Authenticator checks bearer tokens. It is safe for concurrent use.
type Authenticator struct {
	coordinatorName string
	store           kv.Client
	logger          *slog.Logger
	fileTokens      []TokenRecord
	issuers         atomic.Pointer[[]*issuer]

	refreshMutex sync.Mutex // orders the writes of snapshot
	snapshot     atomic.Pointer[registrySnapshot]
}

// NewAuthenticator returns an authenticator for the tokens in tokenFile (which can
// be empty), in store's registry and from issuers. It follows the registry until ctx is done.
func NewAuthenticator(
	ctx context.Context, store kv.Client, coordinatorName, tokenFile string, issuers []config.OIDCIssuer, logger *slog.Logger,
) (*Authenticator, error) {
	a := &Authenticator{coordinatorName: coordinatorName, store: store, logger: logger}
	if tokenFile != "" {
		var err error
		if a.fileTokens, err = LoadTokenFile(tokenFile); err != nil {
			return nil, err
		}
	}
	a.snapshot.Store(&registrySnapshot{registryIndex: newRegistryIndex(&Registry{}, a.fileTokens), root: &Registry{}, shards: &shardSet{}})
	a.issuers.Store(new([]*issuer))
	a.SetIssuers(ctx, issuers)
	go a.followRegistry(ctx)
	return a, nil
}

// SetIssuers replaces the accepted providers. One with an unchanged URL keeps its keys. Calls must not overlap.
func (a *Authenticator) SetIssuers(ctx context.Context, issuers []config.OIDCIssuer) {
	var current []*issuer
	earlier := *a.issuers.Load()
	for _, settings := range issuers {
		var next *issuer
		known := slices.Concat(earlier, current)
		if index := slices.IndexFunc(known, func(other *issuer) bool { return other.URL == settings.URL }); index >= 0 {
			next = &issuer{settings, known[index].providerCache}
		} else {
			next = newIssuer(ctx, settings, newStoredKeys(a.store, a.coordinatorName, settings.URL))
			go next.prefetchProvider()
		}
		if _, err := next.readClientSecret(); err != nil {
			a.logger.Error("browsers cannot sign in with this issuer", "issuer", settings.Name, "error", err)
		}
		current = append(current, next)
	}
	a.issuers.Store(&current)
	for _, known := range earlier {
		if !slices.ContainsFunc(current, func(next *issuer) bool { return next.URL == known.URL }) {
			known.cancel()
		}
	}
}

func (a *Authenticator) followRegistry(ctx context.Context) {
	ticker := time.NewTicker(refreshInterval)
	defer ticker.Stop()
	for {
		_ = a.readRegistry(ctx, kv.MaxPolledDirectoryAge) // Authenticate reports the failure once the snapshot is too old
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
	}
}

func (a *Authenticator) refreshRegistry(ctx context.Context) error { return a.readRegistry(ctx, 0) }

// readRegistry brings the snapshot to a state of the store from at most maxAge before the call.
func (a *Authenticator) readRegistry(ctx context.Context, maxAge time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	read, err := kv.ReadDirectory(ctx, a.store, maxAge)
	if err != nil {
		return fmt.Errorf("read the token registry from the store: %w", err)
	}
	directory, readAt := read.Directory, read.StartedAt
	register := directory.Registers[registryKey]
	a.refreshMutex.Lock()
	defer a.refreshMutex.Unlock()
	next := *a.snapshot.Load()
	shards, err := next.shards.applyDirectory(directory)
	isChanged := shards != next.shards
	next.shards = shards
	if err == nil && register.Version > next.rootVersion {
		next.root, err = parseRegistry(register.Data)
		next.rootVersion, isChanged = register.Version, true
	}
	if err != nil {
		return err
	}
	if isChanged {
		index := newRegistryIndex(next.shards.addTokens(next.root), a.fileTokens)
		if !next.readAt.IsZero() {
			next.logChanges(a.logger, index)
		}
		next.registryIndex = index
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
func (a *Authenticator) Authenticate(ctx context.Context, token string) (session Session, err error) {
	if time.Since(a.snapshot.Load().readAt) > MaxRevocationDelay {
		if err := a.refreshRegistry(ctx); err != nil {
			return Session{}, fmt.Errorf("%w: %w", errStaleRegistry, err)
		}
	}
	if isJWT(token) {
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
	snapshot, requester := a.snapshot.Load(), session.Requester()
	for _, name := range session.ListNames() {
		if snapshot.isBlocked[FoldRequester(name)] {
			return Session{}, fmt.Errorf("%w: the network operator has blocked %s", ErrNoAccess, requester)
		}
	}
	// IssueToken refuses the second role, but a provider, a token file or an earlier release can have granted it.
	for _, name := range append(session.ListNames(), trimUser(requester)) {
		if session.Role == RoleAuditor && time.Now().Before(snapshot.clinicianExpiries[FoldRequester(name)]) {
			return Session{}, fmt.Errorf("%w: %s also holds a clinician token, and one person cannot have both roles", ErrNoAccess, name)
		}
		if session.Role == RoleClinician && isJWT(token) && time.Now().Before(snapshot.auditorExpiries[FoldRequester(name)]) {
			return Session{}, fmt.Errorf("%w: %s also holds an auditor token, and one person cannot have both roles; the network operator can revoke it", ErrNoAccess, name)
		}
	}
	return session, nil
}

// HasProviderName reports whether a configured provider can sign a JWT for requester. The registry lists no such token.
func (a *Authenticator) HasProviderName(requester string) bool {
	return slices.ContainsFunc(*a.issuers.Load(), func(i *issuer) bool { return isProviderName(requester, i.OIDCIssuer) })
}

func isJWT(token string) bool { return strings.Contains(token, ".") }

// CheckReady returns why Authenticate accepts no token, or nil. It does not block.
func (a *Authenticator) CheckReady() error {
	if time.Since(a.snapshot.Load().readAt) > MaxRevocationDelay {
		return errStaleRegistry
	}
	return a.CheckSuspension()
}

// CheckSuspension returns ErrSuspended from a restore of the store until ResumeAccess, and otherwise nil.
func (a *Authenticator) CheckSuspension() error {
	if snapshot := a.snapshot.Load(); snapshot.RestoreID < snapshot.storeRestoreID {
		return ErrSuspended
	}
	return nil
}

// HasBeenService reports whether requester is known to have held an unlimited or per-user clinician token.
func (a *Authenticator) HasBeenService(requester string) bool {
	return slices.Contains(a.snapshot.Load().listUnlimitedRequesters(a.fileTokens), FoldRequester(requester))
}

// GetRestoreID returns the version of kv.RestoreKey at the last read of the registry.
func (a *Authenticator) GetRestoreID() uint64 { return a.snapshot.Load().storeRestoreID }

func (a *Authenticator) findIssuedToken(ctx context.Context, token string) (Session, error) {
	hash := hashToken(token)
	session, isFound := a.snapshot.Load().tokens[hash]
	if !isFound && strings.HasPrefix(token, tokenPrefix) { // it may be newer than the snapshot
		if err := a.refreshRegistry(ctx); err != nil {
			return Session{}, err
		}
		session, isFound = a.snapshot.Load().tokens[hash]
	}
	if a.snapshot.Load().isRevoked(hash[:tokenIDLength]) {
		return Session{}, fmt.Errorf("%w: it was revoked", ErrInvalidToken)
	}
	if !isFound {
		return Session{}, fmt.Errorf("%w: this network did not issue it, or it has expired", ErrInvalidToken)
	}
	return session, nil
}
