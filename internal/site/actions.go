package site

import (
	"context"
	"fmt"
	"time"

	"tolvera.example/oncopool/internal/site/control"
)

// recordAction writes action to the audit log, and waits up to diskTimeout for its sync.
func (s *site) recordAction(actor, action string) error {
	s.auditLog.RecordAction(time.Now(), actor, action)
	err := s.flushAuditLog()
	if err != nil {
		s.logger.Error("the audit log has not synced an officer's action", "action", action, "actor", actor, "error", err)
	}
	return err
}

func (s *site) flushAuditLog() error {
	return s.startTask("sync the audit log", diskTimeout, s.auditLog.Flush)()
}

// recordChange is recordAction for a change of the settings. After an error it also returns what the store must hold in place of the row.
func (s *site) recordChange(actor, action string) (*control.UnloggedAction, error) {
	now := time.Now()
	if err := s.recordAction(actor, action); err != nil {
		return &control.UnloggedAction{UnixMillis: now.UnixMilli(), Actor: actor, Action: action, ProcessID: s.processID}, err
	}
	return nil, nil
}

// recordUnloggedActions moves the settings' unlogged actions to the audit log, once that works. The caller holds reconcileMutex.
func (s *site) recordUnloggedActions(ctx context.Context) error {
	if len(s.settings.UnloggedActions) == 0 {
		return nil
	} else if err := s.auditLog.GetError(); err != nil {
		return err
	}
	for _, action := range s.settings.UnloggedActions {
		if action.ProcessID != s.processID {
			requestedAt := time.UnixMilli(action.UnixMillis).UTC().Format(time.RFC3339)
			s.auditLog.RecordAction(time.Now(), action.Actor, fmt.Sprintf("%s (requested at %s, while the log could not be written)", action.Action, requestedAt))
		}
	}
	if err := s.flushAuditLog(); err != nil {
		return err
	}
	changed := s.settings
	changed.UnloggedActions = nil
	return s.saveSettings(ctx, changed)
}
