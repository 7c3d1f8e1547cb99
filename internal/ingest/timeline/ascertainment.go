package timeline

import "cmp"

// MaxVisitInterval is the longest time, in days, between two contacts of a patient who is still in follow-up.
const MaxVisitInterval = 90

// ContactSource says which contacts an export records.
type ContactSource string

// The sources. The zero value is an undeclared source.
const (
	// ContactsAreTreatments is a prescribing system: it has every treatment, and no visit after the last one.
	ContactsAreTreatments ContactSource = "treatments"
	// ContactsAreVisits is a health record: a patient without a later visit has left, and can be treated elsewhere.
	ContactsAreVisits ContactSource = "visits"
	// ContactsAreFollowUp is a registry or a trial that follows up every patient, whether alive or not.
	ContactsAreFollowUp ContactSource = "follow-up"
)

// Ascertainment says how an export learns of deaths and treatments. A rate is biased if an event counts on a day on
// which its absence would not, so Apply either extends the follow-up of the survivors or censors the deaths after it.
type Ascertainment struct {
	Contacts ContactSource
	// DeathsUntil is the day up to which every death is recorded, or unknown.
	DeathsUntil Date
}

// ExtendsTreatments reports whether Apply takes a survivor without a next treatment to have none until DeathsUntil.
func (a Ascertainment) ExtendsTreatments() bool {
	return a.Contacts == ContactsAreTreatments && a.DeathsUntil.IsKnown
}

// CensorsLateDeaths reports whether Apply removes a death after the follow-up, unless it extends that follow-up.
func (a Ascertainment) CensorsLateDeaths() bool {
	return a.Contacts == ContactsAreVisits || a.Contacts == ContactsAreFollowUp
}

// Apply returns the dates that decide alive_12m, and those that decide the endpoints of the next treatment or death.
func (a Ascertainment) Apply(recorded FollowUp) (survival, treatment FollowUp) {
	treatment = recorded
	if a.CensorsLateDeaths() && recorded.HasLateDeath() {
		treatment.Death = Date{}
	}
	if !a.DeathsUntil.IsKnown {
		return treatment, treatment
	}
	survival = recorded
	if !recorded.Death.IsKnown && !recorded.IsDeathUndated {
		survival.LastContact = SelectLater(recorded.LastContact, a.DeathsUntil)
	}
	if a.ExtendsTreatments() {
		return survival, survival
	}
	return survival, treatment
}

// HasLateDeath reports whether the death is recorded although the patient had left the follow-up.
func (f *FollowUp) HasLateDeath() bool {
	lastContact := SelectLater(f.LastContact, f.NextTreatment)
	return f.LastContact.IsKnown && lastContact.AddDays(MaxVisitInterval).IsBefore(f.Death)
}

// ObservationEnd says why the observation of a course ends.
type ObservationEnd uint8

// The ends of an observation.
const (
	// NotObserved is a course that has no outcome whatever its follow-up is, as with a late report.
	NotObserved ObservationEnd = iota
	EndsWithEvent
	EndsWithContact
	// EndsWithUndatedDeath is EndsWithContact for a patient who has died, or may have, on an unknown date.
	EndsWithUndatedDeath
)

// Observation is the follow-up of a course for one event. It reads a partial date as its first day.
type Observation struct {
	// DayCount counts from the start of the course, up to one day after the last landmark.
	DayCount int16
	End      ObservationEnd
}

// ObserveSurvival returns the observation for the death.
func (f *FollowUp) ObserveSurvival() Observation { return f.observe(f.Death) }

// ObserveTreatment returns the observation for the next treatment or the death.
func (f *FollowUp) ObserveTreatment() Observation {
	if f.HasUndatedTreatment {
		return Observation{}
	}
	return f.observe(SelectEarlier(f.NextTreatment, f.Death))
}

func (f *FollowUp) observe(event Date) Observation {
	if !f.Start.IsKnown || f.hasLateReport() || event.IsBefore(f.Start) {
		return Observation{}
	}
	dayCount := cmp.Or(event, f.LastContact, f.Start).First - f.Start.First
	observation := Observation{DayCount: int16(min(max(dayCount, 0), aliveLandmark+1)), End: EndsWithContact}
	if event.IsKnown {
		observation.End = EndsWithEvent
	} else if f.IsDeathUndated {
		observation.End = EndsWithUndatedDeath
	}
	return observation
}
