package node

import (
	"fmt"
	"os"
	"syscall"
)

const rootUserID = 0

// CheckOwner refuses root the use of another user's directory: the files that a
// command writes would be unreadable for the node. The command itself reports a
// directory that is absent or inaccessible.
func CheckOwner(directory string) error {
	if info, err := os.Stat(directory); err == nil {
		return compareUserIDs(directory, int(info.Sys().(*syscall.Stat_t).Uid), os.Geteuid())
	}
	return nil
}

func compareUserIDs(directory string, ownerID, processUserID int) error {
	if processUserID == rootUserID && ownerID != rootUserID {
		return fmt.Errorf("%s belongs to user id %d, who could not read the files that root writes; run the command with sudo -u '#%[2]d'",
			directory, ownerID)
	}
	return nil
}
