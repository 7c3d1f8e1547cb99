package auth

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"tolvera.example/oncopool/internal/store/kv"
)

// From network version 4 on, a new token goes to one of shardCount further registers, which have the format of a Registry.
// Revocations and blocks stay in the register of registryKey, which every release reads. See journal/operator-scale.md.
const shardCount = 64

var shardKeys = func() (keys [shardCount]string) {
	for index := range keys {
		keys[index] = fmt.Sprintf("%s/%02x", registryKey, index)
	}
	return keys
}()

// findShardKey gives all tokens of a requester one shard, so one swap checks that the requester has a single role.
func findShardKey(requester string) string {
	return shardKeys[sha256.Sum256([]byte(FoldRequester(requester)))[0]%shardCount]
}

// shardSet holds the parsed shards by index. One that was never written is zero. A set is immutable.
type shardSet [shardCount]struct {
	version uint64
	Registry
}

// applyDirectory returns a copy of s with the shards that are newer in directory, or s if there is none.
func (s *shardSet) applyDirectory(directory *kv.Directory) (*shardSet, error) {
	next := s
	for index, key := range &shardKeys {
		if register := directory.Registers[key]; register.Version > s[index].version {
			shard, err := parseRegistry(register.Data)
			if err != nil {
				return nil, fmt.Errorf("%s: %w", key, err)
			}
			if next == s {
				next = new(*s)
			}
			next[index].version, next[index].Registry = register.Version, *shard
		}
	}
	return next, nil
}

// addTokens returns a copy of root with the valid tokens of the shards.
func (s *shardSet) addTokens(root *Registry) *Registry {
	merged := *root
	merged.Tokens = slices.Clone(root.Tokens)
	for index := range s {
		merged.Tokens = append(merged.Tokens, s[index].listShardTokens(root)...)
	}
	return &merged
}

// listShardTokens returns the tokens of the shard r that root has not revoked. A shard
// counts only under its own RestoreID, so the one write of ResumeAccess deletes the tokens of all.
func (r *Registry) listShardTokens(root *Registry) []TokenRecord {
	if r.RestoreID != root.RestoreID {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(r.Tokens), func(record TokenRecord) bool { return root.isRevoked(record.ID()) })
}

// addToShard stores record, and removes the shard's expired and revoked tokens. No token is added to root any more.
func addToShard(ctx context.Context, store kv.Client, root *Registry, record TokenRecord, now time.Time) error {
	if err := CheckSingleRole(record.Principal, root.ListTokens(nil), now); err != nil {
		return err
	}
	_, err := kv.UpdateRegister(ctx, store, findShardKey(record.Requester()), func(data []byte) ([]byte, error) {
		shard, err := parseRegistry(data)
		if err != nil {
			return nil, err
		}
		if shard.RestoreID > root.RestoreID {
			return nil, fmt.Errorf("the store was restored during the command (restore %d after %d); repeat it", shard.RestoreID, root.RestoreID)
		}
		shard.Tokens, shard.RestoreID = shard.listShardTokens(root), root.RestoreID
		if err := shard.addToken(record, now); err != nil {
			return nil, err
		}
		// The requester must stay known as a service after the token's record is gone.
		if record.isServiceToken() {
			if err := AddUnlimitedRequesters(ctx, store, []string{record.Requester()}); err != nil {
				return nil, err
			}
		}
		return json.Marshal(shard)
	})
	return err
}
