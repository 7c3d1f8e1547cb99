package localcluster

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/identity/pki"
	"tolvera.example/oncopool/internal/node"
)

const maxConcurrentProbes = 16

// probeFunc returns nil once a node has reached the awaited state.
type probeFunc func(ctx context.Context, httpClient *http.Client, p *process) error

func probeReadiness(ctx context.Context, httpClient *http.Client, p *process) error {
	return node.ProbeReadiness(ctx, httpClient, p.AdminURL)
}

// newRoutingProbe returns a probe that passes once a coordinator can reach every
// one of sites, and has their catalogs. A site is ready before all coordinators have heard of it.
func (c *Cluster) newRoutingProbe(sites []*process) probeFunc {
	return func(ctx context.Context, httpClient *http.Client, coordinator *process) error {
		apiClient, err := client.New(client.Options{URLs: []string{coordinator.APIURL}, Token: c.Manifest.Tokens.Auditor, HTTPClient: httpClient})
		if err != nil {
			return err
		}
		view, err := apiClient.GetStatus(ctx)
		if err != nil {
			return err
		}
		isOnline := map[string]bool{}
		for _, site := range view.Sites {
			isOnline[site.Name] = site.Online
		}
		for _, site := range sites {
			if !isOnline[site.Name] && !site.hasExited() {
				return fmt.Errorf("site %s is not reachable from this coordinator", site.Name)
			}
		}
		return probeCatalogs(ctx, httpClient, coordinator)
	}
}

// probeCatalogs fails while a coordinator reads catalogs, which delays queries. A release without the path has none to read.
func probeCatalogs(ctx context.Context, httpClient *http.Client, coordinator *process) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, coordinator.AdminURL+"/readyz/catalogs", nil)
	if err != nil {
		return err
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusServiceUnavailable {
		return errors.New("the sites' catalogs are not loaded yet")
	}
	return nil
}

// listRecovered returns the processes of role that have not failed to become ready.
func (c *Cluster) listRecovered(role string) []*process {
	return slices.DeleteFunc(c.listProcesses(role), func(p *process) bool { return slices.Contains(c.Manifest.Unrecovered, p.Name) })
}

// waitUntilReady probes processes until each has passed or failed. A node fails when
// it exits, when it needs an operator, or when no node has passed for readyTimeout.
// On a resume failed nodes are recorded in the manifest; otherwise the first is an error.
func (c *Cluster) waitUntilReady(ctx context.Context, processes []*process, probe probeFunc) error {
	root, err := pki.ReadCertificate(c.Manifest.CAFile)
	if err != nil {
		return err
	}
	httpClient := &http.Client{Timeout: 2 * time.Second, Transport: &http.Transport{
		DisableKeepAlives: true, TLSClientConfig: &tls.Config{RootCAs: pki.NewPool(root)},
	}}
	pending := slices.Clone(processes)
	for lastProgress := time.Now(); len(pending) > 0; {
		causes := make([]error, len(pending))
		var group errgroup.Group
		group.SetLimit(maxConcurrentProbes)
		for index, p := range pending {
			group.Go(func() error { causes[index] = probe(ctx, httpClient, p); return nil })
		}
		_ = group.Wait()
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if slices.Contains(causes, nil) {
			lastProgress = time.Now()
		}
		var remaining []*process
		for index, p := range pending {
			cause := causes[index]
			switch {
			case p.hasExited():
				cause = p.addLogTail(fmt.Errorf("the process ended (%v)", p.exitError)) //nolint:errorlint // exitError can be nil.
			case cause == nil:
				continue
			case errors.Is(cause, node.ErrNeedsOperator):
				cause = fmt.Errorf("%s: %w", p.Name, cause)
			case time.Since(lastProgress) > c.readyTimeout:
				cause = p.addLogTail(fmt.Errorf("not ready after %v without progress: %w", c.readyTimeout, cause))
			default:
				remaining = append(remaining, p)
				continue
			}
			if !c.isResume {
				return cause
			}
			c.Manifest.Unrecovered = append(c.Manifest.Unrecovered, p.Name)
			c.report("Did not recover: %v", cause)
		}
		pending = remaining
		if len(pending) > 0 {
			// A longer list is probed less often, which bounds the cost of polling.
			time.Sleep(pollInterval + time.Duration(len(pending))*time.Millisecond)
		}
	}
	return nil
}
