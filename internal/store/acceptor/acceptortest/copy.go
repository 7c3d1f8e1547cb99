package acceptortest

import (
	"errors"

	"tolvera.example/oncopool/internal/store/acceptor"
	"tolvera.example/oncopool/internal/testbed/require"
)

// CopyPage makes reader copy the next page of the log of peer. The caller finishes the page, which is nil if reader defers it.
func CopyPage(reader, peer *acceptor.Acceptor, peerIndex int) (*acceptor.Page, *acceptor.PullReply) {
	request := reader.NewPullRequest(reader.GetMembership().Members[peerIndex])
	reply, _, err := peer.HandlePull(request)
	page, err := reader.OpenPage(request, require.Value(reply, err))
	if errors.Is(err, acceptor.ErrPageOutdated) {
		return nil, reply
	}
	require.Value(page, err)
	for fetch := page.NewFetchRequest(0); fetch != nil; fetch = page.NewFetchRequest(0) {
		require.Value(0, page.ApplyFetch(peer.HandleFetch(fetch)))
	}
	return page, reply
}
