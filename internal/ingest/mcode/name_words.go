package mcode

import (
	"regexp"
	"slices"
	"strings"
)

// This file classifies every word in the name of a test. A word outside these lists can change the meaning of "positive" or "detected".

type wordSet map[string]bool

func (s wordSet) hasWord(word string) bool { return s[word] }

func newWordSet(words string) wordSet {
	set := wordSet{}
	for word := range strings.FieldsSeq(words) {
		set[word] = true
	}
	return set
}

var (
	// neutralTestWords name a method, a reagent, a specimen or an order.
	neutralTestWords = newWordSet(`a an and or of in by for on the to via with w using from at reflex reflexed if indicated only
		test tests testing assay analysis anl analyses study studies panel profile profiling screen screening evaluation assessment detection determination
		result results resulted interpretation interp imp impression status overall final summary category classification call score scoring report finding findings
		associated observations presence identifier type nominal narrative ordinal qualitative qual ql quantitative quant qn semi semiquantitative manual automated image digital morphometric
		external outside send out sendout referral ref lab laboratory repeat addendum fda approved cdx companion diagnostic dx ivd ldt asco cap guideline guidelines
		method molecular mol genetic genetics genomic gene genes dna rna mrna pcr rt qpcr ddpcr rtpcr real time realtime droplet ngs next generation sequencing sequence seq
		sanger pyrosequencing melting targeted rapid full whole comprehensive fragment probe probes dual single color colour
		ihc immunohistochemistry immunohistochemical immunostain immunoassay immunoperoxidase immune immuno stain stains staining ag antigen protein antibody clone receptor receptors
		ish fish cish sish dish ddish situ hybridization hybridisation fluorescence fluorescent chromogenic silver
		tissue tiss specimen spec sample tumor tumour tumors cancer carcinoma adenocarcinoma solid cell cells ffpe formalin fixed paraffin embedded block slide slides
		biopsy bx core needle resection excision surgical cytology fna fluid blood bld plasma peripheral marrow bone liquid ctdna cfdna free circulating
		primary metastatic metastasis invasive left right breast lung nsclc colon colorectal crc gastric gastroesophageal esophageal ge gi endometrial ovarian melanoma thyroid urothelial
		ca br pathology path marker markers biomarker biomarkers predictive prognostic somatic germline
		dako agilent ventana roche leica abbott vysis cobas therascreen idylla oncomine foundationone guardant360 tempus caris promega pharmdx herceptest pathway pathvysion inform
		mayo arup quest labcorp neogenomics keytruda opdivo tecentriq pembrolizumab nivolumab atezolizumab
		value comment comments description detail details name subtype phenotype varies arms snapshot multiplex rgq rabbit mouse monoclonal imfinzi durvalumab libtayo cemiplimab
		22c3 sp142 sp263 e1l3n d5f3 5a4 4b5 cb11 sp1 sp2 sp3 1d5 6f11 1e2 ve1 sp384 d4d6`)
	fusionWords = `fusion fusions rear rearrangement rearrangements rearranged translocation translocations break apart breakapart transcript transcripts chromosome region 2p23 6q22 10q11 `
	// testWordsByMarker name what a positive result of one marker means.
	testWordsByMarker = map[string]wordSet{
		"ER":    newWordSet(`expression nuclear allred alpha positivity percent percentage stained nuclei imstn ep1`),
		"PR":    newWordSet(`expression nuclear allred positivity percent percentage stained nuclei imstn ep2 1a6 16 636 1294`),
		"ERBB2": newWordSet(`expression overexpression amplification amplified amp duplication dp copy number ratio cep17 chromosome 17 nucleus membrane oncoprotein grade positivity imstn`),
		"CD274": newWordSet(`expression tps cps tc ic proportion combined percent percentage stained level membranous membrane infiltrating positivity imstn`),
		"MSI":   newWordSet(`instability dmmr lynch syndrome hnpcc bethesda pentaplex`),
		"MMR":   newWordSet(`deficiency expression proteins nuclear lynch syndrome`),
		"TMB":   newWordSet(`mut muts mb per megabase ratio`),
		"ALK":   newWordSet(fusionWords + `expression t`), "ROS1": newWordSet(fusionWords), "RET": newWordSet(fusionWords),
	}
	// geneTestWords name the alterations that a test of a gene covers. So does a word for which isNotationWord holds.
	geneTestWords = newWordSet(fusionWords + `mutation mutations mutational mutated mutant mut variant variants alteration alterations found identified detected present known familial specific
		exon exons codon codons hotspot hotspots promoter domain kinase tyrosine deletion deletions del insertion insertions ins indel indels duplication duplications dup skipping splice site
		amplification large point missense truncating itd tkd internal tandem pathogenic likely deleterious activating sensitizing sensitising resistance driver actionable common rare uncommon
		extended expanded including includes incl excluding excl except non other others such as e g eg p c t k`)
	// resultWords state a category. So does a score or a threshold, in the name of a marker test.
	resultWords = newWordSet(`positive negative pos neg low high ultra ultralow equivocal borderline indeterminate stable unstable mss l h proficient deficient intact retained loss lost`)

	nameWordPattern  = regexp.MustCompile(`(?i)(?:[TC]PS ?)?(?:[<>]=?|[≤≥]) ?\d+ ?%?|\b[0-3]\+|[\pL\d]+`)
	scoreWordPattern = regexp.MustCompile(`^[0-3]\+?$|[<>≤≥]`)
	// labelWordPattern matches a word with digits that labels a control, a failed run or a polymorphism.
	labelWordPattern = regexp.MustCompile(`^(?:qc|ntc|pc|nc|wt|rs|snp)\d|ctrl|control|fail|neg`)
	// legendPattern matches the definition of a category, the range of a score, or a list of two opposite values.
	legendPattern = regexp.MustCompile(`(?i)\b(?:positive|negative)(?::| ?=| if\b)[^)\n]*|\b0 ?(?:-|to) ?3\+?|\bcut-?off:? 1 ?%|` +
		`\b(?:pos|neg|equivocal)\w*(?:(?: ?[/,] ?|,? or | vs\.? )(?:pos|neg|equivocal)\w*)+`)
	// neutralPhrasePattern matches a method, a reagent or a score whose words have another meaning on their own.
	neutralPhrasePattern = regexp.MustCompile(`(?i)\b(?:high|low)[- ](?:resolution|throughput|sensitivity|affinity|grade)\b|\b28-8\b|\b73-10\b|combined positive score|\bH[- ]score|\bclone:? [A-Z]*\d[\w-]*|\btumou?r[-/ ]normal\b|\bPCR kit\b|\bgene family\b|` +
		`\b(?:ASCO|CAP|guidelines?)[ ,(]+20\d\d\b|\b20\d\d (?:ASCO|CAP|guidelines?)\b|non[- ](?:small cell|squamous|breast)|\b(?:no|without) reflex\b|\(s\)|\b(?:amino acid|protein) change\b|\ballele[- ]specific\b`)
	// geneAssayPattern matches a word beside which a symbol such as MET, PR or EGFR is a gene, and no clinical abbreviation.
	geneAssayPattern = regexp.MustCompile(`(?i:\b(?:genes?|muta\w+|variants?|fusions?|rearrang\w+|transloc\w+|amplifi\w+|exons?|codons?|IHC|immunohisto\w+|immune stain|immunostain|[FCS]?ISH|NGS|sequencing|molecular|(?:over)?expression))\b|\b[A-Z]\d{2,}[A-Z]\b`)
	// distinctSymbolPattern matches a symbol without another clinical meaning.
	distinctSymbolPattern = regexp.MustCompile(`(?i)\d|^(?:[KNH]RAS|BRAF|BRCA|NTRK|FGFR|PTEN|MGMT|MSI|TMB|HRD)$`)
	genePhrases           = []struct {
		symbol  string
		pattern *regexp.Regexp
	}{
		{"ESR1", regexp.MustCompile(`(?i)\bo?estrogen receptor 1\b`)},
		{"ER", regexp.MustCompile(`(?i)\bo?estrogen receptors?\b`)},
		{"ER and PR", regexp.MustCompile(`(?im)^hormone receptors?\b`)},
		{"PR", regexp.MustCompile(`(?i)\bprogesterone receptors?\b|\bPgR\b`)},
		{"$1", regexp.MustCompile(`(?i)\banti-(HER-?2\b.*\b4B5)`)}, // the reagent, and no therapy
		{"ERBB2", regexp.MustCompile(`(?i)\b(?:HER[- ]?2|(?:c-?)?erb-?B-?2)(?:[/ -]?neu)?\b|human epidermal growth factor receptor[- ]2`)},
		{"CD274", regexp.MustCompile(`(?i)\bPD-?L-?1\b|programmed (?:cell )?death[- ]ligand[- ]1`)},
		{"MSI", regexp.MustCompile(`(?i)\bmicrosatellite\b`)},
		{"$1", regexp.MustCompile(`(?i)\b(?:DNA )?mismatch repair protein (MLH1|MSH[26]|PMS2)\b`)},
		{"MKI67", regexp.MustCompile(`(?i)\bKi-?67\b`)},
		{"MMR", regexp.MustCompile(`(?i)\bmismatch repair\b`)},
		{"TMB", regexp.MustCompile(`(?i)\b(?:tumou?r )?mutation(?:al)? (?:burden|load)\b`)},
		{"EGFR", regexp.MustCompile(`(?i)epidermal growth factor receptor`)},
		{"ALK", regexp.MustCompile(`(?i)anaplastic lymphoma kinase`)},
		{"ALK$1", regexp.MustCompile(`(?i)\bALK-?1\b([^+\n]*(?:IHC|immun|FISH|rearrang|fusion|transloc))`)}, // Elsewhere ALK1 can be ACVRL1.
		{"ROS1", regexp.MustCompile(`(?i)\bROS-1\b`)},
		{"$1$2", regexp.MustCompile(`(?i)\b([KNHB])-(RA[SF])\b`)},
		{"$1", regexp.MustCompile(`(?i)\bc-(MET|KIT|MYC)\b`)},
		{"NTRK", regexp.MustCompile(`(?i)\bpan-?TRK\b`)},
	}
)

// nameWords holds the words of one or more texts.
type nameWords struct {
	// genes holds the symbols of the listed genes and markers. otherWords holds, in lower case, each other word that is not neutral.
	genes, otherWords []string
	// hasDistinctGene is true if one of genes is certain to be no clinical abbreviation.
	hasDistinctGene, hasLegend bool
}

// splitName is safe for concurrent use. It caches short texts, because an export repeats the names and values of its laboratory tests.
func (c *Collector) splitName(name string) nameWords {
	const maxCachedCount, maxCachedBytes = 1 << 14, 256
	if cached, isCached := c.wordsByName.Load(name); isCached {
		return cached.(nameWords)
	}
	words := c.parseName(name)
	words.genes = slices.Clip(words.genes)
	if len(name) <= maxCachedBytes && c.cachedNameCount.Add(1) <= maxCachedCount {
		c.wordsByName.Store(name, words)
	}
	return words
}

func (c *Collector) parseName(name string) (words nameWords) {
	name = removeIncludedControls(exclusionRemarkPattern.ReplaceAllString(name, " "))
	text := name
	for _, phrase := range genePhrases {
		text = phrase.pattern.ReplaceAllString(text, phrase.symbol)
	}
	words.hasDistinctGene, words.hasLegend = text != name || geneAssayPattern.MatchString(name), legendPattern.MatchString(text)
	for _, word := range nameWordPattern.FindAllString(legendPattern.ReplaceAllString(neutralPhrasePattern.ReplaceAllString(text, " "), " "), -1) {
		isDistinct := distinctSymbolPattern.MatchString(word)
		// "eGFR", "met" and "pole" are no symbols.
		if (isDistinct || word == strings.ToUpper(word) || word == "Egfr") && c.mapping.Definition.Vocabulary.IsListedGene(word) {
			if named, err := c.normalizeBiomarker(word, ""); err == nil {
				word = named.Gene
			}
			words.genes, words.hasDistinctGene = appendDistinct(words.genes, strings.ToUpper(word)), words.hasDistinctGene || isDistinct
		} else if word = strings.ToLower(word); !neutralTestWords[word] {
			words.otherWords = append(words.otherWords, word)
		}
	}
	return words
}

func appendDistinct(items []string, item string) []string {
	if slices.Contains(items, item) {
		return items
	}
	return append(items, item)
}

func (c *Collector) splitNames(code concept) nameWords { return c.splitName(c.joinSpecificNames(code)) }

// joinSpecificNames returns the names of a test that mention a gene, or else all of them. Another name is a local abbreviation.
func (c *Collector) joinSpecificNames(code concept) string {
	names := code.toTerm().Names
	if specific := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return len(c.splitName(name).genes) == 0 }); len(specific) > 0 {
		names = specific
	}
	return strings.Join(names, "\n")
}

var mismatchRepairGenes = []string{"MLH1", "MSH2", "MSH6", "PMS2"}

// listOtherGenes returns the genes that are not part of test.
func (w nameWords) listOtherGenes(test assay) []string {
	isFullPanel := test.gene == "MMR" && !slices.ContainsFunc(mismatchRepairGenes, func(gene string) bool { return !slices.Contains(w.genes, gene) })
	return slices.DeleteFunc(slices.Clone(w.genes), func(gene string) bool {
		return gene == test.gene || isFullPanel && slices.Contains(mismatchRepairGenes, gene)
	})
}

// classifyWords returns the result that the words state for test, and whether any other word is not accounted for.
func (w nameWords) classifyWords(test assay) (namedResult string, hasUnknownWord bool) {
	var results []string
	for _, word := range w.otherWords {
		switch {
		case test.isMutationTest:
			hasUnknownWord = hasUnknownWord || !geneTestWords[word] && word != resultPositive && !test.isNotationWord(word)
		case testWordsByMarker[test.gene][word], test.gene != "CD274" && strings.ContainsAny(word, ">≥"): // the cutoff of a positive result
		case (resultWords[word] || scoreWordPattern.MatchString(word)) && len(results) < maxResultWordCount:
			results = appendDistinct(results, word)
		default:
			hasUnknownWord = true
		}
	}
	return strings.Join(results, " "), hasUnknownWord
}

// isNotationWord reports whether word has a digit, as a position, a change or the code of a panel does. The dbSNP id of the tested variant is one too.
func (a assay) isNotationWord(word string) bool {
	return strings.ContainsAny(word, digits) && (!labelWordPattern.MatchString(word) || a.positiveVariant != "" && strings.HasPrefix(word, "rs"))
}

// maxResultWordCount bounds the words of the result in a name.
const maxResultWordCount = 8
