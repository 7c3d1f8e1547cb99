package authority

import (
	"os"
	"reflect"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/testbed/require"
)

func listSites(namesAndRegions ...string) (sites []ListedSite) {
	for index := 0; index < len(namesAndRegions); index += 2 {
		sites = append(sites, ListedSite{RowNumber: 2 + index/2, Name: namesAndRegions[index], Region: namesAndRegions[index+1]})
	}
	return sites
}

func TestRepeatedSiteListKeepsValidTokensAndRevocations(t *testing.T) {
	f, tokenDirectory := newFixture(t), t.TempDir()
	enrolSite := func(name string) {
		require.Value(f.enrol(require.Value(os.ReadFile(getTokenPath(tokenDirectory, name))), t.TempDir()))
	}
	require.Value(f.AddSites(listSites("enrolled", "north", "invited", "North", "revoked", "north"), tokenDirectory, time.Hour))
	require.Value(f.AddSites(listSites("expired", "north"), tokenDirectory, time.Nanosecond))
	enrolSite("enrolled")
	require.NoError(t, f.Revoke("revoked"))
	added := require.Value(f.AddSites(listSites("Enrolled", "north", "invited", "north", "revoked", "north", "expired", "north", "new", "north"), tokenDirectory, time.Hour))
	expected := AddedSites{New: []string{"new"}, Expired: []string{"expired"}, Unchanged: []string{"enrolled", "invited"}, Revoked: []string{"revoked"}}
	if !reflect.DeepEqual(added, expected) {
		t.Errorf("got %+v, expected %+v", added, expected)
	}
	for _, name := range []string{"invited", "expired", "new"} {
		enrolSite(name)
	}
}

func TestFailedSiteListAddsNothing(t *testing.T) {
	f, tokenDirectory := newFixture(t), t.TempDir()
	f.addCoordinator("south-c0", "south")
	require.Value(f.addSite("st-mary", "north"))
	require.NoError(t, os.Mkdir(getTokenPath(tokenDirectory, "unwritable"), 0o700))
	memberCount := len(require.Value(f.ListMembers()))
	for expectedError, row := range map[string][2]string{
		`row 3: name "St. Luke's"`: {"St. Luke's", "north"}, `row 3: region "west" has no coordinator`: {"b", "west"}, "row 3: the region is empty": {"b", ""},
		`"A" is also in row 2`: {"A", "north"}, `"north-c0" is taken`: {"north-c0", "north"}, `"operator" is taken`: {"Operator", "north"},
		`admitted in region "north", not "south"`: {"st-mary", "south"}, "unwritable.token": {"unwritable", "north"},
	} {
		_, err := f.AddSites(listSites("a", "north", row[0], row[1]), tokenDirectory, time.Hour)
		require.ErrorContains(t, err, expectedError)
		if files := require.Value(os.ReadDir(tokenDirectory)); len(files) != 1 || len(require.Value(f.ListMembers())) != memberCount {
			t.Errorf("%v: the members have changed, or the token directory has the new files %v", row, files)
		}
	}
}
