package segment

import (
	"container/list"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
)

// The payload ends with the encoded Info and a trailer, little-endian:
//
//	| info_length u32 | format_version u32 | magic "SLOGSEGM" |
const (
	formatVersion        = 1
	sharingFormatVersion = 2 // Some block refers to the timestamps of another.
	rollupsFormatVersion = 3 // The info has the fields of Header.HasRollupState.
	listsFormatVersion   = 4 // Some block has several timestamp lists.
	tieringFormatVersion = 5 // The info has the fields of Info.HasTieringState.
	trailerMagic         = "SLOGSEGM"
	trailerBytes         = 8 + len(trailerMagic)
)

// File is a segment or a rollup file on disk. It opens its descriptor on demand, and is safe for concurrent use.
type File struct {
	Info
	Size int64 // In bytes, with the page checksums.

	cache             *Cache
	fileSystem        vfs.FS
	path              string
	id                uint64
	damaged           atomic.Bool
	isUnopenable      atomic.Bool
	disablesReadahead bool // That of the kernel.
	skipsChecksums    bool // See readUnverifiedFooter.
	isObject          bool // See OpenObject.
	objectFault       atomic.Pointer[objectFault]
	failedObjectRead  atomic.Pointer[objectFault] // Its error is not ErrObjectLost.

	mutex       sync.RWMutex // Held for reading while handle is in use.
	handle      vfs.File
	openElement *list.Element
	retired     bool
}

// NewFile returns the segment at path that info describes. It does no I/O.
func NewFile(cache *Cache, fileSystem vfs.FS, path string, size int64, info Info) *File {
	return &File{Info: info, Size: size, cache: cache, fileSystem: fileSystem, path: path, id: cache.lastFileID.Add(1)}
}

// Path returns the path of the file.
func (f *File) Path() string { return f.path }

// Damaged reports whether any read of the file has found corruption, or the file IsUnopenable.
func (f *File) Damaged() bool { return f.damaged.Load() || f.IsUnopenable() }

// IsUnopenable reports whether the last attempt to open the file failed for a cause of its own, such as its permissions.
// That error is no ErrCorruption, so a start fails instead of quarantining intact files, and a later read can end the state.
func (f *File) IsUnopenable() bool { return f.isUnopenable.Load() }

// isPersistent reports whether the operating system's err is about a file, and not about a shortage in the process.
func isPersistent(err error) bool {
	var errno syscall.Errno
	return errors.As(err, &errno) && !errno.Temporary() && errno != syscall.ENOMEM
}

// ReportCorruption marks the file as damaged, and returns cause as an ErrCorruption that names the file.
func (f *File) ReportCorruption(cause error) error {
	if f.isObject {
		return wrapObjectError(f.path, fmt.Errorf("%w: %w", ErrCorruption, cause))
	}
	f.cache.hasSeenDamage.Store(true)
	f.damaged.Store(true)
	if errors.Is(cause, ErrCorruption) {
		return fmt.Errorf("file %s: %w", f.path, cause)
	}
	return fmt.Errorf("file %s: %w: %w", f.path, ErrCorruption, cause)
}

// Close releases the descriptor. A later read opens it again.
func (f *File) Close() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.handle != nil {
		_ = f.handle.Close() // A read-only descriptor has nothing to lose.
		f.cache.removeOpenFile(f.openElement)
		f.handle = nil
		f.openElement = nil
	}
}

// Retire closes the file for good, because its path may come to name another file. Later reads fail.
func (f *File) Retire() {
	f.mutex.Lock()
	f.retired = true
	f.mutex.Unlock()
	f.Close()
}

func (f *File) readUnverified(dst []byte, offset int64) (err error) {
	f.mutex.RLock()
	if f.handle != nil {
		_, err = f.handle.ReadAt(dst, offset)
		f.mutex.RUnlock()
		return err
	}
	f.mutex.RUnlock()

	defer f.cache.closeExcessFiles()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.retired {
		return fs.ErrClosed
	}
	if f.handle == nil {
		handle, err := f.fileSystem.Open(f.path)
		isUnopenable := isPersistent(err) && !f.isObject
		if isUnopenable {
			f.cache.hasSeenDamage.Store(true)
		}
		f.isUnopenable.Store(isUnopenable)
		if err != nil {
			return err
		}
		if f.disablesReadahead {
			vfs.DisableReadahead(handle)
		}
		f.handle, f.openElement = handle, f.cache.addOpenFile(f)
	}
	_, err = f.handle.ReadAt(dst, offset)
	return err
}

// startReadahead makes the kernel load the pages of extent in the background, if the file is open.
func (f *File) startReadahead(extent Extent) {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	if f.handle != nil {
		firstPage := extent.Offset / pagePayloadBytes
		vfs.StartReadahead(f.handle, firstPage*pageBytes, (extent.end()/pagePayloadBytes+1-firstPage)*pageBytes)
	}
}

// readPages appends the verified pages [firstPage, endPage) to dst, with their checksums.
func (f *File) readPages(dst []byte, firstPage, endPage int64) ([]byte, error) {
	start := len(dst)
	length := int(min(endPage*pageBytes, f.Size) - firstPage*pageBytes)
	dst = slices.Grow(dst, length)[:start+length]
	err := f.readUnverified(dst[start:], firstPage*pageBytes)
	if err == nil && !f.skipsChecksums {
		err = verifyPages(dst[start:], computeSalt(f.First, f.Last.Index), firstPage)
	}
	switch {
	case err == nil:
		return dst, nil
	case f.isObject:
		return dst[:start], wrapObjectError(f.path, err)
	case errors.Is(err, ErrCorruption), errors.Is(err, io.EOF), errors.Is(err, fs.ErrNotExist), errors.Is(err, syscall.EIO), errors.Is(err, syscall.EBADMSG):
		return dst[:start], f.ReportCorruption(err)
	default:
		return dst[:start], fmt.Errorf("%w %s: %w", ErrRead, f.path, err)
	}
}

var pageBuffers = sync.Pool{New: func() any { return new([]byte) }}

// ReadVerified copies the file's bytes from offset, checksums included, after verifying their pages.
// It returns fewer than len(dst) bytes only at the end of the file.
func (f *File) ReadVerified(dst []byte, offset int64) (int, error) {
	if offset < 0 || offset > f.Size {
		return 0, fmt.Errorf("offset %d is outside segment %s of %d bytes", offset, f.path, f.Size)
	}
	end := min(offset+int64(len(dst)), f.Size)
	if end == offset {
		return 0, nil
	}
	firstPage := offset / pageBytes
	endPage := (end + pageBytes - 1) / pageBytes
	if offset%pageBytes == 0 && (end%pageBytes == 0 || end == f.Size) {
		pages, err := f.readPages(dst[:0], firstPage, endPage)
		return len(pages), err
	}
	buffer := pageBuffers.Get().(*[]byte)
	defer pageBuffers.Put(buffer)
	var err error
	*buffer, err = f.readPages((*buffer)[:0], firstPage, endPage)
	if err != nil {
		return 0, err
	}
	return copy(dst[:end-offset], (*buffer)[offset%pageBytes:]), nil
}

// ReadExtent returns the bytes of extent in new memory.
func (f *File) ReadExtent(extent Extent) ([]byte, error) {
	var buffer readBuffer
	return buffer.read(f, extent)
}

// ReadInfo decodes the file's footer. Of f.Info it relies only on the log range, which it checks.
func (f *File) ReadInfo() (Info, error) {
	info, _, err := f.readFooter()
	return info, err
}

// readTrailer returns the encoded info that precedes the trailer, and the format version.
func (f *File) readTrailer(magic string, maxVersion uint32) (info []byte, version uint32, err error) {
	buffer := readBuffer{isPhysical: true}
	trailerOffset := computePayloadSize(f.Size) - int64(trailerBytes)
	trailer, err := buffer.read(f, Extent{Offset: trailerOffset, Length: int64(trailerBytes)})
	if err != nil {
		return nil, 0, err
	}
	if string(trailer[8:]) != magic {
		return nil, 0, f.ReportCorruption(fmt.Errorf("magic is %q, expected %q", trailer[8:], magic))
	}
	version = binary.LittleEndian.Uint32(trailer[4:])
	if version == 0 || version > maxVersion {
		return nil, 0, fmt.Errorf("file %s: %w %d, expected at most %d", f.path, ErrUnsupportedVersion, version, maxVersion)
	}
	length := int64(binary.LittleEndian.Uint32(trailer))
	info, err = buffer.read(f, Extent{Offset: trailerOffset - length, Length: length})
	return info, version, err
}

// appendTrailer appends the trailer to dst, in which the info begins at infoStart.
func appendTrailer(dst []byte, infoStart int, version uint32, magic string) []byte {
	dst = binary.LittleEndian.AppendUint32(dst, uint32(len(dst)-infoStart))
	return append(binary.LittleEndian.AppendUint32(dst, version), magic...)
}

func (f *File) readFooter() (_ Info, version uint32, err error) {
	encoded, version, err := f.readTrailer(trailerMagic, tieringFormatVersion)
	if err != nil {
		return Info{}, 0, err
	}
	parser := NewParser(encoded)
	info := parser.Info()
	if err := parser.Finish("footer"); err != nil {
		return Info{}, 0, f.ReportCorruption(err)
	}
	if info.First != f.First || info.Last.Index != f.Last.Index {
		return Info{}, 0, f.ReportCorruption(fmt.Errorf("footer covers [%d, %d], expected [%d, %d]",
			info.First, info.Last.Index, f.First, f.Last.Index))
	}
	return info, version, nil
}

// readBuffer holds the payload of the pages of one file that were read last, so that nearby reads need no I/O.
type readBuffer struct {
	decoder         *Decoder // Nil if the buffer reads no object.
	isPhysical      bool     // Extents refer to the payload of a stub itself, not to that of its object.
	useCache        bool
	readaheadBytes  int64 // The least size of a read from the file.
	adaptsReadahead bool
	requested       Extent // The last that the kernel was asked to load in the background.

	offset  int64
	payload []byte
}

// read returns the bytes of extent. They are valid until the next call.
func (b *readBuffer) read(file *File, extent Extent) ([]byte, error) {
	sizeBytes, isThroughStub := file.Size, file.IsStub() && !b.isPhysical
	if isThroughStub {
		sizeBytes = file.DataBytes()
	}
	if extent.Offset < 0 || extent.Length < 0 || extent.end() > computePayloadSize(sizeBytes) {
		return nil, file.ReportCorruption(fmt.Errorf("extent of %d bytes at offset %d is outside the file of %d bytes",
			extent.Length, extent.Offset, sizeBytes))
	}
	if extent.Length == 0 {
		return nil, nil
	}
	if !b.contains(extent) {
		var err error
		if isThroughStub {
			err = b.loadThroughStub(file, extent)
		} else {
			err = b.load(file, extent)
		}
		if err != nil {
			b.payload = b.payload[:0]
			return nil, err
		}
	}
	return b.payload[extent.Offset-b.offset : extent.end()-b.offset], nil
}

func (b *readBuffer) contains(extent Extent) bool {
	return extent.Offset >= b.offset && extent.end() <= b.offset+int64(len(b.payload))
}

// maxSkippedBytes is the greatest distance between reads that count as sequential.
const maxSkippedBytes = 4 * pageBytes

// adaptReadahead doubles the readahead if extent starts in the buffer or soon after it, and otherwise ends it. While it
// lasts, the kernel loads further ahead, so that a query of many sources waits for the disk once per tile and file.
func (b *readBuffer) adaptReadahead(file *File, extent Extent) {
	const maxReadaheadBytes, backgroundBytes = 64 << 10, 256 << 10
	if len(b.payload) == 0 || extent.Offset < b.offset || extent.Offset > b.offset+int64(len(b.payload))+maxSkippedBytes {
		b.readaheadBytes = 0
		return
	}
	b.readaheadBytes = min(2*int64(len(b.payload)), maxReadaheadBytes)
	if file.disablesReadahead && (extent.Offset < b.requested.Offset || extent.Offset+2*b.readaheadBytes > b.requested.end()) {
		b.requested = Extent{Offset: extent.Offset, Length: backgroundBytes}
		file.startReadahead(b.requested)
	}
}

func (b *readBuffer) load(file *File, extent Extent) (err error) {
	if b.adaptsReadahead {
		b.adaptReadahead(file, extent)
	}
	end := min(extent.Offset+max(extent.Length, b.readaheadBytes), computePayloadSize(file.Size))
	if end < extent.end() {
		return file.ReportCorruption(fmt.Errorf("a copy that ends at offset %d is outside the stub of %d bytes", extent.end(), file.Size))
	}
	page := extent.Offset / pagePayloadBytes
	endPage := (end + pagePayloadBytes - 1) / pagePayloadBytes
	b.offset = page * pagePayloadBytes
	b.payload = b.payload[:0]
	for ; b.useCache && page < endPage; page++ {
		payload, found := file.cache.find(makePageKey(file, page))
		if !found {
			break
		}
		b.payload = append(b.payload, payload...)
	}
	if page == endPage {
		return nil
	}
	start := len(b.payload)
	b.payload, err = file.readPages(b.payload, page, endPage)
	if err != nil {
		return err
	}
	b.payload = b.payload[:start+len(stripChecksums(b.payload[start:]))]
	for ; b.useCache && page < endPage; page, start = page+1, start+pagePayloadBytes {
		file.cache.insert(makePageKey(file, page), b.payload[start:min(start+pagePayloadBytes, len(b.payload))])
	}
	return nil
}
