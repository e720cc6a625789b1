package catalog

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/series"
)

// Selection is a non-empty, ascending list of fields of one source.
type Selection struct {
	Source row.SourceID
	Fields []row.FieldIndex
}

// leadingFields holds each index at that index. It is never modified.
var leadingFields = appendFields(nil, 4096)

func appendFields(dst []row.FieldIndex, count int) []row.FieldIndex {
	for field := range row.FieldIndex(count) {
		dst = append(dst, field)
	}
	return dst
}

// ListFields returns the field indexes below count. The result must not be modified.
func ListFields(count int) []row.FieldIndex {
	if count <= len(leadingFields) {
		return leadingFields[:count:count]
	}
	return appendFields(make([]row.FieldIndex, 0, count), count)
}

// Retain returns a selection that stays valid after the visitor's call. It copies the fields to the end of *storage if it must.
func (s Selection) Retain(storage *[]row.FieldIndex) Selection {
	if &s.Fields[0] != &leadingFields[0] {
		*storage = append(*storage, s.Fields...)
		s.Fields = slices.Clip((*storage)[len(*storage)-len(s.Fields):])
	}
	return s
}

// Select visits the series that match at least one of selectors, by ascending
// source ID, until visit returns false. An absent label matches as the empty
// string, and a selector without matchers matches every series.
// Selection.Fields is valid only during the call, and must not be modified.
func (c *Catalog) Select(selectors [][]*labels.Matcher, visit func(Selection) bool) {
	_ = c.SelectWithBudget(selectors, func(int) error { return nil }, visit) // Only charge can fail.
}

// SelectWithBudget is Select for selectors of any size. It passes the number of tests of a matcher to charge as it proceeds, and ends with its first error.
func (c *Catalog) SelectWithBudget(selectors [][]*labels.Matcher, charge func(testCount int) error, visit func(Selection) bool) error {
	meter := &searchMeter{charge: charge}
	if len(selectors) == 1 {
		c.selectSeries(selectors[0], meter, visit)
		return meter.err
	}
	var union series.Set
	for _, matchers := range selectors {
		var matched series.Set
		c.selectSeries(matchers, meter, func(selection Selection) bool {
			matched = matched.AddFields(selection.Source, selection.Fields)
			return true
		})
		if meter.err != nil {
			return meter.err
		}
		union = union.Union(matched)
	}
	c.VisitSet(union, visit)
	return nil
}

// chargedTestCount is how many tests of a matcher one call of searchMeter.charge covers at least.
const chargedTestCount = 4096

// searchMeter counts the work of one search.
type searchMeter struct {
	charge    func(testCount int) error
	testCount int
	err       error
}

// addTests reports whether the search may continue.
func (m *searchMeter) addTests(count int) bool {
	m.testCount += count
	if m.testCount >= chargedTestCount && m.err == nil {
		m.err = m.charge(m.testCount)
		m.testCount = 0
	}
	return m.err == nil
}

// VisitLabelNames visits the name of every label in use, row.FieldLabel included, in no particular order.
func (c *Catalog) VisitLabelNames(visit func(name string)) {
	if c.SeriesCount() > 0 {
		visit(row.FieldLabel)
	}
	for id := range uint32(c.labelNames.len()) {
		if c.pairsByLabel.containsFunc(id, c.isPairInUse) {
			visit(c.labelNames.stringOf(id))
		}
	}
}

// VisitLabelValues visits every value of the named label, in no particular order.
func (c *Catalog) VisitLabelValues(name string, visit func(value string)) {
	if name == row.FieldLabel {
		for id := range uint32(c.fieldNames.len()) {
			if c.isNameInUse(id) {
				visit(c.fieldNames.stringOf(id))
			}
		}
	} else if label, ok := c.labelNames.lookup(viewBytes(name)); ok {
		for _, pair := range c.pairsByLabel.appendValues(nil, label) {
			if c.isPairInUse(pair) {
				visit(c.pairValue(pair))
			}
		}
	}
}

// isPairInUse reports whether a series that is not dropped has a label pair. Only a Compaction removes the others from the index.
func (c *Catalog) isPairInUse(pair uint32) bool {
	if len(c.dropped) == 0 {
		return true
	}
	sources := c.listVisibleSources()
	var buffer []row.FieldIndex
	return c.sourcesByPair.containsFunc(pair, func(slot uint32) bool {
		return int(slot) < len(sources) && len(c.removeDropped(&buffer, sources[slot], c.listFields(slot).listIndexes())) > 0
	})
}

// isNameInUse is isPairInUse for a field name.
func (c *Catalog) isNameInUse(nameID uint32) bool {
	slotCount := len(c.listVisibleSources())
	return len(c.dropped) == 0 || c.sourcesByName.containsFunc(nameID, func(slot uint32) bool {
		if int(slot) >= slotCount {
			return false
		}
		_, found := c.findField(slot, nameID)
		return found
	})
}

// selectSeries reads the postings of the most selective matcher, and tests the
// other matchers against each of those sources.
func (c *Catalog) selectSeries(matchers []*labels.Matcher, meter *searchMeter, visit func(Selection) bool) {
	// A source that is being defined may lack index entries, and one defined later is not needed.
	slotCount := uint32(len(c.listVisibleSources()))
	best := c.chooseCandidates(matchers, meter)
	if best.count == 0 || meter.err != nil {
		return
	}
	filter := c.newFilter(matchers, best.matcher)
	if best.matcher == nil {
		for slot := range slotCount {
			if !meter.addTests(len(matchers)) || !filter.visitSlot(slot, visit) {
				return
			}
		}
		return
	}
	slots := make([]uint32, 0, best.count)
	for _, list := range best.lists {
		slots = best.postings.appendValues(slots, list)
	}
	slots = sortUnique(slots)
	end, _ := slices.BinarySearch(slots, slotCount)
	for _, slot := range slots[:end] {
		if !meter.addTests(len(matchers)) || !filter.visitSlot(slot, visit) {
			return
		}
	}
}

// acceptsEverySource recognizes the common test that a label is absent, such as _bucket="", where no source has it.
func (c *Catalog) acceptsEverySource(matcher *labels.Matcher) bool {
	_, isInUse := c.labelNames.lookup(viewBytes(matcher.Name))
	return !isInUse && matcher.Matches("")
}

// candidates is the set of sources that satisfy one matcher, or all sources if matcher is nil.
type candidates struct {
	matcher  *labels.Matcher
	postings *postings
	lists    []uint32
	count    int // Upper bound on the number of sources.
}

func (c *Catalog) chooseCandidates(matchers []*labels.Matcher, meter *searchMeter) candidates {
	best := candidates{count: c.sourceIDs.len()}
	// Literals go first: the fewer sources they leave, the fewer patterns are worth a scan of their label's values.
	for _, literalPass := range [...]bool{true, false} {
		for _, matcher := range matchers {
			if best.count == 0 {
				return best
			}
			literals := ListLiterals(matcher)
			if (literals != nil) != literalPass || matcher.Name != row.FieldLabel && matcher.Matches("") {
				continue
			}
			if literals == nil && !meter.addTests(best.count) { // A pattern is tested against up to that many values.
				return best
			}
			current := candidates{matcher: matcher, postings: &c.sourcesByPair}
			var ok bool
			if matcher.Name == row.FieldLabel {
				current.postings = &c.sourcesByName
				current.lists, ok = c.findNames(matcher, literals, best.count)
			} else {
				current.lists, ok = c.findPairs(matcher, literals, best.count)
			}
			for _, list := range current.lists {
				current.count += current.postings.count(list)
			}
			if ok && current.count < best.count {
				best = current
			}
		}
	}
	return best
}

// ListLiterals returns all values that matcher accepts, or nil if it is not a finite set.
func ListLiterals(matcher *labels.Matcher) []string {
	if matcher.Type == labels.MatchEqual {
		return []string{matcher.Value}
	}
	if matcher.Type == labels.MatchRegexp {
		if literals := matcher.SetMatches(); len(literals) > 0 {
			return literals
		}
	}
	return nil
}

// findNames returns the name IDs that matcher accepts. It gives up rather than test more than scanLimit names.
func (c *Catalog) findNames(matcher *labels.Matcher, literals []string, scanLimit int) (nameIDs []uint32, ok bool) {
	if literals != nil {
		for _, literal := range literals {
			if id, found := c.fieldNames.lookup(viewBytes(literal)); found {
				nameIDs = append(nameIDs, id)
			}
		}
		return nameIDs, true
	}
	if c.fieldNames.len() > scanLimit {
		return nil, false
	}
	for id := range uint32(c.fieldNames.len()) {
		if matcher.Matches(c.fieldNames.stringOf(id)) {
			nameIDs = append(nameIDs, id)
		}
	}
	return nameIDs, true
}

// findPairs returns the label pairs that matcher accepts. It gives up rather than test more than scanLimit values.
func (c *Catalog) findPairs(matcher *labels.Matcher, literals []string, scanLimit int) (pairs []uint32, ok bool) {
	label, found := c.labelNames.lookup(viewBytes(matcher.Name))
	if !found {
		return nil, true
	}
	if literals != nil {
		for _, literal := range literals {
			if pair, found := c.lookupLabelPair(label, viewBytes(literal)); found {
				pairs = append(pairs, pair)
			}
		}
		return pairs, true
	}
	if c.pairsByLabel.count(label) > scanLimit {
		return nil, false
	}
	pairs = c.pairsByLabel.appendValues(nil, label)
	return slices.DeleteFunc(pairs, func(pair uint32) bool { return !matcher.Matches(c.pairValue(pair)) }), true
}

// seriesFilter tests the fields of one source at a time against a selector.
type seriesFilter struct {
	catalog                     *Catalog
	nameMatchers, labelMatchers []*labels.Matcher

	hasLiteralNames bool
	literalNames    []uint32    // The accepted name IDs, if hasLiteralNames.
	nameMatches     []nameMatch // By name ID, filled on demand, otherwise.

	labelValues [][]byte // Parallel to labelMatchers.
	fields      []row.FieldIndex
}

type nameMatch uint8

const (
	nameUntested nameMatch = iota
	nameAccepted
	nameRejected
)

// newFilter returns a filter for sources that are known to satisfy the matcher satisfied, which may be nil.
func (c *Catalog) newFilter(matchers []*labels.Matcher, satisfied *labels.Matcher) *seriesFilter {
	f := &seriesFilter{catalog: c}
	f.prepare(matchers, satisfied)
	return f
}

func (f *seriesFilter) prepare(matchers []*labels.Matcher, satisfied *labels.Matcher) {
	for _, matcher := range matchers {
		if matcher.Name == row.FieldLabel {
			f.nameMatchers = append(f.nameMatchers, matcher)
		} else if matcher != satisfied && !f.catalog.acceptsEverySource(matcher) {
			f.labelMatchers = append(f.labelMatchers, matcher)
		}
	}
	f.labelValues = make([][]byte, len(f.labelMatchers))
	for _, matcher := range f.nameMatchers {
		if literals := ListLiterals(matcher); literals != nil {
			nameIDs, _ := f.catalog.findNames(matcher, literals, 0)
			f.literalNames = slices.DeleteFunc(sortUnique(nameIDs), func(id uint32) bool { return !f.matchName(id) })
			f.hasLiteralNames = true
			return
		}
	}
}

func (f *seriesFilter) visitSlots(slots []uint32, visit func(Selection) bool) {
	for _, slot := range slots {
		if !f.visitSlot(slot, visit) {
			return
		}
	}
}

// visitSlot visits the matching fields of one source, if it has any, and reports whether to continue.
func (f *seriesFilter) visitSlot(slot uint32, visit func(Selection) bool) bool {
	source := *f.catalog.sourceIDs.at(int(slot))
	if f.catalog.dropped.FindCoverage(source) == series.AllFields || !f.matchLabels(slot) {
		return true
	}
	fields := f.catalog.removeDropped(&f.fields, source, f.matchFields(slot))
	return len(fields) == 0 || visit(Selection{source, fields})
}

func (f *seriesFilter) matchFields(slot uint32) []row.FieldIndex {
	f.fields = f.fields[:0]
	if f.hasLiteralNames {
		for _, nameID := range f.literalNames {
			if field, ok := f.catalog.findField(slot, nameID); ok {
				f.fields = append(f.fields, field)
			}
		}
		slices.Sort(f.fields)
		return f.fields
	}
	list := f.catalog.listFields(slot)
	if len(f.nameMatchers) == 0 {
		return list.listIndexes()
	}
	f.fields = slices.Grow(f.fields, len(list.nameIDs))
	for position, nameID := range list.nameIDs {
		if nameID != droppedName && f.matchNameCached(nameID) {
			f.fields = append(f.fields, list.getField(position))
		}
	}
	return f.fields
}

func (f *seriesFilter) matchLabels(slot uint32) bool {
	if len(f.labelMatchers) == 0 {
		return true
	}
	clear(f.labelValues)
	// A malformed key matches by its readable labels, as in the index.
	_ = row.VisitLabels(f.catalog.sourceKeys.bytesOf(slot), func(name, value []byte) {
		for index, matcher := range f.labelMatchers {
			if matcher.Name == string(name) {
				f.labelValues[index] = value
			}
		}
	})
	for index, matcher := range f.labelMatchers {
		if !matcher.Matches(viewString(f.labelValues[index])) {
			return false
		}
	}
	return true
}

func (f *seriesFilter) matchNameCached(nameID uint32) bool {
	if int(nameID) >= len(f.nameMatches) {
		f.nameMatches = append(f.nameMatches, make([]nameMatch, f.catalog.fieldNames.len()-len(f.nameMatches))...)
	}
	if f.nameMatches[nameID] == nameUntested {
		f.nameMatches[nameID] = nameRejected
		if f.matchName(nameID) {
			f.nameMatches[nameID] = nameAccepted
		}
	}
	return f.nameMatches[nameID] == nameAccepted
}

func (f *seriesFilter) matchName(nameID uint32) bool {
	name := f.catalog.fieldNames.stringOf(nameID)
	for _, matcher := range f.nameMatchers {
		if !matcher.Matches(name) {
			return false
		}
	}
	return true
}

func sortUnique(values []uint32) []uint32 {
	slices.Sort(values)
	return slices.Compact(values)
}
