package manifest

import (
	"cmp"
	"path"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
)

// ObjectList is a shard's list of objects at the durable index of a version, and how the version's stubs differ from it.
// The list is a function of the log alone, so all replicas have the same one.
type ObjectList struct {
	// History holds all of the cluster's listings, in log order.
	History []*segment.Listing
	// Listings are those that later ones have not replaced, in log order. Their ranges may overlap, and need not be contiguous.
	Listings []*segment.Listing
	// Ranges holds their log indexes.
	Ranges segment.TimeSet
	byURL  map[string]*segment.Listing
	// unmatched are the Listings whose object has no stub here.
	unmatched []*segment.Listing
	HasStubs  bool
	// PendingStubIndex is 0, or the last index of the stubs that the derived rollups may not reflect. PendingObjectBytes is the size of their objects.
	PendingStubIndex   topology.LogIndex
	PendingObjectBytes int64
	// PendingRebuiltDays hold the RebuiltTimes of the listings that the derived rollups have yet to pass. OutdatedStubs are those
	// that a listing with RebuiltTimes replaces. No rollups must be computed from their objects any more.
	PendingRebuiltDays segment.TimeSet
	OutdatedStubs      []*Segment
	// RebuiltIndex is 0, or the index of the last listing with RebuiltTimes.
	RebuiltIndex topology.LogIndex
}

// MergeListings returns the listings in the log ranges of segments, in log order.
func MergeListings(segments []*Segment) (listings []*segment.Listing) {
	for _, stored := range segments {
		listings = append(listings, stored.Listings...)
	}
	slices.SortStableFunc(listings, func(left, right *segment.Listing) int { return cmp.Compare(left.Index, right.Index) })
	return slices.CompactFunc(listings, func(left, right *segment.Listing) bool { return left.Index == right.Index })
}

// IsOfCluster reports whether a listing counts in the cluster. A restored cluster has inherited the entries of another,
// but not their objects, which that cluster may delete.
func IsOfCluster(listing *segment.Listing, clusterID string) bool {
	return path.Base(path.Dir(path.Dir(listing.URL))) == clusterID
}

// SelectUnreplaced returns the listings of history, which is in log order, that later ones have not replaced, and their log indexes.
func SelectUnreplaced(history []*segment.Listing) (listings []*segment.Listing, ranges segment.TimeSet) {
	for _, listing := range slices.Backward(history) {
		if !ranges.Covers(listing.Range()) {
			listings, ranges = append(listings, listing), ranges.Add(listing.Range())
		}
	}
	slices.Reverse(listings)
	return listings, ranges
}

// Advance moves Index past the next segments, and invalidates the days whose readings a rebuilt object in them may change.
func (r *RollupSet) Advance(segments []*Segment) {
	for _, listing := range MergeListings(segments) {
		if listing.Index > r.Index {
			r.Invalid = r.Invalid.AddWidened(listing.RebuiltTimes, segment.Day)
		}
	}
	r.Index = segments[len(segments)-1].Last.Index
}

func buildObjectList(v *Version, clusterID string) (list ObjectList) {
	list.History = slices.DeleteFunc(MergeListings(v.Segments), func(listing *segment.Listing) bool { return !IsOfCluster(listing, clusterID) })
	list.Listings, list.Ranges = SelectUnreplaced(list.History)
	for _, listing := range list.History {
		if len(listing.RebuiltTimes) > 0 {
			list.RebuiltIndex = listing.Index
			if listing.Index > v.Rollups.Index {
				list.PendingRebuiltDays = list.PendingRebuiltDays.AddWidened(listing.RebuiltTimes, segment.Day)
			}
			if rank := v.FindRankAfter(listing.Last - 1); rank < len(v.Segments) && isOutdatedBy(v.Segments[rank], listing) {
				list.OutdatedStubs = append(list.OutdatedStubs, v.Segments[rank])
			}
		}
	}
	list.HasStubs = slices.ContainsFunc(v.Segments, (*Segment).IsStub)
	for _, stored := range v.ListPendingSegments() {
		if stored.IsStub() {
			list.PendingStubIndex, list.PendingObjectBytes = stored.Last.Index, list.PendingObjectBytes+stored.DataBytes()
		}
	}
	if len(list.Listings) == 0 {
		return list
	}
	hasStub := make(map[string]bool, len(list.Listings))
	for _, stored := range v.Segments {
		if stored.IsStub() {
			hasStub[stored.Listing.URL] = true
		}
	}
	list.byURL = make(map[string]*segment.Listing, len(list.Listings))
	for _, listing := range list.Listings {
		list.byURL[listing.URL] = listing
		if !hasStub[listing.URL] {
			list.unmatched = append(list.unmatched, listing)
		}
	}
	return list
}

func isOutdatedBy(stored *Segment, rebuilt *segment.Listing) bool {
	return stored.IsStub() && stored.Range() == rebuilt.Range() && stored.Listing.Index < rebuilt.Index && stored.Listing.URL != rebuilt.URL
}

// FindListing returns the element of Listings that has url, or nil.
func (l *ObjectList) FindListing(url string) *segment.Listing { return l.byURL[url] }

// Range returns the segment's log range, in the form of ObjectList.Ranges.
func (s *Segment) Range() segment.IndexRange { return segment.MakeIndexRange(s.First, s.Last.Index) }

// PrefersRollupCopy reports whether a peer's derived rollups are likely to be smaller than the objects from which the missing ones would be computed.
func (v *Version) PrefersRollupCopy() bool {
	derivedBytes := v.RollupBytes
	for _, stored := range v.Rollups.Finals {
		derivedBytes -= stored.Size
	}
	return v.Objects.PendingObjectBytes > derivedBytes
}

// FindMissingStub returns the oldest accepted listing whose stub is absent or damaged, or nil. It skips a listing that stubs
// received from a peer already replace.
func (v *Version) FindMissingStub(accept func(*segment.Listing) bool) *segment.Listing {
	candidates := slices.Clip(v.Objects.unmatched)
	for _, stored := range v.Segments {
		if stored.IsStub() && stored.Damaged() && v.Objects.FindListing(stored.Listing.URL) != nil {
			candidates = append(candidates, v.Objects.FindListing(stored.Listing.URL))
		}
	}
	for _, listing := range candidates {
		if accept(listing) && findIndexWithoutLaterStub(v.Segments, listing, nil) <= listing.Last {
			return listing
		}
	}
	return nil
}

// findIndexWithoutLaterStub returns the first index from listing.First on that no intact stub but excluded covers, of those that
// were not listed before it. Only such stubs replace a stub: a local segment is itself about to be replaced.
func findIndexWithoutLaterStub(segments []*Segment, listing *segment.Listing, excluded *Segment) topology.LogIndex {
	return findIndexOutside(segments, listing.First, func(other *Segment) bool {
		return other != excluded && other.IsStub() && other.Listing.Index >= listing.Index
	})
}

// findIndexOutside returns the first log index from index on that no accepted and intact segment covers.
func findIndexOutside(segments []*Segment, index topology.LogIndex, accept func(*Segment) bool) topology.LogIndex {
	for _, other := range segments {
		if other.First <= index && index <= other.Last.Index && !other.Damaged() && accept(other) {
			index = other.Last.Index + 1
		}
	}
	return index
}
