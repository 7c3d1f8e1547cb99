package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"tolvera.example/oncopool/internal/coordinator/readlog"
	"tolvera.example/oncopool/internal/coordinator/rollout"
	"tolvera.example/oncopool/internal/coordinator/roster"
	"tolvera.example/oncopool/internal/identity/auth"
	"tolvera.example/oncopool/internal/identity/authority"
	"tolvera.example/oncopool/internal/platform/definitions"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/store/kv"
)

const (
	// resumeTimeout allows for the end of an earlier switch of the definition, and for a rebuild.
	resumeTimeout = 45 * time.Second
	// siteReportTimeout covers a running site's redial and reconciliation after the coordinators have started.
	siteReportTimeout = 6 * time.Second
)

func newTokenResumeCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "resume", Short: "Resume API access after a restore of the store, and delete every issued token", Args: cobra.NoArgs,
		Long: "A restored store lacks the revocations and blocks given after its backup, so coordinators refuse every token.\n" +
			"This command returns the store to the sites, the definition and the logged blocks and revocations in DIR.\n" +
			"Repeat first each `token block` that DIR/administration.log lacks, and afterwards issue new tokens.",
	}
	return setRegistryAction(command, resumeTimeout, func(ctx context.Context, store kv.Client, _ []string) error {
		if err := auth.CheckResumable(ctx, store); err != nil {
			return err
		}
		if err := reconcileRestoredStore(ctx, command, store); err != nil {
			return fmt.Errorf("access stays suspended; repeat the command while the coordinators and the sites run: %w", err)
		}
		if err := replayRefusals(ctx, command, store); err != nil {
			return err
		}
		if err := readlog.RecordGap(ctx, store, time.Now()); err != nil {
			return err
		}
		deleted, err := auth.ResumeAccess(ctx, store)
		if err != nil {
			return err
		}
		for _, record := range deleted {
			fmt.Fprintf(command.OutOrStdout(), "Deleted token %s of %s %s.\n", record.ID(), record.Role, record.Requester())
		}
		command.PrintErrf("Access resumes within %v. Issue new tokens to those who should still have one.\n", auth.MaxRevocationDelay)
		return nil
	})
}

// reconcileRestoredStore gives the store the roster and the definition that --dir and the running sites know.
func reconcileRestoredStore(ctx context.Context, command *cobra.Command, store kv.Client) error {
	directory := command.Flag("dir").Value.String()
	network, err := loadAuthorityNetwork(directory)
	if err != nil {
		return err
	}
	definition, err := definitions.ReadFiles(network)
	if err != nil {
		return err
	}
	sites, err := applySiteRemovals(ctx, store, directory)
	if err != nil {
		return err
	}
	deadline, _ := ctx.Deadline()
	if err := rollout.AwaitSites(ctx, store, sites, min(siteReportTimeout, time.Until(deadline)/2)); err != nil {
		return err
	}
	if err := rollout.RestoreDefinition(ctx, store, definition, command.ErrOrStderr()); err != nil {
		return fmt.Errorf("definition %s is not active yet, and `oncopool network define` shows its progress: %w", definition.Key.FormatHex(), err)
	}
	addedNames, err := roster.AddUnknownSites(ctx, store, sites)
	for _, name := range addedNames {
		command.PrintErrf("The store has no current catalog of %s. Queries escalate until it connects, or until `oncopool network remove %[1]s`.\n", name)
	}
	return err
}

// applySiteRemovals repeats each `network remove` of a site in the authority's directory, and returns the sites that may belong on the roster.
func applySiteRemovals(ctx context.Context, store kv.Client, directoryPath string) (sites []transport.Identity, err error) {
	directory, err := authority.Open(directoryPath)
	if err != nil {
		return nil, err
	}
	members, err := directory.ListMembers()
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil // A local cluster has no members file, and no site joins it.
	} else if err != nil {
		return nil, err
	}
	isRemoved, err := directory.ReadRemovals()
	if err != nil {
		return nil, err
	}
	// A restored authority can lack a site that was added and removed after its backup.
	rosterNames, err := roster.ListRegisteredNames(ctx, store)
	if err != nil {
		return nil, err
	}
	for _, name := range rosterNames {
		if !slices.ContainsFunc(members, func(member *authority.Member) bool { return member.Name == name }) {
			members = append(members, &authority.Member{Name: name, Role: transport.RoleSite})
		}
	}
	for _, member := range members {
		isExpected := false
		switch {
		case member.Role != transport.RoleSite:
		case member.EnrolmentID == nil && (member.Departure == authority.DepartureRemoved || isRemoved(member.Name)):
			err = roster.Remove(ctx, store, member.Name, nil)
		case member.EnrolmentID != nil || member.Departure == authority.DepartureRevoked:
			isExpected = true
		case member.IsRevoked && member.Departure == "":
			// Only the store can tell whether this site was also removed.
			var registration wire.Registration
			registration, err = roster.ReadRegistration(ctx, store, member.Name)
			isExpected = !registration.HasLeft
		}
		if err != nil {
			return nil, err
		}
		if isExpected {
			sites = append(sites, transport.Identity{Name: member.Name, Region: member.Region})
		}
	}
	return sites, nil
}
