// Command alternatives runs the sites and coordinators of a local cluster with unary
// gRPC or NATS request-many between them, for a comparison with the product's transport.
// Registration, budget reservations, presence and the store keep the product's connections.
//
// It is the --node-binary of `oncopool cluster up`. $ALTERNATIVE holds the flags of
// parseTuning, and $ONCOPOOL is the product's binary, which runs every other command.
package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"
	"time"

	"tolvera.example/oncopool/internal/coordinator"
	"tolvera.example/oncopool/internal/coordinator/backend"
	"tolvera.example/oncopool/internal/coordinator/coverage"
	"tolvera.example/oncopool/internal/coordinator/roster"
	"tolvera.example/oncopool/internal/node"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/site"
	"tolvera.example/oncopool/internal/store/kv"
	"tolvera.example/oncopool/internal/testbed/fault"
)

// kind is one alternative's half at a site and its half at a coordinator.
type kind struct {
	serveSite        func(context.Context, *topology, site.RequestFunc) error
	startCoordinator func(context.Context, *topology, *relay) (carrier, error)
}

var kinds = map[string]kind{
	"grpc": {serveGRPCSite, startGRPCCoordinator},
	"nats": {serveNATSSite, startNATSCoordinator},
}

// tuning holds the settings whose effects are in journal/transport-alternatives.md.
type tuning struct {
	kind
	relayCount    int
	writeInterval time.Duration
	gcPercent     int
}

func parseTuning(arguments []string) (tuning, error) {
	var t tuning
	flags := flag.NewFlagSet("ALTERNATIVE", flag.ContinueOnError)
	kindName := flags.String("kind", "", "grpc or nats")
	// A second relay halves the asks that share a write, and cost 20 to 40% more CPU.
	flags.IntVar(&t.relayCount, "relays", 1, "coordinators of each region that relay or run a broker")
	flags.DurationVar(&t.writeInterval, "write-interval", 0, "shortest time between two writes toward a site; benchmark.sh sets each kind's best")
	flags.IntVar(&t.gcPercent, "gc-percent", 400, "GOGC of sites and coordinators")
	if err := flags.Parse(arguments); err != nil {
		return t, err
	}
	var isKnown bool
	t.kind, isKnown = kinds[*kindName]
	if !isKnown || t.relayCount < 1 || t.relayCount > 2 {
		return t, fmt.Errorf("ALTERNATIVE has -kind %q and -relays %d; expected grpc or nats, and 1 or 2", *kindName, t.relayCount)
	}
	return t, nil
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := runCommand(ctx, os.Args)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "alternatives:", err)
		os.Exit(1)
	}
}

// runCommand takes a node's command line: PROGRAM ROLE SUBCOMMAND --config FILE.
func runCommand(ctx context.Context, arguments []string) error {
	t, err := parseTuning(strings.Fields(os.Getenv("ALTERNATIVE")))
	if err != nil {
		return err
	}
	if len(arguments) >= 5 && arguments[2] == "run" {
		switch transport.Role(arguments[1]) {
		case transport.RoleSite:
			return runSite(ctx, arguments[4], t)
		case transport.RoleCoordinator:
			return runCoordinator(ctx, arguments[4], t)
		}
	}
	// The command line stays the same, because `oncopool load` finds a node's CPU time by it.
	productBinary := os.Getenv("ONCOPOOL")
	return fmt.Errorf("run ONCOPOOL=%q: %w", productBinary, syscall.Exec(productBinary, arguments, os.Environ()))
}

func runSite(ctx context.Context, configPath string, t tuning) error {
	settings, err := config.LoadSite(configPath)
	if err != nil {
		return err
	}
	return runNode(ctx, &settings.Node, transport.RoleSite, t, func(ctx context.Context, network *topology) error {
		return site.RunWithTransport(ctx, settings, network.Runtime, func(answerRequest site.RequestFunc) error {
			return t.serveSite(ctx, network, answerRequest)
		})
	})
}

func runCoordinator(ctx context.Context, configPath string, t tuning) error {
	settings, err := config.LoadCoordinator(configPath)
	if err != nil {
		return err
	}
	return runNode(ctx, &settings.Node, transport.RoleCoordinator, t, func(ctx context.Context, network *topology) error {
		siteRelay := newRelay(network)
		if siteRelay.carrier, err = t.startCoordinator(ctx, network, siteRelay); err != nil {
			return err
		}
		close(siteRelay.started)
		return coordinator.RunWithBackend(ctx, settings, network.Runtime, func(product backend.Backend, store kv.Client, mirror *roster.Mirror) backend.Backend {
			if slices.Contains(network.listOwnRelays(), network.ownPeer) {
				go siteRelay.loadCatalogs(ctx, mirror, coverage.NewHolder(store, network.Logger))
			}
			return newEntry(product, store, mirror, siteRelay)
		})
	})
}

func runNode(ctx context.Context, settings *config.Node, role transport.Role, t tuning, runRole func(context.Context, *topology) error) error {
	settings.GCPercent = t.gcPercent
	options := node.Options{Config: settings, Role: role, LogOutput: os.Stderr, InjectFaults: fault.Inject}
	return node.Run(ctx, options, func(ctx context.Context, runtime node.Runtime) error {
		return runRole(ctx, newTopology(runtime, t, fault.GetRoundTrips(settings.Faults)))
	})
}
