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
	// maxIssuedTokenCount bounds the register, which every coordinator mirrors.
	maxIssuedTokenCount = 2000
	// MaxTokenLifetime bounds how long a forgotten token stays usable.
	MaxTokenLifetime = 366 * 24 * time.Hour
)

// Registry is the network-wide token state. It is one register of the store.
type Registry struct {
	Version int `json:"version"`
	// Tokens can hold records that fail CheckUsable. Such a record disables only its own token.
	Tokens []TokenRecord `json:"tokens"`
	// RevokedIDs also covers the tokens of coordinators' token files.
	RevokedIDs []string `json:"revoked_ids"`
	// BlockedRequesters lose access with every token, including their provider's JWTs.
	BlockedRequesters []string `json:"blocked_requesters"`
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
		if (record.Unlimited || record.PerUser) && record.Role == RoleClinician {
			requesters = insertSorted(requesters, FoldRequester(record.Requester()))
		}
	}
	return requesters
}

// ReadRegistry returns the current registry.
func ReadRegistry(ctx context.Context, store kv.Client) (*Registry, error) {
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
// It also removes the records of expired tokens.
func IssueToken(ctx context.Context, store kv.Client, principal Principal, now time.Time, lifetime time.Duration) (string, TokenRecord, error) {
	if err := principal.Validate(); err != nil {
		return "", TokenRecord{}, err
	}
	if lifetime < time.Second || lifetime > MaxTokenLifetime {
		return "", TokenRecord{}, fmt.Errorf("lifetime %v must be between 1s and %.0fh, which is a year", lifetime, MaxTokenLifetime.Hours())
	}
	directory, err := store.SyncDirectory(ctx)
	if err != nil {
		return "", TokenRecord{}, err
	}
	token, record := GenerateToken(principal, now.Add(lifetime))
	return token, record, updateRegistry(ctx, store, func(registry *Registry) error {
		if registry.RestoreID < getRestoreID(directory) {
			return ErrSuspended
		}
		registry.Tokens = slices.DeleteFunc(registry.Tokens, func(other TokenRecord) bool { return !now.Before(other.ExpiresAt) })
		if len(registry.Tokens) >= maxIssuedTokenCount {
			return fmt.Errorf("%d tokens are valid, which is the limit; use OpenID Connect for people", maxIssuedTokenCount)
		}
		if err := CheckSingleRole(principal, registry.ListTokens(nil), now); err != nil {
			return err
		}
		registry.Tokens = append(registry.Tokens, record)
		return nil
	})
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
	registry, err := ReadRegistry(ctx, store)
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
	err = updateRegistry(ctx, store, func(registry *Registry) error {
		if registry.RestoreID >= getRestoreID(directory) {
			return errNotSuspended
		}
		deleted, registry.Tokens, registry.RestoreID = registry.Tokens, nil, getRestoreID(directory)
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
	err = updateRegistry(ctx, store, func(registry *Registry) error {
		hasID := func(record TokenRecord) bool { return record.ID() == id }
		wasIssued = slices.ContainsFunc(registry.Tokens, hasID)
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
	current, err := ReadRegistry(ctx, store)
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
