package authority

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/platform/durable"
	"tolvera.example/oncopool/internal/platform/transport"
)

// maxReportedRowCount keeps the error about a file with a systematic mistake readable.
const maxReportedRowCount = 20

// ListedSite is one row of a list of sites.
type ListedSite struct {
	RowNumber    int
	Name, Region string
}

// AddedSites is the result of AddSites. Each listed site is in one of its fields.
type AddedSites struct {
	// New sites, and those whose token had Expired unused, have a new token file.
	New, Expired []string
	// Unchanged sites are enrolled or hold a valid token. Revoked sites stay so.
	Unchanged, Revoked []string
}

// AddSites admits every site of the list or none, and writes the token of each into tokenDirectory. A repeat voids no token.
func (d *Directory) AddSites(sites []ListedSite, tokenDirectory string, tokenLifetime time.Duration) (added AddedSites, err error) {
	var writtenPaths []string
	err = d.updateRegistry(func(state *registry) error {
		network, err := config.LoadNetwork(d.GetNetworkFile())
		if err != nil {
			return err
		}
		var invited []*Member
		if invited, added, err = state.addSites(sites, network); err != nil {
			return err
		}
		if err := durable.MkdirAll(tokenDirectory); err != nil {
			return err
		}
		// The files precede the registry. After a crash they are void, and a repeat replaces them.
		for _, member := range invited {
			token, err := d.newToken(network, member, tokenLifetime)
			if err != nil {
				return err
			}
			path := getTokenPath(tokenDirectory, member.Name)
			if err := durable.WriteFile(path, token, 0o600); err != nil {
				return err
			}
			writtenPaths = append(writtenPaths, path)
		}
		writtenPaths = nil // a write of the registry can fail after it has taken effect, and a repeat then writes no token
		return nil
	})
	if err != nil {
		for _, path := range writtenPaths {
			err = errors.Join(err, os.Remove(path))
		}
		return AddedSites{}, err
	}
	return added, nil
}

func getTokenPath(tokenDirectory, name string) string {
	return filepath.Join(tokenDirectory, name+".token")
}

// addSites returns the members that need a token. Its error names the invalid rows.
func (r *registry) addSites(sites []ListedSite, network *config.Network) (invited []*Member, added AddedSites, err error) {
	membersByFoldedName := map[string]*Member{serviceName: {Name: serviceName}, OperatorDirName: {Name: OperatorDirName}}
	for name, member := range r.Members {
		membersByFoldedName[strings.ToLower(name)] = member
	}
	var rowErrors []error
	rowByFoldedName := map[string]int{}
	for _, site := range sites {
		foldedName := strings.ToLower(site.Name)
		member := membersByFoldedName[foldedName]
		region, err := findRegion(network, site.Region)
		if err = cmp.Or(config.ValidateName("name", site.Name), err); err == nil {
			err = checkListedSite(site, region, member, rowByFoldedName[foldedName])
		}
		rowByFoldedName[foldedName] = site.RowNumber
		switch {
		case err != nil:
			rowErrors = append(rowErrors, fmt.Errorf("row %d: %w", site.RowNumber, err))
		case member == nil:
			r.Members[site.Name] = &Member{Name: site.Name, Role: transport.RoleSite, Region: region}
			invited, added.New = append(invited, r.Members[site.Name]), append(added.New, site.Name)
		case member.isInvited() || member.EnrolmentID != nil:
			added.Unchanged = append(added.Unchanged, member.Name)
		case member.IsRevoked:
			added.Revoked = append(added.Revoked, member.Name)
		default:
			invited, added.Expired = append(invited, member), append(added.Expired, member.Name)
		}
	}
	if omittedCount := len(rowErrors) - maxReportedRowCount; omittedCount > 0 {
		rowErrors = append(rowErrors[:maxReportedRowCount], fmt.Errorf("%d more rows are invalid", omittedCount))
	}
	return invited, added, errors.Join(rowErrors...)
}

// checkListedSite takes the member and the earlier row that have the site's name, or nil and 0.
func checkListedSite(site ListedSite, region string, member *Member, earlierRowNumber int) error {
	switch {
	case earlierRowNumber != 0:
		return fmt.Errorf("the name %q is also in row %d", site.Name, earlierRowNumber)
	case member == nil:
		return nil
	case member.Role != transport.RoleSite:
		return fmt.Errorf("the name %q is taken by a node that is no site", member.Name)
	case member.Region != region:
		return fmt.Errorf("site %q was admitted in region %q, not %q, and cannot change it", member.Name, member.Region, region)
	}
	return nil
}

// findRegion returns the network's spelling of name. It ignores the letter case, unless that distinguishes two regions.
func findRegion(network *config.Network, name string) (string, error) {
	var regionNames []string
	for _, region := range network.Regions {
		regionNames = append(regionNames, region.Name)
	}
	if slices.Contains(regionNames, name) {
		return name, nil
	}
	switch matches := slices.DeleteFunc(regionNames, func(other string) bool { return !strings.EqualFold(other, name) }); {
	case name == "":
		return "", errors.New("the region is empty")
	case len(matches) == 0:
		return "", fmt.Errorf("region %q has no coordinator; `oncopool network list` shows the regions", name)
	case len(matches) > 1:
		return "", fmt.Errorf("region %q can mean each of %q; write its exact letter case", name, matches)
	default:
		return matches[0], nil
	}
}
