package auth

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"tolvera.example/oncopool/internal/store/kv"
)

const (
	registryKey = kv.DirectoryPrefix + "tokens"
	// maxRegisterTokenCount keeps a register, which every coordinator mirrors, under half of the store's limit.
	maxRegisterTokenCount = 2000
	// MaxTokenLifetime bounds how long a forgotten token stays usable.
	MaxTokenLifetime = 366 * 24 * time.Hour
)

// Registry is the network-wide token state. The store holds it in a root register, and the later tokens in shards.
type Registry struct {
	Version int `json:"version"`
	// Tokens can hold records that fail CheckUsable. Such a record disables only its own token.
	Tokens []TokenRecord `json:"tokens"`
	// RevokedIDs also covers the tokens of coordinators' token files.
	RevokedIDs []string `json:"revoked_ids"`
	// BlockedRequesters lose access with every token, including their provider's JWTs.
	BlockedRequesters []string `json:"blocked_requesters"`
	// UnblockedRequesters only grows. It lists each block that has ended, so that the grants from before it stay ended.
	UnblockedRequesters []string `json:"unblocked_requesters,omitempty"`
	// UnlimitedRequesters holds, folded, each requester that has had an unlimited or per-user clinician token. They have no single profile history.
	UnlimitedRequesters []string `json:"unlimited_requesters,omitempty"`
	// RestoreID is the version of kv.RestoreKey at the last ResumeAccess.
	RestoreID uint64 `json:"restore_id,omitempty"`
}

func parseRegistry(data []byte) (*Registry, error) {
	registry := &Registry{Version: formatVersion}
	if len(data) == 0 {
		return registry, nil
	}
	if err := json.Unmarshal(data, registry); err != nil {
		return nil, fmt.Errorf("token registry: %w", err)
	}
	if registry.Version != formatVersion {
		return nil, fmt.Errorf("token registry: version is %d; this program reads version %d", registry.Version, formatVersion)
	}
	return registry, nil
}

func (r *Registry) isRevoked(id string) bool {
	_, isFound := slices.BinarySearch(r.RevokedIDs, id)
	return isFound
}

// ListTokens returns the issued tokens and fileTokens, without the revoked and the unusable ones.
func (r *Registry) ListTokens(fileTokens []TokenRecord) []TokenRecord {
	return slices.DeleteFunc(slices.Concat(r.Tokens, fileTokens), func(record TokenRecord) bool {
		return r.isRevoked(record.ID()) || record.CheckUsable() != nil
	})
}

// listUnlimitedRequesters returns UnlimitedRequesters with the holders of the registry's tokens and of fileTokens.
func (r *Registry) listUnlimitedRequesters(fileTokens []TokenRecord) []string {
	requesters := slices.Clone(r.UnlimitedRequesters)
	for _, record := range slices.Concat(r.Tokens, fileTokens) {
		if record.isServiceToken() {
			requesters = insertSorted(requesters, FoldRequester(record.Requester()))
		}
	}
	return requesters
}

func (p Principal) isServiceToken() bool {
	return (p.Unlimited || p.PerUser) && p.Role == RoleClinician
}

// ReadRegistry returns the current registry, with the tokens of the shards.
func ReadRegistry(ctx context.Context, store kv.Client) (*Registry, error) {
	root, err := readRoot(ctx, store)
	if err != nil {
		return nil, err
	}
	shards, err := readShards(ctx, store)
	if err != nil {
		return nil, err
	}
	return shards.addTokens(root), nil
}

func readShards(ctx context.Context, store kv.Client) (*shardSet, error) {
	directory, err := store.SyncDirectory(ctx)
	if err != nil {
		return nil, err
	}
	return new(shardSet).applyDirectory(directory)
}

func readRoot(ctx context.Context, store kv.Client) (*Registry, error) {
	register, err := store.ReadRegister(ctx, registryKey)
	if err != nil {
		return nil, err
	}
	return parseRegistry(register.Data)
}

func updateRegistry(ctx context.Context, store kv.Client, update func(*Registry) error) error {
	_, err := kv.UpdateRegister(ctx, store, registryKey, func(data []byte) ([]byte, error) {
		registry, err := parseRegistry(data)
		if err == nil {
			registry.UnlimitedRequesters = registry.listUnlimitedRequesters(nil) // before the update can remove a token
			err = update(registry)
		}
		if err != nil {
			return nil, err
		}
		return json.Marshal(registry)
	})
	return err
}

// IssueToken creates a token that every coordinator accepts until now + lifetime.
// It also removes the records of expired tokens from the register that it writes.
func IssueToken(ctx context.Context, store kv.Client, principal Principal, now time.Time, lifetime time.Duration) (string, TokenRecord, error) {
	if err := principal.Validate(); err != nil {
		return "", TokenRecord{}, err
	}
	if lifetime < time.Second || lifetime > MaxTokenLifetime {
		return "", TokenRecord{}, fmt.Errorf("lifetime %v must be between 1s and %.0fh, which is a year", lifetime, MaxTokenLifetime.Hours())
	}
	token, record := GenerateToken(principal, now.Add(lifetime))
	return token, record, storeToken(ctx, store, record, now)
}

// storeToken adds record to the shard of its requester.
func storeToken(ctx context.Context, store kv.Client, record TokenRecord, now time.Time) error {
	directory, err := store.SyncDirectory(ctx)
	if err != nil {
		return err
	}
	root, err := readRoot(ctx, store)
	switch {
	case err != nil:
		return err
	case root.RestoreID < getRestoreID(directory):
		return ErrSuspended
	}
	return addToShard(ctx, store, root, record, now)
}

var errRegisterFull = fmt.Errorf("%d tokens are valid in the requester's register, which is the limit", maxRegisterTokenCount)

// addToken also removes the expired tokens.
func (r *Registry) addToken(record TokenRecord, now time.Time) error {
	r.Tokens = slices.DeleteFunc(r.Tokens, func(other TokenRecord) bool { return !now.Before(other.ExpiresAt) })
	if len(r.Tokens) >= maxRegisterTokenCount {
		return errRegisterFull
	}
	if err := CheckSingleRole(record.Principal, r.ListTokens(nil), now); err != nil {
		return err
	}
	r.Tokens = append(r.Tokens, record)
	return nil
}

func getRestoreID(directory *kv.Directory) uint64 { return directory.Registers[kv.RestoreKey].Version }

var errNotSuspended = errors.New("access is not suspended, and no token was deleted")

// CheckResumable repairs the directory, and returns the error with which ResumeAccess would refuse an intact store.
func CheckResumable(ctx context.Context, store kv.Client) error {
	if err := kv.RepairDirectory(ctx, store); err != nil {
		return err
	}
	directory, err := store.SyncDirectory(ctx)
	if err != nil {
		return err
	}
	registry, err := readRoot(ctx, store)
	if err == nil && registry.RestoreID >= getRestoreID(directory) {
		return errNotSuspended
	}
	return err
}

// ResumeAccess ends the suspension that follows a restore of the store. It deletes every
// issued token, since any of them may have been revoked after the backup, and returns them.
func ResumeAccess(ctx context.Context, store kv.Client) (deleted []TokenRecord, err error) {
	if err := CheckResumable(ctx, store); err != nil {
		return nil, err
	}
	directory, err := store.SyncDirectory(ctx)
	if err != nil {
		return nil, err
	}
	shards, err := new(shardSet).applyDirectory(directory)
	if err != nil {
		return nil, err
	}
	err = updateRegistry(ctx, store, func(registry *Registry) error {
		if registry.RestoreID >= getRestoreID(directory) {
			return errNotSuspended
		}
		deleted = shards.addTokens(registry).Tokens
		registry.Tokens, registry.RestoreID = nil, getRestoreID(directory)
		return nil
	})
	return deleted, err
}

// CheckTokenID returns an error if no token can have id.
func CheckTokenID(id string) error {
	if len(id) != tokenIDLength || strings.Trim(id, "0123456789abcdef") != "" {
		return fmt.Errorf("a token id is %d lower-case hex digits", tokenIDLength)
	}
	return nil
}

// RevokeToken ends the validity of the token with id. wasIssued is false if the
// registry held no such token; the revocation then applies to token files.
func RevokeToken(ctx context.Context, store kv.Client, id string) (wasIssued bool, err error) {
	if err := CheckTokenID(id); err != nil {
		return false, err
	}
	shards, err := readShards(ctx, store)
	if err != nil {
		return false, err
	}
	err = updateRegistry(ctx, store, func(registry *Registry) error {
		hasID := func(record TokenRecord) bool { return record.ID() == id }
		wasIssued = slices.ContainsFunc(shards.addTokens(registry).Tokens, hasID)
		registry.Tokens = slices.DeleteFunc(registry.Tokens, hasID)
		registry.RevokedIDs = insertSorted(registry.RevokedIDs, id)
		return nil
	})
	return wasIssued, err
}

// CheckRequesterForm returns an error unless requester has the form of Principal.Requester.
func CheckRequesterForm(requester string) error {
	if hospital, subject, _ := strings.Cut(requester, "/"); hospital == "" || subject == "" {
		return fmt.Errorf("requester %q must have the form HOSPITAL/SUBJECT", requester)
	}
	return nil
}

// RestoreBlock repeats a completed block. Unlike SetBlocked it accepts unprintable characters, because earlier releases enforced such blocks.
func RestoreBlock(ctx context.Context, store kv.Client, requester string) error {
	return updateRegistry(ctx, store, func(registry *Registry) error {
		registry.BlockedRequesters = insertSorted(registry.BlockedRequesters, requester)
		return nil
	})
}

// AddUnlimitedRequesters adds requesters to Registry.UnlimitedRequesters. It writes only if one is missing.
func AddUnlimitedRequesters(ctx context.Context, store kv.Client, requesters []string) error {
	current, err := readRoot(ctx, store)
	isMissing := func(requester string) bool {
		return !slices.Contains(current.UnlimitedRequesters, FoldRequester(requester))
	}
	if err != nil || !slices.ContainsFunc(requesters, isMissing) {
		return err
	}
	return updateRegistry(ctx, store, func(registry *Registry) error {
		for _, requester := range requesters {
			registry.UnlimitedRequesters = insertSorted(registry.UnlimitedRequesters, FoldRequester(requester))
		}
		return nil
	})
}

// SetBlocked blocks or unblocks requester, which has the form of Principal.Requester, in any letter case.
func SetBlocked(ctx context.Context, store kv.Client, requester string, isBlocked bool) error {
	if err := CheckRequesterForm(requester); err != nil {
		return err
	}
	if isBlocked && !isPrintable(requester) {
		return fmt.Errorf("requester %q must be printable UTF-8; nobody was blocked", requester)
	}
	return updateRegistry(ctx, store, func(registry *Registry) error {
		isRequester := func(other string) bool { return IsSameRequester(other, requester) }
		switch {
		case isBlocked:
			registry.BlockedRequesters = insertSorted(registry.BlockedRequesters, requester)
		case slices.ContainsFunc(registry.BlockedRequesters, isRequester):
			registry.BlockedRequesters = slices.DeleteFunc(registry.BlockedRequesters, isRequester)
			registry.UnblockedRequesters = append(registry.UnblockedRequesters, requester)
		default:
			return errors.New(requester + " is not blocked")
		}
		return nil
	})
}

// insertSorted adds member to a sorted set.
func insertSorted(set []string, member string) []string {
	if index, isFound := slices.BinarySearch(set, member); !isFound {
		return slices.Insert(set, index, member)
	}
	return set
}
