package store

import (
	"errors"
	"math"
	"slices"
	"testing"

	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/store/kv"
	"tolvera.example/oncopool/internal/store/kv/kvtest"
	"tolvera.example/oncopool/internal/store/protocol"
	"tolvera.example/oncopool/internal/store/storeclient"
	"tolvera.example/oncopool/internal/testbed/require"
)

// sendRequest calls one node with a certificate of role. A request without a vector gets the node's.
func (c *testCluster) sendRequest(role transport.Role, nodeIndex int, request protocol.Request) *protocol.Reply {
	conn := require.Value(c.newEndpoint(role, "client").Connect(c.test.Context(), c.peers[nodeIndex], nil))
	if request.Vector == nil {
		request.Vector = c.getVector()
	}
	payload := require.Value(conn.Call(c.newContext(testTimeout), protocol.KindRequest, protocol.AppendRequest(nil, &request)))
	return require.Value(protocol.ParseReply(payload))
}

func (c *testCluster) getVector() protocol.Vector {
	vector := protocol.NewVector(len(c.nodes))
	for _, node := range c.nodes {
		vector = vector.Merge(node.acceptor.NewPullRequest("store-0").Vector)
	}
	return vector
}

func startClusterWithPermissions(t *testing.T) *testCluster {
	c := newCluster(t, 3)
	c.hasWritePermissions = true
	c.create()
	return c
}

func TestWritesAreAuthorizedByKeyAndRole(t *testing.T) {
	c := startClusterWithPermissions(t)
	const coordinator, operator = transport.RoleCoordinator, transport.RoleOperator
	for _, role := range []transport.Role{coordinator, operator} {
		client := storeclient.New(t.Context(), c.newEndpoint(role, "c0"), c.peers)
		for key, allowedRoles := range map[protocol.Key][]transport.Role{
			"vanswer/q1": {coordinator}, "ranswer/q1": nil, "vother": nil, "rother": nil,
			"vauditor-read/c0/0": {coordinator, operator}, "vauditor-read/c01/0": {operator},
			"rdirectory/auditor-read/c0": {coordinator, operator}, "rdirectory/auditor-read/c01": {operator},
			"rdirectory/tokens": {operator}, "rdirectory/site/north": {coordinator, operator},
			"rsite/north/budget": {coordinator}, "rcoverage/north/0/0": {coordinator}, "rquota/north/a": {coordinator, operator},
		} {
			var err, expectedError error
			if key.Space() == protocol.SpaceValue {
				_, err = kvtest.Put(c.newContext(testTimeout), client, key.Name(), kvtest.NewValue("value"))
			} else {
				_, _, err = client.CompareAndSwap(c.newContext(testTimeout), key.Name(), 0, []byte("data"))
			}
			if !slices.Contains(allowedRoles, role) {
				expectedError = kv.ErrWriteDenied
			}
			if !errors.Is(err, expectedError) {
				t.Errorf("write of %q by role %s returned %v, expected %v", key, role, err, expectedError)
			}
		}
	}
}

func TestCoordinatorMirrorsTokensButCannotPublishThem(t *testing.T) {
	c := startClusterWithPermissions(t)
	const key = kv.DirectoryPrefix + "tokens"
	publish := func(role transport.Role, nodeIndex int, version uint64) {
		entries := []protocol.DirectoryEntry{{Name: key, Version: version, Data: []byte(role)}}
		c.sendRequest(role, nodeIndex, protocol.Request{Operation: protocol.OperationPublish, Directory: entries})
	}
	for nodeIndex := range c.nodes {
		publish(transport.RoleCoordinator, nodeIndex, 2)
	}
	// The operator's command stops after one node, which every quorum includes.
	c.stop(c.nodes[2])
	publish(transport.RoleOperator, 0, 1)
	if tokens := require.Value(c.newClient().SyncDirectory(c.newContext(testTimeout))).Registers[key]; string(tokens.Data) != "operator" {
		t.Errorf("the directory lists the entry of %q, expected the operator's", tokens.Data)
	}
}

func TestOverflowingCountersDisableNothing(t *testing.T) {
	c := startCluster(t, 3)
	const directoryKey = kv.DirectoryPrefix + "site/north"
	vector := c.getVector()
	ballot := protocol.Ballot{Epoch: vector.Epoch(), Round: math.MaxUint64, ProposerID: math.MaxUint64}
	for _, request := range []protocol.Request{
		{Operation: protocol.OperationRead, Key: "vanswer", Vector: protocol.Vector{math.MaxUint64, math.MaxUint64, math.MaxUint64, 0}},
		{Operation: protocol.OperationSyncDirectory, Vector: protocol.Vector{0, 0, 0, math.MaxUint64 - 1}},
		{Operation: protocol.OperationPrepare, Key: "vanswer", Ballot: ballot, Vector: vector},
		{Operation: protocol.OperationAccept, Key: "r" + directoryKey, Ballot: ballot, Vector: vector,
			Value: protocol.Value{Body: []byte("\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01\x00")}},
		{Operation: protocol.OperationPublish, Directory: []protocol.DirectoryEntry{{Name: directoryKey, Version: math.MaxUint64}, {Name: kv.RestoreKey, Version: math.MaxUint64}}},
	} {
		for nodeIndex := range c.nodes {
			c.sendRequest(transport.RoleCoordinator, nodeIndex, request)
		}
	}
	client := c.newClient()
	c.put(client, "answer")
	c.setRegister(client, directoryKey, "registered")
	registers := require.Value(client.SyncDirectory(c.newContext(testTimeout))).Registers
	if len(registers) != 1 || registers[directoryKey].Version != 1 {
		t.Errorf("the directory holds %v, expected only version 1 of %q", registers, directoryKey)
	}
	c.stop(c.nodes...)
	c.start(c.nodes...)
	c.expectSaved("answer")
}

func TestUnknownMessageAndCallKeepConnectionOpen(t *testing.T) {
	c := startCluster(t, 3)
	const unknownKind = 100
	conn := require.Value(c.newEndpoint(transport.RoleCoordinator, "client").Connect(t.Context(), c.peers[0], nil))
	require.NoError(t, conn.Send(unknownKind, []byte("added later")))
	for range 2 {
		if _, err := conn.Call(c.newContext(testTimeout), unknownKind, nil); err == nil || conn.Err() != nil {
			t.Fatalf("the call returned %v, and the connection has error %v", err, conn.Err())
		}
	}
}
