package cohort

// ReadingKind says how an import reads a text. The values are stored.
type ReadingKind byte

// The kinds of a Reading.
const (
	// ReadingTherapy is a drug or regimen whose course is dropped unless the whole text is resolved.
	ReadingTherapy ReadingKind = iota + 1
	// ReadingRegimen is one whose course is stored in any case.
	ReadingRegimen
	// ReadingDiagnosis is a name, an OncoTree code or an ICD code.
	ReadingDiagnosis
	// ReadingGenes is a test's name, or a word of a result, that was not understood and can name a gene.
	ReadingGenes
)

// ExportText is a distinct term of an export.
type ExportText struct {
	Kind ReadingKind
	// Text holds the names of the term, joined by null characters.
	Text string
	// CancerType is set for a drug that was not resolved in a course of that type.
	CancerType string
}

// Reading is what a text means under the definition of its import.
type Reading struct {
	ExportText
	// Values holds the drugs, the cancer type or the genes. It is empty for a text that gives no course or finding.
	Values []string
	// UseCount is an upper bound of the number of patients with the text.
	UseCount int
}

// Readings lets a rebuild repeat the translations of an import under another definition. It is empty after an import of a release that did not record them.
type Readings struct {
	// NamesDigest is Vocabulary.GetNamesDigest of the import's definition.
	NamesDigest string
	// Items is sorted. It omits the terms that the mapping file translates.
	Items []Reading
	// MappedDrugs holds the sorted keys and values of the mapping file's [drugs], which also apply to the parts of a regimen.
	MappedDrugs [][2]string
	// UnrecordedCount is the sum of UseCount over the texts beyond the limit of Items.
	UnrecordedCount int
	// MaxPatientCount is an upper bound of the number of the export's patients.
	MaxPatientCount int
}
