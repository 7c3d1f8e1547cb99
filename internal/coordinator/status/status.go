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
	"tolvera.example/oncopool/internal/coordinator/probe"
	"tolvera.example/oncopool/internal/node"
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

	// client.SiteStatus and client.NodeStatus describe the remaining fields.
	Warning             string    `json:"warning,omitempty"`
	RoundTripMS         int64     `json:"round_trip_ms,omitempty"`
	HeardLastHour       *float64  `json:"heard_last_hour,omitempty"`
	HeardLastWeek       *float64  `json:"heard_last_week,omitempty"`
	LastSeenAt          time.Time `json:"last_seen_at,omitzero"`
	Budget              string    `json:"budget,omitempty"`
	StallShare          float64   `json:"stall_share,omitempty"`
	SyncMS              int64     `json:"sync_ms,omitempty"`
	DiskFreeMiB         uint64    `json:"disk_free_mib,omitempty"`
	LastBackupAt        time.Time `json:"last_backup_at,omitzero"`
	Release             string    `json:"release,omitempty"`
	RefreshFailed       bool      `json:"refresh_failed,omitempty"`
	EscalationsLastHour *uint64   `json:"escalations_last_hour,omitempty"`
	EscalationsLastWeek *uint64   `json:"escalations_last_week,omitempty"`

	isOnline bool
}

// ListRows converts a coordinator's view of the network.
func ListRows(view *client.NetworkStatus) []Row {
	var rows []Row
	addPeers := func(role string, peers []client.NodeStatus) {
		for _, peer := range peers {
			rows = append(rows, Row{
				Name: peer.Name, Role: role, Region: peer.Region, Problem: peer.Problem, Warning: peer.Warning,
				RoundTripMS: peer.RoundTripMS, StallShare: peer.StallShare, SyncMS: peer.SyncMS,
				DiskFreeMiB: peer.DiskFreeMiB, LastBackupAt: peer.LastBackupAt, Release: peer.Release,
			})
		}
	}
	addPeers(string(transport.RoleStore), view.Stores)
	addPeers(string(transport.RoleCoordinator), view.Coordinators)
	for _, site := range view.Sites {
		rows = append(rows, Row{
			Name: site.Name, Role: string(transport.RoleSite), Region: site.Region, Problem: site.Problem, Warning: site.Warning,
			EvidenceVersion: site.EvidenceVersion, ImportedAt: site.ImportedAt, Duplicates: site.Duplicates, RoundTripMS: site.RoundTripMS,
			HeardLastHour: site.HeardLastHour, HeardLastWeek: site.HeardLastWeek, LastSeenAt: site.LastSeenAt, Budget: site.Budget, isOnline: site.Online,
			Release: site.Release, LastBackupAt: site.LastBackupAt, RefreshFailed: site.RefreshFailed,
			EscalationsLastHour: site.EscalationsLastHour, EscalationsLastWeek: site.EscalationsLastWeek,
		})
	}
	return rows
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
	rowIndexes := make(map[string]int, len(rows))
	for index := range rows {
		rowIndexes[rows[index].Name] = index
	}
	for index, entry := range nodes {
		rowIndex, isListed := rowIndexes[entry.Name]
		if !isListed {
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

func formatPercent(share *float64) string {
	if share == nil {
		return "-"
	}
	return fmt.Sprintf("%.1f%%", *share*100)
}

// formatAge returns whole hours for two days, and then whole days.
func formatAge(event, now time.Time) string {
	switch age := max(now.Sub(event), 0); {
	case event.IsZero():
		return "-"
	case age < 2*day:
		return fmt.Sprintf("%dh", age/time.Hour)
	default:
		return fmt.Sprintf("%dd", age/day)
	}
}

func (r *Row) listCells(now time.Time) []string {
	escalationCount, backupAge := "-", formatAge(r.LastBackupAt, now)
	if r.EscalationsLastWeek != nil {
		escalationCount = fmt.Sprint(*r.EscalationsLastWeek)
	}
	// A site reports its backup together with its release, and a store node with its free space.
	hasReportedBackup := r.Role == string(transport.RoleSite) && r.Release != "" || r.DiskFreeMiB > 0
	if hasReportedBackup && r.LastBackupAt.IsZero() {
		backupAge = "never"
	}
	version, importedAt, lastSeen := "-", "-", "-"
	if r.EvidenceVersion > 0 {
		version, importedAt = fmt.Sprint(r.EvidenceVersion), r.ImportedAt.Format(time.DateOnly)
	}
	if r.isOnline {
		lastSeen = "now"
	} else if !r.LastSeenAt.IsZero() {
		lastSeen = r.LastSeenAt.Format(time.RFC3339)
	}
	health := cmp.Or(r.Problem, r.Warning, "ok")
	if r.Problem != "" && r.Warning != "" {
		health += "; " + r.Warning
	}
	if len(r.Duplicates) > 0 {
		health += "; duplicate of " + strings.Join(r.Duplicates, ", ") + ", counted once"
	}
	return []string{
		r.Name, r.Role, cmp.Or(r.Region, "-"), version, importedAt, probe.FormatMilliseconds(r.RoundTripMS),
		formatPercent(r.HeardLastHour), formatPercent(r.HeardLastWeek), lastSeen, cmp.Or(r.Budget, "-"),
		escalationCount, formatAge(r.ImportedAt, now), backupAge, cmp.Or(r.Release, "-"), health,
	}
}

// WriteTable prints one line per node and slow link, and the number of healthy nodes per role.
func WriteTable(output io.Writer, rows []Row, slowLinks []client.LinkStatus, now time.Time) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NAME\tROLE\tREGION\tEVIDENCE VERSION\tIMPORTED\tROUND TRIP\tHEARD 1H\tHEARD 7D\tLAST SEEN\tBUDGET\t"+
		"ESCALATIONS 7D\tEVIDENCE AGE\tBACKUP AGE\tRELEASE\tHEALTH")
	totalCounts, healthyCounts := map[string]int{}, map[string]int{}
	for _, row := range rows {
		fmt.Fprintln(table, strings.Join(row.listCells(now), "\t"))
		totalCounts[row.Role]++
		if row.Problem == "" {
			healthyCounts[row.Role]++
		}
	}
	if len(slowLinks) > 0 {
		fmt.Fprintln(table, "\nSLOW LINK FROM\tTO\tROUND TRIP")
	}
	for _, link := range slowLinks {
		fmt.Fprintf(table, "%s\t%s\t%d ms\n", link.From, link.To, link.RoundTripMS)
	}
	formatShare := func(role string) string { return fmt.Sprintf("%d of %d", healthyCounts[role], totalCounts[role]) }
	fmt.Fprintf(table, "\nHealthy: %s store nodes, %s coordinators, %s sites\n",
		formatShare(string(transport.RoleStore)), formatShare(string(transport.RoleCoordinator)), formatShare(string(transport.RoleSite)))
	return table.Flush()
}
