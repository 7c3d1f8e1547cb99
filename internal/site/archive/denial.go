package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"tolvera.example/oncopool/internal/identity/auth"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/site/audit"
	"tolvera.example/oncopool/internal/site/control"
)

var errAllFound = errors.New("every requester has a row")

// SendCheckedCommand is control.SendCommand. Once command is in effect, it warns of each name in command.Denied
// to which the audit log shows no packet, because a misspelled name denies nobody.
func SendCheckedCommand(ctx context.Context, cfg *config.Site, command control.Command) (control.Status, error) {
	status, err := control.SendCommand(ctx, cfg, command)
	if err != nil || len(command.Denied) == 0 {
		return status, err
	}
	unknownNames, isChecked := slices.Clone(command.Denied), map[string]bool{}
	_, err = readAuditEvents(cfg.DataDir, true, func(event *audit.Event) error {
		isPacket := event.Kind == audit.KindRelease || event.Kind == audit.KindReplay
		if !isPacket || isChecked[event.Requester] {
			return ctx.Err()
		}
		isChecked[event.Requester] = true
		unknownNames = slices.DeleteFunc(unknownNames, func(name string) bool { return auth.MatchesRequester(event.Requester, auth.FoldRequester(name)) })
		if len(unknownNames) == 0 {
			return errAllFound
		}
		return nil
	})
	if err != nil && !errors.Is(err, errAllFound) {
		status.Warnings = append(status.Warnings, fmt.Sprintf("The denial is in effect, but its spelling was not compared with the audit log: %v", err))
		return status, nil
	}
	for _, name := range unknownNames {
		status.Warnings = append(status.Warnings, fmt.Sprintf("%q is denied, but the audit log has no packet for that requester; compare its spelling with `oncopool site audit`.", name))
	}
	return status, nil
}
