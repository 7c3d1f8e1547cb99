package load

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"path"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/testbed/history"
	"tolvera.example/oncopool/internal/testbed/manifest"
)

// Values of Clients.Kind.
const (
	// ClientGo gives each requester its own connections. Every second one speaks only HTTP/1.1.
	ClientGo = "go"
	// ClientGoShared shares one connection pool between the Go clients, as a hospital's gateway would.
	ClientGoShared  = "go-shared"
	ClientHTTP      = "http"
	ClientHTTPEager = "http-ignore-retry-after"
	// ClientConsultation is ClientHTTP for the consultations that the page submits.
	ClientConsultation = "http-consultation"
)

// ClientKinds lists the values of Clients.Kind.
var ClientKinds = []string{ClientGo, ClientGoShared, ClientHTTP, ClientHTTPEager, ClientConsultation}

const (
	// A requester's query count is Poisson with at most this mean, which is six standard deviations under the daily limit of 150.
	maxMeanQueriesPerRequester = 90
	minRequesterCount          = 2000
	signInConcurrency          = 256
	// maxConnectionCount keeps an overload run within the usual range of ephemeral ports. Latencies include the wait for a connection.
	maxConnectionCount = 16_000
	// maxIdleConnectionsPerRequester keeps the requesters' own connections within the usual limit of open files.
	maxIdleConnectionsPerRequester = 3
)

// Clients describes who sends the traffic.
type Clients struct {
	// Kind is ClientGo if it is empty.
	Kind string
	// UsesUnlimitedToken selects the cluster's clinician token although the cluster has ordinary ones.
	UsesUnlimitedToken bool
	// Excluded and SingledOut hold patterns of coordinator names. No request goes to an excluded coordinator.
	// The report separates the queries whose home coordinator is singled out from the others.
	Excluded, SingledOut []string
}

// requester is one clinician's client.
type requester struct {
	submitter history.Submitter
	// home is the URL of the coordinator that gets each query first.
	home string
}

// findCoordinatorURLs returns the API URLs of the coordinators whose names match one of patterns.
func findCoordinatorURLs(cluster *manifest.Manifest, patterns []string) (urls []string, err error) {
	for _, pattern := range patterns {
		previousCount := len(urls)
		for _, node := range cluster.ListNodes(manifest.RoleCoordinator) {
			if isMatch, _ := path.Match(pattern, node.Name); isMatch {
				urls = append(urls, node.APIURL)
			}
		}
		if len(urls) == previousCount {
			return nil, fmt.Errorf("the pattern %q matches no coordinator of --cluster", pattern)
		}
	}
	return urls, nil
}

// listTokens returns one token per requester of a run of queryCount queries.
func (t *Target) listTokens(sharedToken string, queryCount int) ([]string, error) {
	neededCount := (queryCount + maxMeanQueriesPerRequester - 1) / maxMeanQueriesPerRequester
	requesterCount, ordinary := max(neededCount, minRequesterCount), t.getManifest().RequesterTokens
	switch {
	case len(ordinary) == 0 || t.Clients.UsesUnlimitedToken || t.Tokens.Clinician != "":
		return slices.Repeat([]string{sharedToken}, requesterCount), nil
	case len(ordinary) < neededCount:
		return nil, fmt.Errorf("%d queries need a cluster with --requesters %d to stay under the daily limit, but it has %d", queryCount, neededCount, len(ordinary))
	}
	return ordinary[:min(requesterCount, len(ordinary))], nil
}

// newTransports returns the transport of each of count requesters.
func newTransports(options client.Options, kind string, count int) []*http.Transport {
	if kind != ClientGo {
		shared, connectionCount := client.NewTransport(options.RootCAs), maxConnectionCount/len(options.URLs)
		shared.MaxConnsPerHost, shared.MaxIdleConnsPerHost = connectionCount, connectionCount
		return slices.Repeat([]*http.Transport{shared}, count)
	}
	transports := make([]*http.Transport, count)
	for index := range transports {
		transports[index] = client.NewTransport(options.RootCAs)
		// The home coordinator follows from the index too, and each must get both protocols.
		transports[index].MaxIdleConns = maxIdleConnectionsPerRequester
		if index/len(options.URLs)%2 == 1 {
			transports[index].Protocols = &http.Protocols{}
			transports[index].Protocols.SetHTTP1(true)
		}
	}
	return transports
}

// signInRequesters returns a requester per token, each with a session at its home coordinator.
// Like real clinicians, they share no knowledge of failed coordinators and no retry budget. The end of ctx closes their connections.
func signInRequesters(ctx context.Context, recorder *history.Recorder, options client.Options, kind string, tokens []string) ([]requester, error) {
	kind = cmp.Or(kind, ClientGo)
	if !slices.Contains(ClientKinds, kind) {
		return nil, fmt.Errorf("--client %q must be one of %s", kind, strings.Join(ClientKinds, ", "))
	}
	transports := newTransports(options, kind, len(tokens))
	context.AfterFunc(ctx, func() {
		for _, transport := range transports {
			transport.CloseIdleConnections()
		}
	})
	requesters, pools := make([]requester, len(tokens)), make([]*history.ConnectionPool, len(options.URLs))
	for index, url := range options.URLs {
		var err error
		if pools[index], err = history.NewConnectionPool(strings.TrimRight(url, "/"), options.RootCAs, maxConnectionCount/len(pools)); err != nil {
			return nil, err
		}
		context.AfterFunc(ctx, pools[index].CloseIdleConnections)
	}
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(signInConcurrency)
	for index, token := range tokens {
		ownOptions := options
		ownOptions.Token, ownOptions.HTTPClient = token, &http.Client{Transport: recorder.WrapTransport(transports[index])}
		group.Go(func() error {
			goClient, err := client.New(ownOptions)
			if err != nil {
				return err
			}
			goClient = goClient.StartAt(index)
			home := goClient.GetPreferredURL()
			requesters[index] = requester{goClient, home}
			if strings.HasPrefix(kind, ClientHTTP) {
				plain := &history.PlainSubmitter{Pool: pools[index%len(pools)], Token: token, IgnoresRetryAfter: kind == ClientHTTPEager}
				requesters[index].submitter = plain
				if kind == ClientConsultation {
					requesters[index].submitter = &consultationSubmitter{plain, goClient}
				}
			}
			if index >= len(options.URLs) && token == tokens[0] {
				return nil // A shared token signs in once per coordinator.
			}
			if _, err := goClient.GetSession(groupContext); err != nil {
				return fmt.Errorf("sign in requester %d: %w", index, err)
			}
			return nil
		})
	}
	return requesters, errors.Join(group.Wait(), ctx.Err())
}
