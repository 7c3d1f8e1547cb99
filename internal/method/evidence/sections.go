package evidence

import (
	"errors"
	"fmt"
	"unicode/utf8"
)

const (
	// MinBlockPatientCount is the lowest PatientCount of a block.
	MinBlockPatientCount = 10
	// MaxBlockCount bounds the blocks of a packet.
	MaxBlockCount = 8
	// MaxCancerTypeLength bounds Block.CancerType, in bytes.
	MaxCancerTypeLength = 64
)

// Block is the part of a packet that belongs to one child of the profile's cancer type,
// or to one tissue if the profile has no cancer type.
type Block struct {
	// CancerType is the OncoTree code of that child or tissue.
	CancerType string
	// Packet has PatientCount and the five arrays by therapy. Its other fields are zero.
	Packet Packet
}

// Partner counts the courses of a packet in which two therapies were given together.
type Partner struct {
	// Therapy and Partner are different indexes into the network's therapy order.
	Therapy, Partner uint8
	// CourseCount is the number of Therapy's counted courses whose regimen includes Partner.
	CourseCount int32
}

// getArrays returns the packet's arrays by therapy, in the order of the encoding.
func (p *Packet) getArrays() [packetArrayCount][]int32 {
	return [...][]int32{p.Responders, p.NonResponders, p.Excess, p.Overlap, p.CombinationCourses}
}

// setArrays splits counts, which holds packetArrayCount values per therapy, into the arrays of getArrays.
func (p *Packet) setArrays(counts []int32) {
	length := len(counts) / packetArrayCount
	for index, array := range [...]*[]int32{&p.Responders, &p.NonResponders, &p.Excess, &p.Overlap, &p.CombinationCourses} {
		*array = counts[index*length : (index+1)*length : (index+1)*length]
	}
}

// ComputeRemainder returns the counts of the patients who are in no block, in the form of Block.Packet. Its PatientCount
// is 0 or at least MinPatientCount. Excess and Overlap are differences of rounded values, clamped to their valid ranges.
func (p *Packet) ComputeRemainder() Packet {
	remainder := Packet{PatientCount: p.PatientCount}
	remainder.setArrays(make([]int32, packetArrayCount*len(p.Responders)))
	arrays := remainder.getArrays()
	for index, totals := range p.getArrays() {
		copy(arrays[index], totals)
	}
	for blockIndex := range p.Blocks {
		block := &p.Blocks[blockIndex].Packet
		remainder.PatientCount -= block.PatientCount
		for index, counts := range block.getArrays() {
			for therapy, count := range counts {
				arrays[index][therapy] -= count
			}
		}
	}
	for therapy, responders := range remainder.Responders {
		overlap := max(min(remainder.Overlap[therapy], StratumScale*(responders+remainder.NonResponders[therapy])), 0)
		remainder.Overlap[therapy], remainder.Excess[therapy] = overlap, max(min(remainder.Excess[therapy], overlap), -overlap)
	}
	return remainder
}

// HasSections reports whether the packet has a field that AppendPacket does not encode.
func (p *Packet) HasSections() bool {
	return len(p.Blocks)+len(p.Partners)+len(p.LifeTable) > 0 || p.Earlier != nil ||
		p.Excluded|p.MostlyAltered != 0 || p.UnsentBound != 0 || p.UnpaidSections != 0
}

// validateSections requires that validateCounts has passed.
func (p *Packet) validateSections() error {
	if !p.HasSections() {
		return nil
	}
	if p.NoiseVariance != 0 && (len(p.Blocks)+len(p.Partners) > 0 || p.Excluded != 0) {
		return errors.New("a packet with noise has blocks, partners or exclusions")
	}
	if p.Excluded>>len(p.Responders) != 0 || p.MostlyAltered&^p.Excluded != 0 {
		return fmt.Errorf("excluded %#x exceeds %d therapies, or lacks a bit of mostly_altered %#x", p.Excluded, len(p.Responders), p.MostlyAltered)
	}
	if p.UnsentBound < 0 || p.UnsentBound > MaxPatientCount-p.PatientCount {
		return fmt.Errorf("unsent_bound %d is outside 0 to %d", p.UnsentBound, MaxPatientCount-p.PatientCount)
	}
	if p.UnpaidSections&^AllSections != 0 || p.UnpaidSections&p.GetSections() != 0 {
		return fmt.Errorf("unpaid_sections %#x has an unknown section, or one that the packet has", p.UnpaidSections)
	}
	return errors.Join(p.validateBlocks(), p.validateEarlier(), p.validatePartners(), p.validateLifeTable())
}

func (p *Packet) validateBlocks() error {
	if len(p.Blocks) == 0 {
		return nil
	}
	if len(p.Blocks) > MaxBlockCount {
		return fmt.Errorf("packet has %d blocks, above the limit of %d", len(p.Blocks), MaxBlockCount)
	}
	previousType := ""
	for index := range p.Blocks {
		cancerType, block := p.Blocks[index].CancerType, &p.Blocks[index].Packet
		if cancerType <= previousType || len(cancerType) > MaxCancerTypeLength || !utf8.ValidString(cancerType) {
			return fmt.Errorf("the cancer type of block %d is invalid, repeated or out of order", index)
		}
		hasAllTherapies := len(block.Responders) == len(p.Responders) && len(block.NonResponders) == len(p.Responders)
		if block.PatientCount < MinBlockPatientCount || block.NoiseVariance != 0 || !hasAllTherapies {
			return fmt.Errorf("block %q has fewer than %d patients, noise or another therapy count", cancerType, MinBlockPatientCount)
		}
		if err := block.validateCounts(); err != nil {
			return fmt.Errorf("block %q: %w", cancerType, err)
		}
		previousType = cancerType
	}
	return p.validateRemainder()
}

// validateRemainder checks the result of ComputeRemainder without allocating it.
func (p *Packet) validateRemainder() error {
	patientCount, courseTotal := p.PatientCount, int32(0)
	for index := range p.Blocks {
		patientCount -= p.Blocks[index].Packet.PatientCount
	}
	for therapy, responders := range p.Responders {
		nonResponders, combinationCount := p.NonResponders[therapy], GetCount(p.CombinationCourses, therapy)
		for index := range p.Blocks {
			block := &p.Blocks[index].Packet
			responders, nonResponders = responders-block.Responders[therapy], nonResponders-block.NonResponders[therapy]
			combinationCount -= GetCount(block.CombinationCourses, therapy)
		}
		courseCount := responders + nonResponders
		if min(responders, nonResponders, combinationCount) < 0 || combinationCount > courseCount || courseCount > patientCount {
			return fmt.Errorf("the blocks leave therapy %d with %d responders, %d non-responders and %d combination_courses among %d patients",
				therapy, responders, nonResponders, combinationCount, patientCount)
		}
		courseTotal += courseCount
	}
	if patientCount != 0 && (patientCount < MinPatientCount || courseTotal < patientCount) {
		return fmt.Errorf("the blocks leave %d patients with %d courses", patientCount, courseTotal)
	}
	return nil
}

func (p *Packet) validateEarlier() error {
	if p.Earlier == nil {
		return nil
	}
	hasAllTherapies := len(p.Earlier.Responders) == len(p.Responders) && len(p.Earlier.NonResponders) == len(p.Responders)
	if p.Earlier.HasSections() || p.Earlier.NoiseVariance != p.NoiseVariance || !hasAllTherapies {
		return errors.New("the earlier packet has sections, another noise_variance or another therapy count")
	}
	if err := p.Earlier.Validate(); err != nil {
		return fmt.Errorf("earlier packet: %w", err)
	}
	return nil
}

func (p *Packet) validatePartners() error {
	therapyCount, previousKey := len(p.Responders), -1
	for _, pair := range p.Partners {
		therapy, partner := int(pair.Therapy), int(pair.Partner)
		key := therapy*therapyCount + partner
		if max(therapy, partner) >= therapyCount || therapy == partner || key <= previousKey {
			return fmt.Errorf("partner %d of therapy %d is invalid, repeated or out of order", partner, therapy)
		}
		if courseCount := p.Responders[therapy] + p.NonResponders[therapy]; pair.CourseCount <= 0 || pair.CourseCount > courseCount {
			return fmt.Errorf("therapy %d has partner %d in %d of %d courses", therapy, partner, pair.CourseCount, courseCount)
		}
		previousKey = key
	}
	return nil
}
