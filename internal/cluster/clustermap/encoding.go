package clustermap

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// maxDocumentBytes bounds a decompressed map.
const maxDocumentBytes = 64 << 20

// NewerFormatError reports an encoded map whose format version exceeds topology.NewestFormat.
type NewerFormatError struct{ version topology.FormatVersion }

func (e *NewerFormatError) Error() string {
	return fmt.Sprintf("the cluster has format version %d, and this release of sensorlog supports only up to %d; install a newer release",
		e.version, topology.NewestFormat)
}

// Encode stores the encoded form. It is the last step before a map is published.
func (m *Map) Encode() {
	buffer := bytes.NewBuffer([]byte{byte(m.FormatVersion)})
	writer := gzip.NewWriter(buffer)
	err := errors.Join(json.NewEncoder(writer).Encode(m), writer.Close())
	if err != nil {
		panic(fmt.Sprintf("encoding cluster map version %d: %v", m.Version, err))
	}
	m.encoded = buffer.Bytes()
}

// Encoded returns the result of the last Encode or the input of Decode. The caller must not modify it.
func (m *Map) Encoded() []byte { return m.encoded }

// Decode parses and validates the output of encode. It retains encoded.
func Decode(encoded []byte) (*Map, error) {
	if len(encoded) == 0 || encoded[0] == 0 {
		return nil, errors.New("cluster map does not start with a format version")
	}
	version := topology.FormatVersion(encoded[0])
	if version > topology.NewestFormat {
		return nil, &NewerFormatError{version}
	}
	reader, err := gzip.NewReader(bytes.NewReader(encoded[1:]))
	if err != nil {
		return nil, fmt.Errorf("decompressing cluster map: %w", err)
	}
	document, err := io.ReadAll(io.LimitReader(reader, maxDocumentBytes))
	if err != nil {
		return nil, fmt.Errorf("decompressing cluster map: %w", err)
	}
	decoded := &Map{FormatVersion: version, encoded: encoded}
	err = json.Unmarshal(document, decoded)
	if err != nil {
		return nil, fmt.Errorf("parsing cluster map: %w", err)
	}
	if err := decoded.Validate(); err != nil {
		return nil, err
	}
	return decoded, nil
}

func (m *Map) Validate() error {
	if m.ClusterID == "" || m.ShardCount < 1 || len(m.Groups) != m.ShardCount+1 {
		return fmt.Errorf("cluster map has cluster ID %q, shard count %d and %d groups", m.ClusterID, m.ShardCount, len(m.Groups))
	}
	if m.PendingShardCount < 0 || m.PendingShardCount > m.AddedShardCount || m.AddedShardCount >= m.ShardCount {
		return fmt.Errorf("cluster map has %d shards, of which %d are added and %d pending", m.ShardCount, m.AddedShardCount, m.PendingShardCount)
	}
	var previous topology.NodeID
	for _, node := range m.Nodes {
		if node.ID <= previous || node.ID >= m.NextNodeID {
			return fmt.Errorf("cluster map has node ID %d after %d, with next node ID %d", node.ID, previous, m.NextNodeID)
		}
		previous = node.ID
	}
	for index := range m.Groups {
		group := &m.Groups[index]
		if m.Group(group.Shard) != group || len(group.Replicas) == 0 {
			return fmt.Errorf("cluster map has shard %d with %d replicas at index %d", group.Shard, len(group.Replicas), index)
		}
		for _, id := range group.Members() {
			if m.Node(id.Node()) == nil {
				return fmt.Errorf("cluster map places shard %s on unknown node %d", FormatShard(group.Shard), id.Node())
			}
		}
	}
	return nil
}

// WithFormat returns m, or a copy of it with version if that is greater.
func (m *Map) WithFormat(version topology.FormatVersion) *Map {
	if m.FormatVersion >= version {
		return m
	}
	raised := m.Clone()
	raised.FormatVersion = version
	raised.Encode()
	return raised
}
