// Package catalog holds one shard's sources, fields and label index.
//
// One goroutine at a time calls DefineSource, DefineFields, LoadDefinitions, Drop and Compaction.Finish, and only on
// the newest Catalog that those returned. All other methods are lock-free and may run concurrently with it.
// Returned keys and names stay valid and immutable.
package catalog

import (
	"bytes"
	"encoding/binary"
	"iter"
	"math"
	"slices"
	"sync/atomic"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/series"
)

const (
	// scannedFieldCount is the number of leading fields of a source that are found
	// by a linear scan. Later fields are found through index.wideFields.
	scannedFieldCount = 128
	// droppedName stands for the name ID of a field that was dropped before it was loaded, or that a Compaction has removed.
	droppedName = math.MaxUint32
)

// Catalog maps source keys to source IDs and field names to field indexes. No ID is used twice, so after a drop
// the IDs are sparse, and a name that is defined again gets a new one.
type Catalog struct {
	*index
	dropped series.Set // Immutable.
	// hiddenSeriesCount is the number of dropped fields among index.storedSeriesCount.
	hiddenSeriesCount atomic.Int64
	// finalSources is set once Drop has derived another Catalog, which may define the same names again.
	finalSources atomic.Pointer[[]row.SourceID]
}

// index holds definitions in append-only containers. A Catalog shares it with those that Drop derives.
// A slot is the position of a source in the containers. Slots ascend with source IDs.
type index struct {
	mark              atomic.Uint64 // Sources<<32 | Series. Stored after the definitions that it counts.
	storedSeriesCount atomic.Uint64

	sourceKeys dictionary
	sourceIDs  vector[row.SourceID] // By slot. Appended after the source's labels are indexed.
	fields     fieldRuns
	schemas    vector[uint64] // By slot: the row.SchemaChecksum of the stored fields.
	// gaps holds, by slot, the fields that the Compaction which built this index has removed. It is immutable afterward.
	gaps          map[uint32][]fieldGap
	gapCount      int
	maxFieldCount atomic.Int64

	fieldNames    dictionary
	nameHashes    vector[uint64] // The row.HashName of each of fieldNames.
	sourcesByName postings       // Slots, like all postings of sources.

	wideFields       dictionary // Slot and name ID.
	wideFieldIndexes vector[row.FieldIndex]

	labelNames    dictionary
	labelPairs    dictionary // Label name ID and value.
	pairsByLabel  postings
	sourcesByPair postings
	widestLabel   atomic.Uint32 // The ID of the label with the most values.

	// Only the writer uses these fields.
	previousLabels []cachedLabel // By ordinal in a key, because consecutive sources share most labels.
	pendingNames   []uint32      // The fields that the current call adds to one source.
	pendingIndexes []uint32      // By name ID: its last index in pendingNames.
}

// cachedLabel is a label in the encoding of a source key, and its ID in index.labelPairs.
type cachedLabel struct {
	encoded []byte
	pair    uint32
}

// New returns an empty catalog.
func New() *Catalog { return &Catalog{index: new(index)} }

// SeriesCount returns the number of series that are defined and not dropped.
func (c *Catalog) SeriesCount() int {
	return int(c.storedSeriesCount.Load()) - int(c.hiddenSeriesCount.Load())
}

// SourceCount returns the number of sources in memory, some of which may be dropped. It does not bound their IDs.
func (c *Catalog) SourceCount() int { return c.sourceIDs.len() }

// Sources yields the sources that are not dropped, in ascending order.
func (c *Catalog) Sources() iter.Seq[row.SourceID] {
	return func(yield func(row.SourceID) bool) {
		for _, source := range c.listVisibleSources() {
			if c.dropped.FindCoverage(source) != series.AllFields && !yield(source) {
				return
			}
		}
	}
}

func (x *index) listSourceIDs() []row.SourceID { return x.sourceIDs.slice(0, x.sourceIDs.len()) }

// listVisibleSources returns the IDs by slot, without those of later catalogs.
func (c *Catalog) listVisibleSources() []row.SourceID {
	sources := c.listSourceIDs()
	if final := c.finalSources.Load(); final != nil {
		return *final
	}
	return sources
}

// findSlot returns the slot of source, or that of the next source and false.
func (x *index) findSlot(source row.SourceID) (uint32, bool) {
	sources := x.listSourceIDs()
	if int(source) < len(sources) && (isDense(sources) || sources[source] == source) {
		return uint32(source), true
	}
	slot, found := slices.BinarySearch(sources, source)
	return uint32(slot), found
}

// isDense reports whether each of the non-empty, ascending sources equals its index. It loads only a cache line that is in use anyway.
func isDense(sources []row.SourceID) bool { return int(sources[len(sources)-1]) == len(sources)-1 }

// SourceKey returns the key of a source. It may be nil for a dropped one.
func (c *Catalog) SourceKey(source row.SourceID) []byte {
	slot, found := c.findSlot(source)
	if !found {
		return nil
	}
	return c.sourceKeys.bytesOf(slot)
}

// FieldCount returns the number of field indexes of a source, dropped ones included. It may be 0 for a dropped source.
func (c *Catalog) FieldCount(source row.SourceID) int {
	if nameIDs, isFound := c.findDenseNameIDs(source); isFound {
		return len(nameIDs)
	}
	return c.findFieldList(source).countIndexes()
}

// MaxFieldCount returns at least the FieldCount of every source.
func (c *Catalog) MaxFieldCount() int { return int(c.maxFieldCount.Load()) }

// ListStoredFields returns the ascending field indexes of a source, some of which may be dropped. The result must not be modified.
func (c *Catalog) ListStoredFields(source row.SourceID) []row.FieldIndex {
	return c.findFieldList(source).listIndexes()
}

// maxDenseRemovedFields is the number of removed fields up to which no source is sparse.
const maxDenseRemovedFields = 1024

// IsSparse reports whether an array by field index of source would mostly have the elements of deleted fields.
func (c *Catalog) IsSparse(source row.SourceID) bool {
	if len(c.gaps) == 0 {
		return false
	}
	list := c.findFieldList(source)
	return list.countRemoved(len(list.gaps)) > max(len(list.nameIDs), maxDenseRemovedFields)
}

func (x *index) lookupName(nameID uint32) string {
	if nameID == droppedName {
		return ""
	}
	return x.fieldNames.stringOf(nameID)
}

// FieldName returns the name of a field below FieldCount. It may be empty for a dropped one. It does not allocate.
func (c *Catalog) FieldName(source row.SourceID, field row.FieldIndex) string {
	return c.lookupName(c.findFieldList(source).getNameID(field))
}

// NameList is a sequence of field names, each after its length as a varint.
type NameList string

// ListNames returns the names of defined fields of a source.
func (c *Catalog) ListNames(source row.SourceID, fields []row.FieldIndex) NameList {
	return NameList(c.AppendNames(make([]byte, 0, 2048), source, fields))
}

// AppendNames appends the result of ListNames to list.
func (c *Catalog) AppendNames(list []byte, source row.SourceID, fields []row.FieldIndex) []byte {
	stored := c.findFieldList(source)
	for _, field := range fields {
		name := c.lookupName(stored.getNameID(field))
		list = append(binary.AppendUvarint(list, uint64(len(name))), name...)
	}
	return list
}

// CopyNameIDs stores a positive number for each of fields in dst. Within c, fields have equal numbers exactly if they have equal names.
func (c *Catalog) CopyNameIDs(dst []uint64, source row.SourceID, fields []row.FieldIndex) {
	nameIDs, _ := c.findDenseNameIDs(source)
	for index, field := range fields {
		if int(field) < len(nameIDs) {
			dst[index] = uint64(nameIDs[field]) + 1
		} else {
			dst[index] = uint64(c.findFieldList(source).getNameID(field)) + 1
		}
	}
}

// SkipName returns the list without its first name.
func (l NameList) SkipName() NameList {
	length, size := binary.Uvarint(viewBytes(string(l)))
	return l[size+int(length):]
}

// LookupSource returns the ID of the source with the given key, unless it is dropped.
func (c *Catalog) LookupSource(key []byte) (row.SourceID, bool) {
	slot, found := c.sourceKeys.lookup(key)
	if !found {
		return 0, false
	}
	sources := c.listVisibleSources()
	for int(slot) >= len(sources) || !bytes.Equal(c.sourceKeys.bytesOf(slot), key) { // A later catalog has the key too.
		if slot == 0 || c.finalSources.Load() == nil {
			return 0, false
		}
		slot--
	}
	source := sources[slot]
	return source, c.dropped.FindCoverage(source) != series.AllFields
}

// LookupField returns the index of the named field of a source, unless it is dropped.
func (c *Catalog) LookupField(source row.SourceID, name []byte) (row.FieldIndex, bool) {
	nameID, isNameKnown := c.fieldNames.lookup(name)
	slot, isSourceKnown := c.findSlot(source)
	if !isNameKnown || !isSourceKnown {
		return 0, false
	}
	return c.findField(slot, nameID)
}

func (c *Catalog) findField(slot, nameID uint32) (row.FieldIndex, bool) {
	list := c.listFields(slot)
	field, found := c.scanFields(slot, fieldList{list.nameIDs[:min(len(list.nameIDs), scannedFieldCount)], list.gaps}, nameID)
	if found || len(list.nameIDs) <= scannedFieldCount {
		return field, found
	}
	key := encodeWideFieldKey(slot, nameID)
	id, found := c.wideFields.lookup(key[:])
	if !found {
		return 0, false
	}
	if c.finalSources.Load() != nil { // The entry may belong to a later catalog.
		return c.scanFields(slot, list, nameID)
	}
	field = *c.wideFieldIndexes.at(int(id))
	return field, int(field) < list.countIndexes() && !c.isFieldDropped(slot, field)
}

func (c *Catalog) scanFields(slot uint32, list fieldList, nameID uint32) (row.FieldIndex, bool) {
	for start := 0; ; {
		offset := slices.Index(list.nameIDs[start:], nameID)
		if offset < 0 {
			return 0, false
		}
		if field := list.getField(start + offset); !c.isFieldDropped(slot, field) {
			return field, true
		}
		start += offset + 1
	}
}

func (c *Catalog) isFieldDropped(slot uint32, field row.FieldIndex) bool {
	return len(c.dropped) > 0 && c.dropped.Contains(*c.sourceIDs.at(int(slot)), field)
}

func encodeWideFieldKey(slot, nameID uint32) (key [8]byte) {
	binary.LittleEndian.PutUint64(key[:], uint64(slot)<<32|uint64(nameID))
	return key
}

func (x *index) lookupLabelPair(label uint32, value []byte) (uint32, bool) {
	var buffer [128]byte
	return x.labelPairs.lookup(appendPairKey(buffer[:0], label, value))
}

func appendPairKey(dst []byte, label uint32, value []byte) []byte {
	return append(binary.LittleEndian.AppendUint32(dst, label), value...)
}

func (x *index) pairValue(pair uint32) string { return x.labelPairs.stringOf(pair)[4:] }

// SizeBytes returns the memory of the definitions. That of dropped ones counts until a Compaction.
func (c *Catalog) SizeBytes() int64 {
	return c.sourceKeys.sizeBytes() + c.sourceIDs.sizeBytes() + c.fields.sizeBytes() + c.schemas.sizeBytes() +
		c.fieldNames.sizeBytes() + c.nameHashes.sizeBytes() + c.sourcesByName.sizeBytes() + c.wideFields.sizeBytes() + c.wideFieldIndexes.sizeBytes() +
		c.labelNames.sizeBytes() + c.labelPairs.sizeBytes() + c.pairsByLabel.sizeBytes() + c.sourcesByPair.sizeBytes() +
		16*int64(len(c.dropped)+c.gapCount) + 48*int64(len(c.gaps))
}

// EstimateSourceBytes returns about the most that a new source adds to SizeBytes, without its fields.
func EstimateSourceBytes(key []byte) int64 { return 128 + 2*int64(len(key)) }

// EstimateFieldBytes returns about the most that a new field adds to SizeBytes, at the given index of its source.
func (c *Catalog) EstimateFieldBytes(name []byte, field int) int64 {
	sizeBytes := int64(16)
	if _, isNameKnown := c.fieldNames.lookup(name); !isNameKnown {
		sizeBytes += 60 + int64(len(name))
	}
	if field >= scannedFieldCount {
		sizeBytes += 40
	}
	return sizeBytes
}

// Cardinality is the number of values of one label.
type Cardinality struct {
	Label      string
	ValueCount int
}

// FindWidestLabel returns the label with the most values, which is row.FieldLabel for the field names.
func (c *Catalog) FindWidestLabel() Cardinality {
	widest := Cardinality{row.FieldLabel, c.fieldNames.len()}
	if label := c.widestLabel.Load(); c.labelNames.len() > 0 && c.pairsByLabel.count(label) > widest.ValueCount {
		widest = Cardinality{c.labelNames.stringOf(label), c.pairsByLabel.count(label)}
	}
	return widest
}
