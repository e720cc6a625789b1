package query

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"unsafe"

	"github.com/juniper-grid/sensorlog/internal/row"
	"github.com/juniper-grid/sensorlog/internal/wire"
)

// Estimates of heap use, with the slack of slices and maps.
const (
	groupBytes  = 200
	bucketBytes = int(unsafe.Sizeof(Bucket{}))*5/4 + 32
)

// groupTable merges buckets by group. Workers merge series into it, and the coordinator merges their tables.
type groupTable struct {
	statistics statistics
	memory     reservation
	groups     map[string]*group

	identity []byte // The key of recent in groups.
	recent   *group
}

type group struct {
	key, name []byte
	buckets   []Bucket      // In order of arrival.
	indexes   map[int64]int // By Bucket.Start. Nil while there is one bucket.
}

// add merges buckets into a group. It does so even if it reports a memory limit.
func (t *groupTable) add(key, name []byte, buckets []Bucket) error {
	addedBytes := 0
	if t.recent == nil || !bytes.Equal(t.recent.key, key) || !bytes.Equal(t.recent.name, name) {
		t.identity = append(wire.AppendBytes(t.identity[:0], key), name...)
		t.recent = t.groups[string(t.identity)]
		if t.recent == nil {
			if t.groups == nil {
				t.groups = map[string]*group{}
			}
			t.recent = &group{key: bytes.Clone(key), name: bytes.Clone(name)}
			t.groups[string(t.identity)] = t.recent
			addedBytes = groupBytes + 2*len(t.identity)
		}
	}
	previousCount := len(t.recent.buckets)
	t.recent.merge(buckets, t.statistics)
	return t.memory.grow(addedBytes + (len(t.recent.buckets)-previousCount)*bucketBytes)
}

func (g *group) merge(buckets []Bucket, needed statistics) {
	target := 0 // Series tend to have the same buckets, so the next one is tried before the map.
	for index := range buckets {
		bucket := &buckets[index]
		found := target < len(g.buckets) && g.buckets[target].Start == bucket.Start
		if !found && len(g.buckets) > 0 {
			if g.indexes == nil {
				g.indexes = map[int64]int{g.buckets[0].Start: 0}
			}
			target, found = g.indexes[bucket.Start]
			if !found {
				target = len(g.buckets)
				g.indexes[bucket.Start] = target
			}
		}
		if found {
			g.buckets[target].mergeBucket(bucket, needed)
		} else {
			g.buckets = append(g.buckets, *bucket)
		}
		target++
	}
}

// drain visits the groups in order of their labels, in ascending chunks, and empties the table.
func (t *groupTable) drain(visit BucketsVisitor) error {
	defer t.memory.release()
	sorted := slices.SortedFunc(maps.Values(t.groups), func(a, b *group) int {
		return cmp.Or(compareKeys(a.key, b.key), bytes.Compare(a.name, b.name))
	})
	t.groups = nil
	t.recent = nil
	for index, current := range sorted {
		series := Series{Ordinal: index + 1, Key: current.key, Name: current.name}
		slices.SortFunc(current.buckets, func(a, b Bucket) int { return cmp.Compare(a.Start, b.Start) })
		for chunk := range slices.Chunk(current.buckets, maxChunkBuckets) {
			if err := visit(&series, chunk); err != nil {
				return err
			}
		}
	}
	return nil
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
