package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/site/archive"
	"tolvera.example/oncopool/internal/site/control"
	"tolvera.example/oncopool/internal/site/versions"
)

func init() {
	addOfficerCommand(&cobra.Command{Use: "status", Short: "Show the running site's mode, evidence, policy and budget"},
		func(*control.Command, []string) error { return nil })
	for _, command := range []struct {
		name, description string
		mode              control.Mode
	}{
		{"pause", "Refuse every query, and stay on the roster", control.ModePaused},
		{"leave", "Leave the roster; saved answers remain", control.ModeLeft},
	} {
		addOfficerCommand(&cobra.Command{Use: command.name, Short: command.description}, func(request *control.Command, _ []string) error {
			request.Mode = command.mode
			return nil
		})
	}
	addOfficerCommand(&cobra.Command{Use: "floor PATIENTS", Short: "Set the fewest patients that a packet may hold", Args: cobra.ExactArgs(1)},
		func(request *control.Command, arguments []string) (err error) {
			request.Floor, err = parseCount[int]("PATIENTS", arguments[0])
			return err
		})
	addOfficerCommand(&cobra.Command{Use: "noise VARIANCE", Short: "Set the variance of the noise in each count; 0 is exact", Args: cobra.ExactArgs(1)},
		func(request *control.Command, arguments []string) (err error) {
			request.NoiseVariance, err = parseCount[int32]("VARIANCE", arguments[0])
			return err
		})
	addOfficerCommand(&cobra.Command{Use: "deny REQUESTER...", Short: "Refuse every query of a HOSPITAL/SUBJECT, or of a whole HOSPITAL", Args: cobra.MinimumNArgs(1)},
		func(request *control.Command, requesters []string) error {
			request.Denied = requesters
			return nil
		})
	addOfficerCommand(&cobra.Command{Use: "allow REQUESTER...", Short: "Answer a denied requester again", Args: cobra.MinimumNArgs(1)},
		func(request *control.Command, requesters []string) error {
			request.Allowed = requesters
			return nil
		})
	addBudgetCommand()
	addWithdrawCommand()
}

// addOfficerCommand adds a command that sends what fillRequest sets to the running site, and prints its status.
func addOfficerCommand(command *cobra.Command, fillRequest func(request *control.Command, arguments []string) error) {
	addConfiguredOfficerCommand(command, func(_ *config.Site, request *control.Command, arguments []string) error {
		return fillRequest(request, arguments)
	})
}

// addConfiguredOfficerCommand is addOfficerCommand for a fillRequest that needs the site's configuration.
func addConfiguredOfficerCommand(command *cobra.Command, fillRequest func(settings *config.Site, request *control.Command, arguments []string) error) {
	if command.Args == nil {
		command.Args = cobra.NoArgs
	}
	isJSON := command.Flags().Bool("json", false, "print the status as JSON")
	setSiteAction(command, addConfigFlag(command), func(settings *config.Site, arguments []string) error {
		var request control.Command
		if err := fillRequest(settings, &request, arguments); err != nil {
			return err
		}
		request.IsReadOnly = !request.HasChanges()
		status, err := archive.SendCheckedCommand(command.Context(), settings, request)
		if err != nil {
			return err
		}
		if *isJSON {
			return json.NewEncoder(command.OutOrStdout()).Encode(status)
		}
		status.WriteText(command.OutOrStdout())
		return nil
	})
}

func addBudgetCommand() {
	command := &cobra.Command{Use: "budget", Short: "Show the disclosure budget and its forecast, or set it"}
	fillLimit := addLimitFlags(command)
	share := command.Flags().String("requester-share", "", "set the `PERCENT` of the limit that one requester may spend")
	addOfficerCommand(command, func(request *control.Command, _ []string) error {
		var shareErr error
		if *share != "" {
			request.RequesterSharePercent, shareErr = parseCount[uint64]("--requester-share", strings.TrimSuffix(*share, "%"))
		}
		return cmp.Or(fillLimit(request), shareErr)
	})
}

// addLimitFlags adds the flags that set the limit and its growth. fillLimit copies their values to a request.
func addLimitFlags(command *cobra.Command) (fillLimit func(*control.Command) error) {
	limit := command.Flags().String("limit", "", "set the cumulative limit to `POINTS`, or to \"default\"; this removes all earlier allowances")
	allowance := command.Flags().String("yearly-allowance", "", "add `POINTS` to the limit for this year and for each later one; 0 ends that")
	return func(request *control.Command) error {
		var limitErr, allowanceErr error
		request.ResetBudgetLimit = *limit == "default"
		if *limit != "" && !request.ResetBudgetLimit {
			request.BudgetLimit, limitErr = parseCount[uint64]("--limit", *limit)
		}
		if *allowance != "" {
			request.YearlyAllowance, allowanceErr = parseCount[uint64]("--yearly-allowance", *allowance)
		}
		return cmp.Or(limitErr, allowanceErr)
	}
}

func addWithdrawCommand() {
	command := &cobra.Command{
		Use:   "withdraw [PATIENT_ID...]",
		Short: "Exclude patients from every later packet, permanently",
		Long:  "Withdraw takes patient ids as arguments, or on standard input, which keeps them out of the process list:\none per line, or a CSV table with a patient_id column.",
	}
	allowUnknown := command.Flags().Bool("allow-unknown", false, "accept ids that the site has never imported, or whose patient is in no export any more")
	isComplete := command.Flags().Bool("confirm-complete", false, "confirm that every withdrawal from before an upgrade is now repeated with the patient's current ids")
	setSiteAction(command, addConfigFlag(command), func(settings *config.Site, patientIDs []string) error {
		if len(patientIDs) == 0 {
			var err error
			if patientIDs, err = versions.ReadPatientIDs(command.InOrStdin()); err != nil {
				return err
			}
		}
		status, err := versions.Withdraw(command.Context(), settings, patientIDs, *allowUnknown)
		if err == nil && *isComplete {
			_, err = control.SendCommand(command.Context(), settings, control.Command{ConfirmWithdrawals: true})
		}
		if err == nil {
			status.WriteText(command.OutOrStdout())
		}
		return err
	})
}

func parseCount[Count int | int32 | uint64](name, text string) (*Count, error) {
	value, err := strconv.ParseUint(text, 10, 63)
	if count := Count(value); err == nil && uint64(count) == value {
		return &count, nil
	}
	if errors.Is(err, strconv.ErrSyntax) {
		return nil, fmt.Errorf("%s %q must be a whole number of 0 or more, in digits only", name, text)
	}
	return nil, fmt.Errorf("%s %s is too large", name, text)
}
