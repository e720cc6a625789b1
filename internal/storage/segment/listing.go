package segment

import (
	"encoding/binary"
	"math"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// An object is a segment file in the object store. The body of its stub is stored beside it.
const (
	ObjectSuffix   = ".segment"
	StubBodySuffix = ".stub"
)

// The flags of a listing's optional fields.
const (
	listingHasRestored = 1 << iota
	listingHasTimes
)

// Content identifies the bytes of an object.
type Content struct {
	Size int64
	Hash [16]byte // XXH3-128.
}

// Listing is a log entry that adds an object to its shard's list. It replaces the earlier listings whose log ranges
// it covers, alone or together with other later ones. It is immutable.
type Listing struct {
	Index topology.LogIndex // Of the entry. It is 0 until the entry is applied.
	// First and Last are the log range of the object.
	First, Last topology.LogIndex
	// CleanedIndex is the log index up to which no tombstone hides anything in the object.
	CleanedIndex topology.LogIndex
	// FlushSeconds is the Unix time at which the object's newest entries were flushed, and UploadSeconds that of its upload.
	FlushSeconds, UploadSeconds int64
	// URL is that of the object and of the stub's body, without their suffixes. It is never reused.
	URL              string
	Object, StubBody Content
	// RebuiltTimes is empty, unless the object replaces a lost one, from which it may differ at those times.
	RebuiltTimes TimeSet
	// Restored is nil, unless the object is a backup's file. It then replaces the term and the membership in the object's footer.
	Restored *Position
	// Times is nil, or bounds the object's timestamps. It needs topology.Format7.
	Times *row.TimeRange

	// tailOffset is the offset in the object's payload from which the stub holds everything.
	tailOffset int64
	// tableOffset is the offset of the table in the stub's body, which ends with it.
	tableOffset int64
}

// ObjectURL returns the URL of the segment file.
func (l *Listing) ObjectURL() string { return l.URL + ObjectSuffix }

// StubBodyURL returns the URL of the stub's body.
func (l *Listing) StubBodyURL() string { return l.URL + StubBodySuffix }

// IndexRange is a closed interval of log indexes, in the form that a TimeSet takes.
type IndexRange = row.TimeRange

// Range returns the log range of the object.
func (l *Listing) Range() IndexRange { return MakeIndexRange(l.First, l.Last) }

// MakeIndexRange returns the log indexes [first, last].
func MakeIndexRange(first, last topology.LogIndex) IndexRange {
	return IndexRange{Min: int64(first), Max: int64(last)}
}

// Append appends the encoding of l.
func (l *Listing) Append(dst []byte) []byte {
	for _, index := range [...]topology.LogIndex{l.Index, l.First, l.Last, l.CleanedIndex} {
		dst = binary.AppendUvarint(dst, uint64(index))
	}
	dst = AppendBytes(binary.AppendVarint(binary.AppendVarint(dst, l.FlushSeconds), l.UploadSeconds), []byte(l.URL))
	for _, content := range [...]Content{l.Object, l.StubBody} {
		dst = append(binary.AppendUvarint(dst, uint64(content.Size)), content.Hash[:]...)
	}
	dst = l.RebuiltTimes.Append(binary.AppendUvarint(binary.AppendUvarint(dst, uint64(l.tailOffset)), uint64(l.tableOffset)))
	dst = binary.AppendUvarint(dst, toFlag(l.Restored != nil)*listingHasRestored|toFlag(l.Times != nil)*listingHasTimes)
	if l.Restored != nil {
		dst = l.Restored.Append(dst)
	}
	if l.Times != nil {
		dst = AppendTimeRange(dst, *l.Times)
	}
	return dst
}

// AppendListings appends the count and the encodings of listings.
func AppendListings(dst []byte, listings []*Listing) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(listings)))
	for _, listing := range listings {
		dst = listing.Append(dst)
	}
	return dst
}

// Listings reads what AppendListings wrote.
func (p *Parser) Listings() (listings []*Listing) {
	for count := p.Count(); count > 0 && !p.failed; count-- {
		listings = append(listings, p.Listing())
	}
	return listings
}

// Listing reads what Listing.Append wrote.
func (p *Parser) Listing() *Listing {
	listing := &Listing{
		Index: p.LogIndex(), First: p.LogIndex(), Last: topology.LogIndex(p.Bounded(math.MaxInt64)), CleanedIndex: p.LogIndex(),
		FlushSeconds: p.Varint(), UploadSeconds: p.Varint(), URL: string(p.Bytes()),
	}
	for _, content := range [...]*Content{&listing.Object, &listing.StubBody} {
		content.Size = p.Bounded(maxFileBytes)
		copy(content.Hash[:], p.Fixed(len(content.Hash)))
	}
	listing.tailOffset, listing.tableOffset = p.Bounded(computePayloadSize(listing.Object.Size)), p.Bounded(listing.StubBody.Size)
	listing.RebuiltTimes = p.TimeSet()
	flags := p.Bounded(listingHasRestored | listingHasTimes)
	if flags&listingHasRestored != 0 {
		listing.Restored = new(p.Position())
	}
	if flags&listingHasTimes != 0 {
		listing.Times = new(p.TimeRange())
	}
	if listing.First == 0 || listing.First > listing.Last || listing.Restored != nil && listing.Restored.Index != listing.Last {
		p.fail()
	}
	return listing
}
