package node

import (
	"testing"

	"tolvera.example/oncopool/internal/testbed/require"
)

func TestOnlyRootIsRefusedAnotherUsersDirectory(t *testing.T) {
	require.ErrorContains(t, compareUserIDs("site", 1000, rootUserID), "sudo -u '#1000'")
	require.NoError(t, compareUserIDs("site", rootUserID, rootUserID))
	require.NoError(t, compareUserIDs("site", rootUserID, 1000))
}
