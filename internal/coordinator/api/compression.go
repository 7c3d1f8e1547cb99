package api

import (
	"compress/gzip"
	"net/http"
	"net/netip"
	"strings"

	"github.com/klauspost/compress/gzhttp"
	"golang.org/x/time/rate"
)

// Compression saves a distant client the round trips of TCP's slow start, and costs about as much CPU as rendering
// the answer. These limits give it up near a coordinator's capacity. journal/query-cpu.md has the figures.
const (
	maxCompressionsPerSecond = 40
	maxCompressionBurst      = 200
	minCompressedBytes       = 2 << 10
)

// compressResponses applies gzip to the responses under /v1/ for clients on other hosts that accept it.
// None of those responses holds a credential, which a compressed length could reveal.
func compressResponses(plain http.Handler) (http.Handler, error) {
	wrap, err := gzhttp.NewWrapper(gzhttp.CompressionLevel(gzip.BestSpeed), gzhttp.MinSize(minCompressedBytes), gzhttp.EnableZstd(false))
	if err != nil {
		return nil, err
	}
	compressing, limiter := wrap(plain), rate.NewLimiter(maxCompressionsPerSecond, maxCompressionBurst)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		peer, _ := netip.ParseAddrPort(r.RemoteAddr) // the zero address is not loopback
		if !peer.Addr().IsLoopback() && strings.HasPrefix(r.URL.Path, "/v1/") && r.Header.Get("Accept-Encoding") != "" && limiter.Allow() {
			compressing(w, r)
		} else {
			plain.ServeHTTP(w, r)
		}
	}), nil
}
