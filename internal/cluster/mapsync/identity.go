package mapsync

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
)

// A data directory holds two files of one format, so that either can replace the
// other. identityFileName is written when the format version or a record changes; mapFileName with every new map.
const (
	identityFileName = "identity"
	mapFileName      = "cluster-map"
)

// identity is a node's ID and a map that contains the node. Its little-endian layout:
//
//	| crc32 of the remainder u32 | node_id u32 | encoded map |
type identity struct {
	node       topology.NodeID
	clusterMap *clustermap.Map
	// isFormatProvisional is that of Cache. It is stored as provisionalFormatFlag.
	isFormatProvisional bool
}

const (
	// formatOffset locates the map's first byte, which is its format version.
	formatOffset = 8
	// provisionalFormatFlag is set in that byte. Earlier releases take the result for a newer format.
	provisionalFormatFlag = 0x80
)

func (i identity) encode() []byte {
	encoded := binary.LittleEndian.AppendUint32(make([]byte, 4), uint32(i.node))
	encoded = append(encoded, i.clusterMap.Encoded()...)
	if i.isFormatProvisional {
		encoded[formatOffset] |= provisionalFormatFlag
	}
	binary.LittleEndian.PutUint32(encoded, crc32.ChecksumIEEE(encoded[4:]))
	return encoded
}

func decodeIdentity(encoded []byte) (identity, error) {
	if len(encoded) < 8 || binary.LittleEndian.Uint32(encoded) != crc32.ChecksumIEEE(encoded[4:]) {
		return identity{}, fmt.Errorf("checksum mismatch in %d bytes", len(encoded))
	}
	encodedMap := slices.Clone(encoded[formatOffset:])
	isFormatProvisional := len(encodedMap) > 0 && encodedMap[0]&provisionalFormatFlag != 0
	if isFormatProvisional {
		encodedMap[0] &^= provisionalFormatFlag
	}
	clusterMap, err := clustermap.Decode(encodedMap)
	if err != nil {
		return identity{}, err
	}
	node := topology.NodeID(binary.LittleEndian.Uint32(encoded[4:]))
	if clusterMap.Node(node) == nil {
		return identity{}, fmt.Errorf("cluster map lacks node ID %d", node)
	}
	return identity{node, clusterMap, isFormatProvisional}, nil
}

func (i identity) write(fileSystem vfs.FS, directory, fileName string) error {
	return vfs.WriteFileAtomically(fileSystem, filepath.Join(directory, fileName), i.encode())
}

// raiseStoredFormat gives the identity at path the format version of the encoded identity unsaved, if that is greater.
// It overwrites only the first bytes, which works on a full disk, so that an earlier release still refuses the directory.
func raiseStoredFormat(fileSystem vfs.FS, path string, unsaved []byte) error {
	encoded, err := vfs.ReadFile(fileSystem, path)
	if err != nil {
		return err
	}
	if _, err := decodeIdentity(encoded); err != nil || len(unsaved) <= formatOffset || encoded[formatOffset] >= unsaved[formatOffset] {
		return err
	}
	encoded[formatOffset] = unsaved[formatOffset]
	binary.LittleEndian.PutUint32(encoded, crc32.ChecksumIEEE(encoded[4:]))
	file, err := fileSystem.OpenReadWrite(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if _, err := file.WriteAt(encoded[:formatOffset+1], 0); err != nil {
		return err
	}
	return file.Sync()
}

// loadIdentity returns the directory's newest intact identity, and rewrites a
// damaged or missing copy. Its error is fs.ErrNotExist if neither file exists.
func loadIdentity(fileSystem vfs.FS, directory string) (identity, error) {
	var newest identity
	var unreadableNames []string
	var damage error
	for _, name := range []string{identityFileName, mapFileName} {
		path := filepath.Join(directory, name)
		encoded, err := vfs.ReadFile(fileSystem, path)
		if err == nil {
			var loaded identity
			loaded, err = decodeIdentity(encoded)
			if err == nil {
				newest = loaded
				continue
			}
		}
		if _, isNewer := errors.AsType[*clustermap.NewerFormatError](err); isNewer {
			return identity{}, fmt.Errorf("data directory %s: %w", directory, err)
		}
		unreadableNames = append(unreadableNames, name)
		if !errors.Is(err, fs.ErrNotExist) {
			damage = errors.Join(damage, fmt.Errorf("%s: %w", path, err))
		}
	}
	if newest.clusterMap == nil {
		if damage == nil {
			return identity{}, fs.ErrNotExist
		}
		return identity{}, fmt.Errorf("data directory %s has no intact identity; empty it to rebuild the node from its peers: %w", directory, damage)
	}
	for _, name := range unreadableNames {
		// A full disk must not prevent a start: the intact copy suffices.
		_ = newest.write(fileSystem, directory, name)
	}
	return newest, nil
}

// ReadRestoredBackup returns Map.RestoredBackup of a data directory, or "" if that has no readable identity.
func ReadRestoredBackup(fileSystem vfs.FS, directory string) string {
	stored, err := loadIdentity(fileSystem, directory)
	if err != nil {
		return ""
	}
	return stored.clusterMap.RestoredBackup
}
