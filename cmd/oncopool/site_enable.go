package main

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/site/control"
)

var errGrowthDeclined = errors.New("nothing was changed; `oncopool site enable --limit POINTS` sets a limit that no import raises, and --yearly-allowance POINTS renews it")

func init() {
	command := &cobra.Command{
		Use: "enable", Short: "Publish the catalog and start answering",
		Long: "By default the disclosure limit rises with each imported patient. At a terminal, enable asks you to confirm that, once.\n" +
			"Without a terminal it states the growth and continues, and `site status` shows it as not confirmed.",
	}
	fillLimit := addLimitFlags(command)
	isConfirmed := command.Flags().Bool("yes", false, "confirm that the default limit rises with each imported patient")
	addConfiguredOfficerCommand(command, func(settings *config.Site, request *control.Command, _ []string) error {
		request.Mode, request.ConfirmGrowth = control.ModeEnabled, *isConfirmed
		isInteractive := isTerminal(command.InOrStdin()) && isTerminal(command.ErrOrStderr())
		if err := fillLimit(request); err != nil || !isInteractive || *isConfirmed || request.BudgetLimit != nil || request.ResetBudgetLimit {
			return err
		}
		// Unlike a read-only command, the empty one waits until a starting site has read its settings.
		status, err := control.SendCommand(command.Context(), settings, control.Command{})
		if !status.HasReadStore() {
			return err
		}
		statement := status.DescribeUnconfirmedGrowth()
		if statement == "" || status.ImportedPatientCount == 0 { // the site refuses request without an import
			return nil
		}
		request.ConfirmGrowth = true
		return askToConfirmGrowth(command.InOrStdin(), command.ErrOrStderr(), statement)
	})
}

func askToConfirmGrowth(input io.Reader, output io.Writer, statement string) error {
	fmt.Fprintf(output, "%s\nEnable the site with this limit? [y/N] ", statement)
	reply, _ := bufio.NewReader(input).ReadString('\n') // the end of the input declines
	reply = strings.ToLower(strings.TrimSpace(reply))
	if reply != "y" && reply != "yes" {
		return errGrowthDeclined
	}
	return nil
}

func isTerminal(stream any) bool {
	file, isFile := stream.(*os.File)
	return isFile && term.IsTerminal(int(file.Fd()))
}
