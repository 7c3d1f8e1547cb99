// Package evaluation scores the decision and closing code against simulated ground truth and
// against the answer from all sites. docs/evaluation.md describes the studies and their results.
package evaluation

import (
	"fmt"
	"io/fs"
	"slices"

	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/eligibility"
	"tolvera.example/oncopool/internal/method/vocabulary"
	"tolvera.example/oncopool/internal/testbed/synth"
)

// The studies of an evaluation.
const (
	StudyCalibration = "calibration"
	StudyClosing     = "closing"
	StudyConfounding = "confounding"
	StudyPrivacy     = "privacy"
	// StudyNamedPrivacy is StudyPrivacy with an observer who also asks by regimen, and with "after" and "ecog".
	StudyNamedPrivacy = "privacy-regimens"
	StudyNoise        = "noise"
	// StudyLifetime runs the guard and the budget of single sites through years of imports and traffic.
	StudyLifetime = "lifetime"
	// StudyWithholding compares the answers of a network that withholds packets with those of all packets.
	StudyWithholding = "withholding"
	// StudyConsultation scores method 6 against simulated truth.
	StudyConsultation = "consultation"
	// StudyConsultationClosing is StudyClosing for consultations.
	StudyConsultationClosing = "consultation-closing"
	// StudyConsultationPrivacy gives the observer of StudyPrivacy consultations instead of queries.
	StudyConsultationPrivacy = "consultation-privacy"
)

// Studies lists every study.
var Studies = []string{
	StudyCalibration, StudyClosing, StudyConfounding, StudyPrivacy, StudyNamedPrivacy, StudyNoise, StudyLifetime, StudyWithholding,
	StudyConsultation, StudyConsultationClosing, StudyConsultationPrivacy,
}

// DefaultStudies omits the privacy and noise studies, which hold the whole network's evidence in memory, and the slow lifetime and withholding studies.
var DefaultStudies = []string{StudyCalibration, StudyClosing, StudyConfounding}

// Options selects the studies and their size. Equal options give equal reports.
type Options struct {
	Seed    uint64
	Studies []string
	// IsTuning selects the generator of newTuningModel.
	IsTuning bool
	// TrialCount is the number of trials per regime, and QueryCount of queries per traffic mix.
	TrialCount, QueryCount int
	// SiteCount and MaxCaseCount size the network of the closing study.
	SiteCount, MaxCaseCount int
	Lifetime                LifetimeOptions
	// Reference, if not nil, holds real data sets and their reference fits.
	Reference fs.FS
	// OnProgress, if not nil, receives a line about each step.
	OnProgress func(step string)
}

const (
	minSiteCount   = 10
	maxCount       = 1_000_000
	sitesPerRegion = 13
	// Each drawn profile is simulated with this many independent sets of faults.
	queriesPerDraw = 5
	// targetRuleSiteCount sizes the two networks that compare answers with and without target genes.
	targetRuleSiteCount = 40
)

func (o *Options) validate() error {
	for _, study := range o.Studies {
		if !slices.Contains(Studies, study) {
			return fmt.Errorf("study %q is not one of %q", study, Studies)
		}
	}
	if o.TrialCount < 1 || o.TrialCount > maxCount || o.QueryCount < queriesPerDraw || o.QueryCount > maxCount {
		return fmt.Errorf("trial count %d must be 1 to %d, and query count %d must be %d to %d", o.TrialCount, maxCount, o.QueryCount, queriesPerDraw, maxCount)
	}
	if o.SiteCount < minSiteCount {
		return fmt.Errorf("site count %d is below %d", o.SiteCount, minSiteCount)
	}
	return nil
}

// Run runs the studies of options.
func Run(options Options) (*Report, error) {
	if err := options.validate(); err != nil {
		return nil, err
	}
	m := newHeldOutModel()
	if options.IsTuning {
		m = newTuningModel()
	}
	report := &Report{}
	if options.Reference != nil {
		if err := runReference(options.Reference, report); err != nil {
			return nil, fmt.Errorf("reference data: %w", err)
		}
	}
	for _, study := range options.Studies {
		if options.OnProgress != nil {
			options.OnProgress("running the " + study + " study")
		}
		var err error
		switch study {
		case StudyCalibration:
			runCalibration(m, &options, report)
		case StudyClosing:
			err = runClosingStudy(m, &options, report)
		case StudyConfounding:
			err = runConfoundingStudy(m, &options, report)
		case StudyPrivacy, StudyNamedPrivacy:
			err = runPrivacyStudy(&options, study == StudyNamedPrivacy, report)
		case StudyNoise:
			err = runNoiseStudy(&options, report)
		case StudyLifetime:
			err = runLifetimeStudy(m, &options, report)
		case StudyWithholding:
			err = runWithholdingStudy(&options, report)
		case StudyConsultation:
			runVariantRegimes(&options, report)
			runCommonRegimes(&options, report)
			runUnsentRegimes(&options, report)
		case StudyConsultationPrivacy:
			err = runConsultationPrivacy(&options, report)
		case StudyConsultationClosing:
			err = runConsultationTraffic(&options, report)
		}
		if err != nil {
			return nil, fmt.Errorf("%s study: %w", study, err)
		}
	}
	return report, nil
}

func (o *Options) newNetwork(siteCount int) (*synth.Network, error) {
	return synth.NewNetwork(synth.Options{SiteCount: siteCount, RegionCount: max(1, siteCount/sitesPerRegion), Seed: o.Seed, MaxCaseCount: o.MaxCaseCount})
}

func runClosingStudy(m *model, options *Options, report *Report) error {
	network, err := options.newNetwork(options.SiteCount)
	if err != nil {
		return err
	}
	var w *workload
	if drawCount := min(options.QueryCount/queriesPerDraw, maxDrawCount); options.IsTuning {
		w = newModelWorkload(m, network.Sites, options.Seed, drawCount)
	} else if w, err = newCohortWorkload(network, definition.DefaultDefinition(), options.Seed, drawCount); err != nil {
		return err
	}
	w.plantRareVariants(m, options.Seed, options.TrialCount)
	runClosing(w, options, report)
	runPlanted(w, options, report)
	return nil
}

func runConfoundingStudy(m *model, options *Options, report *Report) error {
	runLeaders(m, options, report)
	if options.IsTuning {
		return nil
	}
	network, err := options.newNetwork(min(options.SiteCount, targetRuleSiteCount))
	if err != nil {
		return err
	}
	withRule, err := newCohortWorkload(network, definition.DefaultDefinition(), options.Seed, options.QueryCount/queriesPerDraw)
	if err != nil {
		return err
	}
	untargeted := &definition.Definition{Therapies: eligibility.DefaultTherapies(), Vocabulary: vocabulary.BuiltinVocabulary()}
	for index := range untargeted.Therapies {
		untargeted.Therapies[index].TargetGenes = nil
	}
	withoutRule, err := newCohortWorkload(network, untargeted, options.Seed, options.QueryCount/queriesPerDraw)
	if err != nil {
		return err
	}
	runTargetGeneRule(withRule, withoutRule, report)
	return runRegimens(options, report)
}
