package sensitivity

import (
	"cmp"
	"slices"

	"tolvera.example/oncopool/internal/method/evidence"
)

// bounds holds the positive evidence.Account.UnsentBound of some sites, in descending order.
type bounds struct {
	// all has those of every site, and unheard those of the missing and refusing ones.
	all, unheard []float64
	// unrefined holds the positive evidence.Account.UnrefinedCount instead.
	unrefined []float64
	// byRecovery divides all. The sites that pay only from their reserve count as evidence.RecoveryNone, since a likely change does not open it.
	byRecovery [evidence.RecoveryByReply + 1][]float64
}

func listBounds(sites []evidence.SiteResult) (b bounds) {
	type holder struct {
		evidence.Account
		isHeard bool
	}
	var holders []holder
	for index := range sites {
		site := &sites[index]
		account := site.GetAccount()
		if account.Recovery == evidence.RecoveryByRequest && site.Retry < evidence.RetryIfDecisive {
			account.Recovery = evidence.RecoveryNone
		}
		if account.UnrefinedCount > 0 {
			b.unrefined = append(b.unrefined, float64(account.UnrefinedCount))
		}
		if account.UnsentBound > 0 {
			holders = append(holders, holder{account, site.IsHeard()})
		}
	}
	slices.Sort(b.unrefined)
	slices.Reverse(b.unrefined)
	slices.SortFunc(holders, func(first, second holder) int { return cmp.Compare(second.UnsentBound, first.UnsentBound) })
	for _, site := range holders {
		bound := float64(site.UnsentBound)
		b.all, b.byRecovery[site.Recovery] = append(b.all, bound), append(b.byRecovery[site.Recovery], bound)
		if !site.isHeard {
			b.unheard = append(b.unheard, bound)
		}
	}
	return b
}
