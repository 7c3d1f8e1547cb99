package synth

import (
	"math/rand/v2"
	"slices"
	"strings"
	"sync"

	"tolvera.example/oncopool/internal/method/profile"
)

// The further alterations of a large sequencing panel are log-normal, with a few hypermutated tumors.
const (
	medianPanelCount    = 3.5
	panelCountDeviation = 1.0
	maxPanelCount       = 150
)

// panelGenes are in roughly descending order of their alteration frequency.
var panelGenes = strings.Fields(`
KMT2C FAT1 PTPRT PTPRD ZFHX3 CREBBP SMARCA4 ARID2 MYC CCND1 NOTCH3 GRIN2A EPHA5 ERBB4 RBM10 KMT2A EP300 MGA ARID1B NOTCH4
SPEN EPHA3 MAP3K1 PIK3CG MED12 RNF43 NOTCH2 KDM6A POLE BCOR MTOR ATR SOX9 GNAS FLT4 KDR NCOR1 ERBB3 PIK3R1 FOXA1 TCF7L2 CDK12
CARD11 ASXL1 TET1 TET2 DOT1L NSD1 FLT1 NTRK3 STAG2 TSC2 DICER1 FGFR1 MDM2 CDK4 CCNE1 JAK1 JAK2 JAK3 TBX3 RUNX1 DNMT3A DNMT1
AXIN1 AXIN2 AMER1 B2M BARD1 BLM BRD4 BRIP1 CASP8 CBFB CBL CDKN1B CDKN2B CHEK2 CSF1R CTCF CUL3 DAXX DDR2 DIS3 ERCC2 ERCC4 ERCC5
ERG ETV1 ETV6 EZH2 FANCA FANCC FGFR4 FH FLCN FLT3 FOXP1 FUBP1 GATA2 GLI1 HGF HNF1A IGF1R IKZF1 INPP4B IRS1 IRS2 KDM5A KDM5C
LATS1 LATS2 MAP2K1 MAP2K2 MAP2K4 MAP3K13 MAX MCL1 MDC1 MDM4 MEN1 MITF MLH1 MPL MSH2 MSH6 MUTYH MYCN NBN NTRK2 PALB2 PARP1 PAX5
PDGFRB PIK3CB PIK3CD PIK3R2 PLCG2 PMS2 POLD1 PPM1D PPP2R1A PRDM1 PTCH1 PTPN11 RAD21 RAD50 RAD51B RAD51C RAD51D RAF1 RARA RASA1
RECQL4 RHOA RICTOR RPTOR SDHA SDHB SMAD2 SMAD3 SMARCB1 SMO SOX17 SOX2 SRC STAT3 SUFU SUZ12 SYK TGFBR1 TGFBR2 TNFAIP3 TOP1 TP63
TSC1 TSHR U2AF1 WT1 XPO1 AKT2 AKT3 ARAF AURKA AXL BCL6 BTK CCND2 CCND3 CDC73 CDK6 CDK8 CHEK1 CRKL ABL1`)

// getPanelSources shares one tail of variants among the genes, which saves memory.
var getPanelSources = sync.OnceValue(func() (sources []alterationSource) {
	tail := buildTail("panel")
	for _, gene := range panelGenes {
		sources = append(sources, alterationSource{gene: gene, tail: tail})
	}
	return sources
})

// addPanelFindings appends passenger alterations, at most one per gene. See Options.HasDensePanel.
func addPanelFindings(patient *Patient, regionIndex int, random *rand.Rand) {
	sources := getPanelSources()
	for range min(int(medianPanelCount*drawLogNormal(random, panelCountDeviation)), maxPanelCount) {
		source := &sources[int(random.Float64()*random.Float64()*float64(len(sources)))]
		if !slices.ContainsFunc(patient.Biomarkers, func(b profile.Biomarker) bool { return b.Gene == source.gene }) {
			patient.Biomarkers = append(patient.Biomarkers, source.drawBiomarker(random, regionIndex))
		}
	}
}
