package aggregate

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"
)

const (
	// filterBytesPerBucket and filterProbeCount give 4 false positives in 1e9, until maxFilterBytes applies.
	filterBytesPerBucket = 64
	filterProbeCount     = 4
	maxFilterBytes       = 256 << 10
)

// bucketID identifies a bucket of a group.
type bucketID struct {
	groupHash uint64
	start     int64
}

func hashGroup(key, name []byte) uint64 { return xxh3.HashSeed(name, xxh3.Hash(key)) }

// BucketFilter is a Bloom filter of buckets of groups; see docs/formats/query.md. A false positive costs only time.
type BucketFilter struct {
	Grouping *Grouping
	Bits     []byte // Not empty.
}

func newBucketFilter(grouping *Grouping, bucketCount int) *BucketFilter {
	return &BucketFilter{Grouping: grouping, Bits: make([]byte, min(bucketCount*filterBytesPerBucket, maxFilterBytes))}
}

func (f *BucketFilter) locateBit(id bucketID, probe uint64) (index uint64, mask byte) {
	var start [8]byte
	binary.LittleEndian.PutUint64(start[:], uint64(id.start))
	hash := xxh3.HashSeed(start[:], id.groupHash+probe)
	return hash / 8 % uint64(len(f.Bits)), 1 << (hash % 8)
}

func (f *BucketFilter) addBucket(id bucketID) {
	for probe := range uint64(filterProbeCount) {
		index, mask := f.locateBit(id, probe)
		f.Bits[index] |= mask
	}
}

func (f *BucketFilter) mayContain(id bucketID) bool {
	for probe := range uint64(filterProbeCount) {
		if index, mask := f.locateBit(id, probe); f.Bits[index]&mask == 0 {
			return false
		}
	}
	return true
}
