package control

import (
	"fmt"
	"slices"
)

// maxUnloggedBytes keeps the settings within wire.MaxRegisterDataBytes.
const maxUnloggedBytes = 16 << 10

// UnloggedAction is an officer's change whose audit row could not be synced. The swap that makes the change also saves it in the store.
type UnloggedAction struct {
	UnixMillis    int64
	Actor, Action string
	// ProcessID names the process whose audit log holds the row in memory.
	ProcessID string
}

// AddUnloggedAction adds action unless it is nil or listed.
func (s *Settings) AddUnloggedAction(action *UnloggedAction) error {
	if action == nil || slices.Contains(s.UnloggedActions, *action) {
		return nil
	}
	actions, byteCount := append(slices.Clip(s.UnloggedActions), *action), 0
	for _, listed := range actions {
		byteCount += len(listed.Actor) + len(listed.Action) + len(listed.ProcessID)
	}
	if byteCount > maxUnloggedBytes {
		return fmt.Errorf("nothing was changed, because data_dir cannot take the audit row, and the unlogged rows would exceed %d bytes", maxUnloggedBytes)
	}
	s.UnloggedActions = actions
	return nil
}
