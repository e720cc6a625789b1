package frame

import (
	"encoding/binary"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/sys/wire"
)

// Outcome is the result of a command: a leader's answer to one attempt, and the final result for the writer.
// Any final outcome except Committed and Unknown means that the command never takes effect.
type Outcome uint8

// The outcomes. Their order is part of the wire format; see swapWireValue.
const (
	Unknown   Outcome = iota // The command may take effect, now or later.
	Committed                // A majority has persisted it, or an earlier copy of it.

	// These three are never final.
	Compacted // A resend's leader cannot search far enough back in its log.
	NotLeader
	NotReady

	Rejected    // A temporary failure.
	Conflict    // The batch ID was recently used with other content.
	StaleEpoch  // Its cached IDs are not of the shard's epoch.
	SeriesLimit // Some rows would exceed the series limit.
	Invalid     // The command is malformed.
	Expired     // Some rows are older than the retention floor.
	Dropped     // One of its cached IDs no longer names the sender's series, after a deletion or a loss of entries.
	Omitted     // An earlier attempt with the batch ID has committed, without some of these rows. If it lists none, that attempt has canceled the ID.

	// Repeated answers a command with omissions whose batch ID has committed. Its Detail is a Repetition.
	// The writer gets Committed.
	Repeated
	// Absent answers a command with row.BatchHeader.IsLookup whose batch key has no record.
	Absent
	// Described answers a source lookup, which is never appended. Its Detail holds row.Descriptions.
	Described
	// Forbidden answers a batch that its Proposal.Scope does not permit.
	Forbidden
	// ExpiredWithFingerprints lets the sender of a batch with an ID omit the rows with a record. It needs topology.Format7.
	// Its Detail is that of EncodeExpiry. The writer gets Expired.
	ExpiredWithFingerprints
)

// swapWireValue converts in both directions. Committed is zero on the wire, but the zero Outcome must promise nothing.
func swapWireValue(value byte) byte {
	if value <= byte(Committed) {
		return value ^ 1
	}
	return value
}

// Result answers an attempt.
type Result struct {
	Attempt
	Outcome Outcome
	Route   Route
	// Detail is the resolution of a committed batch, the refused rows, or a reason.
	Detail []byte
}

func (r *Result) append(dst []byte) []byte {
	dst = binary.AppendUvarint(binary.LittleEndian.AppendUint64(dst, r.RequestID), r.Number)
	dst = r.Route.append(append(dst, swapWireValue(byte(r.Outcome))))
	return wire.AppendBytes(dst, r.Detail)
}

// DecodeResult reads the body of a KindResult record.
func DecodeResult(decoder *wire.Decoder) Result {
	return Result{
		Attempt: Attempt{RequestID: decoder.Uint64(), Number: decoder.Uvarint()},
		Outcome: Outcome(swapWireValue(decoder.Byte())), Route: DecodeRoute(decoder), Detail: decoder.Bytes(),
	}
}

// EncodeOrdinals returns the Detail that lists refused rows.
func EncodeOrdinals(ordinals []int) (detail []byte) {
	for _, ordinal := range ordinals {
		detail = binary.AppendUvarint(detail, uint64(ordinal))
	}
	return detail
}

// DecodeOrdinals reverses EncodeOrdinals.
func DecodeOrdinals(detail []byte) (ordinals []int) {
	for decoder := wire.NewDecoder(detail); decoder.Len() > 0; {
		ordinals = append(ordinals, int(decoder.Uvarint()))
	}
	return ordinals
}

// EncodeExpiry returns the Detail that lists expired rows by their ascending ordinals, and by their fingerprints in that order.
func EncodeExpiry(ordinals []int, fingerprints row.Fingerprints) []byte {
	return append(wire.AppendBytes(nil, fingerprints), EncodeOrdinals(ordinals)...)
}

// DecodeExpiry reverses EncodeExpiry. It returns nothing if detail is malformed, and retains nothing of it.
func DecodeExpiry(detail []byte) (ordinals []int, fingerprints row.Fingerprints) {
	decoder := wire.NewDecoder(detail)
	fingerprints = slices.Clone(decoder.Bytes())
	if ordinals = DecodeOrdinals(detail[len(detail)-decoder.Len():]); len(ordinals) != fingerprints.Len() {
		return nil, nil
	}
	return ordinals, fingerprints
}

// Repetition describes the attempt that has committed before a command with omissions.
type Repetition struct {
	// ReadingsFloor is the timestamp below which the attempt may have refused a row as expired without a record.
	ReadingsFloor int64
	// RecordedOmissions holds the ascending ordinals of the command's omissions that the attempt had too.
	RecordedOmissions []int
}

// Encode returns the Detail of the outcome Repeated.
func (r Repetition) Encode() []byte {
	return append(binary.LittleEndian.AppendUint64(nil, uint64(r.ReadingsFloor)), EncodeOrdinals(r.RecordedOmissions)...)
}

// DecodeRepetition reverses Repetition.Encode. It returns nil if detail is too short.
func DecodeRepetition(detail []byte) *Repetition {
	if len(detail) < 8 {
		return nil
	}
	return &Repetition{int64(binary.LittleEndian.Uint64(detail)), DecodeOrdinals(detail[8:])}
}
