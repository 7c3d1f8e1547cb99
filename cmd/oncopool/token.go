package main

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"tolvera.example/oncopool/internal/coordinator/quota"
	"tolvera.example/oncopool/internal/coordinator/readlog"
	"tolvera.example/oncopool/internal/identity/auth"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/store/kv"
	"tolvera.example/oncopool/internal/testbed/localcluster"
)

const tokenCommandTimeout = 15 * time.Second

func init() {
	tokenCommand := &cobra.Command{Use: "token", Short: "Manage access to the HTTP API"}
	tokenCommand.AddCommand(newTokenListCommand(), newAuditorReadsCommand())
	tokenCommand.AddCommand(logAdministration(newTokenIssueCommand(), newTokenRevokeCommand(), newTokenResetLimitCommand(),
		newTokenBlockCommand(), newTokenUnblockCommand(), newTokenResumeCommand())...)
	rootCommand.AddCommand(tokenCommand)
}

func newTokenIssueCommand() *cobra.Command {
	command := &cobra.Command{Use: "issue", Short: "Issue a bearer token and print it, once", Args: cobra.NoArgs}
	var principal auth.Principal
	flags := command.Flags()
	flags.StringVar(&principal.Hospital, "hospital", "", "the holder's hospital")
	flags.StringVar(&principal.Subject, "subject", "", "the holder's `name` in audit logs; limits apply per hospital and subject")
	flags.StringVar((*string)(&principal.Role), "role", string(auth.RoleClinician), "clinician or auditor")
	flags.BoolVar(&principal.PerUser, "per-user", false, "give each user that the service names its own limits; for a hospital's cds-hooks")
	flags.BoolVar(&principal.Unlimited, "unlimited", false, "exempt from requester limits; only for a service that applies its own per person")
	lifetime := flags.Duration("lifetime", 90*24*time.Hour, "time until the token expires; at most a year")
	markRequired(command, "hospital", "subject")
	return setRegistryAction(command, tokenCommandTimeout, func(ctx context.Context, store kv.Client, _ []string) error {
		records, err := listKnownTokens(ctx, command, store)
		if err := cmp.Or(principal.Validate(), err, auth.CheckSingleRole(principal, records, time.Now())); err != nil {
			return err
		}
		if principal.Role == auth.RoleAuditor {
			if err := replayUnlimitedRequesters(ctx, command, store); err != nil {
				return err
			}
		}
		// This sets the network version. With an invalid file, the token goes where every version finds it.
		_, _ = config.LoadDistributedNetwork(filepath.Join(command.Flag("dir").Value.String(), config.NetworkFileName))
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
			if err := record.CheckUsable(); err != nil {
				command.PrintErrf("Warning: coordinators refuse token %s, and `token revoke %[1]s` removes it: %v\n", record.ID(), err)
			}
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
	return setRegistryAction(command, tokenCommandTimeout, func(ctx context.Context, store kv.Client, arguments []string) error {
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

// listKnownTokens returns the issued tokens and, in a local cluster, those of its coordinators' token file.
func listKnownTokens(ctx context.Context, command *cobra.Command, store kv.Client) ([]auth.TokenRecord, error) {
	fileTokens, err := auth.LoadTokenFile(filepath.Join(command.Flag("dir").Value.String(), localcluster.TokenFileName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	registry, err := auth.ReadRegistry(ctx, store)
	if err != nil {
		return nil, err
	}
	return registry.ListTokens(fileTokens), nil
}

// checkKnownRequester refuses a mistyped requester, whose block would leave the intended one with access.
func checkKnownRequester(ctx context.Context, command *cobra.Command, store kv.Client, requester string) error {
	records, err := listKnownTokens(ctx, command, store)
	if err != nil {
		return err
	}
	// An invalid network file matters only if the requester is not found.
	network, networkError := loadAuthorityNetwork(command.Flag("dir").Value.String())
	holdsToken, err := auth.CheckKnownRequester(requester, records, network.OIDCIssuers)
	if err != nil {
		return errors.Join(fmt.Errorf("%w; nobody was blocked. Take the name from `token list`, "+
			"or pass --allow-unknown for a future token or one in a coordinator's token_file", err), networkError)
	}
	if !holdsToken {
		command.PrintErrln("Only the provider knows this subject. Check that it is the person's sub, uid, oid, preferred_username, upn or email.")
	}
	return nil
}

func newTokenBlockCommand() *cobra.Command {
	command := &cobra.Command{Use: "block HOSPITAL/SUBJECT", Short: "Refuse every token of a requester, including OpenID Connect tokens", Args: cobra.ExactArgs(1)}
	allowUnknown := command.Flags().Bool("allow-unknown", false, "accept a requester that matches no issued token and no provider")
	return setRegistryAction(command, tokenCommandTimeout, func(ctx context.Context, store kv.Client, arguments []string) error {
		if !*allowUnknown {
			if err := checkKnownRequester(ctx, command, store, arguments[0]); err != nil {
				return err
			}
		}
		if err := auth.SetBlocked(ctx, store, arguments[0], true); err != nil {
			return err
		}
		command.PrintErrf("%s is blocked at every coordinator within %v.\n", arguments[0], auth.MaxRevocationDelay)
		return nil
	})
}

func newTokenUnblockCommand() *cobra.Command {
	command := &cobra.Command{Use: "unblock HOSPITAL/SUBJECT", Short: "Accept a blocked requester's tokens again", Args: cobra.ExactArgs(1)}
	return setRegistryAction(command, tokenCommandTimeout, func(ctx context.Context, store kv.Client, arguments []string) error {
		if err := auth.SetBlocked(ctx, store, arguments[0], false); err != nil {
			return err
		}
		command.PrintErrf("%s is unblocked at every coordinator within %v.\n", arguments[0], auth.MaxRevocationDelay)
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
		exportErr := readlog.Export(ctx, store, func(read readlog.Read) error { return encoder.Encode(read) })
		gaps, err := readlog.ListGaps(ctx, store)
		for _, gap := range gaps {
			err = errors.Join(err, encoder.Encode(map[string]readlog.Gap{"gap": gap}))
		}
		if len(gaps) > 0 {
			command.PrintErrln("The log is incomplete: each gap line marks a restore of the store, which lost the reads after its backup.")
		}
		return errors.Join(exportErr, err, output.Flush())
	})
}
