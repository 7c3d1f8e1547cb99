package authority

import (
	"fmt"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/identity/pki"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestListOutdatedNamesSilentAndEarlierSites(t *testing.T) {
	f := newFixture(t)
	current, directory := f.connect(require.Value(f.addSite("current", "north")))
	earlier, _ := f.connect(require.Value(f.addSite("earlier", "north")))
	stopped, stoppedDirectory := f.connect(require.Value(f.addSite("stopped", "north")))
	require.Value(f.addSite("invited", "north"))
	require.Value(stopped.Update(t.Context(), stoppedDirectory))
	operator := NewClient(f.address, transport.DialTCP, require.Value(pki.LoadCredentials(filepath.Join(f.path, OperatorDirName))))
	defer operator.Close()
	result := make(chan []string)
	go func() {
		time.Sleep(time.Second) // makes the contact of the stopped site old
		result <- operator.ListOutdated(t.Context(), 3*time.Second)
	}()
	for {
		require.Value(current.Update(t.Context(), directory))
		require.NoError(t, earlier.post(t.Context(), updatePath, updateRequest{}, &update{}))
		select {
		case descriptions := <-result:
			if expected := "earlier runs an earlier release; stopped has not contacted the authority within 3s"; strings.Join(descriptions, "; ") != expected {
				t.Errorf("got %q, expected %q", descriptions, expected)
			}
			require.ErrorContains(t, current.post(t.Context(), versionsPath, versionsRequest{}, &versionsResponse{}), "only the operator")
			return
		case <-time.After(50 * time.Millisecond):
		}
	}
}

func TestRaisingTheVersionLosesNoConcurrentCoordinator(t *testing.T) {
	f := newFixture(t)
	const addedCount = 20
	var commands sync.WaitGroup
	for index := range addedCount {
		commands.Go(func() { f.addCoordinator(fmt.Sprint("added-", index), "north") })
		commands.Go(func() { require.NoError(t, RaiseNetworkVersion(f.path)) })
	}
	commands.Wait()
	if network := require.Value(config.LoadNetwork(f.GetNetworkFile())); len(network.ListCoordinators()) != addedCount+1 || network.NetworkVersion != transport.NewestVersion {
		t.Errorf("got %+v, expected %d coordinators and the newest version", network, addedCount+1)
	}
}

func TestWaitForSiteFilesNamesASiteWithoutTheCurrentFiles(t *testing.T) {
	f := newFixture(t)
	site, directory := f.connect(require.Value(f.addSite("st-mary", "north")))
	require.Value(f.addSite("invited", "north"))
	operator := NewClient(f.address, transport.DialTCP, require.Value(pki.LoadCredentials(filepath.Join(f.path, OperatorDirName))))
	defer operator.Close()
	for index := range 2 {
		f.addCoordinator(fmt.Sprint("added-", index), "north")
		require.ErrorContains(t, operator.WaitForSiteFiles(t.Context(), 0), `["st-mary"]`)
		f.updateUntil(site, directory, func([]string) bool { return operator.WaitForSiteFiles(t.Context(), 0) == nil })
	}
}
