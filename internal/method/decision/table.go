package decision

import (
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/hazard"
	"tolvera.example/oncopool/internal/method/profile"
)

// tableBuilder converts packets to the tables of package hazard. It reuses one table.
type tableBuilder struct {
	isMixed, isEventSuccess, usesLifeTables bool
	table                                   hazard.Table
	entries                                 [evidence.MaxTherapyCount]hazard.Entry
}

// isEventSuccess reports whether the tables count successes. A response is an event, and so is the next treatment or
// death. Counting the lack of a response instead would compress every ratio between low rates.
func (inputs *Inputs) isEventSuccess() bool {
	return inputs.Endpoint.Index() == profile.EndpointResponse.Index()
}

// build returns the counts of therapies in packet, less those in subtrahend unless that is nil.
func (b *tableBuilder) build(packet, subtrahend *evidence.Packet, therapies therapySet) *hazard.Table {
	b.table = hazard.Table{
		Entries: b.entries[:0], IsStratified: b.isMixed,
		NoiseVariance: packet.NoiseVariance, PatientCount: packet.PatientCount,
	}
	if subtrahend != nil {
		b.table.NoiseVariance += subtrahend.NoiseVariance
		b.table.PatientCount -= subtrahend.PatientCount
	}
	// A packet with noise has no comparisons, and a difference without patients is only noise.
	if b.table.NoiseVariance > 0 && (b.isMixed || b.table.PatientCount <= 0) {
		return &b.table
	}
	if b.usesLifeTables {
		// The courses of a life table are older than those of a binary packet, so neither contains the other.
		if subtrahend != nil && hasLifeTable(packet) != hasLifeTable(subtrahend) {
			return &b.table
		} else if hasLifeTable(packet) {
			b.addLifeTableEntries(packet, subtrahend, therapies)
			return &b.table
		}
	}
	count := 0
	for therapy := range therapies.all() {
		entry := &b.entries[count]
		if b.setBinaryEntry(entry, packet, subtrahend, therapy); entry.AtRisk[0] != 0 || entry.Events[0] != 0 {
			count++
		}
	}
	b.table.Entries = b.entries[:count]
	return &b.table
}

// UsesLifeTables reports whether a consultation asks for life tables in a stratum with the profile p.
func UsesLifeTables(p profile.Profile) bool {
	return (&Inputs{Endpoint: p.Endpoint, HasStage: p.Stage != "", HasCancerType: p.CancerType != ""}).usesLifeTables()
}

// usesLifeTables is false without a stage or a cancer type, because a life table has no comparisons within those.
func (inputs *Inputs) usesLifeTables() bool {
	return inputs.Endpoint == profile.EndpointNoNextTreatment && inputs.HasStage && inputs.HasCancerType
}

func hasLifeTable(packet *evidence.Packet) bool { return len(packet.LifeTable) > 0 }

func (b *tableBuilder) addLifeTableEntries(packet, subtrahend *evidence.Packet, therapies therapySet) {
	b.table.IsLifeTable = true
	count := 0
	for therapy := range therapies.all() {
		entry := &b.entries[count]
		count++
		entry.Therapy = int32(therapy)
		entry.AtRisk = packet.LifeTable[therapy].AtRisk
		entry.Events = packet.LifeTable[therapy].Events
		if subtrahend == nil || subtrahend.LifeTable[therapy].AtRisk[0] == 0 {
			continue
		}
		own := &subtrahend.LifeTable[therapy]
		for interval := range evidence.IntervalCount {
			entry.AtRisk[interval] = max(entry.AtRisk[interval]-own.AtRisk[interval], 0)
			entry.Events[interval] = min(max(entry.Events[interval]-own.Events[interval], 0), entry.AtRisk[interval])
		}
	}
	b.table.Entries = b.entries[:count]
}

func (b *tableBuilder) setBinaryEntry(entry *hazard.Entry, packet, subtrahend *evidence.Packet, therapy int) {
	successCount := packet.Responders[therapy]
	failureCount := packet.NonResponders[therapy]
	if subtrahend != nil {
		successCount -= subtrahend.Responders[therapy]
		failureCount -= subtrahend.NonResponders[therapy]
	}
	// The guard can leave a patient out of the larger packet alone.
	if b.table.NoiseVariance == 0 {
		successCount = max(successCount, 0)
		failureCount = max(failureCount, 0)
	}
	*entry = hazard.Entry{Therapy: int32(therapy)}
	entry.AtRisk[0] = successCount + failureCount
	entry.Events[0] = failureCount
	if b.isEventSuccess {
		entry.Events[0] = successCount
	}
	if !b.isMixed {
		return
	}
	excess := evidence.GetCount(packet.Excess, therapy)
	overlap := evidence.GetCount(packet.Overlap, therapy)
	if subtrahend != nil {
		overlap = max(overlap-evidence.GetCount(subtrahend.Overlap, therapy), 0)
		excess = min(max(excess-evidence.GetCount(subtrahend.Excess, therapy), -overlap), overlap)
	}
	if !b.isEventSuccess {
		excess = -excess
	}
	entry.Excess = excess
	entry.Overlap = overlap
}
