package consensus

import "slices"

const (
	minChunkBytes = 1 << 10
	maxChunkBytes = 128 << 10
)

// Arena copies the data of one log's entries into shared chunks, so that the
// state machine can retain it without pinning a network frame. Bytes are never reused.
type Arena struct{ chunk []byte }

// Copy returns an immutable copy of data.
func (a *Arena) Copy(data []byte) []byte {
	if len(data) > maxChunkBytes/8 {
		return slices.Clone(data)
	}
	if len(data) > cap(a.chunk)-len(a.chunk) {
		a.chunk = make([]byte, 0, max(len(data), minChunkBytes, min(2*cap(a.chunk), maxChunkBytes)))
	}
	start := len(a.chunk)
	a.chunk = append(a.chunk, data...)
	return a.chunk[start:len(a.chunk):len(a.chunk)]
}
