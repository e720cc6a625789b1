package tiering

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store/manifest"
	"github.com/juniper-grid/sensorlog/internal/sys/wire"
)

// A published list is an object with all listings in a leader's log, replaced ones too. Its name ends with its size and its hash.
const (
	listSuffix       = ".list"
	listSuffixFormat = ".%d-%032x" + listSuffix
	maxListBytes     = 1 << 28
)

// publishedList is the contents of a published list.
type publishedList struct {
	history []*segment.Listing
	// publisherDiskID is from the file's name.
	publisherDiskID uint64
	// The other fields need topology.Format7, and are absent if diskIDs is empty. That holds the Node.DiskID of the publisher's present
	// and former members, ascending.
	diskIDs []uint64
	// tombstones are those that the listed objects may reflect, except for some that end before rollupsFloor.
	tombstones   []*segment.Tombstone
	rollupsFloor int64
	keep         string // See manifest.Version.Keep.
}

func (l *publishedList) encode() []byte {
	encoded := segment.AppendListings(nil, l.history)
	if len(l.diskIDs) == 0 {
		return encoded
	}
	encoded = wire.AppendUvarints(binary.AppendUvarint(encoded, uint64(len(l.diskIDs))), l.diskIDs...)
	encoded = segment.AppendBytes(binary.AppendVarint(encoded, l.rollupsFloor), []byte(l.keep))
	return segment.AppendBytes(encoded, segment.EncodeTombstones(l.tombstones))
}

func decodeList(encoded []byte) (_ *publishedList, err error) {
	parser := segment.NewParser(encoded)
	list := &publishedList{history: parser.Listings()}
	if parser.Finish("list") == nil {
		return list, nil
	}
	for range parser.Count() {
		list.diskIDs = append(list.diskIDs, parser.Uvarint())
	}
	list.rollupsFloor, list.keep = parser.Varint(), string(parser.Bytes())
	list.tombstones, err = segment.DecodeTombstones(parser.Bytes())
	return list, cmp.Or(parser.Finish("list"), err)
}

// listReflectedTombstones returns publishedList.tombstones for current.
func listReflectedTombstones(current *manifest.Version) (reflected []*segment.Tombstone, err error) {
	var cleanedIndex topology.LogIndex
	for _, listing := range current.Objects.Listings {
		cleanedIndex = max(cleanedIndex, listing.CleanedIndex)
	}
	tombstones, err := manifest.ReadTombstones(current.Segments)
	for _, tombstone := range tombstones {
		if tombstone.Index <= cleanedIndex && tombstone.Times.Min <= tombstone.Times.Max {
			tombstone.HasRanges, tombstone.Dropped = true, nil
			reflected = append(reflected, tombstone)
		}
	}
	return reflected, err
}

// publication is this replica's newest published list in one directory.
type publication struct {
	fileName string
	hash     [16]byte
	time     time.Time
	grace    time.Duration
}

// putList returns the name of the new list's file.
func (w *Worker) putList(ctx context.Context, directory string, name objectName, encoded []byte) (fileName string, err error) {
	fileName = name.String() + fmt.Sprintf(listSuffixFormat, len(encoded), xxh3.Hash128(encoded).Bytes())
	url := directory + "/" + fileName
	err = w.Node.Store.Put(ctx, url, int64(len(encoded)), func(dst io.Writer) error {
		_, err := dst.Write(encoded)
		return err
	})
	if err == nil {
		_, err = w.readList(ctx, directory, fileName)
	}
	if err != nil { // A damaged list would stop all deletions.
		_ = w.Node.Store.Remove(ctx, url)
	}
	return fileName, err
}

func (w *Worker) readList(ctx context.Context, directory, fileName string) (*publishedList, error) {
	var content segment.Content
	var hash []byte
	if _, err := fmt.Sscanf(fileName[strings.IndexByte(fileName, '.'):], listSuffixFormat, &content.Size, &hash); err != nil || content.Size < 1 || content.Size > maxListBytes {
		return nil, fmt.Errorf("%s/%s does not have the name of a published list", directory, fileName)
	}
	copy(content.Hash[:], hash)
	var encoded []byte
	if err := w.Versions.Cache.ReadObject(ctx, directory+"/"+fileName, content, func(data []byte) { encoded = append(encoded, data...) }); err != nil {
		return nil, err
	}
	list, err := decodeList(encoded)
	if err != nil {
		return nil, fmt.Errorf("published list %s/%s: %w", directory, fileName, err)
	}
	name, _ := parseObjectName(fileName) // The callers have checked it.
	list.publisherDiskID = name.diskID
	return list, nil
}
