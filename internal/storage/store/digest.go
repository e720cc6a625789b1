package store

import (
	"cmp"
	"context"
	"math"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/rollup"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/sys/bitmix"
)

// Digest is a checksum of a set of readings. It depends on their names, timestamps, types and values, but not
// on IDs, shards or the shape of segments.
type Digest struct {
	ReadingCount uint64
	Sum          uint64 // Of one hash per reading.
	Expired      ExpiredDigest
}

// ExpiredDigest is a checksum of the 10-minute rollups between the retention floors.
type ExpiredDigest struct {
	BucketCount uint64
	Sum         uint64 // Of one hash per bucket, over the fields that have no rounding error.
	// Means is a weighted sum of each bucket's mean over its greatest magnitude.
	Means float64
}

// Matches reports whether the digests are equal, up to the rounding of sums.
func (d ExpiredDigest) Matches(other ExpiredDigest) bool {
	const tolerancePerBucket = 1e-12
	return d.BucketCount == other.BucketCount && d.Sum == other.Sum && math.Abs(d.Means-other.Means) <= tolerancePerBucket*float64(d.BucketCount)
}

func (d *ExpiredDigest) addBucket(seriesHash uint64, summary *rollup.Summary) {
	hash := hashReading(seriesHash+summary.Count, summary.FirstTimestamp, summary.First.Value())
	for _, number := range [...]rollup.Number{summary.Min, summary.Max, summary.Last} {
		hash = hashReading(hash, summary.LastTimestamp, number.Value())
	}
	d.BucketCount++
	d.Sum += hash
	if mean := summary.Mean() / max(-summary.Min.Float64(), summary.Max.Float64()); rollup.IsFinite(mean) {
		d.Means += mean * float64(int64(hash)) / math.MaxInt64
	}
}

// Add returns the digest of the readings of two disjoint sets.
func (d Digest) Add(other Digest) Digest {
	return Digest{ReadingCount: d.ReadingCount + other.ReadingCount, Sum: d.Sum + other.Sum}
}

// Digest reads every retained reading of the snapshot, and the rollups of the expired ones.
func (s *Snapshot) Digest(ctx context.Context) (Digest, error) {
	return s.ComputeDigest(ctx, new(atomic.Uint64))
}

// ComputeDigest is Digest, and raises progressCount as it reads.
func (s *Snapshot) ComputeDigest(ctx context.Context, progressCount *atomic.Uint64) (Digest, error) {
	if err := s.checkFiles(ctx, func() { progressCount.Add(1) }); err != nil {
		return Digest{}, err
	}
	var digest Digest
	var selection catalog.Selection
	reader := s.NewReader()
	reader.SetObjectAccess(ObjectAccess{Context: ctx})
	names := s.Catalog()
	for source := range names.Sources() {
		progressCount.Add(1)
		selection.Source = source
		selection.Fields = names.ListStoredFields(source)
		sourceHash := xxh3.Hash(names.SourceKey(source))
		err := reader.Read(selection, row.AllTime, func(field row.FieldIndex, timestamps []int64, values *codec.Column) error {
			seriesHash := xxh3.HashStringSeed(names.FieldName(source, field), sourceHash)
			for i, timestamp := range timestamps {
				digest.Sum += hashReading(seriesHash, timestamp, values.Value(i))
			}
			digest.ReadingCount += uint64(len(timestamps))
			progressCount.Add(1)
			return ctx.Err()
		})
		if expired := s.floors.ClipArchived(row.AllTime); err == nil && expired.Min <= expired.Max {
			err = reader.Summarize(selection, expired, segment.TenMinutes, func(field row.FieldIndex, _ int64, summary *rollup.Summary) error {
				digest.Expired.addBucket(xxh3.HashStringSeed(names.FieldName(source, field), sourceHash), summary)
				progressCount.Add(1)
				return ctx.Err()
			})
		}
		if err != nil {
			return Digest{}, s.store.addDamageRemedy(err)
		}
	}
	return digest, nil
}

// checkFiles returns an error if a file or an object of the snapshot is missing or damaged. Reading the series would not show that,
// because it finds blocks in the caches, and needs neither the batch IDs nor most rollups.
func (s *Snapshot) checkFiles(ctx context.Context, onProgress func()) error {
	pinned := s.state.Version
	if damage, err := s.store.versions.ReportMissingFiles(pinned); damage != nil || err != nil {
		return cmp.Or(damage, err)
	}
	if err := s.store.verifyVersion(ctx, pinned, onProgress); err != nil {
		return err
	}
	for _, stored := range pinned.Files {
		if stored.Damaged() {
			return s.store.describeDamage(stored)
		}
	}
	for _, stored := range pinned.Segments {
		if stored.IsStub() {
			if err := stored.VerifyObject(ctx, 0, stored.DataBytes(), onProgress); err != nil {
				return err
			}
		}
	}
	return nil
}

func hashReading(seriesHash uint64, timestamp int64, value row.Value) uint64 {
	valueType := value.Type()
	bits := value.Bits
	switch valueType {
	case row.TypeFloat:
		bits = math.Float64bits(value.Float64())
	case row.TypeString:
		bits = xxh3.Hash(value.Text)
	default:
	}
	return bitmix.Mix(bitmix.Mix(bitmix.Mix(seriesHash+uint64(valueType))^uint64(timestamp)) ^ bits)
}
