package status

import (
	"strings"
	"testing"
	"time"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/coordinator/probe"
	"tolvera.example/oncopool/internal/store/protocol"
)

func TestRecoveringStoreNodeIsAProblem(t *testing.T) {
	view := &client.NetworkStatus{Stores: []client.NodeStatus{{Name: "store-0", Reachable: true}, {Name: "store-1", Reachable: true}}}
	addNodeMeasurements(view, probe.Results{Stores: map[string]protocol.DiskHealth{"store-0": {IsRecovering: true}, "store-1": {}}})
	if AssessView(view, time.Now()); !strings.HasPrefix(view.Stores[0].Problem, "recovering") || view.Stores[1].Problem != "" {
		t.Errorf("the nodes are %+v, expected only store-0 to have the problem that it recovers", view.Stores)
	}
}

func TestStoreDiskSpaceIsAssessed(t *testing.T) {
	for freeBytes, expected := range map[uint64][2]string{
		0: {"disk nearly full: 0 MiB free", ""}, 5 << 30: {"", "disk space low: 5120 MiB free"}, 10 << 30: {},
	} {
		view := &client.NetworkStatus{Stores: []client.NodeStatus{{Name: "store-0", Reachable: true}}}
		space := protocol.DiskSpace{FreeBytes: freeBytes, RequiredFreeBytes: 10 << 30}
		addNodeMeasurements(view, probe.Results{Stores: map[string]protocol.DiskHealth{"store-0": {DiskSpace: space}}})
		AssessView(view, time.Now())
		if actual := [2]string{view.Stores[0].Problem, view.Stores[0].Warning}; actual != expected {
			t.Errorf("with %d free bytes the problem and the warning are %q, expected %q", freeBytes, actual, expected)
		}
	}
}
