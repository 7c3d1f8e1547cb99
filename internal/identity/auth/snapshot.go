package auth

import (
	"log/slog"
	"slices"
	"time"
)

// registryIndex is an immutable, indexed copy of the registry and of the coordinator's token file.
type registryIndex struct {
	*Registry
	tokens map[string]Session // by hash
	// The keys of these maps come from FoldRequester.
	isBlocked map[string]bool
	// clinicianExpiries and auditorExpiries hold the expiry of the role's last token to expire.
	clinicianExpiries, auditorExpiries map[string]time.Time
}

// registrySnapshot is the registry as of one read of the store.
type registrySnapshot struct {
	*registryIndex
	// root, at rootVersion, and shards are the registers from which registryIndex was built.
	root           *Registry
	rootVersion    uint64
	shards         *shardSet
	storeRestoreID uint64
	// readAt is the start of the read, so the snapshot holds every earlier write. It is zero before the first read.
	readAt time.Time
}

func newRegistryIndex(registry *Registry, fileTokens []TokenRecord) *registryIndex {
	index := &registryIndex{registry, map[string]Session{}, map[string]bool{}, map[string]time.Time{}, map[string]time.Time{}}
	for _, record := range registry.ListTokens(fileTokens) {
		index.tokens[record.SHA256] = record.Session
		expiries := index.clinicianExpiries
		if record.Role == RoleAuditor {
			expiries = index.auditorExpiries
		}
		if requester := FoldRequester(record.Requester()); record.ExpiresAt.After(expiries[requester]) {
			expiries[requester] = record.ExpiresAt
		}
	}
	for _, requester := range registry.BlockedRequesters {
		index.isBlocked[FoldRequester(requester)] = true
	}
	return index
}

// logChanges records how next differs from r. Every coordinator does so, which
// leaves a trace also of a change that was made with stolen operator credentials.
func (r *registryIndex) logChanges(logger *slog.Logger, next *registryIndex) {
	for _, record := range next.ListTokens(nil) {
		if _, isKnown := r.tokens[record.SHA256]; !isKnown {
			logger.Info("token issued", "token_id", record.ID(), "requester", record.Requester(), "token_role", record.Role,
				"unlimited", record.Unlimited, "expires_at", record.ExpiresAt)
		}
	}
	logAdded := func(message, key string, earlier, later []string) {
		for _, member := range later {
			if _, isKnown := slices.BinarySearch(earlier, member); !isKnown {
				logger.Info(message, key, member)
			}
		}
	}
	logAdded("token revoked", "token_id", r.RevokedIDs, next.RevokedIDs)
	logAdded("requester blocked", "requester", r.BlockedRequesters, next.BlockedRequesters)
	logAdded("requester unblocked", "requester", next.BlockedRequesters, r.BlockedRequesters)
}
