package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"tolvera.example/oncopool/internal/identity/auth"
	"tolvera.example/oncopool/internal/store/kv"
)

// loggedRefusals is what the completed commands of an administration log have refused, and not allowed again.
type loggedRefusals struct {
	revokedIDs, blockedRequesters []string
	unreadableLineCount           int
}

func parseLoggedRefusals(log []byte) (refusals loggedRefusals) {
	for line := range bytes.Lines(log) {
		var entry administrationEntry
		if json.Unmarshal(line, &entry) != nil {
			refusals.unreadableLineCount++
		}
		if entry.Error != "" || len(entry.Arguments) != 1 {
			continue
		}
		switch argument := entry.Arguments[0]; entry.Command {
		case revokeCommandPath:
			refusals.revokedIDs = append(refusals.revokedIDs, argument)
		case blockCommandPath:
			refusals.blockedRequesters = append(refusals.blockedRequesters, argument)
		case "oncopool token unblock":
			refusals.blockedRequesters = slices.DeleteFunc(refusals.blockedRequesters, func(other string) bool { return auth.IsSameRequester(other, argument) })
		}
	}
	return refusals
}

// replayRefusals repeats the revocations and blocks in the administration log of --dir that the store lacks.
// It repeats no unblock, because the log can be older than the store. An invalid entry is reported and skipped.
func replayRefusals(ctx context.Context, command *cobra.Command, store kv.Client) error {
	log, err := os.ReadFile(filepath.Join(command.Flag("dir").Value.String(), administrationLogFileName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	refusals := parseLoggedRefusals(log)
	if refusals.unreadableLineCount > 0 {
		command.PrintErrf("Warning: %d lines of %s are unreadable. Repeat any block or revocation in them.\n", refusals.unreadableLineCount, administrationLogFileName)
	}
	registry, err := auth.ReadRegistry(ctx, store)
	if err != nil {
		return err
	}
	warnOfInvalidEntry := func(argument string, cause error) {
		command.PrintErrf("Warning: the entry for %q in %s is invalid and was not repeated: %v\n", argument, administrationLogFileName, cause)
	}
	for _, id := range refusals.revokedIDs {
		if err := auth.CheckTokenID(id); err != nil {
			warnOfInvalidEntry(id, err)
		} else if !slices.Contains(registry.RevokedIDs, id) {
			if _, err := auth.RevokeToken(ctx, store, id); err != nil {
				return err
			}
		}
	}
	for _, requester := range refusals.blockedRequesters {
		if err := auth.CheckRequesterForm(requester); err != nil {
			warnOfInvalidEntry(requester, err)
		} else if !slices.Contains(registry.BlockedRequesters, requester) {
			if err := auth.RestoreBlock(ctx, store, requester); err != nil {
				return err
			}
			command.PrintErrf("Blocked %s again.\n", strings.TrimSpace(requester))
		}
	}
	return nil
}

// replayUnlimitedRequesters gives the registry each holder of an unlimited or per-user clinician token in the administration log of --dir.
// The registry lacks those whose tokens an earlier release has removed, and after a restore those since the backup.
func replayUnlimitedRequesters(ctx context.Context, command *cobra.Command, store kv.Client) error {
	log, err := os.ReadFile(filepath.Join(command.Flag("dir").Value.String(), administrationLogFileName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	var requesters []string
	for line := range bytes.Lines(log) {
		var entry administrationEntry
		if json.Unmarshal(line, &entry) != nil || entry.Error != "" || entry.Command != "oncopool token issue" {
			continue
		}
		if flags := entry.Flags; flags["role"] != string(auth.RoleAuditor) && (flags["unlimited"] == "true" || flags["per-user"] == "true") {
			requesters = append(requesters, flags["hospital"]+"/"+flags["subject"])
		}
	}
	return auth.AddUnlimitedRequesters(ctx, store, requesters)
}
