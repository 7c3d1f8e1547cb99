package posterior

import "tolvera.example/oncopool/internal/method/frozen/internal/document"

func (version4) selectTherapies(s *selector) Selection { return s.growSet() }

func (version4) restrictAdditions(_ *selector, _, additions document.TherapySet) document.TherapySet {
	return additions
}

func (version4) findDisplacedTherapy(*selector, document.TherapySet) int { return -1 }
