package auth

import (
	"fmt"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
)

// maxGrantNameCount keeps an encoded Grant within a key of the store. A JWT usually has at most 7 names.
const maxGrantNameCount = 32

// Grant lets a coordinator act for a requester after the request has ended. It holds no secret.
// It outlives the expiry of its token, because a JWT typically lasts an hour, but not a revocation or a block.
type Grant struct {
	// TokenID is empty for a JWT.
	TokenID     string `cbor:"1,keyasint,omitempty"`
	RestoreID   uint64 `cbor:"2,keyasint,omitempty"`
	IsUnlimited bool   `cbor:"3,keyasint,omitempty"`
	// NameHashes holds hashName of each name under which the requester can be blocked.
	NameHashes []uint32 `cbor:"4,keyasint"`
	// UnblockedCount is the length of Registry.UnblockedRequesters when the grant was made.
	UnblockedCount uint32 `cbor:"5,keyasint,omitempty"`
}

func hashName(name string) uint32 { return uint32(xxhash.Sum64String(FoldRequester(name))) }

// NewGrant returns the grant of session, which Authenticate and SelectUser returned for token.
func (a *Authenticator) NewGrant(token string, session *Session) Grant {
	grant, names := Grant{RestoreID: a.GetRestoreID(), IsUnlimited: session.Unlimited}, session.ListNames()
	if snapshot := a.snapshot.Load(); snapshot != nil {
		grant.UnblockedCount = uint32(len(snapshot.UnblockedRequesters))
	}
	if !isJWT(token) {
		grant.TokenID = ComputeTokenID(token)
	}
	if session.PerUser {
		names = append(names, trimUser(session.Requester()))
	}
	for _, name := range names[:min(len(names), maxGrantNameCount)] {
		grant.NameHashes = append(grant.NameHashes, hashName(name))
	}
	grant.NameHashes = slices.Compact(grant.NameHashes)
	return grant
}

// CheckGrant returns ErrNoAccess if the grant of requester has ended. Any other error means that it could not decide.
func (a *Authenticator) CheckGrant(requester string, grant Grant) error {
	if err := a.CheckReady(); err != nil {
		return err
	}
	snapshot := a.snapshot.Load()
	isGrantName := func(name string) bool { return slices.Contains(grant.NameHashes, hashName(name)) }
	isGrantToken := func(record TokenRecord) bool { return record.ID() == grant.TokenID }
	isGrantIssuer := func(i *issuer) bool { return strings.HasPrefix(requester, i.Hospital+"/"+i.Name+":") }
	isIssued, isRestored := grant.TokenID != "", grant.RestoreID < snapshot.storeRestoreID
	laterBlocks := snapshot.UnblockedRequesters[min(int(grant.UnblockedCount), len(snapshot.UnblockedRequesters)):]
	switch {
	case slices.ContainsFunc(snapshot.BlockedRequesters, isGrantName), slices.ContainsFunc(laterBlocks, isGrantName):
		return fmt.Errorf("%w: the network operator has blocked %s", ErrNoAccess, requester)
	case !isIssued && !slices.ContainsFunc(*a.issuers.Load(), isGrantIssuer):
		return fmt.Errorf("%w: the issuer of %s was removed", ErrNoAccess, requester)
	case isIssued && snapshot.isRevoked(grant.TokenID):
		return fmt.Errorf("%w: token %s was revoked", ErrNoAccess, grant.TokenID)
	case isIssued && isRestored && !slices.ContainsFunc(snapshot.ListTokens(a.fileTokens), isGrantToken):
		return fmt.Errorf("%w: token %s was deleted after a restore of the store", ErrNoAccess, grant.TokenID)
	}
	return nil
}
