package regimen

import (
	"bytes"
	_ "embed"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"tolvera.example/oncopool/internal/platform/lazyregexp"

	"github.com/pelletier/go-toml/v2"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"tolvera.example/oncopool/internal/method/drug"
	"tolvera.example/oncopool/internal/method/eligibility"
	"tolvera.example/oncopool/internal/method/notation"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/method/vocabulary"
)

const (
	generalListName = "general"
	maxFileBytes    = 256 << 10
	maxListCount    = 200
	maxNameLength   = 80
	maxSlotCount    = 8
	maxSlotSize     = 32
)

// BuiltinText is the file of the built-in lists.
//
//go:embed lists.toml
var BuiltinText string

// file is the content of a regimens file.
type file struct {
	// Groups maps a name to interchangeable drugs.
	Groups map[string][]string `toml:"groups"`
	// Targets maps a gene to the drugs that are given for its alterations.
	Targets map[string][]string `toml:"targets"`
	Lists   []listEntry         `toml:"list"`
}

type listEntry struct {
	Name        string   `toml:"name"`
	CancerTypes []string `toml:"cancer_types"`
	// Optional holds the drugs and groups that may accompany every regimen of the list.
	Optional []string `toml:"optional"`
	Regimens []string `toml:"regimens"`
}

// LoadBuiltin returns the lists of a network without a regimens file.
var LoadBuiltin = sync.OnceValue(func() *Lists {
	lists, err := Parse(nil, vocabulary.BuiltinVocabulary())
	if err != nil {
		panic(fmt.Sprintf("lists.toml: %v", err))
	}
	return lists
})

// Parse returns the built-in lists, changed by the regimens file data. A list of data replaces the built-in one
// with its name, and takes its cancer types from the others. Its groups apply only to its own lists.
func Parse(data []byte, terms *vocabulary.Vocabulary) (*Lists, error) {
	builtin, err := decodeFile([]byte(BuiltinText), vocabulary.BuiltinVocabulary(), &file{})
	if err != nil {
		return nil, err
	}
	own, err := decodeFile(data, terms, builtin)
	if err != nil {
		return nil, err
	}
	builtin.Targets = own.Targets
	lists := &Lists{byCancerType: map[string]*List{}}
	for _, source := range [...]*file{builtin, own} {
		for _, entry := range source.Lists {
			list, err := source.buildList(entry)
			if err == nil {
				err = lists.putList(list)
			}
			if err != nil {
				return nil, fmt.Errorf("list %s: %w", profile.QuoteTerm(entry.Name), err)
			}
		}
	}
	for index, list := range lists.All {
		list.Index = index
		for _, code := range list.CancerTypes {
			lists.byCancerType[code] = list
		}
	}
	lists.Digest = lists.computeDigest()
	return lists, nil
}

// putList adds list, or replaces the list with its name. Without cancer types, it has those of the replaced list.
func (l *Lists) putList(list *List) error {
	for _, other := range l.All {
		other.CancerTypes = slices.DeleteFunc(other.CancerTypes, func(code string) bool {
			return slices.Contains(list.CancerTypes, code)
		})
	}
	index := slices.IndexFunc(l.All, func(other *List) bool { return other.Name == list.Name })
	isGeneral, hasCancerTypes := list.Name == generalListName, len(list.CancerTypes) > 0
	switch {
	case isGeneral && hasCancerTypes:
		return errors.New("it applies to all remaining types, and cannot have cancer_types")
	case index >= 0:
		if !hasCancerTypes {
			list.CancerTypes = l.All[index].CancerTypes
		}
		l.All[index] = list
	case !isGeneral && !hasCancerTypes:
		return errors.New("cancer_types is required, because no built-in list has this name")
	default:
		l.All = append(l.All, list)
	}
	return nil
}

// decodeFile returns the content of data in canonical spelling, with the groups and targets of base added.
func decodeFile(data []byte, terms *vocabulary.Vocabulary, base *file) (*file, error) {
	if len(data) > maxFileBytes {
		return nil, fmt.Errorf("file size exceeds the limit of %d KiB", maxFileBytes>>10)
	}
	var decoded file
	reader := transform.NewReader(bytes.NewReader(data), unicode.BOMOverride(transform.Nop))
	if err := toml.NewDecoder(reader).DisallowUnknownFields().Decode(&decoded); err != nil {
		var positioned fmt.Stringer
		if errors.As(err, &positioned) {
			return nil, fmt.Errorf("%w\n%s", err, positioned.String())
		}
		return nil, err
	}
	result := &file{Groups: map[string][]string{}, Targets: map[string][]string{}, Lists: decoded.Lists}
	maps.Copy(result.Groups, base.Groups)
	maps.Copy(result.Targets, base.Targets)
	for _, name := range slices.Sorted(maps.Keys(decoded.Groups)) {
		result.Groups[profile.FoldTherapyName(name)] = decoded.Groups[name]
	}
	for _, spelling := range slices.Sorted(maps.Keys(decoded.Targets)) {
		if err := result.addTarget(spelling, decoded.Targets[spelling], terms); err != nil {
			return nil, fmt.Errorf("targets of %s: %w", profile.QuoteTerm(spelling), err)
		}
	}
	return result, result.normalizeLists(terms)
}

func (f *file) addTarget(geneSpelling string, names []string, terms *vocabulary.Vocabulary) error {
	target, err := notation.NormalizeBiomarker(terms, geneSpelling, "")
	if err != nil {
		return err
	}
	drugs, err := f.resolveDrugs(names)
	for _, d := range drugs {
		f.Targets[target.Gene] = append(slices.Clip(f.Targets[target.Gene]), d.Name)
	}
	return err
}

func (f *file) normalizeLists(terms *vocabulary.Vocabulary) error {
	if len(f.Lists) > maxListCount {
		return fmt.Errorf("%d lists given; the limit is %d", len(f.Lists), maxListCount)
	}
	isNamed, listByCode := map[string]bool{}, map[string]string{}
	for index := range f.Lists {
		entry := &f.Lists[index]
		entry.Name = strings.ToLower(strings.TrimSpace(entry.Name))
		if entry.Name == "" || isNamed[entry.Name] {
			return fmt.Errorf("list %d: name %s is empty or repeated", index+1, profile.QuoteTerm(entry.Name))
		}
		isNamed[entry.Name] = true
		for codeIndex, spelling := range entry.CancerTypes {
			code, err := notation.NormalizeStoredCode(terms, spelling)
			if err != nil {
				return fmt.Errorf("list %s: %w", profile.QuoteTerm(entry.Name), err)
			} else if listByCode[code] != "" {
				return fmt.Errorf("cancer type %s is in the lists %q and %q", code, listByCode[code], entry.Name)
			}
			entry.CancerTypes[codeIndex], listByCode[code] = code, entry.Name
		}
	}
	return nil
}

func (f *file) buildList(entry listEntry) (*List, error) {
	if count := len(entry.Regimens); count == 0 || count >= eligibility.MaxTherapyCount {
		return nil, fmt.Errorf("%d regimens given; expected 1 to %d", count, eligibility.MaxTherapyCount-1)
	}
	listOptional, err := f.resolveDrugs(entry.Optional)
	if err != nil {
		return nil, fmt.Errorf("optional: %w", err)
	}
	list := &List{Name: entry.Name, CancerTypes: entry.CancerTypes, rowsByDrug: map[string]uint64{}, classes: map[string]bool{}}
	for _, text := range entry.Regimens {
		row, optional, err := f.parseRegimen(text)
		if err == nil {
			err = list.addRow(row, slices.Concat(optional, listOptional))
		}
		if err != nil {
			return nil, fmt.Errorf("regimen %s: %w", profile.QuoteTerm(text), err)
		}
	}
	list.Rows = append(list.Rows, eligibility.Therapy{Name: eligibility.OtherName, IsRemainder: true})
	return list, nil
}

// addRow returns an error if a course could match both row and an earlier one.
// Such a course exists only if the drugs that both rows permit are one.
func (l *List) addRow(row eligibility.Therapy, optional []drug.Drug) error {
	rowBit := uint64(1) << len(l.Rows)
	for _, d := range append(slices.Concat(row.Slots...), optional...) {
		l.rowsByDrug[d.Name] |= rowBit
		l.classes[d.Class] = true
	}
	for index, earlier := range l.Rows {
		bothBits := rowBit | 1<<index
		isInBoth := func(d drug.Drug) bool { return l.rowsByDrug[d.Name]&bothBits == bothBits }
		if strings.EqualFold(earlier.Name, row.Name) {
			return fmt.Errorf("the name %q is repeated", row.Name)
		} else if fillsEverySlot(row.Slots, isInBoth) && fillsEverySlot(earlier.Slots, isInBoth) {
			return fmt.Errorf("a course could match both it and %q", earlier.Name)
		}
	}
	l.Rows = append(l.Rows, row)
	return nil
}

var alternativePattern = lazyregexp.New(`(?i) or `)

// parseRegimen reads "NAME = drug + drug or drug + [optional drug]". Without "NAME =", the required terms are the name.
func (f *file) parseRegimen(text string) (row eligibility.Therapy, optional []drug.Drug, _ error) {
	name, terms, isNamed := strings.Cut(strings.Join(strings.Fields(text), " "), "=")
	if !isNamed {
		terms = name
	}
	var requiredTerms []string
	var optionalTerms [][]drug.Drug
	for term := range strings.SplitSeq(terms, "+") {
		term = strings.TrimSpace(term)
		isOptional := strings.HasPrefix(term, "[") && strings.HasSuffix(term, "]")
		if isOptional {
			term = term[1 : len(term)-1]
		}
		drugs, err := f.resolveDrugs(alternativePattern.Split(term, -1))
		switch {
		case err != nil:
			return row, nil, err
		case strings.ContainsAny(term, "[]"):
			return row, nil, errors.New("write each optional term in its own pair of brackets")
		case isOptional:
			optionalTerms = append(optionalTerms, drugs)
		case len(drugs) == 0 || len(drugs) > maxSlotSize || len(row.Slots) == maxSlotCount:
			return row, nil, fmt.Errorf("expected at most %d terms, each of 1 to %d drugs", maxSlotCount, maxSlotSize)
		case slices.ContainsFunc(slices.Concat(row.Slots...), func(d drug.Drug) bool { return slices.Contains(drugs, d) }):
			return row, nil, fmt.Errorf("%s repeats a drug of an earlier term", profile.QuoteTerm(term))
		default:
			row.Slots, requiredTerms = append(row.Slots, drugs), append(requiredTerms, term)
		}
	}
	if !isNamed {
		name = strings.Join(requiredTerms, " + ")
	}
	row = eligibility.NewRegimen(strings.TrimSpace(name), row.Slots, f.listTargetGenes(row.Slots), optionalTerms...)
	return row, slices.Concat(optionalTerms...), checkRow(row)
}

func checkRow(row eligibility.Therapy) error {
	switch {
	case len(row.Slots) == 0:
		return errors.New("every drug is optional")
	case !fillsEverySlot(row.Slots, func(d drug.Drug) bool { return !d.IsUnspecified() }):
		return errors.New("a term names only a class; list its drugs, or define a group")
	case row.Name == "" || len(row.Name) > maxNameLength:
		return fmt.Errorf(`expected a name of 1 to %d bytes, as in "NAME = drug + drug"`, maxNameLength)
	case strings.EqualFold(row.Name, eligibility.OtherName):
		return fmt.Errorf("the name %q is reserved", eligibility.OtherName)
	}
	return nil
}

// listTargetGenes returns the sorted target genes of each of slots.
func (f *file) listTargetGenes(slots [][]drug.Drug) [][]string {
	genes := make([][]string, len(slots))
	for index, slot := range slots {
		for gene, names := range f.Targets {
			if slices.ContainsFunc(slot, func(d drug.Drug) bool { return slices.Contains(names, d.Name) }) {
				genes[index] = append(genes[index], gene)
			}
		}
		slices.Sort(genes[index])
	}
	return genes
}

// resolveDrugs returns the anticancer drugs of names, each of which is a group or a drug.
// The name of a class stands only for a record that names no drug of it.
func (f *file) resolveDrugs(names []string) (drugs []drug.Drug, _ error) {
	for _, name := range names {
		members, isGroup := f.Groups[profile.FoldTherapyName(name)]
		if !isGroup {
			members = []string{name}
		}
		for _, member := range members {
			switch listed := drug.FindListedDrugs(member); {
			case len(listed) != 1:
				return nil, fmt.Errorf("%s is neither one drug of the dictionary nor a group", profile.QuoteTerm(member))
			case listed[0].IsSupportive():
				return nil, fmt.Errorf("%s is a supportive drug, which every regimen permits; remove it", listed[0].Name)
			case !slices.Contains(drugs, listed[0]):
				drugs = append(drugs, listed[0])
			}
		}
	}
	return drugs, nil
}
