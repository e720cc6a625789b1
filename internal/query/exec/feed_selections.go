package exec

import (
	"cmp"
	"slices"
	"unsafe"

	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// maxCopiedRowFields is the number of fields of a source up to which its rows are sent unchanged, with all of its names.
const maxCopiedRowFields = 1024

// feedSelections holds the series of a subscription in one shard. It is immutable, and valid while the catalog has its version.
type feedSelections struct {
	version catalogVersion
	sources []feedSource // Ascending.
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

// findFeedSelections returns the plan's series in the current shard. Rounds repeat many times a second, so it caches them.
func (w *worker) findFeedSelections() (*feedSelections, error) {
	version := readCatalogVersion(w.snapshot) // Before the search, which may see later definitions.
	key := selectionKey{version.generation, w.encodedSelectors}
	if cached, isFound := w.executor.feedSelections.Get(key); isFound && cached.version == version {
		return cached, nil
	}
	found := &feedSelections{version: version}
	var fields []row.FieldIndex
	var names []byte
	distinctNames := map[string]string{}
	sizeBytes := len(key.selectors)
	err := w.selectSources(w.catalog, func(selection catalog.Selection) error {
		source := feedSource{Selection: selection.Retain(&fields)}
		if count := len(selection.Fields); count <= maxCopiedRowFields && count == w.catalog.FieldCount(selection.Source) {
			names = w.catalog.AppendNames(names[:0], selection.Source, selection.Fields)
			if source.names = distinctNames[string(names)]; source.names == "" {
				source.names = string(names)
				distinctNames[source.names] = source.names
				sizeBytes += len(names)
			}
		}
		found.sources = append(found.sources, source)
		return w.charge(len(selection.Fields))
	})
	if err != nil {
		return nil, err
	}
	// Earlier selections refer to the arrays that fields has outgrown, which are at most four times its size in all.
	sizeBytes += cap(found.sources)*int(unsafe.Sizeof(feedSource{})) + 5*cap(fields)*int(unsafe.Sizeof(row.FieldIndex(0)))
	w.executor.feedSelections.Put(key, found, int64(sizeBytes))
	return found, nil
}
