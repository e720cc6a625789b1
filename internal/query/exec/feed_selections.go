package exec

import (
	"cmp"
	"slices"
	"unsafe"

	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/series"
)

// maxCopiedRowFields is the number of fields of a source up to which its rows are sent unchanged, with all of its names.
const maxCopiedRowFields = 1024

// feedSelections holds the series of a subscription in one shard. It is immutable, and valid while the catalog has its version.
type feedSelections struct {
	version  catalogVersion
	resolver catalog.Resolver
	sources  []feedSource // Ascending.
}

type feedSource struct {
	catalog.Selection
	// names lists all fields of the source if all are selected, and is otherwise empty. Equal lists share their memory.
	names string
}

// findSource returns the rank of source, or that of the next selected one and false.
func (f *feedSelections) findSource(source row.SourceID) (rank int, isSelected bool) {
	return slices.BinarySearchFunc(f.sources, source, func(selected feedSource, source row.SourceID) int { return cmp.Compare(selected.Source, source) })
}

// findFeedSelections returns the plan's series in the current shard. Rounds repeat many times a second,
// so it caches them, and after new definitions it tests only the sources that have changed.
func (w *worker) findFeedSelections() (*feedSelections, error) {
	version := readCatalogVersion(w.snapshot) // Before the search, which may see later definitions.
	key := selectionKey{version.generation, w.encodedSelectors}
	previous, isFound := w.executor.feedSelections.Get(key)
	if isFound && previous.version == version {
		return previous, nil
	} else if !isFound {
		previous = &feedSelections{resolver: catalog.Resolver{Selectors: w.plan.Selectors}}
	}
	found := &feedSelections{version: version, resolver: previous.resolver, sources: make([]feedSource, 0, len(previous.sources))}
	err := found.resolver.UpdateWithBudget(w.ctx, w.catalog, w.charge)
	if err != nil {
		return nil, err
	}
	distinctNames := map[string]string{}
	sizeBytes := len(key.selectors) + (w.catalog.SourceCount()+len(found.resolver.Matched))*int(unsafe.Sizeof(series.Range{}))
	var names []byte
	w.catalog.VisitSet(found.resolver.Matched, func(selection catalog.Selection) bool {
		count := len(selection.Fields)
		source := feedSource{Selection: catalog.Selection{Source: selection.Source}}
		rank, isKnown := previous.findSource(selection.Source)
		switch {
		case count > maxCopiedRowFields || count != w.catalog.FieldCount(selection.Source):
			source.Fields = slices.Clone(selection.Fields)
			sizeBytes += count * int(unsafe.Sizeof(source.Fields[0]))
		case isKnown && len(previous.sources[rank].Fields) == count && previous.sources[rank].names != "":
			source = previous.sources[rank]
			distinctNames[source.names] = source.names
		default:
			names = w.catalog.AppendNames(names[:0], selection.Source, selection.Fields)
			source.Fields, source.names = catalog.ListFields(count), cmp.Or(distinctNames[string(names)], string(names))
			distinctNames[source.names] = source.names
		}
		found.sources = append(found.sources, source)
		err = w.charge(count)
		return err == nil
	})
	if err != nil {
		return nil, err
	}
	for text := range distinctNames {
		sizeBytes += len(text)
	}
	w.executor.feedSelections.Put(key, found, int64(sizeBytes+cap(found.sources)*int(unsafe.Sizeof(feedSource{}))))
	return found, nil
}
