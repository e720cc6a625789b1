package segment

import "github.com/juniper-grid/sensorlog/internal/sys/vfs"

// The checksums of a file's pages depend on its header, which the manifest normally supplies. The functions here read
// the footer once without checksums, and then again with those that its header implies.

// IdentifySegment returns the verified header of a segment that no manifest describes.
func IdentifySegment(cache *Cache, fileSystem vfs.FS, path string, size int64) (Header, error) {
	parser, err := readUnverifiedFooter(NewFile(cache, fileSystem, path, size, Info{}), trailerMagic, tieringFormatVersion)
	if err != nil {
		return Header{}, err
	}
	file := NewFile(cache, fileSystem, path, size, Info{Header: Header{First: parser.LogIndex(), Last: parser.Position()}})
	defer file.Close()
	info, err := file.ReadInfo()
	return info.Header, err
}

// IdentifyRollup returns the verified header of a rollup file that no manifest describes.
func IdentifyRollup(cache *Cache, fileSystem vfs.FS, path string, size int64) (RollupHeader, error) {
	parser, err := readUnverifiedFooter(NewFile(cache, fileSystem, path, size, Info{}), rollupTrailerMagic, rollupFormatVersion)
	if err != nil {
		return RollupHeader{}, err
	}
	header := parser.RollupInfo().RollupHeader
	file := NewRollupFile(cache, fileSystem, path, size, RollupInfo{RollupHeader: header})
	defer file.Close()
	_, err = file.ReadRollupInfo(header)
	return header, err
}

func readUnverifiedFooter(file *File, magic string, maxVersion uint32) (Parser, error) {
	defer file.Close()
	file.skipsChecksums = true
	encoded, _, err := file.readTrailer(magic, maxVersion)
	return NewParser(encoded), err
}
