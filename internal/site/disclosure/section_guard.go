package disclosure

import (
	"cmp"
	"slices"

	"tolvera.example/oncopool/internal/site/cohort"
)

// sectionProposal is what can be computed about the sections of a profile without the guard's history.
type sectionProposal struct {
	parentProfile
	exclusions cohort.Exclusions
	// splitKey is equal for the profiles with the same rows and cancer type, and so with the same blocks.
	// Only the first of them needs the fields below. It is 0 for a profile that cannot have blocks.
	splitKey uint64
	// blocks follows splitter.listBlocks, and remainder is the release without all of them.
	blocks    []proposedBlock
	remainder *sketch
}

type proposedBlock struct {
	storedBlock
	courseHash   uint64
	patientCount int
	// sketch is nil for the release of the child's profile, which the history has.
	sketch *sketch
}

// sectionWorker computes proposals. It reads only the immutable fields of its versions.
type sectionWorker struct {
	*splitter
	keeper          *exclusionKeeper
	omittedPatients []uint32
	recentSplits    recentHashes
}

// appendProposals is a releaseVisitor.
func (w *sectionWorker) appendProposals(proposals []sectionProposal, r *releaseCursor, patientCount int) []sectionProposal {
	v := w.version
	var counted cohort.Exclusions
	if r.enumerator.MayHaveExclusions() {
		w.omittedPatients = w.omittedPatients[:0]
		if !r.isComplete() {
			w.omittedPatients = r.appendOmitted(w.omittedPatients, r.enumerator.GetRows(r.matched))
		}
		counted = r.enumerator.CountExclusions(r.matched, v.stored.Policy.Floor, w.omittedPatients)
	}
	for typeIndex, cancerType := range r.group.CancerTypeIndexes {
		proposal := sectionProposal{parentProfile: parentProfile{r.matched.Query, cancerType}, exclusions: w.keeper.selectExclusions(r, typeIndex, counted)}
		if v.mayHaveBlocks(proposal.parentProfile, patientCount) {
			proposal.splitKey = cohort.MixBits(r.matched.CourseHash + uint64(cancerType))
			w.proposeBlocks(&proposal, r)
		}
		if proposal.exclusions.Excluded != 0 || proposal.splitKey != 0 {
			proposals = append(proposals, proposal)
		}
	}
	return proposals
}

func (w *sectionWorker) proposeBlocks(proposal *sectionProposal, r *releaseCursor) {
	if !w.recentSplits.addHash(proposal.splitKey) {
		return
	}
	for _, childType := range r.group.CancerTypeIndexes { // A child type in the group has the same query, and so the same release.
		if w.canBeBlock(childType, proposal.cancerType) && w.version.index.GetChildType(childType, proposal.cancerType) == childType {
			proposal.blocks, proposal.remainder = []proposedBlock{{storedBlock: storedBlock{cancerType: childType}}}, &sketch{}
			return
		}
	}
	matched := r.enumerator.GetRows(r.matched)
	blocks := w.listBlocks(matched, &r.decision, proposal.parentProfile)
	if len(blocks) == 0 {
		return
	}
	endpoint, generation := proposal.query.GetEndpoint(), w.version.stored.Table.Generation
	proposal.blocks = make([]proposedBlock, len(blocks))
	for index, block := range blocks {
		proposal.blocks[index] = w.proposeBlock(&block, endpoint)
	}
	proposal.remainder = new(newSketch(w.appendRemainder(matched[:0], matched, &r.decision, blocks, proposal.cancerType), endpoint, generation))
}

func (s *splitter) proposeBlock(block *blockRows, endpoint uint8) proposedBlock {
	proposed := proposedBlock{storedBlock{cancerType: block.cancerType}, hashCourses(block.rows), block.patientCount, nil}
	if !block.isChildRelease {
		t := s.version.newTally(block.rows, s.version.stored.Table.Generation, &s.scratch)
		t.partners = nil
		proposed.tally, proposed.sketch = t.appendRecord(nil), new(newSketch(block.rows, endpoint, t.generation))
	}
	return proposed
}

func (p *sectionProposal) getLayout() *blockLayout {
	layout := &blockLayout{}
	for _, block := range p.blocks {
		layout.blocks = append(layout.blocks, block.storedBlock)
	}
	return layout
}

// decideSections adds the records of the unrefined profiles of scope to g.sections. It follows
// decideReleases, so no block or remainder displaces a packet of its own scope and generation.
// The version continues the exclusions of previous, which can be nil.
func (g *guard) decideSections(scope cohort.Scope, previous *Version) {
	v := g.version
	var layouts recordBuilder // keyed by sectionProposal.splitKey
	for proposals := range collectFromReleases(v, scope&(cohort.ScopeClasses|cohort.ScopeRegimens), func() releaseVisitor[sectionProposal] {
		return (&sectionWorker{splitter: v.newSplitter(), keeper: newExclusionKeeper(v, previous)}).appendProposals
	}) {
		for index := range proposals {
			proposal := &proposals[index]
			layout := g.decideBlocks(proposal, &layouts)
			if len(layout) > 0 || proposal.exclusions.Excluded != 0 {
				g.record = append(appendExclusions(g.record[:0], proposal.exclusions), layout...)
				g.sections.addRecord(hashSectionKey(proposal.query, proposal.cancerType), g.record)
			}
		}
	}
}

// decideBlocks returns the record of the blockLayout of proposal, which is valid until the next call.
func (g *guard) decideBlocks(proposal *sectionProposal, layouts *recordBuilder) []byte {
	record, isDecided := layouts.findRecord(proposal.splitKey)
	if isDecided || len(proposal.blocks) == 0 {
		return record
	}
	g.resolveConflicts(proposal)
	var layout blockLayout
	if len(proposal.blocks) > 0 {
		g.releaseBlocks(proposal, &layout)
	}
	g.record = layout.appendRecord(g.record[:0])
	offset := layouts.addRecord(proposal.splitKey, g.record)
	return getRecord(layouts.records, offset)
}

// resolveConflicts trims or merges each block that is near another release, and then
// the smallest blocks, until the remainder is empty or can be released.
func (g *guard) resolveConflicts(proposal *sectionProposal) {
	for index, block := range slices.Backward(proposal.blocks) {
		if block.sketch == nil || g.canReleasePart(proposal, block.sketch) {
			continue
		}
		if trimmed := g.trimBlock(proposal, index); trimmed != nil {
			*proposal = *trimmed
		} else {
			g.mergeBlock(proposal, index)
		}
	}
	for len(proposal.blocks) > 0 && proposal.remainder.PatientCount > 0 && !g.canReleasePart(proposal, proposal.remainder) {
		index := len(proposal.blocks) - 1
		for index > 0 && !g.canTrim(proposal, index) {
			index--
		}
		if trimmed := g.trimBlock(proposal, index); trimmed != nil && g.canReleasePart(trimmed, trimmed.remainder) {
			*proposal = *trimmed
			return
		}
		g.mergeBlock(proposal, len(proposal.blocks)-1)
	}
}

// mergeBlock moves the block at index into the remainder.
func (g *guard) mergeBlock(proposal *sectionProposal, index int) {
	block := &proposal.blocks[index]
	if block.sketch == nil {
		child, isFound := g.history.findRelease(block.courseHash)
		if !isFound {
			panic("the guard's history lacks the release of a block's child type")
		}
		block.sketch = new(g.history.getSketch(&child))
	}
	proposal.remainder.addDisjoint(block.sketch)
	proposal.blocks = slices.Delete(proposal.blocks, index, index+1)
}

func (g *guard) canTrim(proposal *sectionProposal, index int) bool {
	return proposal.blocks[index].patientCount-minDistance >= g.version.getBlockFloor()
}

// trimBlock returns a copy of proposal in which the block at index has given minDistance
// patients to the remainder, or nil if the block then cannot be released.
func (g *guard) trimBlock(proposal *sectionProposal, index int) *sectionProposal {
	if !g.canTrim(proposal, index) {
		return nil
	}
	matched, d := g.splitter.matchQuery(proposal.query)
	blocks, _ := g.splitter.splitRows(matched, d, proposal.parentProfile, proposal.getLayout())
	moved := blocks[index].trimPatients(blocks[index].patientCount - minDistance)
	trimmed, endpoint := new(*proposal), proposal.query.GetEndpoint()
	trimmed.blocks, trimmed.remainder = slices.Clone(proposal.blocks), new(newSketch(moved, endpoint, g.generation))
	trimmed.blocks[index] = g.splitter.proposeBlock(&blocks[index], endpoint)
	trimmed.remainder.addDisjoint(proposal.remainder)
	if !g.canReleasePart(trimmed, trimmed.blocks[index].sketch) {
		return nil
	}
	return trimmed
}

// canReleasePart reports whether s, a block or the remainder of proposal, reaches the floor, and is a release or near none.
func (g *guard) canReleasePart(proposal *sectionProposal, s *sketch) bool {
	if int(s.PatientCount) < g.version.getFloor(proposal.query) {
		return false
	}
	if existing, isFound := g.history.findRelease(s.CourseHash); isFound {
		return g.canReuse(&existing)
	}
	g.findConflicts(s, g.newPartRowsReader(proposal, s))
	return len(g.conflicts) == 0
}

// newPartRowsReader returns a function that returns the rows of s, a block or the remainder of proposal.
func (g *guard) newPartRowsReader(proposal *sectionProposal, s *sketch) func() []cohort.Row {
	return func() []cohort.Row {
		return g.splitter.findPartRows(proposal.query, proposal.cancerType, proposal.getLayout(), s.CourseHash)
	}
}

// releaseBlocks adds the blocks and the remainder of proposal to the history and to layout.
func (g *guard) releaseBlocks(proposal *sectionProposal, layout *blockLayout) {
	releasePart := func(s *sketch) (generation uint16) {
		released, isFound := g.history.findRelease(s.CourseHash)
		if !isFound {
			g.history.setRenumbered(g.renumberRows(s, g.newPartRowsReader(proposal, s)))
			released = g.history.addRelease(s, proposal.query, proposal.cancerType+1, nil)
		}
		g.history.markCurrent(&released)
		return released.Generation
	}
	if proposal.remainder.PatientCount > 0 {
		layout.remainderHash, layout.remainderGeneration = proposal.remainder.CourseHash, releasePart(proposal.remainder)
	}
	for index := range proposal.blocks {
		block := &proposal.blocks[index]
		if block.tally != nil { // An earlier generation may have released the same courses.
			generation := releasePart(block.sketch)
			courseHash, _ := cutTallyIdentity(&block.tally)
			block.tally = append(appendTallyIdentity(nil, courseHash, generation), block.tally...)
		}
		layout.blocks = append(layout.blocks, block.storedBlock)
	}
	codes := g.version.stored.Table.CancerTypes
	slices.SortFunc(layout.blocks, func(a, b storedBlock) int { return cmp.Compare(codes[a.cancerType], codes[b.cancerType]) })
}

// matchQuery returns the rows of query, which are valid until the next call, and the decision on them.
func (s *splitter) matchQuery(query cohort.Query) ([]cohort.Row, *decision) {
	s.matched = s.version.index.Match(s.matched[:0], query)
	return s.matched, new(s.version.findDecision(s.matched, nil))
}

// findPartRows returns the result of listOwnReleases that has courseHash.
func (s *splitter) findPartRows(query cohort.Query, cancerType uint16, layout *blockLayout, courseHash uint64) []cohort.Row {
	matched, d := s.matchQuery(query)
	return selectByHash(s.listOwnReleases(matched, d, parentProfile{query, cancerType}, layout), courseHash)
}

func selectByHash(releases [][]cohort.Row, courseHash uint64) []cohort.Row {
	return releases[slices.IndexFunc(releases, func(rows []cohort.Row) bool { return hashCourses(rows) == courseHash })]
}

// visitOwnReleases passes the rows of the blocks and remainders that the visited profiles release,
// and that need not be any profile's packet, to visit. It skips those that isSkipped selects.
func (s *splitter) visitOwnReleases(r *releaseCursor, isSkipped func(courseHash uint64, generation uint16) bool,
	visit func(rows []cohort.Row, generation, splitTypeEnd uint16),
) {
	v := s.version
	for _, cancerType := range r.group.CancerTypeIndexes {
		parent := parentProfile{r.matched.Query, cancerType}
		if !v.mayHaveBlocks(parent, int(r.matched.PatientCount)) {
			continue
		}
		record, _ := v.stored.sections.findRecord(hashSectionKey(r.matched.Query, cancerType))
		parseSections(record, &s.layout)
		var releases [][]cohort.Row
		for courseHash, generation := range s.layout.listOwnReleases() {
			if isSkipped(courseHash, generation) {
				continue
			}
			if releases == nil {
				releases = s.listOwnReleases(r.enumerator.GetRows(r.matched), &r.decision, parent, &s.layout)
			}
			visit(selectByHash(releases, courseHash), generation, cancerType+1)
		}
	}
}
