package evidence

// SectionSet holds sections of a packet that cost points of their own. The values are stored.
type SectionSet uint8

// The members of a SectionSet.
const (
	SectionBlocks SectionSet = 1 << iota
	SectionEarlier
	// SectionOptionalBlocks is the blocks for a query in which they only refine the adjustment for cancer types.
	SectionOptionalBlocks
	// NeededSections holds the members without which a packet counts as unsent.
	NeededSections = SectionBlocks | SectionEarlier
	AllSections    = NeededSections | SectionOptionalBlocks
)

// SectionNames holds the name of each member of a SectionSet in a packets document, by its bit index.
var SectionNames = [...]string{"blocks", "earlier", "optional_blocks"}

// GetSections returns the sections that the packet has.
func (p *Packet) GetSections() (sections SectionSet) {
	if len(p.Blocks) > 0 {
		sections |= SectionBlocks | SectionOptionalBlocks
	}
	if p.Earlier != nil {
		sections |= SectionEarlier
	}
	return sections
}

// WithUnpaidSections returns a copy of the packet whose UnpaidSections is sections.
func (p *Packet) WithUnpaidSections(sections SectionSet) *Packet {
	marked := *p
	marked.UnpaidSections, marked.Rendered, marked.encoding, marked.sectionEncoding = sections, nil, nil, nil
	return &marked
}

// Recovery says what can bring a site's unsent evidence to the query that lacks it.
type Recovery uint8

// The values of Recovery.
const (
	// RecoveryNone means that only a later query can.
	RecoveryNone Recovery = iota
	// RecoveryByRequest means that the site would pay on a further request. Reply.Retry says on which.
	RecoveryByRequest
	// RecoveryByRetry means that the request was shed, so another attempt of the query can.
	RecoveryByRetry
	// RecoveryByReply means that a request is outstanding.
	RecoveryByReply
)

// Account is what an answer has of one site's evidence, and what it lacks. A missing, refusing, withholding or duplicate site, an
// outdated packet and an unpaid section differ in nothing else for the coverage, the flag, the wait, further requests and follow-ups.
type Account struct {
	// SentCount is the number of patients in the site's packet, or 0 if that lacks a section which the query needs.
	SentCount int32
	// UnsentBound is at least the number of patients with a course that the answer lacks, in the totals or in such a section.
	UnsentBound int32
	// UnrefinedCount is SentCount if the packet lacks SectionOptionalBlocks. Only the flag reads it.
	UnrefinedCount int32
	Recovery       Recovery
}

// GetAccount returns the account of the site.
func (s *SiteResult) GetAccount() Account {
	account := Account{UnsentBound: s.Bound}
	if s.IsHeard() {
		account = s.countHeardPatients()
	}
	switch {
	case s.CanReply:
		account.Recovery = RecoveryByReply
	case s.Reason == ReasonShed || s.IsRequestShed:
		account.Recovery = RecoveryByRetry
	case s.Retry != RetryNever:
		account.Recovery = RecoveryByRequest
	}
	return account
}

func (r *Reply) countHeardPatients() Account {
	if r.Packet.UnpaidSections&NeededSections != 0 {
		return Account{UnsentBound: r.Packet.PatientCount + r.Packet.UnsentBound}
	}
	account := Account{SentCount: r.Packet.PatientCount, UnsentBound: r.GetUnsentBound()}
	if r.Packet.UnpaidSections != 0 {
		account.UnrefinedCount = account.SentCount
	}
	return account
}

// IsPartial reports whether the site has sent a packet that is outdated, or lacks a section which the query needs.
func (r *Reply) IsPartial() bool {
	return r.IsOutdated() || r.Packet.UnpaidSections&NeededSections != 0
}

// IsUnpaid reports whether the site's budget, or the requester's share of it, is why the reply lacks evidence.
func (r *Reply) IsUnpaid() bool {
	return r.IsPartial() || r.IsWithheld() || r.Reason == ReasonBudgetExhausted
}

// GetMaxPatientCount returns the most patients that the site's current packet has. For a duplicate it counts only those that no other site covers.
func (s *SiteResult) GetMaxPatientCount() int32 {
	account := s.GetAccount()
	return account.SentCount + account.UnsentBound
}
