package eligibility

import (
	"slices"
	"strings"
	"sync"

	"tolvera.example/oncopool/internal/method/drug"
	"tolvera.example/oncopool/internal/method/profile"
)

// component is one drug or class of a therapy, with its rules. A regimen has several.
type component struct {
	// members has the drug itself. For a class, that stands for the drugs that no rule names, and the named ones follow.
	members []drug.Drug
	// isSlot marks the interchangeable drugs of a regimen list's row, which are all named.
	isSlot bool
	// targetGenes are those that the therapies file gives, with each family replaced by its members.
	targetGenes []string

	uses, negativePredictors, requiredResults, resistances, orders, backbones, combinations []boundRule
}

// memberSet has a bit for each of component.members.
type memberSet uint64

// boundRule is a rule with the members of a component that it covers.
type boundRule struct {
	*rule
	covered memberSet
}

func (c *component) getAllMembers() memberSet { return 1<<len(c.members) - 1 }

func (c *component) isClass() bool { return c.members[0].IsUnspecified() }

// getName returns the drugs, or the classes of more than maxNameCount.
func (c *component) getName() string {
	const maxNameCount = 3
	if !c.isSlot {
		return c.members[0].Name
	}
	var names, classes []string
	for _, member := range c.members {
		names, classes = append(names, member.Name), append(classes, member.Class)
	}
	if len(names) <= maxNameCount {
		return joinAlternatives(names)
	}
	return joinAlternatives(slices.Compact(classes))
}

// nameNote returns the component's note for a regimen's row, where a pronoun would mean the whole regimen.
func (c *component) nameNote(note string) string {
	if predicate, hasPronoun := strings.CutPrefix(note, "It "); hasPronoun {
		return c.getName() + " " + predicate
	}
	return c.getName() + ": " + note
}

// joinMemberNames returns "" unless members is a proper part of the component. The first member of a class stands for most of it.
func (c *component) joinMemberNames(members memberSet) string {
	if members == c.getAllMembers() || c.isClass() && members&1 != 0 {
		return ""
	}
	return joinAlternatives(c.listMemberNames(members))
}

func (c *component) listMemberNames(members memberSet) (names []string) {
	for index, member := range c.members {
		if members>>index&1 != 0 {
			names = append(names, member.Name)
		}
	}
	return names
}

func (c *component) findMembers(isMatch func(drug.Drug) bool) (members memberSet) {
	for index, member := range c.members {
		if isMatch(member) {
			members |= 1 << index
		}
	}
	return members
}

func joinAlternatives(names []string) string {
	if last := len(names) - 1; last > 0 {
		return strings.Join(names[:last], ", ") + " or " + names[last]
	}
	return strings.Join(names, "")
}

// builtinComponents maps a drug.Drug to its component. It holds only the drugs of therapies, which bounds its size.
var builtinComponents sync.Map

func getBuiltinComponent(d drug.Drug) component {
	cached, isCached := builtinComponents.Load(d)
	if !isCached {
		cached, _ = builtinComponents.LoadOrStore(d, newComponent(d))
	}
	return cached.(component)
}

func newComponent(d drug.Drug) component {
	file, c := loadRules(), component{members: []drug.Drug{d}}
	if d.IsUnspecified() {
		rules := slices.DeleteFunc(file.listDrugRules(), func(r *rule) bool { return slices.Contains(file.Failures, r) })
		for _, member := range drug.ListDrugs() {
			isNamedBy := func(r *rule) bool {
				return slices.Contains(r.Drugs, member.Name) || slices.Contains(r.ExceptDrugs, member.Name)
			}
			if member.Class == d.Class && slices.ContainsFunc(rules, isNamedBy) {
				c.members = append(c.members, member)
			}
		}
	}
	c.bindBuiltinRules()
	return c
}

// bindBuiltinRules lets the members without any use be given anywhere.
func (c *component) bindBuiltinRules() {
	file := loadRules()
	c.uses, c.negativePredictors, c.resistances = c.bindRules(file.Uses), c.bindRules(file.NegativePredictors), c.bindRules(file.Resistances)
	c.orders, c.backbones, c.combinations = c.bindRules(file.Orders), c.bindRules(file.Backbones), c.bindRules(file.Combinations)
	c.requiredResults = c.bindRules(file.RequiredResults)
	withoutUse := c.getAllMembers()
	for _, use := range c.uses {
		withoutUse &^= use.covered
	}
	if len(c.uses) == 0 || c.isSlot && withoutUse != 0 {
		c.uses = slices.Clip(append(c.uses, boundRule{&rule{}, withoutUse}))
	}
}

// bindRules returns those of rules that cover a member. The result has no spare capacity, so an append copies it.
func (c *component) bindRules(rules []*rule) (bound []boundRule) {
	for _, r := range rules {
		if covered := c.findMembers(r.coversDrug); covered != 0 {
			bound = append(bound, boundRule{r, covered})
		}
	}
	return slices.Clip(bound)
}

// listDrugs returns the drugs and classes that the name of t spells. An unknown name is a class of its own.
func (t Therapy) listDrugs() []drug.Drug {
	if t.regimen != nil {
		return t.loadRegimenRules().drugs
	}
	name := t.GetOriginalName()
	if drugs := drug.ListTherapyDrugs(name); len(drugs) > 0 {
		return drugs
	}
	return []drug.Drug{{Name: name, Class: name}}
}

// listComponents returns the components of t, with the built-in rules and those of its line. In a regimen, the line's target genes
// and prerequisites belong to the first drug that is not given everywhere, as to cetuximab beside FOLFIRI.
// The caller must not modify the result.
func (t Therapy) listComponents() []component {
	switch {
	case t.regimen != nil:
		return t.loadRegimenRules().components
	case t.cache == nil:
		return t.bindComponents()
	}
	t.cache.once.Do(func() { t.cache.components = t.bindComponents() })
	return t.cache.components
}

func (t Therapy) bindComponents() (components []component) {
	for _, d := range t.listDrugs() {
		components = append(components, getBuiltinComponent(d))
	}
	targetedIndex := max(0, slices.IndexFunc(components, func(c component) bool { return !slices.ContainsFunc(c.uses, isUnconditional) }))
	for index := range components {
		if t.Indication != nil {
			components[index].replaceIndication(t)
		}
	}
	if t.Indication == nil {
		components[targetedIndex].addTargetGenes(t)
	}
	components[targetedIndex].addPrerequisites(t)
	return components
}

func isUnconditional(use boundRule) bool { return len(use.CancerTypes)+len(use.Findings) == 0 }

func (c *component) bindNetworkRule(r rule) boundRule {
	r.isFromNetwork = true
	return boundRule{&r, c.getAllMembers()}
}

// listTargets returns any alteration of each of t.TargetGenes.
func (t Therapy) listTargets() findingSet {
	targets := make([]profile.Biomarker, len(t.TargetGenes))
	for index, gene := range t.TargetGenes {
		targets[index].Gene = gene
	}
	return newFindingSet(targets)
}

// addTargetGenes makes c need a target outside its listed cancer types. A gene without a built-in use selects c by any alteration.
func (c *component) addTargetGenes(t Therapy) {
	targets := t.listTargets()
	c.targetGenes = targets.appendGenes(nil)
	targets = slices.DeleteFunc(targets, func(target ruleFinding) bool {
		return slices.ContainsFunc(c.uses, func(use boundRule) bool {
			isSufficient := c.isSlot || len(use.CancerTypes) == 0
			return isSufficient && slices.ContainsFunc(use.Findings, func(f ruleFinding) bool { return f.Gene == target.Gene })
		})
	})
	if len(targets) > 0 {
		c.uses = append(c.uses, c.bindNetworkRule(rule{Findings: targets, IsPreferred: true}))
	}
	if len(c.targetGenes) > 0 && slices.ContainsFunc(c.uses, isUnconditional) {
		c.uses = slices.DeleteFunc(slices.Clone(c.uses), isUnconditional)
	}
}

// replaceIndication puts t.Indication in the place of the built-in uses and resistances. The other built-in rules remain.
func (c *component) replaceIndication(t Therapy) {
	indication := t.Indication
	targets, exceptions := newFindingSet(indication.Variants), newFindingSet(indication.ExceptVariants)
	restrictedGenes := targets.appendGenes(nil)
	targets = append(targets, slices.DeleteFunc(t.listTargets(), func(target ruleFinding) bool { return slices.Contains(restrictedGenes, target.Gene) })...)
	c.targetGenes = targets.appendGenes(nil)

	c.uses = []boundRule{c.bindNetworkRule(rule{CancerTypes: indication.CancerTypes, Findings: targets, ExceptFindings: exceptions, IsPreferred: len(targets) > 0})}
	if len(indication.StandardIn) > 0 {
		c.uses = append(c.uses, c.bindNetworkRule(rule{CancerTypes: indication.StandardIn, IncludesWiderTypes: true}))
	}
	otherExceptions := slices.DeleteFunc(slices.Clone(exceptions), func(f ruleFinding) bool { return slices.Contains(c.targetGenes, f.Gene) })
	if len(otherExceptions) > 0 {
		c.negativePredictors = append(c.negativePredictors, c.bindNetworkRule(rule{Findings: otherExceptions}))
	}
	c.resistances = []boundRule{c.bindNetworkRule(rule{Findings: newFindingSet(indication.Resistance)})}
}

// addPrerequisites lets t.Prerequisites select c in the cancer types of its uses. If c has target genes, a prerequisite
// in another gene is only a further condition, and an alteration of a target gene selects c only through those uses.
func (c *component) addPrerequisites(t Therapy) {
	selecting := slices.DeleteFunc(newFindingSet(t.Prerequisites), func(f ruleFinding) bool {
		isListed := slices.ContainsFunc(c.uses, func(use boundRule) bool { return slices.Contains(use.Findings, f) })
		return isListed || len(c.targetGenes) > 0 && (f.IsAlteration() || !slices.Contains(c.targetGenes, f.Gene))
	})
	if len(selecting) == 0 {
		return
	}
	var cancerTypes []string
	if !slices.ContainsFunc(c.uses, func(use boundRule) bool { return len(use.CancerTypes) == 0 }) {
		for _, use := range c.uses {
			cancerTypes = append(cancerTypes, use.CancerTypes...)
		}
	}
	c.uses = append(c.uses, c.bindNetworkRule(rule{CancerTypes: cancerTypes, IncludesWiderTypes: true, Findings: selecting}))
}
