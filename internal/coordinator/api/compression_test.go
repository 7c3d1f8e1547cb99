package api

import (
	"bytes"
	"compress/gzip"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"

	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/testbed/answergen"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestOnlyRemoteClientsGetGzipAndOnlyAtALimitedRate(t *testing.T) {
	inputs := answergen.DrawInputs(rand.New(rand.NewPCG(1, 1)), answergen.Shape{SiteCount: 400, TherapyCount: 12, MaxPatientCount: 300, FilterFactor: 1})
	document := answer.NewRecord(inputs, answer.Decide(inputs), "complete").AnswerJSON()
	synctest.Test(t, func(t *testing.T) {
		handler := require.Value(compressResponses(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(document) })))
		countSentBytes := func(address, path, encoding string) int {
			request, response := httptest.NewRequest(http.MethodGet, path, nil), httptest.NewRecorder()
			request.RemoteAddr = address
			request.Header.Set("Accept-Encoding", encoding)
			handler.ServeHTTP(response, request)
			byteCount, body := response.Body.Len(), io.Reader(response.Body)
			if response.Header().Get("Content-Encoding") == "gzip" {
				body = require.Value(gzip.NewReader(body))
			}
			if !bytes.Equal(require.Value(io.ReadAll(body)), document) {
				t.Fatal("the document changed")
			}
			return byteCount
		}
		const remote, path = "192.0.2.1:1", "/v1/queries/q"
		for _, request := range [][3]string{{"127.0.0.1:1", path, "gzip"}, {remote, "/auth/callback/a", "gzip"}, {remote, path, ""}} {
			if countSentBytes(request[0], request[1], request[2]) != len(document) {
				t.Errorf("request %q got a compressed response", request)
			}
		}
		for index := range maxCompressionBurst + 1 {
			if byteCount := countSentBytes(remote, path, "gzip"); (byteCount < len(document)/4) != (index < maxCompressionBurst) {
				t.Fatalf("response %d has %d of %d bytes", index, byteCount, len(document))
			}
		}
	})
}
