package coordinator

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"

	"tolvera.example/oncopool/internal/coordinator/mesh"
	"tolvera.example/oncopool/internal/coordinator/quota"
	"tolvera.example/oncopool/internal/platform/wire"
)

func (s *services) newQuotaPeers() quota.Peers {
	return quota.Peers{Delegate: s.delegateAdmission, Recall: s.recallLeases, Standby: s.callStandby}
}

// rankEntries orders this coordinator and the connected entries by rendezvous hashing, so all agree on a requester's first ones.
func (s *services) rankEntries(requesterName string) []string {
	names := append(s.mesh.ListEntries(), s.mesh.Name)
	hashes := make(map[string]uint64, len(names))
	for _, name := range names {
		hashes[name] = xxhash.Sum64String(name + " " + requesterName)
	}
	slices.SortFunc(names, func(a, b string) int { return cmp.Compare(hashes[b], hashes[a]) })
	return slices.Compact(names)
}

// delegateAdmission is a quota.Delegate. It calls the first entry that is not silent.
func (s *services) delegateAdmission(ctx context.Context, requesterName, profileKey string) (verdict quota.Verdict, err error) {
	ranking := s.rankEntries(requesterName)
	for _, name := range ranking[:slices.Index(ranking, s.mesh.Name)] {
		err = s.mesh.CallUnlessSilent(ctx, name, wire.KindAdmitProfile, wire.AdmitRequest{Requester: requesterName, ProfileKey: profileKey}, &verdict)
		if !errors.Is(err, mesh.ErrSilent) {
			return verdict, err
		}
	}
	return verdict, errors.New("this coordinator is the requester's delegate")
}

// callStandby is a quota.Standby. It calls the first other entry that is not silent.
func (s *services) callStandby(ctx context.Context, request quota.StandbyRequest) (isAdmitted bool) {
	for _, name := range s.rankEntries(request.AccountName) {
		if name == s.mesh.Name {
			continue
		}
		if err := s.mesh.CallUnlessSilent(ctx, name, wire.KindStandbyLease, request, &isAdmitted); !errors.Is(err, mesh.ErrSilent) {
			return err == nil && isAdmitted
		}
	}
	return false
}

// recallLeases is a quota.Recall. A holder whose call fails returns its lease through the store.
func (s *services) recallLeases(ctx context.Context, request quota.SurrenderRequest, onSurrender func(quota.Surrender)) {
	var calls sync.WaitGroup
	for _, name := range s.mesh.ListEntries() {
		calls.Go(func() {
			var surrender quota.Surrender
			if name != s.mesh.Name && s.mesh.Call(ctx, name, wire.KindSurrenderLease, request, &surrender) == nil {
				onSurrender(surrender)
			}
		})
	}
	calls.Wait()
}
