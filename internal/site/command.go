package site

import (
	"context"
	"fmt"
	"time"

	"tolvera.example/oncopool/internal/site/control"
	"tolvera.example/oncopool/internal/site/versions"
)

const commandAttemptCount = 3

func (s *site) executeCommand(ctx context.Context, command *control.Command) error {
	if command.IsReadOnly {
		_ = s.auditLog.Flush() // the status reports a failure
		return nil
	}
	if err := command.Validate(s.cfg); err != nil {
		return err
	}
	// Otherwise the next import would publish a catalog that nobody has reviewed.
	if command.Mode == control.ModeEnabled {
		if head, err := s.versions.ReadHead(); err == nil && head.GetName().Number == 0 {
			return fmt.Errorf("%w, and review `oncopool site catalog` before you enable it", versions.ErrNoEvidence)
		}
	}
	var change func(*control.Settings) error
	if action := command.DescribeAction(); action != "" {
		// The log records the attempt. A full disk must not prevent a pause.
		if err := s.auditLog.RecordAction(time.Now(), action); err != nil {
			s.logger.Error("the audit log did not record an officer's action", "action", action, "error", err)
		}
		change = command.ApplyTo
	}
	var err error
	for range commandAttemptCount {
		if err = s.reconcile(ctx, change); err == nil {
			if command.Mode == control.ModeEnabled {
				s.streams.waitForAttachment(ctx)
			}
			return nil
		}
	}
	s.requestReconcile()
	return err
}

func (s *site) handleCommand(ctx context.Context, command *control.Command) (control.Status, error) {
	err := s.executeCommand(ctx, command)
	return s.getStatus(), err
}
