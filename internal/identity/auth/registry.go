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
)

// Registry is the network-wide token state. It is one register of the store.
type Registry struct {
	Version int           `json:"version"`
	Tokens  []TokenRecord `json:"tokens"`
	// RevokedIDs also covers the tokens of coordinators' token files.
	RevokedIDs []string `json:"revoked_ids"`
	// BlockedRequesters lose access with every token, including their provider's JWTs.
	BlockedRequesters []string `json:"blocked_requesters"`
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
	for _, record := range registry.Tokens {
		if err := record.validate(); err != nil {
			return nil, fmt.Errorf("token registry: %w", err)
		}
	}
	return registry, nil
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
	if lifetime < time.Second {
		return "", TokenRecord{}, fmt.Errorf("lifetime %v must be at least 1s", lifetime)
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
		registry.Tokens = append(registry.Tokens, record)
		return nil
	})
}

func getRestoreID(directory *kv.Directory) uint64 { return directory.Registers[kv.RestoreKey].Version }

// ResumeAccess ends the suspension that follows a restore of the store. It deletes every
// issued token, since any of them may have been revoked after the backup, and returns them.
func ResumeAccess(ctx context.Context, store kv.Client) (deleted []TokenRecord, err error) {
	if err := kv.RepairDirectory(ctx, store); err != nil {
		return nil, err
	}
	directory, err := store.SyncDirectory(ctx)
	if err != nil {
		return nil, err
	}
	err = updateRegistry(ctx, store, func(registry *Registry) error {
		if registry.RestoreID >= getRestoreID(directory) {
			return errors.New("access is not suspended, and no token was deleted")
		}
		deleted, registry.Tokens, registry.RestoreID = registry.Tokens, nil, getRestoreID(directory)
		return nil
	})
	return deleted, err
}

// RevokeToken ends the validity of the token with id. wasIssued is false if the
// registry held no such token; the revocation then applies to token files.
func RevokeToken(ctx context.Context, store kv.Client, id string) (wasIssued bool, err error) {
	if len(id) != tokenIDLength || strings.Trim(id, "0123456789abcdef") != "" {
		return false, fmt.Errorf("a token id is %d lower-case hex digits", tokenIDLength)
	}
	err = updateRegistry(ctx, store, func(registry *Registry) error {
		hasID := func(record TokenRecord) bool { return record.ID() == id }
		wasIssued = slices.ContainsFunc(registry.Tokens, hasID)
		registry.Tokens = slices.DeleteFunc(registry.Tokens, hasID)
		registry.RevokedIDs = setMembership(registry.RevokedIDs, id, true)
		return nil
	})
	return wasIssued, err
}

// SetBlocked blocks or unblocks requester, which has the form of Principal.Requester.
func SetBlocked(ctx context.Context, store kv.Client, requester string, isBlocked bool) error {
	if hospital, subject, _ := strings.Cut(requester, "/"); hospital == "" || subject == "" {
		return fmt.Errorf("requester %q must have the form HOSPITAL/SUBJECT", requester)
	}
	return updateRegistry(ctx, store, func(registry *Registry) error {
		if !isBlocked && !slices.Contains(registry.BlockedRequesters, requester) {
			return errors.New(requester + " is not blocked")
		}
		registry.BlockedRequesters = setMembership(registry.BlockedRequesters, requester, isBlocked)
		return nil
	})
}

// setMembership adds member to, or removes it from, a sorted set.
func setMembership(set []string, member string, isMember bool) []string {
	index, isFound := slices.BinarySearch(set, member)
	switch {
	case isMember && !isFound:
		return slices.Insert(set, index, member)
	case !isMember && isFound:
		return slices.Delete(set, index, index+1)
	}
	return set
}
