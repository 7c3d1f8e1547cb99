package store

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/sstable"

	"tolvera.example/oncopool/internal/identity/auth"
	"tolvera.example/oncopool/internal/platform/encryption"
	"tolvera.example/oncopool/internal/testbed/require"
)

var testBackupSecret = []byte("secret")

// startClusterWithBackup saves "before", backs node 0 up, and saves "after".
func startClusterWithBackup(t *testing.T) (c *testCluster, backupDirectory string) {
	c = startClusterOnRealDisks(t, 3)
	client, node := c.newClient(), c.nodes[0]
	c.put(client, "before")
	require.WaitUntil(c.test, testTimeout, "the node holds the value", func() bool { return node.database.Get([]byte("hvbefore")) != nil })
	require.NoError(c.test, node.database.pebble.Flush())
	backupDirectory = filepath.Join(t.TempDir(), "backup")
	require.NoError(c.test, Backup(t.Context(), node.options, node.endpoint, backupDirectory, testBackupSecret))
	c.put(client, "after")
	return c, backupDirectory
}

func TestRestoredNodeCatchesUp(t *testing.T) {
	c, backupDirectory := startClusterWithBackup(t)
	node := c.nodes[0]
	c.wipe(node)
	require.NoError(c.test, Restore(t.Context(), node.options, backupDirectory, testBackupSecret))
	c.start(node)
	c.awaitReady(node)
	if node.database.Get([]byte("hvafter")) == nil {
		t.Error("the node is ready without the value that was saved after its backup")
	}
}

func TestOneBackupRestoresLostStore(t *testing.T) {
	c, backupDirectory := startClusterWithBackup(t)
	c.wipe(c.nodes...)
	require.NoError(c.test, Restore(t.Context(), c.nodes[0].options, backupDirectory, testBackupSecret))
	require.NoError(c.test, Initialize(c.nodes[1].options))
	c.start(c.nodes...)
	c.awaitReady(c.nodes...)
	c.stop(c.nodes[0])
	c.expectSaved("before")
}

func TestRestoreRefusesUnsafeInput(t *testing.T) {
	c, backupDirectory := startClusterWithBackup(t)
	expectRefusal := func(node *testNode, directory, expectedError string) {
		t.Helper()
		if err := Restore(t.Context(), node.options, directory, testBackupSecret); !strings.Contains(fmt.Sprint(err), expectedError) {
			t.Errorf("Restore returned %v, expected %q", err, expectedError)
		}
	}
	c.stop(c.nodes...)
	expectRefusal(c.nodes[0], backupDirectory, "already exists")
	c.wipe(c.nodes...)
	expectRefusal(c.nodes[1], backupDirectory, `belongs to node "store-0"`)
	expectRefusal(c.nodes[0], t.TempDir(), "holds no store database")

	tables, err := filepath.Glob(filepath.Join(backupDirectory, "*.sst"+encryptedSuffix))
	require.NoError(c.test, err)
	for _, table := range tables {
		content, err := os.ReadFile(table)
		require.NoError(c.test, err)
		content[10] ^= 0xff
		require.NoError(c.test, os.WriteFile(table, content, 0o600))
	}
	expectRefusal(c.nodes[0], backupDirectory, "checksum")
	if entries, _ := os.ReadDir(c.nodes[0].options.DataDirectory); len(entries) != 0 {
		t.Errorf("the refused restores left %v", entries)
	}
}

// Pebble takes a short last log or manifest for the trace of a crash, and opens without the missing records.
func TestRestoreRefusesIncompleteBackup(t *testing.T) {
	c, backupDirectory := startClusterWithBackup(t)
	c.wipe(c.nodes...)
	entries, err := os.ReadDir(backupDirectory)
	require.NoError(c.test, err)
	for _, entry := range entries {
		path := filepath.Join(backupDirectory, entry.Name())
		content, err := os.ReadFile(path)
		require.NoError(c.test, err)
		if len(content) == 0 {
			continue
		}
		require.NoError(c.test, os.WriteFile(path, content[:len(content)-1], 0o600))
		if err := Restore(t.Context(), c.nodes[0].options, backupDirectory, testBackupSecret); err == nil {
			t.Errorf("Restore accepted a truncated %s", entry.Name())
			c.wipe(c.nodes[0])
		}
		require.NoError(c.test, os.WriteFile(path, content, 0o600))
	}
	require.NoError(c.test, Restore(t.Context(), c.nodes[0].options, backupDirectory, testBackupSecret))
}

func TestRestoreDoesNotUndoTokenRevocation(t *testing.T) {
	c := startClusterOnRealDisks(t, 3)
	node, principal := c.nodes[0], auth.Principal{Subject: "subject", Hospital: "north", Role: auth.RoleClinician}
	expectResult := func(token string, expectedError error) {
		t.Helper()
		authenticator, err := auth.NewAuthenticator(t.Context(), c.newClient(), "c0", "", nil, slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		require.WaitUntil(t, time.Minute, fmt.Sprint("Authenticate returns ", expectedError), func() bool {
			_, err := authenticator.Authenticate(t.Context(), token)
			return errors.Is(err, expectedError)
		})
	}
	issueToken := func() (token, id string) {
		token, record, err := auth.IssueToken(t.Context(), c.newClient(), principal, time.Now(), time.Hour)
		require.NoError(t, err)
		return token, record.ID()
	}
	startStore := func() {
		c.start(c.nodes...)
		c.awaitReady(c.nodes...)
	}
	revokedToken, revokedID := issueToken()
	validToken, _ := issueToken()
	c.stop(c.nodes...)
	startStore() // a cold start copies every write to every node
	backupDirectory := filepath.Join(t.TempDir(), "backup")
	require.NoError(t, Backup(t.Context(), node.options, node.endpoint, backupDirectory, testBackupSecret))
	_, err := auth.RevokeToken(t.Context(), c.newClient(), revokedID)
	require.NoError(t, err)

	// With a majority of intact disks nothing is lost, and tokens stay valid.
	c.stop(c.nodes[1:]...)
	c.wipe(node)
	require.NoError(t, Restore(t.Context(), node.options, backupDirectory, testBackupSecret))
	startStore()
	expectResult(validToken, nil)
	expectResult(revokedToken, auth.ErrInvalidToken)

	for range 2 {
		c.wipe(c.nodes...)
		require.NoError(t, Restore(t.Context(), node.options, backupDirectory, testBackupSecret))
		require.NoError(t, Initialize(c.nodes[1].options))
		require.NoError(t, Initialize(c.nodes[2].options))
		startStore()
		expectResult(revokedToken, auth.ErrSuspended)
		_, err = auth.ResumeAccess(t.Context(), c.newClient())
		require.NoError(t, err)
		expectResult(revokedToken, auth.ErrInvalidToken)
		newToken, _ := issueToken()
		c.stop(c.nodes...)
		startStore()
		expectResult(newToken, nil)
	}
}

func TestSnapshotsOfMajoritySuspendAccess(t *testing.T) {
	c := startCluster(t, 5)
	principal := auth.Principal{Subject: "subject", Hospital: "north", Role: auth.RoleClinician}
	token, _, err := auth.IssueToken(t.Context(), c.newClient(), principal, time.Now(), time.Hour)
	require.NoError(t, err)
	c.awaitCopies(c.nodes...)
	majority, others := c.nodes[:3], c.nodes[3:]
	rollBacks := []func(){c.snapshotDisk(majority[0]), c.snapshotDisk(majority[1]), c.snapshotDisk(majority[2])}
	c.put(c.newClient(), "kept")
	// The cold start copies the value to every disk, and the second start of a node reads the others' high-water marks.
	for _, restarted := range [][]*testNode{c.nodes, others[:1]} {
		c.stop(restarted...)
		c.start(restarted...)
		c.awaitReady(restarted...)
	}
	c.stop(others...)
	c.put(c.newClient(), "lost")
	for _, rollBack := range rollBacks {
		rollBack()
	}
	c.start(c.nodes...)
	c.expectSaved("kept")
	authenticator, err := auth.NewAuthenticator(t.Context(), c.newClient(), "c0", "", nil, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	require.WaitUntil(t, testTimeout, "access is suspended", func() bool {
		_, err := authenticator.Authenticate(t.Context(), token)
		if err == nil {
			t.Fatal("the token was accepted after the rollback")
		}
		return errors.Is(err, auth.ErrSuspended)
	})
}

func TestBackupRefusesCorruptFile(t *testing.T) {
	for name, corrupt := range map[string]func(node *testNode){
		"filter block": func(node *testNode) {
			flipBit(findLastFile(node, "*.sst"), func(content []byte) int {
				reader := require.Value(sstable.NewMemReader(content, node.database.readerOptions))
				defer reader.Close()
				return int(require.Value(reader.Layout()).Filter[0].Offset)
			})
		},
		"data block": func(node *testNode) { flipBit(findLastFile(node, "*.sst"), func([]byte) int { return 10 }) },
		"MANIFEST": func(node *testNode) {
			flipBit(findLastFile(node, "MANIFEST-*"), func(content []byte) int { return len(content) - 20 })
		},
		"write-ahead log": func(node *testNode) {
			flipBit(findLastFile(node, "*.log"), func(content []byte) int { return bytes.LastIndex(content, []byte("unflushed")) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startClusterOnRealDisks(t, 3)
			client, node := c.newClient(), c.nodes[0]
			require.NoError(t, node.database.pebble.Compact(t.Context(), []byte("a"), []byte("z"), false))
			c.put(client, "flushed")
			c.awaitCopies(node)
			node.database.sync()
			require.NoError(t, node.database.pebble.Flush())
			c.put(client, "unflushed")
			c.awaitCopies(node)
			node.database.sync()
			// The node cannot repair itself without this peer.
			c.stop(c.nodes[2])
			corrupt(node)
			directory := filepath.Join(t.TempDir(), "backup")
			err := Backup(t.Context(), node.options, node.endpoint, directory, testBackupSecret)
			if paths := require.Value(filepath.Glob(directory + "*")); err == nil || len(paths) > 0 {
				t.Errorf("Backup returned %v, and left %v", err, paths)
			}
		})
	}
}

func TestBackupIsEncrypted(t *testing.T) {
	c, _ := startClusterWithBackup(t)
	node := c.nodes[0]
	c.put(c.newClient(), "confidential")
	c.awaitCopies(node)
	directory := c.createBackup(node)
	for _, path := range require.Value(filepath.Glob(filepath.Join(directory, "*"))) {
		if content := require.Value(os.ReadFile(path)); bytes.Contains(content, []byte("confidential")) || bytes.Contains(content, []byte("before")) {
			t.Errorf("%s shows a key", path)
		}
	}
	c.wipe(node)
	otherSecret := []byte("other")
	if err := Restore(t.Context(), node.options, directory, otherSecret); !errors.Is(err, encryption.ErrWrongKey) {
		t.Errorf("Restore with another secret returned %v", err)
	}
	require.NoError(t, Restore(t.Context(), node.options, directory, otherSecret, testBackupSecret))
}
