package store

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/identity/auth"
	"tolvera.example/oncopool/internal/testbed/require"
)

// startClusterWithBackup saves "before", backs node 0 up, and saves "after".
func startClusterWithBackup(t *testing.T) (c *testCluster, backupDirectory string) {
	c = newCluster(t, 3)
	c.useRealDisks()
	c.create()
	client, node := c.newClient(), c.nodes[0]
	c.put(client, "before")
	require.WaitUntil(c.test, testTimeout, "the node holds the value", func() bool { return node.database.Get([]byte("hvbefore")) != nil })
	require.NoError(c.test, node.database.pebble.Flush())
	backupDirectory = filepath.Join(t.TempDir(), "backup")
	require.NoError(c.test, Backup(t.Context(), node.options, node.endpoint, backupDirectory))
	c.put(client, "after")
	return c, backupDirectory
}

func TestRestoredNodeCatchesUp(t *testing.T) {
	c, backupDirectory := startClusterWithBackup(t)
	node := c.nodes[0]
	c.wipe(node)
	require.NoError(c.test, Restore(node.options, backupDirectory))
	c.start(node)
	c.awaitReady(node)
	if node.database.Get([]byte("hvafter")) == nil {
		t.Error("the node is ready without the value that was saved after its backup")
	}
}

func TestOneBackupRestoresLostStore(t *testing.T) {
	c, backupDirectory := startClusterWithBackup(t)
	c.wipe(c.nodes...)
	require.NoError(c.test, Restore(c.nodes[0].options, backupDirectory))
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
		if err := Restore(node.options, directory); !strings.Contains(fmt.Sprint(err), expectedError) {
			t.Errorf("Restore returned %v, expected %q", err, expectedError)
		}
	}
	c.stop(c.nodes...)
	expectRefusal(c.nodes[0], backupDirectory, "already exists")
	c.wipe(c.nodes...)
	expectRefusal(c.nodes[1], backupDirectory, `belongs to node "store-0"`)
	expectRefusal(c.nodes[0], t.TempDir(), "holds no store database")

	tables, err := filepath.Glob(filepath.Join(backupDirectory, "*.sst"))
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
		if err := Restore(c.nodes[0].options, backupDirectory); err == nil {
			t.Errorf("Restore accepted a truncated %s", entry.Name())
			c.wipe(c.nodes[0])
		}
		require.NoError(c.test, os.WriteFile(path, content, 0o600))
	}
	require.NoError(c.test, Restore(c.nodes[0].options, backupDirectory))
}

func TestRestoreDoesNotUndoTokenRevocation(t *testing.T) {
	c := newCluster(t, 3)
	c.useRealDisks()
	c.create()
	node, principal := c.nodes[0], auth.Principal{Subject: "subject", Hospital: "north", Role: auth.RoleClinician}
	expectResult := func(token string, expectedError error) {
		t.Helper()
		authenticator, err := auth.NewAuthenticator(t.Context(), c.newClient(), "", nil, slog.New(slog.DiscardHandler))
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
	require.NoError(t, Backup(t.Context(), node.options, node.endpoint, backupDirectory))
	_, err := auth.RevokeToken(t.Context(), c.newClient(), revokedID)
	require.NoError(t, err)

	// With a majority of intact disks nothing is lost, and tokens stay valid.
	c.stop(c.nodes[1:]...)
	c.wipe(node)
	require.NoError(t, Restore(node.options, backupDirectory))
	startStore()
	expectResult(validToken, nil)
	expectResult(revokedToken, auth.ErrInvalidToken)

	for range 2 {
		c.wipe(c.nodes...)
		require.NoError(t, Restore(node.options, backupDirectory))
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
	authenticator, err := auth.NewAuthenticator(t.Context(), c.newClient(), "", nil, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	require.WaitUntil(t, testTimeout, "access is suspended", func() bool {
		_, err := authenticator.Authenticate(t.Context(), token)
		if err == nil {
			t.Fatal("the token was accepted after the rollback")
		}
		return errors.Is(err, auth.ErrSuspended)
	})
}
