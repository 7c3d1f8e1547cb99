package importer

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/ingest/mapping"
	"tolvera.example/oncopool/internal/method/profile"
)

var (
	geneColumnNames   = []string{"Hugo_Symbol", "Gene"}
	sampleColumnNames = []string{"Sample_Id", "Tumor_Sample_Barcode", "Samples"}
)

// nonCodingClasses holds the folded variant classifications that leave the protein unchanged.
var nonCodingClasses = []string{"silent", "intron", "igr", "rna", "3'utr", "5'utr", "3'flank", "5'flank"}

// addFinding gives the sample a biomarker, or records why row has none.
func (s *study) addFinding(row studyRow, sampleID, gene, variant string) {
	vocabulary := s.terms.Definition.Vocabulary
	target := s.samples[sampleID]
	reason := ""
	switch {
	case target == nil:
		reason = "the sample is not in the clinical sample file"
	case target.isNormal:
		reason = "the finding is from a normal sample"
	default:
		biomarker, err := vocabulary.NormalizeBiomarker(gene, variant)
		if err != nil || variant == "" {
			reason = "no protein change or variant class is readable; kept as an unspecified alteration of the gene"
			biomarker, err = vocabulary.NormalizeBiomarker(gene, "")
		}
		if err != nil || mapping.IsMissingValue(gene) {
			reason = fmt.Sprintf("%.64q is not the symbol of one gene", gene)
		} else {
			target.biomarkers = append(target.biomarkers, profile.Biomarker{Gene: strings.Clone(biomarker.Gene), Variant: strings.Clone(biomarker.Variant)})
		}
	}
	if reason != "" {
		s.result.addNote(row.getLocation(), reason)
	}
}

func (s *study) newMutationHandler(table *studyTable) (func(studyRow) error, error) {
	positions, err := table.findColumns(3, geneColumnNames, sampleColumnNames, []string{"HGVSp_Short", "Protein_Change", "Amino_Acid_Change", "HGVSp"},
		[]string{"Variant_Classification"}, []string{"Consequence"}, []string{"Mutation_Status"})
	return func(row studyRow) error {
		gene, change := row.getField(positions[0]), row.getField(positions[2])
		// Published files sometimes have the classification under Consequence.
		classes := []string{mapping.Fold(row.getField(positions[3])), mapping.Fold(row.getField(positions[4]))}
		switch status := mapping.Fold(row.getField(positions[5])); {
		case status == "wildtype" || status == "none" || status == "uncalled" || status == "loh":
			s.result.addNote(row.getLocation(), "Mutation_Status does not report the variant as present")
		case gene == "TERT" && slices.Contains(classes, "5'flank"):
			s.addFinding(row, row.getField(positions[1]), gene, "promoter")
		case strings.HasSuffix(change, "=") && !slices.Contains(classes, "splicesite"),
			slices.Contains(nonCodingClasses, classes[0]) || slices.Contains(nonCodingClasses, classes[1]):
			s.result.addNote(row.getLocation(), "the variant is synonymous or non-coding")
		default:
			s.addFinding(row, row.getField(positions[1]), gene, change)
		}
		return nil
	}, err
}

// newCopyNumberHandler reads a matrix of genes by samples, or a list with one event per row.
func (s *study) newCopyNumberHandler(table *studyTable) (func(studyRow) error, error) {
	positions, err := table.findColumns(1, geneColumnNames, sampleColumnNames, []string{"Value", "CNA"})
	if err != nil {
		return nil, err
	}
	addEvent := func(row studyRow, sampleID, value string) error {
		switch value = strings.TrimSuffix(strings.ToLower(value), ".0"); value {
		case "2", "amp", "amplification":
			s.addFinding(row, sampleID, row.getField(positions[0]), "amp")
		case "-2", "-1.5", "deepdel", "homdel":
			s.addFinding(row, sampleID, row.getField(positions[0]), "loss")
		case "0", "1", "-1", "", "na", "gain", "hetloss", "shallowdel", "diploid":
		default:
			return fmt.Errorf("copy number value %.64q is not discrete, expected -2 to 2, AMP or DeepDel", value)
		}
		return nil
	}
	if positions[1] != absentColumn {
		_, err := table.findColumns(1, []string{"Value", "CNA"})
		return func(row studyRow) error { return addEvent(row, row.getField(positions[1]), row.getField(positions[2])) }, err
	}
	return func(row studyRow) error {
		for position, name := range table.foldedHeader {
			if position == positions[0] || name == "entrezgeneid" || name == "cytoband" || name == "locusid" {
				continue
			}
			if err := addEvent(row, table.header[position], row.getField(position)); err != nil {
				return err
			}
		}
		return nil
	}, nil
}

// newStructuralVariantHandler reads an event between two genes as a fusion of each.
func (s *study) newStructuralVariantHandler(table *studyTable) (func(studyRow) error, error) {
	positions, err := table.findColumns(3, sampleColumnNames, []string{"Site1_Hugo_Symbol"}, []string{"Site2_Hugo_Symbol"})
	return func(row studyRow) error {
		genes := slices.Compact(slices.DeleteFunc([]string{row.getField(positions[1]), row.getField(positions[2])}, mapping.IsMissingValue))
		if len(genes) < 2 {
			s.addFinding(row, row.getField(positions[0]), cmp.Or(genes...), "")
			return nil
		}
		for _, gene := range genes {
			s.addFinding(row, row.getField(positions[0]), gene, "fusion")
		}
		return nil
	}, err
}

// newFusionHandler reads the older fusion file, which has one row per gene.
func (s *study) newFusionHandler(table *studyTable) (func(studyRow) error, error) {
	positions, err := table.findColumns(2, sampleColumnNames, geneColumnNames, []string{"Fusion"})
	return func(row studyRow) error {
		variant := "fusion"
		if strings.Contains(strings.ToLower(row.getField(positions[2])), "intragenic") {
			variant = ""
		}
		s.addFinding(row, row.getField(positions[0]), row.getField(positions[1]), variant)
		return nil
	}, err
}
