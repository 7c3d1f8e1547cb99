package formats

import (
	"os"
	"syscall"
	"testing"

	"tolvera.example/oncopool/internal/testbed/endtoend/harness"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestStoredSiteBackupRestoresAfterDefinitionChanges(t *testing.T) {
	forEachFixture(t, func(s *harness.Shell, _ *expectedState) {
		up, _ := s.StartClusterUp("")
		for _, therapies := range []string{"taxane\nplatinum\n", "platinum\n", "platinum\ntaxane\nmet_inhibitor MET\n"} {
			require.NoError(s.T, os.WriteFile(s.GetPath("therapies.txt"), []byte(therapies), 0o600))
			s.Run("network define --dir cluster --therapies therapies.txt --spread 1ms")
		}
		up.Stop(syscall.SIGTERM)
		expected := s.Run("site catalog --profiles" + fixtureSiteFlag)
		s.Run("site restore site-backup.zip" + fixtureSiteFlag)
		if _, cluster := s.StartClusterUp(""); len(cluster.Unrecovered) > 0 {
			s.T.Fatalf("%v did not recover", cluster.Unrecovered)
		}
		if catalog := s.Run("site catalog --profiles" + fixtureSiteFlag); catalog != expected {
			s.T.Errorf("got the catalog\n%.200s\nexpected\n%.200s", catalog, expected)
		}
	})
}
