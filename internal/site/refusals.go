package site

import (
	"tolvera.example/oncopool/internal/platform/wire"
)

// Two requests with one query id can get different replies: they can have different requesters, or arrive before and after a
// payment, a pause or an import. The audit log records what shows that, so that an attestation does not blame a coordinator.

// recordRefusal precedes a refusal that depends on the requester or the budget.
func (r *responder) recordRefusal(queryHash wire.QueryHash) {
	r.auditLog.RecordRefusal(r.getTime(), queryHash)
}

// recordSwitch follows a change of the served version, mode or definition, and a stop. It records nothing until the
// process has served a version: no reply precedes that, so the record would only excuse a hidden packet.
func (s *site) recordSwitch() {
	if s.hasServed.Load() {
		s.auditLog.RecordSwitch(s.getTime())
	}
}
