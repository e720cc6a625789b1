package client

import (
	"bytes"
	"slices"
	"sync"
	"unique"

	"github.com/juniper-grid/sensorlog/internal/api/binarywrite"
	"github.com/juniper-grid/sensorlog/internal/cluster/sharding"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// maxCachedSeries is the number of series of one shard at which its cache starts anew.
const maxCachedSeries = 1 << 20

// session holds the IDs that one cluster has given to names.
type session struct {
	binarywrite.Cluster
	hash   uint64
	shards sync.Map // Of *shardIDs by topology.ShardID. Shards may be added at any time.
	routes routeCache
}

func (s *session) findShardIDs(shard topology.ShardID) *shardIDs {
	ids, found := s.shards.Load(shard)
	if !found {
		ids, _ = s.shards.LoadOrStore(shard, new(shardIDs))
	}
	return ids.(*shardIDs)
}

// encodePart sets p.sent.
func (s *session) encodePart(p *part) {
	shardEpoch, encoded, checksum := s.findShardIDs(p.Shard).encodeRows(p.rows, p.needsNames)
	p.sent = binarywrite.Part{Destination: p.Destination, Epoch: sharding.JoinEpochs(p.directoryEpoch, shardEpoch), Rows: encoded, NameChecksum: checksum}
}

// shardIDs caches the IDs of one shard in one shard epoch.
type shardIDs struct {
	mutex   sync.Mutex
	epoch   uint32
	sources map[string]*sourceIDs // By source key.
	nameIDs map[string]uint32
	fields  map[fieldKey]row.FieldIndex
}

type fieldKey struct {
	source row.SourceID
	nameID uint32
}

type sourceIDs struct {
	id row.SourceID
	// names, indexes and checksum belong to the widest learned row, which most rows repeat.
	names    unique.Handle[string]
	indexes  []row.FieldIndex
	checksum row.NameChecksum
}

// encodeRows returns the named rows, each in its numbered form if all its names are cached, unless needsNames is set.
func (s *shardIDs) encodeRows(named []pendingRow, needsNames bool) (epoch uint32, encoded []byte, checksum row.NameChecksum) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var indexes []row.FieldIndex
	for index := range named {
		current := named[index].Row
		key, names := current.Names()
		source := s.sources[string(key)]
		if needsNames {
			source = nil
		}
		if source != nil && source.names.Value() == string(names) {
			encoded = row.AppendResolvedRow(encoded, current, source.id, source.indexes)
			checksum += source.checksum
			continue
		}
		isCached := source != nil
		for indexes = indexes[:0]; isCached && len(names) > 0; {
			var name []byte
			var index row.FieldIndex
			name, names = row.NextName(names)
			index, isCached = s.fields[fieldKey{source.id, s.nameIDs[string(name)]}]
			indexes = append(indexes, index)
		}
		if isCached {
			encoded = row.AppendResolvedRow(encoded, current, source.id, indexes)
			checksum += row.ChecksumNames(current, source.id, indexes)
		} else {
			encoded = append(encoded, current...)
		}
	}
	return s.epoch, encoded, checksum
}

// learnResolution caches the IDs of the named rows of part that result has not refused. Its RefusedRows ascend.
func (s *shardIDs) learnResolution(part binarywrite.Part, result *binarywrite.Result) {
	resolution := result.Resolution
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if sharding.ShardEpochOf(part.Epoch) != s.epoch {
		return
	}
	if s.sources == nil || len(s.fields) > maxCachedSeries {
		s.sources = map[string]*sourceIDs{}
		s.nameIDs = map[string]uint32{}
		s.fields = map[fieldKey]row.FieldIndex{}
	}
	var lastKey, lastNames []byte
	for ordinal, rows := 0, part.Rows; len(rows) > 0; ordinal++ {
		var current row.Row
		current, rows = row.NextRow(rows)
		_, isRefused := slices.BinarySearch(result.RefusedRows, ordinal)
		if isRefused || !current.Named() {
			continue
		}
		id, indexes, rest, err := row.NextResolution(resolution, nil)
		key, names := current.Names()
		isRepeated := lastNames != nil && bytes.Equal(key, lastKey) && bytes.Equal(names, lastNames)
		if err != nil || !isRepeated && !s.learnRow(current, id, indexes) {
			return
		}
		resolution, lastKey, lastNames = rest, key, names
	}
}

// learnRow reports whether the row has one name for each of indexes.
func (s *shardIDs) learnRow(named row.Row, id row.SourceID, indexes []row.FieldIndex) bool {
	key, names := named.Names()
	var split [][]byte
	for rest := names; len(rest) > 0; {
		var name []byte
		name, rest = row.NextName(rest)
		split = append(split, name)
	}
	if len(split) != len(indexes) {
		return false
	}
	for position, name := range split {
		nameID := s.nameIDs[string(name)]
		if nameID == 0 {
			nameID = uint32(len(s.nameIDs) + 1)
			s.nameIDs[string(name)] = nameID
		}
		s.fields[fieldKey{id, nameID}] = indexes[position]
	}
	if source := s.sources[string(key)]; source == nil || len(indexes) >= len(source.indexes) {
		s.sources[string(key)] = &sourceIDs{id: id, names: unique.Make(string(names)), indexes: slices.Clip(indexes), checksum: row.ChecksumNames(named, id, indexes)}
	}
	return true
}

// forgetIDs empties the cache and moves it to newEpoch, unless it has already left usedEpoch.
func (s *shardIDs) forgetIDs(usedEpoch, newEpoch sharding.Epoch) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.epoch == sharding.ShardEpochOf(usedEpoch) {
		s.epoch = sharding.ShardEpochOf(newEpoch)
		s.sources = nil
		s.nameIDs = nil
		s.fields = nil
	}
}
