package site

import (
	"context"
	"errors"
	"fmt"
	"time"

	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/site/control"
	"tolvera.example/oncopool/internal/site/ledger"
	"tolvera.example/oncopool/internal/site/versions"
)

const (
	commandAttemptCount = 3
	// diskTimeout is how long a command waits for an fsync.
	diskTimeout = 3 * time.Second
	// pauseTimeout is how long a pause waits for the store.
	pauseTimeout = 5 * time.Second
	// unconfirmedActionPrefix starts the audit row that follows an action whose command ended with an error.
	unconfirmedActionPrefix = "not confirmed: "
)

var errSuperseded = errors.New("a later `oncopool site pause` or `leave` superseded this command")

func (s *site) handleCommand(ctx context.Context, command *control.Command) (control.Status, error) {
	err := s.executeCommand(ctx, command)
	status := s.getStatus()
	if command.IsReadOnly {
		status.Freshness = s.readFreshness()
		status.Warnings = append(status.Warnings, listUpgradeWarnings(s.loadedHead.Load(), s.view.Load().settings, config.GetNetworkVersion())...)
	}
	if cache := s.current.Load(); cache != nil && command.IsReadOnly {
		if warning := cache.getUnreadWarning(s.definitions.Load().Active.Definition); warning != "" {
			status.Warnings = append(status.Warnings, warning)
		}
		status.Warnings = append(status.Warnings, listWithdrawalWarnings(cache.version.Version)...)
	}
	return status, err
}

func (s *site) executeCommand(ctx context.Context, command *control.Command) error {
	if command.Preload != nil {
		return s.preloadVersion(ctx, *command.Preload)
	}
	if command.IsReadOnly {
		_ = s.flushAuditLog() // the status reports a failure
		return nil
	}
	if command.HoldAtReleaseCount != nil {
		return s.acceptHold(ctx, command)
	}
	if err := s.checkCommand(command); err != nil {
		return err
	}
	if !command.HasChanges() {
		return s.reconcileWithRetries(ctx, nil)
	}
	action := command.DescribeActionAt(s.view.Load().settings)
	executeChange := s.changeSettings
	if command.Mode == control.ModePaused || command.Mode == control.ModeLeft {
		executeChange = s.executePause
	}
	err := executeChange(ctx, command, action)
	if err != nil {
		// The attempt is already in the log. The store may have saved the change without confirming it.
		_ = s.recordAction(command.Actor, unconfirmedActionPrefix+action)
	}
	return err
}

// changeSettings carries out a command that needs the store.
func (s *site) changeSettings(ctx context.Context, command *control.Command, action string) error {
	pauseCount := s.pause.requestCount.Load()
	unlogged, err := s.recordChange(command.Actor, action)
	if errors.Is(err, context.DeadlineExceeded) {
		return fmt.Errorf("nothing was changed, because data_dir is blocked; `oncopool site pause` still works: %w", err)
	}
	err = s.reconcileWithRetries(ctx, func(current *control.Settings) error {
		if command.Mode == control.ModeEnabled {
			if s.pause.requestCount.Load() != pauseCount {
				return errSuperseded
			}
			if err := s.pause.syncMarker(); err != nil {
				return fmt.Errorf("the site stays paused, because the marker of an earlier pause may remain: %w", err)
			}
		}
		return errors.Join(command.ApplyTo(current, s.cfg), current.AddUnloggedAction(unlogged))
	})
	if isUnanswered(err) {
		return fmt.Errorf("the network's store did not confirm %q, so assume that it is not in effect and repeat the command; "+
			"`oncopool site pause` works without the store: %w", command.DescribeAction(), err)
	}
	if err == nil && command.Mode == control.ModeEnabled {
		s.streams.waitForAttachment(ctx)
	}
	return err
}

func (s *site) checkCommand(command *control.Command) error {
	if err := command.Validate(s.cfg); err != nil {
		return err
	}
	// A local pause of a fenced process would not stop the one that answers.
	if _, err := s.ledger.GetStatus(); errors.Is(err, ledger.ErrFenced) {
		return err
	}
	// Otherwise the next import would publish a catalog that nobody has reviewed.
	if command.Mode == control.ModeEnabled {
		if head, err := s.versions.ReadHead(); err == nil && head.GetName().Number == 0 {
			return fmt.Errorf("%w, and review `oncopool site catalog` before you enable it", versions.ErrNoEvidence)
		}
	}
	return nil
}

// executePause stops every packet before it touches the disk or the store. A command
// that only pauses succeeds once the store or a coordinator holds the pause.
func (s *site) executePause(ctx context.Context, command *control.Command, action string) error {
	stamp, pauseCount := s.newPauseStamp(), s.pause.requestCount.Add(1)
	s.updateServedMode()
	waitForMarker := s.startTask("sync the pause marker", pauseTimeout, s.pause.syncMarker)
	unlogged, _ := s.recordChange(command.Actor, action) // a failing disk must not prevent a pause
	if s.pause.unloggedAction.Store(unlogged); unlogged != nil {
		waitForEmptyMarker, waitForRow := waitForMarker, s.startTask("add the audit row to the pause marker", diskTimeout, s.pause.syncMarker)
		waitForMarker = func() error {
			_ = waitForRow() // The pause needs only the marker.
			return waitForEmptyMarker()
		}
	}
	err := s.startTask("save the settings", pauseTimeout, func() error {
		if command.IsOnlyPause() { // reconcile saves a local pause first, so a later enable stays later
			return s.reconcileWithRetries(ctx, nil)
		}
		return s.reconcileWithRetries(ctx, func(current *control.Settings) error { return command.ApplyTo(current, s.cfg) })
	})()
	markerErr := waitForMarker()
	isDurable := err == nil || s.pause.savedCount.Load() >= pauseCount
	var copyErr error
	if !isDurable && !errors.Is(err, ledger.ErrFenced) {
		if markerErr == nil {
			s.tasks.Go(func() { s.recordPauseStamp(stamp) })
		}
		copyErr = s.streams.savePauseAtCoordinators(ctx, stamp)
		isDurable = copyErr == nil && markerErr == nil || s.pause.savedCount.Load() >= pauseCount
	}
	if !isDurable && errors.Is(err, context.DeadlineExceeded) {
		isDurable = s.savePauseAlone(ctx) == nil
	}
	switch {
	case err == nil, isDurable && command.IsOnlyPause() && !errors.Is(err, ledger.ErrFenced):
		return nil
	case copyErr != nil && markerErr == nil && command.IsOnlyPause():
		return fmt.Errorf("the site is paused, also after a restart, but neither the store nor a coordinator has a copy, so a rollback of this host "+
			"would end the pause; repeat the command when the network is reachable: %w", copyErr)
	}
	return fmt.Errorf("this process sends no more packets, but the command is incomplete; repeat it: %w", errors.Join(err, markerErr))
}

// savePauseAlone writes only the pause to the store. It does not take reconcileMutex, whose holder can be blocked on the disk.
func (s *site) savePauseAlone(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, pauseTimeout)
	defer cancel()
	stored, version, err := s.settingsRegister.Load(ctx)
	if err != nil {
		return err
	}
	stored.Revision++
	s.pause.applyTo(&stored)
	if _, err := s.settingsRegister.CompareAndSwap(ctx, version, stored); err != nil {
		return err
	}
	return s.ledger.Verify(ctx) // a later process may have read the settings before the swap
}

func (s *site) reconcileWithRetries(ctx context.Context, change func(*control.Settings) error) (err error) {
	for range commandAttemptCount {
		if err = s.reconcile(ctx, change); err == nil {
			return nil
		}
	}
	s.requestReconcile()
	return err
}

// startTask runs task, which can block in a system call, in the background. The returned
// function waits for its result until timeout has passed; the task then continues.
func (s *site) startTask(name string, timeout time.Duration, task func() error) (waitForResult func() error) {
	result := make(chan error, 2)
	timer := time.AfterFunc(timeout, func() { result <- fmt.Errorf("%s within %v: %w", name, timeout, context.DeadlineExceeded) })
	s.tasks.Go(func() {
		defer timer.Stop()
		result <- task()
	})
	return func() error { return <-result }
}
