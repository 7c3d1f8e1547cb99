package posterior

import "tolvera.example/oncopool/internal/method/document"

// method holds the steps in which the method versions differ.
type method interface {
	// findExcludedRivals returns the rivals that are neither drawn nor suggested.
	findExcludedRivals(s *selector) document.TherapySet
	// restrictAdditions returns those of additions that may join members next. It is empty only if additions is.
	restrictAdditions(s *selector, members, additions document.TherapySet) document.TherapySet
	// findDisplacedTherapy returns a candidate without which members may not be suggested, or -1.
	findDisplacedTherapy(s *selector, members document.TherapySet) int
}

type (
	version4 struct{}
	version5 struct{}
)

func (s *Scope) getMethod() method {
	if s.MethodVersion == 4 {
		return version4{}
	}
	return version5{}
}
