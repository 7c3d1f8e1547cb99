package importer

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"tolvera.example/oncopool/internal/platform/lazyregexp"

	"tolvera.example/oncopool/internal/ingest/mapping"
	"tolvera.example/oncopool/internal/ingest/review"
	"tolvera.example/oncopool/internal/method/notation"
)

const reasonUnlistedSample = "the sample is not in the clinical sample file"

var (
	geneColumnNames   = []string{"Hugo_Symbol", "Gene"}
	sampleColumnNames = []string{"Sample_Id", "Tumor_Sample_Barcode", "Samples"}
)

// nonCodingClasses holds the folded MAF classifications and VEP consequences that leave the protein unchanged.
var nonCodingClasses = []string{"silent", "intron", "igr", "rna", "lincrna", "3'utr", "5'utr", "3'flank", "5'flank", "synonymousvariant", "intronvariant",
	"intergenicvariant", "3primeutrvariant", "5primeutrvariant", "upstreamgenevariant", "downstreamgenevariant", "noncodingtranscriptexonvariant",
	"noncodingtranscriptvariant", "stopretainedvariant"}

// codingClassPattern matches the start of a folded MAF classification or VEP consequence that changes the protein.
var codingClassPattern = lazyregexp.New(`^(?:missense|nonsense|nonstop|frameshift|inframe|splice|translationstart|st(?:art|op)(?:lost|gained)|proteinaltering)`)

// hasOnlyNonCodingClasses reads a folded list of consequences, which VEP joins with "," or "&".
func hasOnlyNonCodingClasses(list string) bool {
	for class := range strings.FieldsFuncSeq(list, func(r rune) bool { return r == ',' || r == '&' }) {
		if !slices.Contains(nonCodingClasses, class) {
			return false
		}
	}
	return list != ""
}

// addFinding gives the sample the first of variants that is readable, or records why row has none.
// The row itself states an alteration of gene, so an unreadable code is kept as that. Unreadable words can negate it.
func (s *study) addFinding(row studyRow, sampleID, gene string, variants ...string) {
	target, location := s.samples[sampleID], row.getLocation
	switch {
	case target == nil:
		s.result.addNote(location(), reasonUnlistedSample)
		return
	case target.specimen == mapping.SpecimenOther:
		s.result.addNote(location(), "the finding is from a normal sample")
		return
	case target.specimen == "" || row.unresolvedCall != nil:
		s.addUnreadFinding(row, target, gene, row.unresolvedCall)
		return
	}
	variants = slices.DeleteFunc(variants, mapping.IsMissingValue)
	term := mapping.NewTerm(strings.TrimSpace(gene + " " + cmp.Or(variants...)))
	if value, isMapped := s.terms.LookupEntry(mapping.Findings, term); isMapped {
		if value != mapping.Ignore {
			target.biomarkers = append(target.biomarkers, notation.ParseFindings(s.terms.Definition.Vocabulary, value, nil).Findings...)
		}
		return
	}
	for index, variant := range append(variants, "") {
		biomarker, err := s.normalizeBiomarker(gene + "\t" + variant)
		if other, ok := errors.AsType[*notation.NonAlteration](err); ok {
			s.result.addNote(location(), describeNonAlteration(other.Reason))
			return
		}
		if err != nil && strings.Contains(strings.TrimSuffix(variant, " fusion"), " ") {
			s.addUnreadFinding(row, target, gene, mapping.Findings.NewItem(term))
			return
		}
		if err != nil || mapping.IsMissingValue(gene) {
			continue
		}
		target.biomarkers = append(target.biomarkers, biomarker)
		if index > 0 {
			s.result.Review.Add(mapping.Findings.NewItem(term), location(), "")
		}
		if variant == "" {
			s.result.addNote(location(), "no protein change or variant class is readable; kept as an unspecified alteration of the gene")
		}
		return
	}
	s.result.addNote(location(), fmt.Sprintf("%.64q is not the symbol of one gene", gene))
}

// addUnreadFinding records that target may have an alteration of gene. item is nil if the cause is the sample's type.
func (s *study) addUnreadFinding(row studyRow, target *sample, gene string, item *review.Item) {
	reason := "the sample type is unresolved"
	if item != nil {
		reason = item.Error()
		s.result.Review.Add(item, row.getLocation(), target.patientID)
	}
	s.result.addNote(row.getLocation(), fmt.Sprintf("a finding of %.64q is left out: %s", gene, reason))
	if finding, err := s.normalizeBiomarker(gene + "\t"); err == nil && !slices.Contains(s.unreadGenes[target.patientID], finding.Gene) {
		s.unreadGenes[target.patientID] = append(s.unreadGenes[target.patientID], finding.Gene)
	}
}

func (s *study) newMutationHandler(table *studyTable) (func(studyRow) error, error) {
	positions, err := table.findColumns(3, geneColumnNames, sampleColumnNames, []string{"HGVSp_Short", "Protein_Change", "Amino_Acid_Change", "HGVSp"},
		[]string{"Variant_Classification"}, []string{"Consequence"}, []string{"HGVSc", "cDNA_Change"})
	if err != nil {
		return nil, err
	}
	foldValue := memoizeFunction(mapping.Fold)
	return s.filterCalls(table, func(row studyRow) error {
		gene, sampleID, change := row.getField(positions[0]), row.getField(positions[1]), row.getField(positions[2])
		// Published files sometimes have the classification under Consequence.
		classes := []string{foldValue(row.getField(positions[3])), foldValue(row.getField(positions[4]))}
		// An unknown code is harmless beside a protein change or a coding class. Words are not.
		isCoding := !mapping.IsMissingValue(change) || slices.ContainsFunc(classes, codingClassPattern.MatchString)
		for index, position := range positions[3:5] {
			text := row.getField(position)
			isKnown := mapping.IsMissingValue(text) || hasOnlyNonCodingClasses(classes[index]) || isCoding && (!strings.Contains(text, " ") || isDescription(text))
			if !isKnown && !s.resolveCall(&row, position, text) {
				return nil
			}
		}
		if gene == "MET" && strings.Contains(row.getField(positions[5]), " ") && !s.resolveDescriptions(&row, positions[5:], nil) {
			return nil
		}
		switch {
		case gene == "TERT" && (slices.Contains(classes, "5'flank") || slices.Contains(classes, "upstreamgenevariant")):
			s.addFinding(row, sampleID, gene, "promoter")
		case gene == "MET" && s.skipsMETExon14(row.getField(positions[5])):
			s.addFinding(row, sampleID, gene, exon14Skipping)
		case slices.Contains(classes, "splicesite") && strings.HasSuffix(change, "="):
			s.addFinding(row, sampleID, gene)
		case row.unresolvedCall != nil && gene == "MET": // The variant can skip exon 14 although it is non-coding.
			s.addFinding(row, sampleID, gene)
		case strings.HasSuffix(change, "="), slices.Contains(classes, "spliceregion") && mapping.IsMissingValue(change),
			slices.ContainsFunc(classes, hasOnlyNonCodingClasses):
			s.result.addNote(row.getLocation(), "the variant is synonymous or non-coding")
		default:
			s.addFinding(row, sampleID, gene, change)
		}
		return nil
	})
}

const exon14Skipping = "exon14skip"

// skipsMETExon14 reports whether a coding DNA change, which can follow its transcript, removes a splice site of exon 14.
func (s *study) skipsMETExon14(change string) bool {
	biomarker, err := s.normalizeBiomarker("MET\t" + change[strings.LastIndexByte(change, ':')+1:])
	return err == nil && biomarker.Variant == exon14Skipping
}

// newCopyNumberHandler reads a matrix of genes by samples, or a list with one event per row.
func (s *study) newCopyNumberHandler(table *studyTable) (func(studyRow) error, error) {
	positions, err := table.findColumns(1, geneColumnNames, sampleColumnNames, []string{"Value", "CNA"})
	if err != nil {
		return nil, err
	}
	foldValue := memoizeFunction(func(value string) string {
		if number, err := strconv.ParseFloat(strings.TrimSpace(value), 64); err == nil { // mapping.Fold would read ".2" as 2.
			return strconv.FormatFloat(number, 'g', -1, 64)
		}
		return mapping.Fold(value)
	})
	addEvent := func(row studyRow, sampleID, value string) error {
		switch foldValue(value) {
		case "2", "+2", "amp", "amplification":
			s.addFinding(row, sampleID, row.getField(positions[0]), "amp")
		case "-2", "-1.5", "deepdel", "deepdeletion", "homdel":
			s.addFinding(row, sampleID, row.getField(positions[0]), "loss")
		case "0", "-0", "1", "+1", "-1", "gain", "hetloss", "shallowdel", "shallowdeletion", "diploid":
		default:
			if mapping.IsMissingValue(value) {
				return nil
			}
			return fmt.Errorf("copy number value %.64q is not discrete, expected -2 to 2, AMP or DeepDel", value)
		}
		return nil
	}
	if positions[1] != absentColumn {
		if _, err := table.findColumns(1, []string{"Value", "CNA"}); err != nil {
			return nil, err
		}
		return s.filterCalls(table, func(row studyRow) error { return addEvent(row, row.getField(positions[1]), row.getField(positions[2])) })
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

var (
	// noFusionPattern matches the description of a join that makes no fusion protein.
	noFusionPattern = lazyregexp.New(`(?i)antisense|inter-?genic|intra-?genic|out[ _-]of[ _-]frame|frame[ _-]?shift`)
	egfrVIIIPattern = lazyregexp.New(`(?i)vIII\b|deletion of exons 2 ?(-|to) ?7\b`)
	// partnerPairPattern matches the genes with which the name of a fusion starts.
	partnerPairPattern = lazyregexp.New(`^[\w.]+(?: - [\w.]+|(?:[-:]+[\w.]+)+)`)
)

// addRearrangement adds a fusion of both genes if description allows one, and else an alteration of each gene.
func (s *study) addRearrangement(row studyRow, sampleID string, genes []string, description string) {
	genes = slices.Compact(slices.DeleteFunc(genes, func(gene string) bool { return mapping.IsMissingValue(gene) || noFusionPattern.MatchString(gene) }))
	switch {
	case len(genes) == 1 && genes[0] == "EGFR" && egfrVIIIPattern.MatchString(description):
		s.addFinding(row, sampleID, genes[0], "vIII")
	case len(genes) < 2:
		s.addFinding(row, sampleID, cmp.Or(genes...))
	case noFusionPattern.MatchString(description):
		s.addFinding(row, sampleID, genes[0])
		s.addFinding(row, sampleID, genes[1])
	default:
		s.addFinding(row, sampleID, genes[0], strings.Join(genes, "::"), "fusion")
		s.addFinding(row, sampleID, genes[1], strings.Join(genes, "::"), "fusion")
	}
}

// joinFields returns the values of row at positions as one text.
func joinFields(row studyRow, positions []int) (text string) {
	for _, position := range positions {
		text += row.getField(position) + " "
	}
	return text
}

func (s *study) newStructuralVariantHandler(table *studyTable) (func(studyRow) error, error) {
	positions, err := table.findColumns(3, sampleColumnNames, []string{"Site1_Hugo_Symbol"}, []string{"Site2_Hugo_Symbol"},
		[]string{"Event_Info"}, []string{"Site2_Effect_On_Frame"}, []string{"Annotation"}, []string{"Comments"})
	if err != nil {
		return nil, err
	}
	return s.filterCalls(table, func(row studyRow) error {
		genes := []string{row.getField(positions[1]), row.getField(positions[2])}
		if s.resolveDescriptions(&row, positions[3:], genes) {
			s.addRearrangement(row, row.getField(positions[0]), genes, joinFields(row, positions[3:]))
		}
		return nil
	})
}

// newFusionHandler reads the older fusion file, which has one row per gene.
func (s *study) newFusionHandler(table *studyTable) (func(studyRow) error, error) {
	positions, err := table.findColumns(2, sampleColumnNames, geneColumnNames, []string{"Fusion"}, []string{"Frame"}, []string{"Comments"})
	if err != nil {
		return nil, err
	}
	return s.filterCalls(table, func(row studyRow) error {
		sampleID, gene, description := row.getField(positions[0]), row.getField(positions[1]), joinFields(row, positions[2:])
		name := row.getField(positions[2])
		partners := strings.FieldsFunc(partnerPairPattern.FindString(name), func(r rune) bool { return strings.ContainsRune("-: ", r) })
		if !s.resolveDescriptions(&row, positions[2:], append(partners, gene)) {
			return nil
		}
		if noFusionPattern.MatchString(description) || egfrVIIIPattern.MatchString(description) || strings.HasPrefix(name+" ", gene+"-"+gene+" ") {
			s.addRearrangement(row, sampleID, []string{gene}, description)
		} else {
			s.addFinding(row, sampleID, gene, strings.TrimSuffix(strings.TrimSuffix(name, " fusion"), " Fusion")+" fusion", "fusion")
		}
		return nil
	})
}
