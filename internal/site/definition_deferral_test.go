package site

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/coordinator/definitionstore"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/platform/definitions"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/site/control"
	"tolvera.example/oncopool/internal/testbed/require"
)

// advanceDefinition takes one step of the change without telling the site, and returns the new state.
func (n *testNetwork) advanceDefinition() wire.DefinitionState {
	ctx := n.t.Context()
	require.NoError(n.t, definitionstore.Advance(ctx, n.store, require.Value(definitionstore.ReadState(ctx, n.store))))
	return require.Value(definitionstore.ReadState(ctx, n.store))
}

func (n *testNetwork) expectDeferral(definition *definitions.Loaded) {
	n.t.Helper()
	previousCount := n.deferralCount.Load()
	replies := n.startRequest(testRequest{profileKey: getGroupKey(0), definition: definition.ID})
	require.WaitUntil(n.t, testTimeout, "the site responds", func() bool { return len(replies) > 0 || n.deferralCount.Load() > previousCount })
	if len(replies) > 0 {
		n.t.Fatalf("got the reply %+v, expected a deferral", n.awaitReply(replies))
	}
}

func TestSiteDefersADefinitionThatReturnsDuringItsRetirement(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.importCases(formatCases(20))
	n.startSite()
	first, _ := n.proposeTherapies("platinum\n")
	n.advanceDefinition()
	n.advanceDefinition()
	n.sendCommand(control.Command{})

	mayRegister := make(chan struct{})
	n.interceptCall.Store(new(func(_ string, call transport.Call, _ []byte, execute func()) {
		if call.Kind != wire.KindRegister {
			execute()
			return
		}
		go func() {
			<-mayRegister
			execute()
		}()
	}))
	require.NoError(t, definitionstore.Propose(t.Context(), n.store, first, time.Hour, 0))
	require.NoError(t, n.getConn("c0").Send(wire.KindDefinitionState, wire.Marshal(n.advanceDefinition())))
	n.expectDeferral(first)
	close(mayRegister)
	n.sendCommand(control.Command{})
	n.requestPacket(first, 0, 20)
}

func TestSiteDefersThePreviousDefinitionAfterAnImport(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.importCases(formatCases(20))
	n.startSite()
	previous, active := n.proposeTherapies("platinum\n")
	n.advanceDefinition()
	n.sendCommand(control.Command{})
	n.importCases(formatCases(30))
	n.expectDeferral(previous)
	n.requestPacket(active, 0, 30)
}

func TestImportUsesADefinitionThatNoRelayHasAnnounced(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.importCases(formatCases(20))
	n.startSite()
	path := filepath.Join(t.TempDir(), "aliases.csv")
	require.NoError(t, os.WriteFile(path, []byte("symbol,aliases\nTP53,MYGENE\n"), 0o600))
	proposed := require.Value(definitions.ReadFiles(&config.Network{GeneAliasesFile: path}))
	for _, definition := range []*definitions.Loaded{require.Value(definitions.ReadFiles(&config.Network{})), proposed} {
		require.NoError(t, definitionstore.Propose(t.Context(), n.store, definition, time.Nanosecond, 0))
	}
	n.sendCommand(control.Command{})
	n.advanceDefinition()
	n.importCases(strings.ReplaceAll(formatCases(20), "TP53", "MYGENE"))
	n.requestPacket(proposed, 0, 20)
}

func TestDeferralsEndForASiteThatCannotPrepare(t *testing.T) {
	t.Parallel()
	state, now := wire.DefinitionState{Active: wire.DefinitionKey{ID: wire.DefinitionID{1}}}, time.Now()
	s := &site{}
	s.definitions.Store(&definitions.Set{State: state})
	checkDeferral := func(condition string, id wire.DefinitionID, elapsed time.Duration, expected bool) {
		t.Helper()
		if actual := s.isDefinitionChanging(id, now.Add(elapsed)); actual != expected {
			t.Errorf("%s: isDefinitionChanging is %t, expected %t", condition, actual, expected)
		}
	}
	checkDeferral("unknown id", wire.DefinitionID{9}, 0, false)
	checkDeferral("zero id", wire.DefinitionID{}, 0, false)
	checkDeferral("during the rebuild", state.Active.ID, 0, true)
	checkDeferral("after the timeout", state.Active.ID, definitionDeferralTimeout, false)
	s.definitionProgress.recordReconciled(state)
	checkDeferral("after a failed rebuild", state.Active.ID, 0, false)
	state.Next.ID = wire.DefinitionID{2}
	s.definitions.Store(&definitions.Set{State: state})
	checkDeferral("during a later change", state.Next.ID, time.Hour, true)
}
