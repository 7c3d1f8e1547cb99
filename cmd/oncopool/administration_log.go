package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/user"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"tolvera.example/oncopool/internal/identity/authority"
	"tolvera.example/oncopool/internal/node"
)

const (
	administrationLogFileName = "administration.log"
	administrationLogVersion  = 1
	// After a restore of the store, replayRefusals repeats the entries of these commands.
	revokeCommandPath = "oncopool token revoke"
	blockCommandPath  = "oncopool token block"
)

// administrationEntry is one line of the administration log.
type administrationEntry struct {
	Version   int               `json:"version"`
	Time      time.Time         `json:"time"`
	User      string            `json:"user"`
	SudoUser  string            `json:"sudo_user,omitempty"`
	Command   string            `json:"command"`
	Arguments []string          `json:"arguments,omitempty"`
	Flags     map[string]string `json:"flags"`
	Error     string            `json:"error,omitempty"`
}

// logAdministration makes each command append its invocation and result to the log in its --dir.
// No flag or argument of these commands may hold a secret.
func logAdministration(commands ...*cobra.Command) []*cobra.Command {
	for _, command := range commands {
		run := command.RunE
		command.RunE = func(command *cobra.Command, arguments []string) error {
			entry := newAdministrationEntry(command, arguments)
			err := run(command, arguments)
			if err != nil {
				entry.Error = err.Error()
			}
			directory := command.Flag("dir").Value.String()
			if _, statError := os.Stat(filepath.Join(directory, authority.OperatorDirName)); statError == nil {
				// The entry is written last, because a full disk must not prevent a revocation.
				if logError := entry.appendTo(directory); logError != nil {
					if err == nil && (entry.Command == revokeCommandPath || entry.Command == blockCommandPath) {
						return fmt.Errorf("the change is in force, but a restore of the store would undo it; repeat the command once %s is writable: %w", administrationLogFileName, logError)
					}
					command.PrintErrf("Warning: %s lacks this command: %v\n", administrationLogFileName, logError)
				}
			}
			return err
		}
	}
	return commands
}

func newAdministrationEntry(command *cobra.Command, arguments []string) *administrationEntry {
	entry := &administrationEntry{
		Version: administrationLogVersion, Time: time.Now().UTC(), SudoUser: os.Getenv("SUDO_USER"),
		Command: command.CommandPath(), Arguments: arguments, Flags: map[string]string{},
	}
	if account, err := user.Current(); err == nil {
		entry.User = account.Username
	}
	command.Flags().Visit(func(flag *pflag.Flag) { entry.Flags[flag.Name] = flag.Value.String() })
	return entry
}

func (e *administrationEntry) appendTo(directory string) error {
	flags := os.O_RDWR | os.O_APPEND
	if node.CheckOwner(directory) == nil { // the directory's owner could not append to a file that root created
		flags |= os.O_CREATE
	}
	file, err := os.OpenFile(filepath.Join(directory, administrationLogFileName), flags, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(terminateLastLine(file), json.NewEncoder(file).Encode(e), file.Sync(), file.Close())
}

// terminateLastLine keeps an entry that a full disk or a crash has truncated from corrupting the next one.
func terminateLastLine(file *os.File) error {
	size, err := file.Seek(0, io.SeekEnd)
	if err != nil || size == 0 {
		return err
	}
	var last [1]byte
	if _, err := file.ReadAt(last[:], size-1); err != nil || last[0] == '\n' {
		return err
	}
	_, err = file.WriteString("\n")
	return err
}
