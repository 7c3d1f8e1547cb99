// Package node runs what every role shares: logging, credentials, the lock on
// the data directory and the admin server.
package node

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"runtime"
	"runtime/debug"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"tolvera.example/oncopool/internal/identity/pki"
	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/platform/proxy"
	"tolvera.example/oncopool/internal/platform/querytrace"
	"tolvera.example/oncopool/internal/platform/transport"
)

// LockFileName is the file in data_dir that a running node holds a lock on.
const LockFileName = "node.lock"

// Runtime is what Run hands to a role.
type Runtime struct {
	// OwnsProcess allows changes to the whole heap. It is false for nodes that share a process, as in tests.
	OwnsProcess bool

	Logger  *slog.Logger
	Metrics *prometheus.Registry
	// Admin takes the role's own handlers for the admin address.
	Admin *http.ServeMux
	// SetReadinessCheck sets what /readyz reports. Until it is called, the node
	// is not ready.
	SetReadinessCheck func(check func() error)
	// CheckReadiness returns what /readyz reports.
	CheckReadiness func() error
	Endpoint       *transport.Endpoint
	Credentials    *pki.Credentials
	Network        *config.Network
	Definition     *definition.Definition
	// ReplyDelay returns the injected delay of one reply. It is nil without faults.
	ReplyDelay func() time.Duration
	// WrapSiteHandler lets a test observe the messages of a site at a coordinator. It is nil without faults.
	WrapSiteHandler func(site string, handler transport.Handler) transport.Handler
	// Trace is nil while the trace of queries is off.
	Trace *querytrace.Writer

	watchers *networkWatchers
}

// RoleFunc runs a role until ctx is done, and then returns nil.
type RoleFunc func(ctx context.Context, runtime Runtime) error

// Options selects the node that Run starts.
type Options struct {
	Config *config.Node
	Role   transport.Role
	// LogOutput receives one JSON object per line.
	LogOutput io.Writer
	// InjectFaults applies Config.Faults. When it is nil, Run refuses a
	// configuration that has faults.
	InjectFaults func(faults *config.Faults, runtime *Runtime) error

	// maintenanceInterval replaces defaultMaintenanceInterval in tests.
	maintenanceInterval time.Duration
}

// Run prepares the runtime and calls runRole.
func Run(ctx context.Context, options Options, runRole RoleFunc) error {
	settings := options.Config
	if settings.Faults != nil && options.InjectFaults == nil {
		return fmt.Errorf("the configuration of %s has a [faults] table; remove it, or pass --allow-faults in a test cluster", settings.Name)
	}
	tuneRuntime(settings)
	shared, err := newRuntime(options)
	if err != nil {
		return err
	}
	if settings.Faults != nil {
		if err := options.InjectFaults(settings.Faults, &shared); err != nil {
			return err
		}
	}
	lock, err := LockDirectory(settings.DataDir, LockFileName)
	if err != nil {
		return err
	}
	defer lock.Close()
	pending, err := loadPendingNetwork(settings.DataDir)
	if err != nil {
		return err
	}
	if pending.cause != nil {
		shared.markOutdated(pending.cause)
	}
	if shared.Trace, err = querytrace.Open(settings.Name); err != nil {
		return err
	}
	defer func() {
		if err := shared.Trace.Close(); err != nil {
			shared.Logger.Warn("the trace of queries is incomplete", "error", err)
		}
	}()
	admin, err := startAdminServer(settings.AdminAddress, &shared)
	if err != nil {
		return err
	}
	defer admin.Close()

	var background sync.WaitGroup
	defer background.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	interval := cmp.Or(options.maintenanceInterval, defaultMaintenanceInterval)
	background.Go(func() { maintainCredentials(ctx, shared, settings.NetworkFile, pending, interval) })

	shared.Logger.Info("starting", "version", GetVersion(), "pid", os.Getpid(), "has_faults", settings.Faults != nil)
	if err := runRole(ctx, shared); err != nil {
		shared.Logger.Error("stopped", "error", err)
		return err
	}
	shared.Logger.Info("stopped")
	return nil
}

func tuneRuntime(settings *config.Node) {
	if settings.MaxProcs > 0 {
		runtime.GOMAXPROCS(min(settings.MaxProcs, runtime.GOMAXPROCS(0)))
	}
	if settings.GCPercent > 0 {
		debug.SetGCPercent(settings.GCPercent)
	}
}

func newRuntime(options Options) (Runtime, error) {
	settings := options.Config
	credentials, err := pki.LoadCredentials(settings.CredentialsDir)
	if err != nil {
		return Runtime{}, err
	}
	expected := transport.Identity{Role: options.Role, Name: settings.Name, Region: settings.Region}
	if credentials.Identity() != expected {
		return Runtime{}, fmt.Errorf("the certificate in %s names %+v, but the configuration describes %+v",
			settings.CredentialsDir, credentials.Identity(), expected)
	}
	dial, err := proxy.NewDialFunc(settings.ProxyURL)
	if err != nil {
		return Runtime{}, err
	}
	network, err := loadNetwork(settings.NetworkFile, dial, credentials)
	if err != nil {
		return Runtime{}, err
	}
	definition, err := network.Definition()
	if err != nil {
		return Runtime{}, err
	}
	logger := NewLogger(options.LogOutput, settings.LogLevel).With("node", settings.Name, "role", options.Role)
	shared := Runtime{
		OwnsProcess: true,
		Logger:      logger, Metrics: newRegistry(credentials), Admin: http.NewServeMux(),
		Endpoint:    &transport.Endpoint{Credentials: credentials, Dial: dial, Logger: logger, ReplacesSilentConnections: options.Role == transport.RoleSite},
		Credentials: credentials, Network: network, Definition: definition, watchers: &networkWatchers{},
	}
	shared.registerStoreCount()
	return shared, nil
}
