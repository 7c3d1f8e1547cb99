package authority

import (
	"bytes"
	"path/filepath"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/identity/pki"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestStoreNodeOnNewHostReceivesTheSameBackupKey(t *testing.T) {
	f := newFixture(t)
	enrolAndReadKey := func(token []byte) []byte {
		client, _ := f.connect(token)
		return require.Value(pki.ReadSharedKey(filepath.Join(client.credentials.Directory(), pki.BackupKeyFileName)))
	}
	key := enrolAndReadKey(require.Value(f.Invite("store-0", time.Hour)))
	if key == nil || !bytes.Equal(key, enrolAndReadKey(require.Value(f.Invite("store-0", time.Hour)))) {
		t.Error("two enrolments of store-0 did not deliver one key")
	}
	if enrolAndReadKey(require.Value(f.Invite("north-c0", time.Hour))) != nil || enrolAndReadKey(require.Value(f.addSite("st-mary", "north"))) != nil {
		t.Error("a coordinator or a site received the key")
	}
}
