package harness

import (
	"bytes"
	"cmp"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/testbed/require"
)

// Shell runs the binary as an operator would, in one working directory.
type Shell struct {
	T         *testing.T
	Directory string
	// Executable replaces the binary under test in the commands that start afterwards.
	Executable string
	// queryCommands holds the command line of each query id.
	queryCommands sync.Map
}

// NewShell returns a Shell in a temporary directory. With -short it skips the test.
func NewShell(t *testing.T) *Shell {
	if testing.Short() {
		t.Skip("-short skips the tests with real processes")
	}
	return &Shell{T: t, Directory: t.TempDir()}
}

// GetPath returns the path of name in the working directory.
func (s *Shell) GetPath(name string) string { return filepath.Join(s.Directory, name) }

// NewCommand returns the unstarted command for commandLine, which is split at white space.
func (s *Shell) NewCommand(commandLine string) *exec.Cmd {
	command := exec.Command(cmp.Or(s.Executable, *Executable), strings.Fields(commandLine)...)
	command.Dir = s.Directory
	return command
}

// Try returns the standard output, or after a failure the output of both streams.
func (s *Shell) Try(commandLine string) (string, error) {
	var stderr bytes.Buffer
	command := s.NewCommand(commandLine)
	command.Stderr = &stderr
	output, err := command.Output()
	if err != nil {
		output = append(output, stderr.Bytes()...)
	}
	return string(output), err
}

// Run returns the standard output of commandLine, and fails the test if the command fails.
func (s *Shell) Run(commandLine string) string {
	s.T.Helper()
	output, err := s.Try(commandLine)
	if err != nil {
		s.T.Fatalf("oncopool %s: %v\n%s", commandLine, err, output)
	}
	return output
}

// RequireFailure fails the test unless commandLine fails with expected in its output.
func (s *Shell) RequireFailure(commandLine, expected string) {
	s.T.Helper()
	if output, err := s.Try(commandLine); err == nil || !strings.Contains(output, expected) {
		s.T.Fatalf("oncopool %s: error = %v; expected a failure with %q in:\n%s", commandLine, err, expected, output)
	}
}

// RunQuery runs commandLine with --json and returns the answer.
func (s *Shell) RunQuery(commandLine string) (answer client.Answer) {
	s.T.Helper()
	require.NoError(s.T, json.Unmarshal([]byte(s.Run(commandLine+" --json")), &answer))
	s.queryCommands.Store(answer.QueryID, commandLine)
	return answer
}

// RunConsultation runs `query --consult --json` with flags and returns the answer for the exact profile.
func (s *Shell) RunConsultation(flags string) client.Answer {
	s.T.Helper()
	response := client.Response{Body: []byte(s.Run("query --consult --json " + flags))}
	answer, err := response.DecodeConsultation()
	require.NoError(s.T, err)
	return *answer
}

// SubmitQuery runs a query with flags against the cluster of StartClusterUp.
func (s *Shell) SubmitQuery(flags string) client.Answer {
	s.T.Helper()
	return s.RunQuery("query --cluster cluster " + flags)
}

// WriteFile writes content to name in the working directory, and creates its parent directories.
func (s *Shell) WriteFile(name, content string) {
	s.T.Helper()
	require.NoError(s.T, os.MkdirAll(filepath.Dir(s.GetPath(name)), 0o700))
	require.NoError(s.T, os.WriteFile(s.GetPath(name), []byte(content), 0o600))
}

// Daemon is a command that runs in the background until Stop or the end of the test.
type Daemon struct {
	*exec.Cmd
	logFile string
	Exited  chan struct{}
}

// Start runs commandLine in the background.
func (s *Shell) Start(commandLine string) *Daemon {
	s.T.Helper()
	return s.StartProgram(s.NewCommand(commandLine))
}

// StartProgram runs command in the background, with both output streams in a log file.
func (s *Shell) StartProgram(command *exec.Cmd) *Daemon {
	s.T.Helper()
	log, err := os.CreateTemp(s.Directory, "*.log")
	require.NoError(s.T, err)
	defer log.Close()
	d := &Daemon{Cmd: command, logFile: log.Name(), Exited: make(chan struct{})}
	d.Stdout, d.Stderr = log, log
	s.SuperviseDaemon(d)
	return d
}

// SuperviseDaemon starts d, and stops it at the end of the test.
func (s *Shell) SuperviseDaemon(d *Daemon) {
	s.T.Helper()
	require.NoError(s.T, d.Start())
	go func() {
		_ = d.Wait() // Stop returns the exit code.
		close(d.Exited)
	}()
	s.T.Cleanup(func() {
		d.Stop(syscall.SIGTERM)
		if s.T.Failed() {
			s.T.Logf("output of %s:\n%s", d.Cmd, d.ReadLog())
		}
	})
}

// Stop sends signal and waits until the process exits.
func (d *Daemon) Stop(signal syscall.Signal) (exitCode int) {
	_ = d.Process.Signal(signal) // The process may have exited.
	<-d.Exited
	return d.ProcessState.ExitCode()
}

// ReadLog returns the output of the process so far.
func (d *Daemon) ReadLog() string {
	content, _ := os.ReadFile(d.logFile)
	return string(content)
}

// WaitForOutput repeats a command until its output contains expected.
func (s *Shell) WaitForOutput(commandLine, expected string) {
	s.T.Helper()
	var output string
	if !PollUntil(func() bool { output, _ = s.Try(commandLine); return strings.Contains(output, expected) }) {
		s.T.Fatalf("oncopool %s never printed %q; its last output:\n%s", commandLine, expected, output)
	}
}

// PollUntil polls isDone, and reports whether it returned true within a timeout of one minute.
func PollUntil(isDone func() bool) bool {
	for deadline := time.Now().Add(time.Minute); !isDone(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}

// RequireEqual fails the test unless actual and expected are deeply equal.
func (s *Shell) RequireEqual(description string, actual, expected any) {
	s.T.Helper()
	if !reflect.DeepEqual(actual, expected) {
		s.T.Fatalf("%s is\n%+v\nexpected\n%+v", description, actual, expected)
	}
}
