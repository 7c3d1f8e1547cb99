package acceptor_test

import (
	"fmt"
	"testing"

	"tolvera.example/oncopool/internal/store/acceptor"
	"tolvera.example/oncopool/internal/store/proposer"
)

func TestPromisesAreMarkedAtTheLimitAndOnlyIfClientsKnowFences(t *testing.T) {
	for _, mayStoreMarks := range []bool{false, true} {
		s := newScript(100)
		s.mayStoreMarks, s.limits.UnmarkedKeyCount = mayStoreMarks, 3
		s.start(0, s.disks[0])
		s.recoverAll()
		for number := range 5 {
			write := proposer.NewWrite(fmt.Sprint(number), proposer.Options{ID: 7, Vector: s.getVector(0)})
			s.nodes[0].HandleRequest(write.Start().Request, acceptor.AllowEveryWrite)
		}
		if s.holds(0, "2") != mayStoreMarks || s.holds(0, "3") {
			t.Errorf("mayStoreMarks=%t: key 2 is marked: %t, key 3: %t", mayStoreMarks, s.holds(0, "2"), s.holds(0, "3"))
		}
		s.wipe(1)
		s.recoverAll()
		if s.holds(1, "4") != mayStoreMarks {
			t.Errorf("mayStoreMarks=%t: after a recovery, key 4 is marked: %t", mayStoreMarks, s.holds(1, "4"))
		}
	}
}
