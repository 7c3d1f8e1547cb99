package api

import (
	"log/slog"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"tolvera.example/oncopool/internal/identity/auth"
)

// Anyone can cause a refusal, so the rate of log lines is bounded.
const (
	maxRefusalLinesPerSecond = 20
	maxRefusalLineBurst      = 1000
)

// refusalLog records the requests that are refused for their token. It never logs a token.
type refusalLog struct {
	logger       *slog.Logger
	limiter      *rate.Limiter
	omittedCount atomic.Int64 // since the last line
	refusalCount *prometheus.CounterVec
}

func newRefusalLog(logger *slog.Logger, metrics prometheus.Registerer) *refusalLog {
	return &refusalLog{
		logger: logger, limiter: rate.NewLimiter(maxRefusalLinesPerSecond, maxRefusalLineBurst),
		refusalCount: promauto.With(metrics).NewCounterVec(prometheus.CounterOpts{
			Name: "oncopool_access_refusals_total", Help: "Requests that got status 401 or 403.",
		}, []string{"status"}),
	}
}

// recordRefusal ignores a response whose status is not 401 or 403.
func (l *refusalLog) recordRefusal(request *http.Request, response *problem) {
	if response.Status != http.StatusUnauthorized && response.Status != http.StatusForbidden {
		return
	}
	l.refusalCount.WithLabelValues(strconv.Itoa(response.Status)).Inc()
	if !l.limiter.Allow() {
		l.omittedCount.Add(1)
		return
	}
	attributes := []any{"status", response.Status, "route", request.Pattern, "remote_address", request.RemoteAddr, "cause", response.Detail}
	if token := getBearerToken(request); token != "" {
		attributes = append(attributes, "token_id", auth.ComputeTokenID(token))
	}
	if omittedCount := l.omittedCount.Swap(0); omittedCount > 0 {
		attributes = append(attributes, "omitted_line_count", omittedCount)
	}
	l.logger.Warn("access refused", attributes...)
}

// getBearerToken returns "" if the Authorization header holds no bearer token.
func getBearerToken(request *http.Request) string {
	if scheme, token, _ := strings.Cut(request.Header.Get("Authorization"), " "); strings.EqualFold(scheme, "Bearer") {
		return strings.TrimSpace(token)
	}
	return ""
}
