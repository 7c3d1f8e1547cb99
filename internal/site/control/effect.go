package control

// Effect says whom a withdrawal, a denial or its end has affected. The site accepts a name that matches nobody yet,
// so a command's success alone confirms nothing about any person.
type Effect struct {
	// RequestedCount is the number of names in the command, and MatchedCount that of those known to match someone.
	RequestedCount int `json:"requested_count"`
	MatchedCount   int `json:"matched_count"`
	// Summary states the effect in one or two sentences.
	Summary string `json:"summary"`
}

// IsComplete reports whether every name has matched someone.
func (e *Effect) IsComplete() bool { return e.MatchedCount == e.RequestedCount }
