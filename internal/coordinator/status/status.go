// Package status reports the health of every node of a network.
package status

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"golang.org/x/sync/errgroup"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/platform/node"
	"tolvera.example/oncopool/internal/platform/transport"
)

const (
	probeTimeout        = 2 * time.Second
	maxConcurrentProbes = 64
)

// Row describes one node.
type Row struct {
	Name   string `json:"name"`
	Role   string `json:"role"`
	Region string `json:"region,omitempty"`
	// Problem is empty for a healthy node.
	Problem         string    `json:"problem"`
	EvidenceVersion uint64    `json:"evidence_version,omitempty"`
	ImportedAt      time.Time `json:"imported_at,omitzero"`
	// Duplicates names the other sites with nearly the same records. Answers count them once, so they are no Problem.
	Duplicates []string `json:"duplicates,omitempty"`
}

// ListRows converts a coordinator's view of the network.
func ListRows(view *client.NetworkStatus) []Row {
	var rows []Row
	addPeers := func(role string, peers []client.NodeStatus) {
		for _, peer := range peers {
			row := Row{Name: peer.Name, Role: role, Region: peer.Region}
			if !peer.Reachable {
				row.Problem = "unreachable"
			}
			rows = append(rows, row)
		}
	}
	addPeers(string(transport.RoleStore), view.Stores)
	addPeers(string(transport.RoleCoordinator), view.Coordinators)
	for _, site := range view.Sites {
		rows = append(rows, Row{
			Name: site.Name, Role: string(transport.RoleSite), Region: site.Region, Problem: describeSiteProblem(site),
			EvidenceVersion: site.EvidenceVersion, ImportedAt: site.ImportedAt, Duplicates: site.Duplicates,
		})
	}
	return rows
}

// describeSiteProblem returns why answers lack a site, or "".
func describeSiteProblem(site client.SiteStatus) string {
	switch {
	case !site.Online:
		return "offline"
	case site.Paused:
		return "paused"
	case site.Late:
		return "late"
	}
	return ""
}

// Node is a process whose admin address is reachable.
type Node struct{ Name, Role, Region, AdminURL string }

// AddReadiness asks each node of a local cluster for its own readiness, which
// names the cause of a problem. It adds the nodes that rows lacks.
func AddReadiness(ctx context.Context, rows []Row, nodes []Node) []Row {
	httpClient := &http.Client{Timeout: probeTimeout, Transport: &http.Transport{DisableKeepAlives: true}}
	causes := make([]error, len(nodes))
	var group errgroup.Group
	group.SetLimit(maxConcurrentProbes)
	for index, entry := range nodes {
		group.Go(func() error { causes[index] = node.ProbeReadiness(ctx, httpClient, entry.AdminURL); return nil })
	}
	_ = group.Wait()
	for index, entry := range nodes {
		rowIndex := slices.IndexFunc(rows, func(row Row) bool { return row.Name == entry.Name })
		if rowIndex < 0 {
			rowIndex, rows = len(rows), append(rows, Row{Name: entry.Name, Role: entry.Role})
		}
		rows[rowIndex].Region = entry.Region
		if _, isTransportError := errors.AsType[*url.Error](causes[index]); isTransportError {
			rows[rowIndex].Problem = "not responding"
		} else if causes[index] != nil {
			rows[rowIndex].Problem = "not ready: " + causes[index].Error()
		}
	}
	return rows
}

// CountProblems returns the number of unhealthy nodes.
func CountProblems(rows []Row) int {
	return len(slices.DeleteFunc(slices.Clone(rows), func(row Row) bool { return row.Problem == "" }))
}

// WriteTable prints one line per node, and the number of healthy nodes per role.
func WriteTable(output io.Writer, rows []Row) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NAME\tROLE\tREGION\tEVIDENCE VERSION\tIMPORTED\tHEALTH")
	totalCounts, healthyCounts := map[string]int{}, map[string]int{}
	for _, row := range rows {
		version, importedAt := "-", "-"
		if row.EvidenceVersion > 0 {
			version, importedAt = fmt.Sprint(row.EvidenceVersion), row.ImportedAt.Format(time.DateOnly)
		}
		health := cmp.Or(row.Problem, "ok")
		if len(row.Duplicates) > 0 {
			health += "; duplicate of " + strings.Join(row.Duplicates, ", ") + ", counted once"
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\n", row.Name, row.Role, cmp.Or(row.Region, "-"), version, importedAt, health)
		totalCounts[row.Role]++
		if row.Problem == "" {
			healthyCounts[row.Role]++
		}
	}
	formatShare := func(role string) string { return fmt.Sprintf("%d of %d", healthyCounts[role], totalCounts[role]) }
	fmt.Fprintf(table, "\nHealthy: %s store nodes, %s coordinators, %s sites\n",
		formatShare(string(transport.RoleStore)), formatShare(string(transport.RoleCoordinator)), formatShare(string(transport.RoleSite)))
	return table.Flush()
}
