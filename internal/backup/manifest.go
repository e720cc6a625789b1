// Package backup copies the segments of a running cluster to a directory, and builds the
// replicas of a new cluster from them. docs/formats/backup.md has the layouts.
package backup

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/juniper-grid/sensorlog/internal/cluster/sharding"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
)

// The versions that Create writes. An earlier release refuses a backup by its version, before it founds a cluster on files that it cannot read.
const (
	manifestVersion        = 3
	format6ManifestVersion = 4 // The cluster was at topology.Format6.
	format7ManifestVersion = 5 // The cluster was at topology.Format7.
)

func selectVersion(format topology.FormatVersion) int {
	switch {
	case format >= topology.Format7:
		return format7ManifestVersion
	case format >= topology.Format6:
		return format6ManifestVersion
	}
	return manifestVersion
}

// selectLegacyVersion returns the version of a manifest that a release before 0.5.0 wrote.
func selectLegacyVersion(localityKey string) int {
	if localityKey == "" {
		return 1
	}
	return 2
}

// Hash is the XXH3-128 of a file. Its text is hexadecimal.
type Hash [16]byte

func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// MarshalText implements encoding.TextMarshaler.
func (h Hash) MarshalText() ([]byte, error) { return []byte(h.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Hash) UnmarshalText(text []byte) error {
	if len(text) != hex.EncodedLen(len(h)) {
		return fmt.Errorf("hash %.50q has %d digits, expected %d", text, len(text), hex.EncodedLen(len(h)))
	}
	_, err := hex.Decode(h[:], text)
	return err
}

// Segment describes the file that covers the log indexes [First, Last]. If First is 0, it is instead a file of
// rollups, computed at the index Last.
type Segment struct {
	First        topology.LogIndex `json:"first"`
	Last         topology.LogIndex `json:"last"`
	SizeBytes    int64             `json:"size_bytes"`
	Hash         Hash              `json:"hash"`
	FlushSeconds int64             `json:"flush_seconds"`
	Days         row.TimeRange     `json:"days,omitzero"` // Of rollups.
	// IsDerived marks a file of Shard.DerivedRollups.
	IsDerived bool `json:"derived,omitempty"`
	// Object is zero, unless the file is the stub of the segment with that hash.
	Object Hash `json:"object,omitzero"`
	// Copy selects another name for the file, because a delayed removal may reach those with lower numbers.
	Copy int `json:"copy,omitempty"`
}

// Shard is the state of one shard after a prefix of its log.
// Invariant: Segments ascend by First, so rollups precede the others, which cover the log from index 1 without a gap. Stubs follow them.
type Shard struct {
	Floors         store.Floors            `json:"floors"`
	DirectoryEpoch sharding.DirectoryEpoch `json:"directory_epoch,omitempty"`
	// LacksRebuild means that the shard has no record of the rebuild that began DirectoryEpoch. No manifest has it set.
	LacksRebuild bool `json:"lacks_rebuild,omitempty"`
	// KeptShardEpoch is the shard's epoch, unless its forced recovery may have lost a rebuild. No manifest has it set.
	KeptShardEpoch *uint32 `json:"kept_shard_epoch,omitempty"`
	// ShardCount is the one that the shard has logged, or 0.
	ShardCount int `json:"shard_count,omitempty"`
	// DerivedRollups is an encoded store.RollupCopy, for a shard with stubs.
	DerivedRollups []byte    `json:"derived_rollups,omitempty"`
	Segments       []Segment `json:"segments"`
}

func (s Shard) validate() error {
	if s.ShardCount > sharding.MaxShardCount {
		return fmt.Errorf("the shard count is %d, expected at most %d", s.ShardCount, sharding.MaxShardCount)
	}
	var coveredIndex topology.LogIndex
	for _, listed := range s.Segments {
		if listed.First == 0 && coveredIndex == 0 && listed.SizeBytes > 0 {
			continue
		}
		if listed.First == 0 || listed.First > min(listed.Last, coveredIndex+1) || listed.SizeBytes <= 0 {
			return fmt.Errorf("segment [%d, %d] of %d bytes cannot follow index %d", listed.First, listed.Last, listed.SizeBytes, coveredIndex)
		}
		coveredIndex = max(coveredIndex, listed.Last)
	}
	return nil
}

func (s Shard) findFile(hash Hash) (Segment, error) {
	index := slices.IndexFunc(s.Segments, func(listed Segment) bool { return listed.Hash == hash })
	if index < 0 {
		return Segment{}, fmt.Errorf("%w: the manifest lacks the file %v", store.ErrCorruption, hash)
	}
	return s.Segments[index], nil
}

// Manifest describes one backup.
type Manifest struct {
	Version   int    `json:"version"`
	ClusterID string `json:"cluster_id"`
	// StartTime precedes the state of every shard.
	StartTime time.Time `json:"start_time"`
	ShardKey  string    `json:"shard_key"`
	// LocalityKey is empty for a cluster that hashes the shard key. A restore rebuilds the directory from the shards.
	LocalityKey string `json:"locality_key,omitempty"`
	// HasCompleteOmissions is that of the cluster's map, on which the meaning of the batch records depends.
	HasCompleteOmissions bool `json:"complete_omissions,omitempty"`
	// RequiresTokens means that a restored cluster must not be open.
	RequiresTokens bool    `json:"requires_tokens,omitempty"`
	Shards         []Shard `json:"shards"`
	// AddedShardCount is the number of the last Shards that get no hashed source. It needs format6ManifestVersion.
	AddedShardCount int `json:"added_shard_count,omitempty"`

	// Name is unique in the directory. Checksum identifies the contents.
	Name     string `json:"-"`
	Checksum Hash   `json:"-"`
}

// SizeBytes returns the total size of the segments.
func (m *Manifest) SizeBytes() (total int64) {
	for _, shard := range m.Shards {
		for _, listed := range shard.Segments {
			total += listed.SizeBytes
		}
	}
	return total
}

func (m *Manifest) listFiles() (files []segmentFile) {
	for id, shard := range m.Shards {
		for _, listed := range shard.Segments {
			files = append(files, segmentFile{topology.ShardID(id), listed.Hash, listed.Copy})
		}
	}
	return files
}

// Floors returns the greatest retention floors of any shard.
func (m *Manifest) Floors() store.Floors {
	floors := segment.NoFloors
	for _, shard := range m.Shards {
		floors = floors.Raise(segment.Floors(shard.Floors))
	}
	return store.Floors(floors)
}

// FindLeastFloors returns the greatest floors that remove nothing from any shard.
func (m *Manifest) FindLeastFloors() store.Floors {
	floors := m.Floors()
	for _, shard := range m.Shards {
		if len(shard.Segments) > 0 {
			floors = store.Floors{Readings: min(floors.Readings, shard.Floors.Readings), Rollups: min(floors.Rollups, shard.Floors.Rollups)}
		}
	}
	return floors
}

// encode returns a line with the checksum, and then the JSON document. It sets m.Checksum.
func (m *Manifest) encode() ([]byte, error) {
	document, err := json.Marshal(m)
	m.Checksum = xxh3.Hash128(document).Bytes()
	return fmt.Appendf(nil, "%v\n%s", m.Checksum, document), err
}

func decodeManifest(encoded []byte) (*Manifest, error) {
	expected, document, _ := bytes.Cut(encoded, []byte("\n"))
	m := &Manifest{Checksum: xxh3.Hash128(document).Bytes()}
	if m.Checksum.String() != string(expected) {
		return nil, fmt.Errorf("%w: the manifest has checksum %v, expected %.32q", store.ErrCorruption, m.Checksum, expected)
	}
	if err := json.Unmarshal(document, m); err != nil {
		return nil, err
	}
	if m.Version != selectLegacyVersion(m.LocalityKey) && (m.Version < manifestVersion || m.Version > format7ManifestVersion) || len(m.Shards) == 0 {
		return nil, fmt.Errorf("the manifest has format version %d and %d shards, expected version %d, or %d to %d",
			m.Version, len(m.Shards), selectLegacyVersion(m.LocalityKey), manifestVersion, format7ManifestVersion)
	}
	if m.AddedShardCount < 0 || m.AddedShardCount >= len(m.Shards) {
		return nil, fmt.Errorf("the manifest has %d shards, of which %d are added", len(m.Shards), m.AddedShardCount)
	}
	for id, shard := range m.Shards {
		if err := shard.validate(); err != nil {
			return nil, fmt.Errorf("shard %d: %w", id, err)
		}
	}
	return m, nil
}
