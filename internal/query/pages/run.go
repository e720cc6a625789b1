package pages

import (
	"hash/maphash"
	"math/rand/v2"
	"slices"
	"unsafe"

	"github.com/zeebo/xxh3"

	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/sys/prefetch"
)

const maxPrefetchedNameBytes = 4 << 10

// The seeds are secret, so that no writer can construct readings with equal fingerprints.
var (
	keySeed     = maphash.MakeSeed()
	contentSeed = rand.Uint64()
)

// LatestRun is a non-empty sequence of consecutive sources of a LatestBatch. Equal queries divide an unchanged batch into equal runs.
type LatestRun struct {
	batch        *LatestBatch
	sources      []batchSource
	firstOrdinal int
	isClaimed    bool
	readings     LatestReadings
}

// Claim tells the decoder that the current call of the visitor handles all sources of r.
func (r *LatestRun) Claim() { r.isClaimed = true }

// CountReadings returns the number of series in r.
func (r *LatestRun) CountReadings() int {
	return int(r.sources[len(r.sources)-1].endOrdinal - r.sources[0].firstOrdinal)
}

// VisitSources passes each source to visit.
func (r *LatestRun) VisitSources(visit LatestVisitor) error {
	return r.visitSources(&r.readings, 0, visit)
}

// visitSources passes the sources from the index first on to visit, in dst.
func (r *LatestRun) visitSources(dst *LatestReadings, first int, visit LatestVisitor) error {
	for index := first; index < len(r.sources); index++ {
		if index+1 < len(r.sources) { // Most sources have a list of their own, which no recent work has loaded.
			names := r.sources[index+1].names
			prefetch.Bytes(unsafe.Pointer(unsafe.StringData(string(names))), min(len(names), maxPrefetchedNameBytes))
			if number := r.sources[index+1].pinNumber; number != 0 {
				r.batch.pins[number-1].Prefetch()
			}
		}
		r.readSource(dst, index)
		if err := visit(dst); err != nil {
			return err
		}
	}
	return nil
}

func (r *LatestRun) readSource(dst *LatestReadings, index int) {
	r.batch.readSource(dst, &r.sources[index])
	dst.FirstOrdinal = r.firstOrdinal + int(r.sources[index].firstOrdinal-r.sources[0].firstOrdinal)
}

// ComputeKey returns a hash of the first source's key and names. New readings of the same series do not change it.
func (r *LatestRun) ComputeKey() uint64 {
	first := &r.sources[0]
	return maphash.Comparable(keySeed, [2]uint64{
		maphash.Bytes(keySeed, r.batch.text[first.keyStart:first.keyEnd]), maphash.String(keySeed, string(first.names)),
	})
}

// RunFingerprint identifies all keys, names, timestamps and values of a LatestRun.
type RunFingerprint struct {
	sources []sourceShape
	digests [4]xxh3.Uint128
}

// sourceShape has the names themselves. Equal lists mostly share their address, so comparing them loads none.
type sourceShape struct {
	names               catalog.NameList
	keyBytes, textBytes uint32
	contentID           uint64 // That of its pin, or 0 if the digests cover its readings.
}

// ComputeFingerprint returns a value that is valid during the visitor's call.
func (r *LatestRun) ComputeFingerprint() *RunFingerprint {
	dst := &r.batch.fingerprint
	dst.sources = slices.Grow(dst.sources[:0], len(r.sources))
	for index := range r.sources {
		source := &r.sources[index]
		var contentID uint64
		if source.pinNumber != 0 {
			contentID = r.batch.pins[source.pinNumber-1].ContentID
		}
		dst.sources = append(dst.sources, sourceShape{source.names, source.keyEnd - source.keyStart, source.limit - source.keyEnd, contentID})
	}
	first, last := &r.sources[0], &r.sources[len(r.sources)-1]
	dst.digests = [...]xxh3.Uint128{
		hashElements(r.batch.timestamps[first.start:last.end]), hashElements(r.batch.bits[first.start:last.end]),
		hashElements(r.batch.kinds[first.start:last.end]), hashElements(r.batch.text[first.keyStart:last.limit]),
	}
	return dst
}

func hashElements[Element ~uint8 | ~int64 | ~uint64](elements []Element) xxh3.Uint128 {
	sizeBytes := len(elements) * int(unsafe.Sizeof(Element(0)))
	return xxh3.Hash128Seed(unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(elements))), sizeBytes), contentSeed)
}

// Clone returns a copy that stays valid.
func (f *RunFingerprint) Clone() RunFingerprint {
	return RunFingerprint{slices.Clone(f.sources), f.digests}
}

// Equal reports whether the two runs have the same content.
func (f *RunFingerprint) Equal(other *RunFingerprint) bool {
	return f.digests == other.digests && slices.Equal(f.sources, other.sources)
}

// VisitBatch visits one run of batch, which starts at the source with the index first and has about maxReadings.
// It returns the index of the next source.
func (d *Decoder) VisitBatch(batch *LatestBatch, first, maxReadings int) (next int, err error) {
	sources := batch.sources
	limit := int(sources[first].firstOrdinal) + maxReadings
	if batch.readingCount < limit+maxReadings/2 { // A short remainder joins this run.
		limit = batch.readingCount
	}
	next = first + 1
	for next < len(sources) && int(sources[next].firstOrdinal) < limit {
		next++
	}
	run := &d.run
	*run = LatestRun{batch: batch, sources: sources[first:next], firstOrdinal: d.Series.Ordinal + 1}
	defer func() { *run = LatestRun{} }()
	d.Series.Ordinal += run.CountReadings()
	run.readSource(&d.inPlace, 0)
	d.inPlace.Run = run
	err = d.VisitLatest(&d.inPlace)
	d.inPlace.Run = nil
	if err != nil || run.isClaimed {
		return next, err
	}
	return next, run.visitSources(&d.inPlace, 1, d.VisitLatest)
}
