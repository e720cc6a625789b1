package layers

import (
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store/manifest"
)

// redirectFragment makes the newest fragment, whose object is lost, read the substitute's readings within bounds.
// It removes the fragment, and returns nil, if the substitute lacks the current source.
func (r *Reader) redirectFragment(added *fragment, substitute *manifest.Substitute, bounds row.TimeRange) (*fragment, error) {
	file := substitute.Stub.File
	if r.substituteReaders == nil {
		r.substituteReaders = map[*segment.File]*segment.Reader{}
	}
	if r.substituteReaders[file] == nil {
		r.substituteReaders[file] = new(segment.Reader)
		r.substituteReaders[file].Reset(file, &r.decoder, segment.RandomAccess)
	}
	added.reader, added.times, added.isSubstitute = r.substituteReaders[file], bounds, true
	entry, isFound, err := added.reader.FindSource(r.source)
	if !isFound {
		r.fragments = r.fragments[:len(r.fragments)-1]
		return nil, err
	}
	return added, added.reader.ReadIndex(&added.index, entry)
}
