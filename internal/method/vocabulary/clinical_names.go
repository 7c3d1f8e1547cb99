package vocabulary

import "cmp"

// ClinicalGeneNames holds, by symbol, the names that clinicians and reports use in its place. Each is also an alias.
var ClinicalGeneNames = map[string]string{
	"CD274": "PD-L1", "ERBB2": "HER2", "FOLH1": "PSMA", "MKI67": "Ki-67", "MS4A1": "CD20", "TACSTD2": "TROP2",
	"TNFRSF17": "BCMA", "TNFRSF8": "CD30",
}

// FormatGene returns the name under which a page shows symbol.
func FormatGene(symbol string) string { return cmp.Or(ClinicalGeneNames[symbol], symbol) }
