// Package binarywrite defines the messages of the Go client's write protocol.
// docs/formats/binary-write.md has the layouts.
package binarywrite

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"math"

	"github.com/zeebo/xxh3"

	"github.com/juniper-grid/sensorlog/internal/cluster/sharding"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/sys/wire"
)

// Path answers GET with a Cluster as JSON, and POST of a Request with results.
const Path = "/api/v1/write_binary"

// ContentType is the media type of requests and results.
const ContentType = "application/vnd.sensorlog.rows"

// magic starts both messages. Its last byte is the version.
const magic = "SLW\x01"

// checksumMagic starts a request whose parts have name checksums.
const checksumMagic = "SLW\x02"

// ReasonNameChecksums is the Result.Reason of a part that would get or use IDs, in a request without name checksums
// to a cluster that checks them. Such a client can send only names.
const ReasonNameChecksums = "IDs need a request with name checksums; upgrade the client"

// Cluster is what a client needs to split rows by shard.
type Cluster struct {
	ID string `json:"cluster_id"`
	// RestoredFrom is the ID of the cluster from whose backup this one was created, or empty.
	RestoredFrom string `json:"restored_from,omitempty"`
	sharding.Layout
	// HasNameChecksums means that every node accepts requests with name checksums, and IDs only in those.
	HasNameChecksums bool `json:"name_checksums,omitempty"`
}

// Hash identifies the cluster whose source IDs a request uses. A client that ignores the locality key gets another value.
func (c Cluster) Hash() uint64 {
	text := fmt.Sprintf("%q %d %q", c.ID, c.ShardCount, c.ShardKey)
	if c.HasDirectory() {
		text += fmt.Sprintf(" %q", c.LocalityKey)
	}
	return xxh3.HashString(text)
}

// Request carries some shards' parts of a batch. The batch ID is in the Idempotency-Key header.
type Request struct {
	ClusterHash uint64
	// Fingerprint and MaxTimestamp describe the whole batch with every row named, so
	// they are the same in each attempt, whatever the client has cached.
	Fingerprint  uint64
	MaxTimestamp int64
	Parts        []Part // Strictly ascending by CompareDestinations.
	// UnroutedRows identifies the rows of the batch that a full directory has refused. Only the clients of earlier releases send any.
	// In a request without Parts it has up to MaxCanceledTurbines values of sharding.Key.NameTurbine: those of the parts that are canceled next.
	UnroutedRows row.Fingerprints
	// HasNameChecksums selects version 2, which nodes before 0.5.0 refuse. Version 1 omits Part.NameChecksum.
	HasNameChecksums bool
}

const (
	// MaxBatchBytes is the limit on the rows of a new batch, and on Part.Rows. A part is one log entry, and a larger one stalls its nodes.
	MaxBatchBytes = 16 << 20
	// MaxPartBytes is the limit on Part.Rows with EarlierSpoolHeader. Spools from before 0.4.0 hold batches of this size, which only their own ID makes safe to retry.
	MaxPartBytes = 64 << 20
	// MaxCanceledTurbines keeps a request without parts at about 2 KiB, so that it does not get 413.
	MaxCanceledTurbines = 256
	// EarlierSpoolHeader marks the requests of such a batch, with the value "true".
	EarlierSpoolHeader = "Sensorlog-Earlier-Spool"
)

// Part is the rows of one destination. In version 2, a part without rows cancels the batch ID there, unless the shard has recorded it.
type Part struct {
	sharding.Destination
	Epoch        sharding.Epoch // That of Destination and of the IDs in Rows.
	Rows         []byte
	NameChecksum row.NameChecksum // That of the numbered rows.
}

func encodeDestination(destination sharding.Destination) uint64 {
	return uint64(destination.Generation)<<32 | uint64(destination.Shard)
}

func decodeDestination(decoder *wire.Decoder) sharding.Destination {
	number := decoder.Uvarint()
	if number>>32 > sharding.MaxDirectoryEpoch {
		decoder.Fail()
	}
	return sharding.Destination{Shard: topology.ShardID(number), Generation: sharding.DirectoryEpoch(number >> 32)}
}

// CompareDestinations gives the order of a request's parts.
func CompareDestinations(first, second sharding.Destination) int {
	return cmp.Compare(encodeDestination(first), encodeDestination(second))
}

// AppendRequest appends the encoding of request.
func AppendRequest(dst []byte, request *Request) []byte {
	if request.HasNameChecksums {
		dst = append(dst, checksumMagic...)
	} else {
		dst = append(dst, magic...)
	}
	for _, number := range [...]uint64{request.ClusterHash, request.Fingerprint, uint64(request.MaxTimestamp)} {
		dst = binary.LittleEndian.AppendUint64(dst, number)
	}
	dst = wire.AppendUvarints(dst, uint64(len(request.Parts)))
	for _, part := range request.Parts {
		dst = wire.AppendBytes(wire.AppendUvarints(dst, encodeDestination(part.Destination), uint64(part.Epoch)), part.Rows)
		if request.HasNameChecksums {
			dst = binary.LittleEndian.AppendUint64(dst, uint64(part.NameChecksum))
		}
	}
	if len(request.UnroutedRows) > 0 {
		dst = wire.AppendBytes(dst, request.UnroutedRows)
	}
	return dst
}

// MaxParts bounds the parts of a request. It exceeds any shard count.
const MaxParts = 1 << 16

// DecodeRequest decodes data into request, reusing its Parts. The rows alias data, and are not validated.
func DecodeRequest(request *Request, data []byte) error {
	decoder := openMessage(data)
	content, hasNameChecksums := bytes.CutPrefix(data, []byte(checksumMagic))
	if hasNameChecksums {
		decoder = wire.NewDecoder(content)
	}
	*request = Request{decoder.Uint64(), decoder.Uint64(), int64(decoder.Uint64()), request.Parts[:0], nil, hasNameChecksums}
	for index := range readPartCount(&decoder) {
		part := Part{decodeDestination(&decoder), readUint32(&decoder), decoder.Bytes(), 0}
		if hasNameChecksums {
			part.NameChecksum = row.NameChecksum(decoder.Uint64())
		}
		if (len(part.Rows) == 0 && !hasNameChecksums) || (index > 0 && CompareDestinations(part.Destination, request.Parts[index-1].Destination) <= 0) {
			decoder.Fail()
			break
		}
		request.Parts = append(request.Parts, part)
	}
	if decoder.Len() > 0 {
		request.UnroutedRows = decoder.Bytes()
		if len(request.UnroutedRows)%8 != 0 {
			decoder.Fail()
		}
	}
	return closeMessage(&decoder)
}

// Outcome is what happened to a Part. The values are part of the wire format.
type Outcome uint8

// The outcomes. The part was not appended after StaleEpoch, Conflict, Invalid, NeedsNames and Canceled.
const (
	Committed   Outcome = iota // Persisted on a majority, now or by an earlier attempt.
	Unavailable                // A temporary failure; send the part again.
	StaleEpoch                 // Drop the cached routes and the shard's IDs, and send the rows again in Result.Epoch.
	RowsRefused                // Send the part again without Result.RefusedRows. The shard has recorded that they are missing.
	Conflict                   // The batch ID was recently used with different content.
	Invalid                    // The rows have IDs that the shard does not know.
	NeedsNames                 // Send the part again with names. Only a request with name checksums gets this outcome.
	Canceled                   // An earlier part without rows has canceled the batch ID. The shard stores no rows under it.
)

// Result answers the Part at the same position.
type Result struct {
	Outcome     Outcome
	Epoch       uint32
	Reason      string
	Resolution  []byte // The IDs of the named rows that are not refused; may be empty.
	RefusedRows []int  // Ordinals.
}

// BeginResults starts a response of count results.
func BeginResults(dst []byte, count int) []byte {
	return wire.AppendUvarints(append(dst, magic...), uint64(count))
}

// AppendResult appends one result to a response.
func AppendResult(dst []byte, result *Result) []byte {
	dst = wire.AppendUvarints(append(dst, byte(result.Outcome)), uint64(result.Epoch))
	dst = wire.AppendBytes(wire.AppendBytes(dst, []byte(result.Reason)), result.Resolution)
	dst = wire.AppendUvarints(dst, uint64(len(result.RefusedRows)))
	for _, ordinal := range result.RefusedRows {
		dst = wire.AppendUvarints(dst, uint64(ordinal))
	}
	return dst
}

// DecodeResults decodes a response. The resolutions alias data.
func DecodeResults(data []byte) ([]Result, error) {
	decoder := openMessage(data)
	results := make([]Result, readPartCount(&decoder))
	for index := range results {
		result := &results[index]
		*result = Result{Outcome(decoder.Byte()), readUint32(&decoder), string(decoder.Bytes()), decoder.Bytes(), nil}
		for range decoder.Count() {
			result.RefusedRows = append(result.RefusedRows, int(readUint32(&decoder)))
		}
		if result.Outcome > Canceled {
			decoder.Fail()
		}
	}
	return results, closeMessage(&decoder)
}

func openMessage(data []byte) wire.Decoder {
	content, found := bytes.CutPrefix(data, []byte(magic))
	decoder := wire.NewDecoder(content)
	if !found {
		decoder.Fail()
	}
	return decoder
}

func closeMessage(decoder *wire.Decoder) error {
	if decoder.Err() != nil || decoder.Len() > 0 {
		return fmt.Errorf("%w: expected a binary write message of version %d", wire.ErrMalformed, magic[len(magic)-1])
	}
	return nil
}

func readPartCount(decoder *wire.Decoder) int {
	count := decoder.Count()
	if count > MaxParts {
		decoder.Fail()
		return 0
	}
	return count
}

func readUint32(decoder *wire.Decoder) uint32 {
	number := decoder.Uvarint()
	if number > math.MaxUint32 {
		decoder.Fail()
	}
	return uint32(number)
}
