package gather

import (
	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/withholding"
)

var budgetRefusal = evidence.Reply{State: evidence.Refused, Reason: evidence.ReasonBudgetExhausted}

// ReviseWithheld applies withholding.Review to the replies of the last TryClose, which returned decision.
// The sites to ask again become pending, and the others of the revision refuse. The caller must call TryClose again unless it is empty.
func (g *Gather) ReviseWithheld(decision *answer.Decision) withholding.Revision {
	revision := g.reviewWithheld(decision)
	for _, index := range revision.RequestIndexes {
		g.setReply(&g.inputs.Sites[index], &evidence.Reply{Reason: evidence.ReasonLate})
	}
	for _, index := range revision.RefusalIndexes {
		g.setReply(&g.inputs.Sites[index], &budgetRefusal)
	}
	return revision
}

func (g *Gather) reviewWithheld(decision *answer.Decision) withholding.Revision {
	return withholding.Review(g.decided.Sites, decision != nil && decision.NeedsWithheld)
}
