package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/identity/auth"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/site/audit"
	"tolvera.example/oncopool/internal/site/control"
)

const maxSimilarRequesterCount = 3

var errAllFound = errors.New("every requester has a row")

// SendCheckedCommand is control.SendCommand. If command denies or allows requesters, the status has an Effect,
// and a warning for each name that matches nobody, because the site accepts a misspelled name.
func SendCheckedCommand(ctx context.Context, cfg *config.Site, command control.Command) (control.Status, error) {
	if len(command.Allowed) > 0 {
		return allowRequesters(ctx, cfg, command)
	}
	status, err := control.SendCommand(ctx, cfg, command)
	if err != nil || len(command.Denied) == 0 {
		return status, err
	}
	effect := &control.Effect{RequestedCount: len(command.Denied)}
	status.Effect = effect
	unknownNames, requesters, err := findUnknownRequesters(ctx, cfg, command.Denied)
	if err != nil {
		effect.Summary = "The denial is saved, but it is unknown whether it matches anyone."
		status.Warnings = append(status.Warnings, fmt.Sprintf("Its spelling was not compared with the audit log: %v", err))
		return status, nil
	}
	effect.MatchedCount = effect.RequestedCount - len(unknownNames)
	switch {
	case effect.IsComplete():
		effect.Summary = "The site now refuses every query of " + strings.Join(command.Denied, ", ") + "."
	case effect.MatchedCount == 0:
		effect.Summary = "This denies nobody who has received the site's counts. It is saved for later requesters."
	default:
		effect.Summary = fmt.Sprintf("Only %d of %d names match someone who has received this site's counts.",
			effect.MatchedCount, effect.RequestedCount)
	}
	for _, name := range unknownNames {
		status.Warnings = append(status.Warnings, describeUnknownRequester(name, requesters))
	}
	return status, nil
}

// findUnknownRequesters returns the names to which the audit log shows no packet.
// If there is one, requesters holds everyone to whom it shows a packet.
func findUnknownRequesters(ctx context.Context, cfg *config.Site, names []string) (unknown, requesters []string, err error) {
	unknown = slices.Clone(names)
	isChecked := map[string]bool{}
	_, err = readAuditEvents(cfg.DataDir, true, func(event *audit.Event) error {
		isPacket := event.Kind == audit.KindRelease || event.Kind == audit.KindReplay
		if !isPacket || isChecked[event.Requester] {
			return ctx.Err()
		}
		isChecked[event.Requester] = true
		requesters = append(requesters, event.Requester)
		unknown = slices.DeleteFunc(unknown, func(name string) bool {
			return auth.MatchesRequester(event.Requester, auth.FoldRequester(name))
		})
		if len(unknown) == 0 {
			return errAllFound
		}
		return nil
	})
	if errors.Is(err, errAllFound) {
		err = nil
	}
	return unknown, requesters, err
}

// describeUnknownRequester names those of requesters that contain the person's part of name.
func describeUnknownRequester(name string, requesters []string) string {
	warning := fmt.Sprintf("The audit log has no packet for %q; compare its spelling with the requesters there.", name)
	hospital, person, _ := strings.Cut(auth.FoldRequester(name), "/")
	if person == "" {
		warning += " A name without a slash is read as a hospital, and a person is HOSPITAL/SUBJECT."
		person = hospital
	}
	person, _, _ = strings.Cut(person, "@")
	similar := slices.DeleteFunc(slices.Clone(requesters), func(requester string) bool {
		return !strings.Contains(auth.FoldRequester(requester), person)
	})
	if len(similar) > 0 {
		warning += " Similar: " + strings.Join(similar[:min(len(similar), maxSimilarRequesterCount)], ", ") + "."
	}
	return warning
}

// allowRequesters sends command, and compares command.Allowed with the denials before it.
func allowRequesters(ctx context.Context, cfg *config.Site, command control.Command) (control.Status, error) {
	before, err := control.SendCommand(ctx, cfg, control.Command{IsReadOnly: true})
	if err != nil {
		return before, err
	}
	status, err := control.SendCommand(ctx, cfg, command)
	if err != nil {
		return status, err
	}
	effect := &control.Effect{RequestedCount: len(command.Allowed)}
	status.Effect = effect
	if !before.HasSettings() {
		effect.Summary = "These names are not denied now, but it is unknown whether they were."
		return status, nil
	}
	for _, name := range command.Allowed {
		if slices.Contains(before.DeniedRequesters, auth.FoldRequester(name)) {
			effect.MatchedCount++
		} else {
			status.Warnings = append(status.Warnings, fmt.Sprintf("%q was not among the denied requesters.", name))
		}
	}
	switch {
	case effect.IsComplete():
		effect.Summary = "The denial of " + strings.Join(command.Allowed, ", ") + " has ended."
	case effect.MatchedCount == 0:
		effect.Summary = "No denial has ended."
	default:
		effect.Summary = fmt.Sprintf("Only %d of %d denials have ended.", effect.MatchedCount, effect.RequestedCount)
	}
	return status, nil
}
