package reader

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/zeebo/xxh3"
)

// An import reads a file several times, and its layout, summary and comparison hold only if each pass reads the same bytes.

const checkedPageBytes = 256 << 10

var errFileChanged = errors.New("the file was truncated or overwritten during the import; import a copy that does not change")

// pageReader reads the first sizeBytes of an input, and fails at a page that differs from an earlier read. The file may grow.
type pageReader struct {
	input          *input
	offset         int64 // Of the next page.
	buffer, unread []byte
}

func (r *pageReader) Read(destination []byte) (int, error) {
	if len(r.unread) == 0 {
		if err := r.readPage(); err != nil {
			return 0, err
		}
	}
	count := copy(destination, r.unread)
	r.unread = r.unread[count:]
	return count, nil
}

func (r *pageReader) readPage() error {
	sizeBytes := min(checkedPageBytes, r.input.sizeBytes-r.offset)
	if sizeBytes <= 0 {
		return io.EOF
	}
	if r.buffer == nil {
		r.buffer = make([]byte, sizeBytes)
	}
	page := r.buffer[:sizeBytes]
	if _, err := r.input.file.ReadAt(page, r.offset); errors.Is(err, io.EOF) {
		return errFileChanged
	} else if err != nil {
		return err
	}
	hash := xxh3.Hash(page)
	if firstHash, _ := r.input.pageHashes.LoadOrStore(r.offset, hash); firstHash != hash {
		return errFileChanged
	}
	r.offset, r.unread = r.offset+sizeBytes, page
	return nil
}

// ReadAt serves Parquet, whose reads are too small and scattered for pageReader. Such a file cannot grow, so any modification is an error.
func (in *input) ReadAt(destination []byte, offset int64) (int, error) {
	count, err := in.file.ReadAt(destination, offset)
	if in.isCopy {
		return count, err
	}
	info, statErr := in.file.Stat()
	if statErr != nil {
		return 0, statErr
	}
	if info.Size() != in.sizeBytes || !info.ModTime().Equal(in.modifiedAt) {
		return 0, errFileChanged
	}
	return count, err
}

// HashContent returns a hash of the stored bytes.
func (f *File) HashContent(ctx context.Context) (uint64, error) {
	pages, hasher := pageReader{input: f.input}, xxh3.New()
	for pages.offset < f.input.sizeBytes {
		if err := cmp.Or(ctx.Err(), pages.readPage()); err != nil {
			return 0, fmt.Errorf("%s: %w", f.Path(), err)
		}
		_, _ = hasher.Write(pages.unread) // It never fails.
	}
	return hasher.Sum64(), nil
}
