package segment

import (
	"encoding/binary"
	"fmt"
	"slices"
)

// ReplacePosition computes the file whose footer has another term and membership at the same last index.
// That file is the first keptBytes of f, followed by tail. Of f.Info it relies only on the log range.
// A stub then names objectURL, where the caller stores a copy of its object.
func (f *File) ReplacePosition(last Position, objectURL string) (keptBytes int64, tail []byte, err error) {
	if last.Index != f.Last.Index {
		return 0, nil, fmt.Errorf("segment %s ends at index %d, not %d", f.path, f.Last.Index, last.Index)
	}
	info, version, err := f.readFooter()
	if err != nil {
		return 0, nil, err
	}
	footerOffset := computePayloadSize(f.Size) - int64(len(appendFooter(nil, &info, version)))
	page := footerOffset / pagePayloadBytes
	payload, err := f.ReadExtent(Extent{Offset: page * pagePayloadBytes, Length: footerOffset % pagePayloadBytes})
	if err != nil {
		return 0, nil, err
	}
	info.Last = last
	if info.IsStub() {
		info.Listing.URL, info.Listing.Restored, info.Listing.RebuiltTimes = objectURL, &last, nil
	}
	keptBytes = page * pageBytes
	for chunk := range slices.Chunk(appendFooter(payload, &info, version), pagePayloadBytes) {
		tail = binary.LittleEndian.AppendUint32(append(tail, chunk...), computeChecksum(chunk, computeSalt(f.First, last.Index), page))
		page++
	}
	return keptBytes, tail, nil
}

// appendFooter appends info and the trailer.
func appendFooter(dst []byte, info *Info, version uint32) []byte {
	return appendTrailer(info.Append(dst), len(dst), version, trailerMagic)
}
