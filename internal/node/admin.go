package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/pprof"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"tolvera.example/oncopool/internal/identity/pki"
	"tolvera.example/oncopool/internal/platform/config"
)

// needsOperatorHeader is set on a /readyz response whose cause wraps ErrNeedsOperator.
const needsOperatorHeader = "Oncopool-Needs-Operator"

const adminDescriptorShare = 0.0625

// ErrNeedsOperator marks a readiness error that waiting does not resolve.
var ErrNeedsOperator = errors.New("operator action is required")

var errStarting = errors.New("starting")

func newRegistry(credentials *pki.Credentials) *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	factory := promauto.With(registry)
	identity := credentials.Identity()
	factory.NewGauge(prometheus.GaugeOpts{
		Name: "oncopool_node_info", Help: "Always 1; the labels identify the node and its build.",
		ConstLabels: prometheus.Labels{
			"name": identity.Name, "role": string(identity.Role), "region": identity.Region, "version": GetVersion(),
		},
	}).Set(1)
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "oncopool_certificate_expiry_timestamp_seconds", Help: "When the node's certificate or the network's root expires, whichever is earlier.",
	}, func() float64 { return float64(credentials.GetExpiryTime().Unix()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "oncopool_revocation_list_number", Help: "Number of the revocation list in use.",
	}, func() float64 { return float64(credentials.GetRevocationNumber()) })
	return registry
}

// registerStoreCount adds a gauge that follows the network file.
func (r *Runtime) registerStoreCount() {
	gauge := promauto.With(r.Metrics).NewGauge(prometheus.GaugeOpts{Name: "oncopool_configured_store_nodes", Help: "Number of store nodes in the network file."})
	gauge.Set(float64(len(r.Network.Stores)))
	r.WatchNetwork(func(network *config.Network) { gauge.Set(float64(len(network.Stores))) })
}

// startAdminServer serves shared.Admin and sets shared.SetReadinessCheck.
func startAdminServer(address string, shared *Runtime) (*http.Server, error) {
	var roleCheck atomic.Pointer[func() error]
	shared.SetReadinessCheck = func(check func() error) { roleCheck.Store(&check) }
	shared.SetReadinessCheck(func() error { return errStarting })
	credentials := shared.Credentials
	checkReadiness := func() error {
		if err := checkOwnCertificate(credentials); err != nil {
			return fmt.Errorf("%w: %w", ErrNeedsOperator, err)
		}
		if err := shared.CheckSettings(); err != nil {
			return err
		}
		return (*roleCheck.Load())()
	}
	shared.CheckReadiness = checkReadiness
	promauto.With(shared.Metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "oncopool_ready", Help: "1 while /readyz succeeds, otherwise 0.",
	}, func() float64 {
		if checkReadiness() != nil {
			return 0
		}
		return 1
	})

	mux := shared.Admin
	mux.HandleFunc("GET /healthz", func(response http.ResponseWriter, _ *http.Request) { fmt.Fprintln(response, "ok") })
	mux.HandleFunc("GET /readyz", func(response http.ResponseWriter, _ *http.Request) {
		err := checkReadiness()
		if err == nil {
			fmt.Fprintln(response, "ready")
			return
		}
		if errors.Is(err, ErrNeedsOperator) {
			response.Header().Set(needsOperatorHeader, "true")
		}
		http.Error(response, err.Error(), http.StatusServiceUnavailable)
	})
	mux.Handle("GET /metrics", promhttp.HandlerFor(shared.Metrics, promhttp.HandlerOpts{}))
	if config.IsLoopbackAddress(address) {
		mux.HandleFunc("GET /debug/pprof/", pprof.Index)
		mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
		mux.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	}

	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("admin_address: %w", err)
	}
	server := &http.Server{Handler: mux, ReadHeaderTimeout: 10 * time.Second, IdleTimeout: 2 * time.Minute, ConnState: NewConnectionLimit(adminDescriptorShare).SetState}
	logger := shared.Logger
	go func() {
		if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			logger.Error("admin server failed", "error", err)
		}
	}()
	return server, nil
}

// readinessError carries the text of a /readyz response.
type readinessError struct {
	message       string
	needsOperator bool
}

func (e *readinessError) Error() string { return e.message }

func (e *readinessError) Is(target error) bool { return e.needsOperator && target == ErrNeedsOperator }

// ProbeReadiness asks the node at adminURL whether it is ready. The error
// matches ErrNeedsOperator if the node's own error does.
func ProbeReadiness(ctx context.Context, client *http.Client, adminURL string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, adminURL+"/readyz", nil)
	if err != nil {
		return err
	}
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, 4096))
	if err != nil || response.StatusCode == http.StatusOK {
		return err
	}
	return &readinessError{message: strings.TrimSpace(string(body)), needsOperator: response.Header.Get(needsOperatorHeader) != ""}
}
