package posterior

import "tolvera.example/oncopool/internal/method/document"

func (version4) findExcludedRivals(*selector) document.TherapySet { return 0 }

func (version4) restrictAdditions(_ *selector, _, additions document.TherapySet) document.TherapySet {
	return additions
}

func (version4) findDisplacedTherapy(*selector, document.TherapySet) int { return -1 }
