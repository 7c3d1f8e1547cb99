package main

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"tolvera.example/oncopool/internal/coordinator/quota"
	"tolvera.example/oncopool/internal/coordinator/readlog"
	"tolvera.example/oncopool/internal/identity/auth"
	"tolvera.example/oncopool/internal/store/kv"
)

const tokenCommandTimeout = 15 * time.Second

func init() {
	tokenCommand := &cobra.Command{Use: "token", Short: "Manage access to the HTTP API"}
	tokenCommand.AddCommand(newTokenIssueCommand(), newTokenListCommand(), newTokenRevokeCommand(), newTokenResetLimitCommand(),
		newTokenBlockCommand("block", "Refuse every token of a requester, including OpenID Connect tokens", true),
		newTokenBlockCommand("unblock", "Accept a blocked requester's tokens again", false), newTokenResumeCommand(), newAuditorReadsCommand())
	rootCommand.AddCommand(tokenCommand)
}

func newTokenIssueCommand() *cobra.Command {
	command := &cobra.Command{Use: "issue", Short: "Issue a bearer token and print it, once", Args: cobra.NoArgs}
	var principal auth.Principal
	flags := command.Flags()
	flags.StringVar(&principal.Hospital, "hospital", "", "the holder's hospital")
	flags.StringVar(&principal.Subject, "subject", "", "the holder's `name` in audit logs; limits apply per hospital and subject")
	flags.StringVar((*string)(&principal.Role), "role", string(auth.RoleClinician), "clinician or auditor")
	flags.BoolVar(&principal.Unlimited, "unlimited", false, "exempt from requester limits; only for a service that applies its own per person")
	lifetime := flags.Duration("lifetime", 90*24*time.Hour, "time until the token expires")
	markRequired(command, "hospital", "subject")
	return setStoreAction(command, tokenCommandTimeout, func(ctx context.Context, store kv.Client, _ []string) error {
		token, record, err := auth.IssueToken(ctx, store, principal, time.Now(), *lifetime)
		if err != nil {
			return err
		}
		command.PrintErrf("Issued token %s to %s %s; it expires at %s.\n", record.ID(), record.Role, record.Requester(), record.ExpiresAt.Format(time.RFC3339))
		_, err = fmt.Fprintln(command.OutOrStdout(), token)
		return err
	})
}

func newTokenListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List issued tokens and blocked requesters", Args: cobra.NoArgs}
	return setStoreAction(command, tokenCommandTimeout, func(ctx context.Context, store kv.Client, _ []string) error {
		registry, err := auth.ReadRegistry(ctx, store)
		if err != nil {
			return err
		}
		rows := []string{"ID\tREQUESTER\tROLE\tUNLIMITED\tEXPIRES"}
		for _, record := range registry.Tokens {
			rows = append(rows, fmt.Sprintf("%s\t%s\t%s\t%t\t%s", record.ID(), record.Requester(), record.Role, record.Unlimited, record.ExpiresAt.Format(time.RFC3339)))
		}
		for _, requester := range registry.BlockedRequesters {
			rows = append(rows, "Blocked: "+requester)
		}
		table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
		if _, err := fmt.Fprintln(table, strings.Join(rows, "\n")); err != nil {
			return err
		}
		return table.Flush()
	})
}

func newTokenRevokeCommand() *cobra.Command {
	command := &cobra.Command{Use: "revoke ID", Short: "Revoke a token at every coordinator", Args: cobra.ExactArgs(1)}
	return setStoreAction(command, tokenCommandTimeout, func(ctx context.Context, store kv.Client, arguments []string) error {
		wasIssued, err := auth.RevokeToken(ctx, store, arguments[0])
		if err != nil {
			return err
		}
		if !wasIssued {
			command.PrintErrln("Warning: `token list` has no token with this id. The revocation applies only if a coordinator's token_file has one.")
		}
		command.PrintErrf("Every coordinator refuses token %s within %v.\n", arguments[0], auth.MaxRevocationDelay)
		return nil
	})
}

func newTokenBlockCommand(name, summary string, isBlocked bool) *cobra.Command {
	command := &cobra.Command{Use: name + " HOSPITAL/SUBJECT", Short: summary, Args: cobra.ExactArgs(1)}
	return setStoreAction(command, tokenCommandTimeout, func(ctx context.Context, store kv.Client, arguments []string) error {
		if err := auth.SetBlocked(ctx, store, arguments[0], isBlocked); err != nil {
			return err
		}
		command.PrintErrf("%s is %sed at every coordinator within %v.\n", arguments[0], name, auth.MaxRevocationDelay)
		return nil
	})
}

func newTokenResumeCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "resume", Short: "Resume API access after a restore of the store, and delete every issued token", Args: cobra.NoArgs,
		Long: "A restored store lacks the revocations and blocks given after its backup, so coordinators refuse every token.\n" +
			"Repeat each `token block` first. Then run this command, and issue new tokens.",
	}
	return setStoreAction(command, tokenCommandTimeout, func(ctx context.Context, store kv.Client, _ []string) error {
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

func newTokenResetLimitCommand() *cobra.Command {
	command := &cobra.Command{Use: "reset-limit HOSPITAL/SUBJECT", Short: "Clear a requester's count of distinct profiles", Args: cobra.ExactArgs(1)}
	return setStoreAction(command, tokenCommandTimeout, func(ctx context.Context, store kv.Client, arguments []string) error {
		profileCount, err := quota.Reset(ctx, store, arguments[0])
		if err != nil {
			return err
		}
		command.PrintErrf("Cleared %d profiles of %s.\n", profileCount, arguments[0])
		return nil
	})
}

func newAuditorReadsCommand() *cobra.Command {
	command := &cobra.Command{Use: "auditor-reads", Short: "Export the log of auditors' reads as JSON lines", Args: cobra.NoArgs}
	return setStoreAction(command, time.Hour, func(ctx context.Context, store kv.Client, _ []string) error {
		output := bufio.NewWriter(command.OutOrStdout())
		encoder := json.NewEncoder(output)
		if err := readlog.Export(ctx, store, func(read readlog.Read) error { return encoder.Encode(read) }); err != nil {
			return err
		}
		return output.Flush()
	})
}
