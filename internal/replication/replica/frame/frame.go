// Package frame encodes and assembles replication frames. A frame holds everything
// that one node has for another: docs/formats/replication.md.
package frame

import (
	"encoding/binary"
	"fmt"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/sys/wire"
)

const (
	version = 1
	// batchingOffset locates the header's Batching.
	batchingOffset = 1
)

// Batching tells a frame's receiver what else to expect. Each value includes the promises of the lower ones.
type Batching byte

const (
	// Unbatched promises nothing.
	Unbatched Batching = 0
	// Batched means that other nodes probably send proposals or entries at the same time.
	Batched Batching = 4
	// Aligned means that the proposals were held until a multiple of the batch delay.
	Aligned Batching = 5
)

// Kind is the type of a record.
type Kind byte

// The record kinds.
const (
	KindMessage Kind = iota
	KindProposal
	KindResult
	KindLeaderQuery
	KindLeaderAnswer
	// Kinds 5 to 7 are unused.
	KindSeriesMemory   Kind = 8
	KindLagNotice      Kind = 9
	KindReadStateQuery Kind = 10
	KindReadState      Kind = 11
	KindLatencyProbe   Kind = 12
	// The following kinds need topology.Format7.
	KindFlushBacklogNotice Kind = 13
	KindReceiptRequest     Kind = 14
	KindReceipt            Kind = 15
)

// Header starts a frame.
type Header struct {
	Batching Batching
	// Incarnation identifies the sending process. Sequence increases with each of its frames.
	Incarnation, Sequence uint64
}

// Append encodes the header.
func (h Header) Append(dst []byte) []byte {
	dst = append(dst, version, byte(h.Batching))
	return binary.AppendUvarint(binary.LittleEndian.AppendUint64(dst, h.Incarnation), h.Sequence)
}

// DecodeHeader returns an error for another version. decoder reports any other failure.
func DecodeHeader(decoder *wire.Decoder) (Header, error) {
	if actual := decoder.Byte(); actual != version {
		return Header{}, fmt.Errorf("frame has version %d, expected %d", actual, version)
	}
	return Header{Batching: Batching(decoder.Byte()), Incarnation: decoder.Uint64(), Sequence: decoder.Uvarint()}, nil
}

// DecodeRecordHeader reads the start of a record.
func DecodeRecordHeader(decoder *wire.Decoder) (Kind, topology.ShardID) {
	kind := Kind(decoder.Byte())
	return kind, topology.ShardID(decoder.Uvarint())
}

// Route is what one replica knows of its group's leader.
type Route struct {
	Leader topology.NodeID
	Term   topology.Term
	Commit topology.LogIndex
}

func (r Route) append(dst []byte) []byte {
	return wire.AppendUvarints(dst, uint64(r.Leader), uint64(r.Term), uint64(r.Commit))
}

// DecodeRoute reads the body of a KindLeaderAnswer record.
func DecodeRoute(decoder *wire.Decoder) Route {
	return Route{Leader: topology.NodeID(decoder.Uvarint()), Term: topology.Term(decoder.Uvarint()), Commit: topology.LogIndex(decoder.Uvarint())}
}

// RequestIDBytes is the prefix of a command entry that identifies the request that proposed it.
const RequestIDBytes = 8

// Attempt identifies one send of a command on the node that proposes it.
type Attempt struct {
	RequestID uint64
	Number    uint64
}

// Proposal asks the leader of one term to append a command.
type Proposal struct {
	Attempt
	Term topology.Term
	// IsResend means that an earlier attempt may be in the log, after SearchAfter.
	IsResend, IsBackfill bool
	SearchAfter          topology.LogIndex
	// The checksums describe the command's numbered rows. SchemaChecksum requires topology.Format6.
	NameChecksum   row.NameChecksum
	SchemaChecksum row.SchemaChecksum
	// Scope is the scope.Scope.Key of the writer's token, which exists only from topology.Format6 on.
	Scope string
}

// The flags in the second byte of a proposal.
const (
	flagIsBackfill = 1 << iota
	flagHasNameChecksum
	flagHasSchemaChecksum
	flagHasScope
)

func (p *Proposal) append(dst, command []byte) []byte {
	var flags byte
	if p.IsBackfill {
		flags = flagIsBackfill
	}
	dst = wire.AppendBool(dst, p.IsResend)
	flagsOffset := len(dst)
	dst = append(dst, flags)
	if p.NameChecksum != 0 {
		dst[flagsOffset] |= flagHasNameChecksum
		dst = binary.LittleEndian.AppendUint64(dst, uint64(p.NameChecksum))
	}
	if p.SchemaChecksum != 0 {
		dst[flagsOffset] |= flagHasSchemaChecksum
		dst = binary.LittleEndian.AppendUint64(dst, uint64(p.SchemaChecksum))
	}
	if p.Scope != "" {
		dst[flagsOffset] |= flagHasScope
		dst = wire.AppendStrings(dst, p.Scope)
	}
	dst = wire.AppendUvarints(dst, p.Number, uint64(p.Term), uint64(p.SearchAfter), uint64(RequestIDBytes+len(command)))
	return append(binary.LittleEndian.AppendUint64(dst, p.RequestID), command...)
}

// DecodeProposal reads the body of a KindProposal record. entryData is the request ID followed by the command.
func DecodeProposal(decoder *wire.Decoder) (p Proposal, entryData []byte) {
	p.IsResend = decoder.Bool()
	flags := decoder.Byte()
	p.IsBackfill = flags&flagIsBackfill != 0
	if flags&flagHasNameChecksum != 0 {
		p.NameChecksum = row.NameChecksum(decoder.Uint64())
	}
	if flags&flagHasSchemaChecksum != 0 {
		p.SchemaChecksum = row.SchemaChecksum(decoder.Uint64())
	}
	if flags&flagHasScope != 0 {
		p.Scope = string(decoder.Bytes())
	}
	p.Number = decoder.Uvarint()
	p.Term = topology.Term(decoder.Uvarint())
	p.SearchAfter = topology.LogIndex(decoder.Uvarint())
	entryData = decoder.Bytes()
	if len(entryData) < RequestIDBytes {
		decoder.Fail()
		return p, nil
	}
	p.RequestID = binary.LittleEndian.Uint64(entryData)
	return p, entryData
}
