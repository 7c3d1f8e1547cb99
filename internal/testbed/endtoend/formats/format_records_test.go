package formats

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"syscall"
	"time"

	"tolvera.example/oncopool/internal/identity/auth"
	"tolvera.example/oncopool/internal/method/eligibility"
	"tolvera.example/oncopool/internal/testbed/endtoend/harness"
	"tolvera.example/oncopool/internal/testbed/localcluster"
	"tolvera.example/oncopool/internal/testbed/manifest"
	"tolvera.example/oncopool/internal/testbed/require"
)

// This file adds to a fixture the store's records that ordinary queries do not leave, and reads them back.

const (
	explainCommand     = "explain --json escalated --cluster cluster"
	recentCommand      = "get --recent --json --token-file lessee.secret --cluster cluster"
	definedRegimen     = "own regimen"
	unblockedRequester = "local/unblocked"
)

// changeDefinitionAndMembers adds a therapy and a regimen list, and replaces store-2. It returns the new store node.
func changeDefinitionAndMembers(s *harness.Shell) *harness.Daemon {
	therapies := "anthracycline\n"
	for _, therapy := range eligibility.DefaultTherapies() {
		therapies += strings.Join(append([]string{therapy.Name}, therapy.TargetGenes...), " ") + "\n"
	}
	s.WriteFile("therapies.txt", therapies)
	s.WriteFile("regimens.toml", fmt.Sprintf("[[list]]\nname = 'own'\ncancer_types = ['%s']\nregimens = ['%s = carboplatin', 'paclitaxel']\n", withheldCancerType, definedRegimen))
	s.Run("network define --dir cluster --therapies therapies.txt --regimens regimens.toml --spread 1s")

	ports, release, err := localcluster.ReservePorts(2)
	require.NoError(s.T, err)
	s.T.Cleanup(release)
	s.Run(fmt.Sprintf("cluster add-store store-3 --dir cluster --replaces store-2 --port %d --admin-port %d", ports[0], ports[1]))
	added := s.Start("store run --allow-faults --config cluster/nodes/store-3/node.toml")
	s.Run("store set-members store-0 store-1 store-3 --dir cluster")
	return added
}

// recordTimingsAndLease saves the timings of an escalation, and kills a coordinator that holds a requester's lease.
func recordTimingsAndLease(s *harness.Shell, cluster *manifest.Manifest, token string) {
	s.WriteFile("lessee.secret", token)
	s.Run("site pause" + fixtureSiteFlag)
	s.Run("query --query-id escalated --biomarker TP53 --token-file lessee.secret --url " + cluster.ListAPIURLs()[0])
	s.Run("site enable" + fixtureSiteFlag)
	holder := cluster.ListNodes(manifest.RoleCoordinator)[1]
	s.FetchBody(holder.APIURL+"/v1/session", token, http.StatusOK)
	require.NoError(s.T, syscall.Kill(holder.PID, syscall.SIGKILL))
}

// requireRecords requires that the records read as they did, and that a requester with a stored lease can query.
func requireRecords(s *harness.Shell, expected *expectedState) {
	if expected.RecordOutputs == nil { // The first release had none of them.
		return
	}
	for commandLine, output := range expected.RecordOutputs {
		s.RequireEqual("the output of "+commandLine, s.Run(commandLine), output)
	}
	s.Run("query --biomarker TP53 --token-file lessee.secret --cluster cluster")
}

// requireEndedBlock reads the registry itself, because the follow-ups that an ended block concerns expire anyway.
func requireEndedBlock(s *harness.Shell) {
	ctx, cancel := context.WithTimeout(s.T.Context(), time.Minute)
	defer cancel()
	s.RequireEqual("the ended blocks", require.Value(auth.ReadRegistry(ctx, connectToStore(ctx, s))).UnblockedRequesters, []string{unblockedRequester})
}
