package aggregate

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"unsafe"

	"github.com/juniper-grid/sensorlog/internal/storage/rollup"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/sys/wire"
)

// Estimates of heap use, with the slack of slices and maps.
const (
	// GroupBytes is that of a group without its labels and buckets.
	GroupBytes  = 200
	bucketBytes = int(unsafe.Sizeof(Bucket{}))*5/4 + 32
)

// GroupTable merges buckets by group. Workers merge series into it, and the coordinator merges their tables. The zero value is empty.
type GroupTable struct {
	groups map[string]*Group

	identity []byte // The key of recent in groups.
	recent   *Group
}

// Group holds the buckets of the series that share some labels.
type Group struct {
	Key, Name []byte
	Buckets   []Bucket      // In order of arrival, until GroupTable.TakeGroups.
	indexes   map[int64]int // By Bucket.Start. Nil while there is one bucket.
}

// AddBuckets merges the needed Statistics of buckets into a group, and returns the growth of the table.
func (t *GroupTable) AddBuckets(key, name []byte, buckets []Bucket, needed Statistics) (addedBytes int) {
	if t.recent == nil || !bytes.Equal(t.recent.Key, key) || !bytes.Equal(t.recent.Name, name) {
		t.identity = append(wire.AppendBytes(t.identity[:0], key), name...)
		t.recent = t.groups[string(t.identity)]
		if t.recent == nil {
			if t.groups == nil {
				t.groups = map[string]*Group{}
			}
			t.recent = &Group{Key: bytes.Clone(key), Name: bytes.Clone(name)}
			t.groups[string(t.identity)] = t.recent
			addedBytes = GroupBytes + 2*len(t.identity)
		}
	}
	previousCount := len(t.recent.Buckets)
	addedBytes += t.recent.merge(buckets, needed)
	return addedBytes + (len(t.recent.Buckets)-previousCount)*bucketBytes
}

// merge returns the growth of the sketches.
func (g *Group) merge(buckets []Bucket, needed Statistics) (addedBytes int) {
	target := 0 // Series tend to have the same buckets, so the next one is tried before the map.
	for index := range buckets {
		bucket := &buckets[index]
		found := target < len(g.Buckets) && g.Buckets[target].Start == bucket.Start
		if !found && len(g.Buckets) > 0 {
			if g.indexes == nil {
				g.indexes = map[int64]int{g.Buckets[0].Start: 0}
			}
			target, found = g.indexes[bucket.Start]
			if !found {
				target = len(g.Buckets)
				g.indexes[bucket.Start] = target
			}
		}
		if found {
			if bucket.Sketch != nil {
				addedBytes -= g.Buckets[target].Sketch.EstimateBytes()
			}
			g.Buckets[target].mergeBucket(bucket, needed)
		} else {
			g.Buckets = append(g.Buckets, *bucket)
		}
		if bucket.Sketch != nil {
			addedBytes += g.Buckets[target].Sketch.EstimateBytes()
		}
		target++
	}
	return addedBytes
}

// TakeGroups empties the table, and returns its groups in order of their labels, with ascending buckets.
func (t *GroupTable) TakeGroups() []*Group {
	sorted := slices.SortedFunc(maps.Values(t.groups), func(a, b *Group) int {
		return cmp.Or(compareKeys(a.Key, b.Key), bytes.Compare(a.Name, b.Name))
	})
	t.groups = nil
	t.recent = nil
	for _, current := range sorted {
		current.indexes = nil
		for index := range current.Buckets {
			bucket := &current.Buckets[index]
			if !bucket.IsScaled && bucket.compensation != 0 && rollup.IsFinite(bucket.Sum+bucket.compensation) {
				bucket.Sum += bucket.compensation
			}
			if !bucket.IsIntegralScaled && rollup.IsFinite(bucket.Integral+bucket.integralCompensation) {
				bucket.Integral += bucket.integralCompensation
			}
			bucket.compensation, bucket.integralCompensation = 0, 0
		}
		slices.SortFunc(current.Buckets, func(a, b Bucket) int { return cmp.Compare(a.Start, b.Start) })
	}
	return sorted
}

func compareKeys(a, b []byte) int {
	for len(a) > 0 && len(b) > 0 {
		aName, aValue, aRest, _ := row.CutLabel(a)
		bName, bValue, bRest, ok := row.CutLabel(b)
		if order := cmp.Or(bytes.Compare(aName, bName), bytes.Compare(aValue, bValue)); order != 0 || !ok {
			return order
		}
		a = aRest
		b = bRest
	}
	return len(a) - len(b)
}

// FindGroup returns the key and the name of the group of a series.
func (g *Grouping) FindGroup(key, name []byte) (groupKey, groupName []byte) {
	if g.keepsLabel(row.FieldLabel) {
		groupName = name
	}
	return appendGroupKey(nil, key, g), groupName
}

// appendGroupKey appends the labels of a source key that grouping keeps.
func appendGroupKey(dst, key []byte, grouping *Grouping) []byte {
	if len(grouping.Labels) == 0 && !grouping.Without {
		return dst
	}
	for name, value, rest, ok := row.CutLabel(key); ok; name, value, rest, ok = row.CutLabel(rest) {
		if grouping.keepsLabel(string(name)) {
			dst = row.AppendLabel(dst, name, value)
		}
	}
	return dst
}
