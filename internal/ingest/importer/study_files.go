package importer

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

type studyFile struct {
	name          string
	newRowHandler rowHandlerFactory
}

// studyFileKind is a kind of data that a study holds in one file.
type studyFileKind struct {
	// stems are the conventional file names, and dataTypes the values of "datatype" in a meta file.
	stems, dataTypes []string
	isRequired       bool
	newRowHandler    rowHandlerFactory
}

// studyDirectory lists the files of a study.
type studyDirectory struct {
	names           []string
	namesByStem     map[string][]string
	namesByDataType map[string][]string
}

func readStudyDirectory(path string, files *inputFiles) (*studyDirectory, error) {
	entries, err := os.ReadDir(path)
	if err != nil {
		return nil, fmt.Errorf("expected a study directory: %w", err)
	}
	d := &studyDirectory{namesByStem: map[string][]string{}, namesByDataType: map[string][]string{}}
	for _, entry := range entries {
		name, extension := entry.Name(), getExtension(entry.Name())
		stem := strings.TrimSuffix(strings.ToLower(name), extension)
		if strings.HasPrefix(stem, "data_") || extension == ".maf" {
			d.names = append(d.names, name)
		}
		if slices.Contains([]string{".txt", ".tsv", ".maf"}, extension) {
			d.namesByStem[stem] = append(d.namesByStem[stem], name)
		}
		if strings.HasPrefix(stem, "meta_") && !entry.IsDir() {
			metaPath := filepath.Join(path, name)
			if err := files.addSizes(metaPath); err != nil {
				return nil, err
			}
			if err := files.readFile(metaPath, d.addMetaFile); err != nil {
				return nil, fmt.Errorf("%s: %w", name, err)
			}
		}
	}
	return d, nil
}

func (d *studyDirectory) addMetaFile(input io.Reader) error {
	text, err := io.ReadAll(io.LimitReader(input, MaxRowSize))
	values := map[string]string{}
	for line := range strings.Lines(string(text)) {
		key, value, _ := strings.Cut(line, ":")
		values[strings.ToLower(strings.TrimSpace(key))] = strings.TrimSpace(value)
	}
	name, dataType := values["data_filename"], strings.ToUpper(values["datatype"])
	if err != nil || name == "" || strings.EqualFold(values["genetic_alteration_type"], "MUTATION_UNCALLED") {
		return err
	}
	if !filepath.IsLocal(name) {
		return fmt.Errorf("data_filename %q is outside the study directory", name)
	}
	name = filepath.Clean(name)
	d.namesByDataType[dataType] = slices.Compact(append(d.namesByDataType[dataType], name))
	d.names = append(d.names, name)
	return nil
}

// listFiles returns the clinical files, then those of the samples' dates and findings.
func (s *study) listFiles(directory *studyDirectory) (files []studyFile, err error) {
	for _, kind := range []studyFileKind{
		{[]string{"data_clinical_patient", "data_clinical_patients"}, []string{"PATIENT_ATTRIBUTES"}, true, s.newPatientHandler},
		{[]string{"data_clinical_sample", "data_clinical_samples"}, []string{"SAMPLE_ATTRIBUTES"}, true, s.newSampleHandler},
		{[]string{"data_mutations", "data_mutations_extended"}, []string{"MAF"}, false, s.newMutationHandler},
		{[]string{"data_cna", "data_cna_discrete", "data_cna_discrete_long"}, []string{"DISCRETE", "DISCRETE_LONG"}, false, s.newCopyNumberHandler},
		{[]string{"data_sv", "data_structural_variants"}, []string{"SV"}, false, s.newStructuralVariantHandler},
		{[]string{"data_fusions"}, []string{"FUSION"}, false, s.newFusionHandler},
	} {
		// The meta files are authoritative. Without them, the conventional name must be unique.
		names := listValues(directory.namesByDataType, kind.dataTypes...)
		if len(names) == 0 {
			names = listValues(directory.namesByStem, kind.stems...)
			if len(names) > 1 {
				return nil, fmt.Errorf("%s hold the same kind of data; remove all but one", strings.Join(names, " and "))
			}
		}
		if len(names) == 0 && kind.isRequired {
			return nil, fmt.Errorf("the directory lacks %s.txt", kind.stems[0])
		}
		for _, name := range names {
			files = append(files, studyFile{name, kind.newRowHandler})
		}
	}
	for _, name := range listValues(directory.namesByStem,
		"data_timeline_specimen", "data_timeline_specimen_surgery", "data_timeline_sample_acquisition", "data_timeline_sequencing") {
		files = append(files, studyFile{name, s.newSampleDateHandler})
	}
	if names := listValues(directory.namesByStem, "data_timeline_performance_status", "data_timeline_ecog"); len(names) > 0 {
		files = append(files, studyFile{names[0], s.newPerformanceHandler})
	}
	return files, nil
}

// selectCourseFile returns the name of the file with the treatments, or "" if each patient has one course.
// It needs the clinical files' headers.
func (s *study) selectCourseFile(directory *studyDirectory) string {
	columns, timelines := s.listColumns(), listValues(directory.namesByStem, "data_timeline_treatment", "data_timeline_treatments")
	hasTherapy := columns[columnTherapy] || columns[columnRegimen] || s.terms.Defaults["therapy"] != "" || s.terms.Defaults["regimen"] != ""
	if s.terms.Study.CourseFile == "" && !hasTherapy && len(timelines) == 1 {
		return timelines[0]
	}
	return s.terms.Study.CourseFile
}

func listValues(valuesByKey map[string][]string, keys ...string) (values []string) {
	for _, key := range keys {
		values = append(values, valuesByKey[key]...)
	}
	return values
}
