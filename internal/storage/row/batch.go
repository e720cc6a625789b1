package row

import (
	"encoding/binary"
	"fmt"
)

// CommandBatch is the first byte of a command that holds rows.
const CommandBatch = 1

// BatchHeaderBytes is the size of the header that precedes a batch's rows.
const BatchHeaderBytes = 32

const batchVersion = 1

const (
	flagHasID = 1 << iota
	flagHasNamedRows
	flagUntrusted
	flagHasOmissions
	flagIsJoined
	flagHasCompleteOmissions
	flagIsLookup
	flagListsExpiredRows
)

// BatchKey identifies a request for at-most-once delivery.
type BatchKey struct {
	ID           uint64 // Hash of the Idempotency-Key.
	Content      uint64 // Hash of the Idempotency-Key and the request's fingerprint.
	MaxTimestamp int64  // Greatest timestamp of the whole request, not of one shard's part.
}

// BatchHeader describes the rows of one request that belong to one shard.
type BatchHeader struct {
	Key BatchKey
	// HasID is false if the client sent no Idempotency-Key. Key.ID is then a random
	// number that identifies the request during internal retries only.
	HasID        bool
	HasNamedRows bool
	Untrusted    bool   // The source IDs and field indexes came from outside the cluster.
	IsJoined     bool   // A Joiner has built the rows, so they do not match the fingerprints of omissions.
	Epoch        uint32 // The shard epoch in which the IDs were resolved.
	// HasCompleteOmissions means that a limit has refused no row other than the command's omissions.
	HasCompleteOmissions bool
	// IsLookup means that the leader answers the command as a retry or with Absent, and never appends it.
	IsLookup bool
	// ListsExpiredRows means that the omissions include each row that was refused as expired. It needs topology.Format7.
	ListsExpiredRows bool
}

// AppendBatchHeader appends the start of a batch command; the rows follow it.
func AppendBatchHeader(dst []byte, header BatchHeader) []byte {
	var encoded [BatchHeaderBytes]byte
	PutBatchHeader(encoded[:], header)
	return append(dst, encoded[:]...)
}

// PutBatchHeader overwrites the first BatchHeaderBytes of command.
func PutBatchHeader(command []byte, header BatchHeader) {
	var flags byte
	if header.HasID {
		flags |= flagHasID
	}
	if header.HasNamedRows {
		flags |= flagHasNamedRows
	}
	if header.Untrusted {
		flags |= flagUntrusted
	}
	if header.IsJoined {
		flags |= flagIsJoined
	}
	if header.HasCompleteOmissions {
		flags |= flagHasCompleteOmissions
	}
	if header.IsLookup {
		flags |= flagIsLookup
	}
	if header.ListsExpiredRows {
		flags |= flagListsExpiredRows
	}
	command = command[:BatchHeaderBytes]
	copy(command, []byte{CommandBatch, batchVersion, flags, 0})
	binary.LittleEndian.PutUint32(command[4:], header.Epoch)
	binary.LittleEndian.PutUint64(command[8:], header.Key.ID)
	binary.LittleEndian.PutUint64(command[16:], header.Key.Content)
	binary.LittleEndian.PutUint64(command[24:], uint64(header.Key.MaxTimestamp))
}

// IsBatch reports whether command holds rows.
func IsBatch(command []byte) bool { return len(command) > 0 && command[0] == CommandBatch }

// ParseBatch splits a batch command in constant time. It does not inspect the rows.
func ParseBatch(command []byte) (header BatchHeader, rows []byte, err error) {
	if len(command) < BatchHeaderBytes || command[0] != CommandBatch || command[1] != batchVersion {
		return header, nil, fmt.Errorf("%w: command of %d bytes is not a batch of version %d",
			ErrMalformed, len(command), batchVersion)
	}
	rows, _, err = splitOmissions(command)
	if err != nil {
		return header, nil, err
	}
	flags := command[2]
	return BatchHeader{
		Key: BatchKey{
			ID:           binary.LittleEndian.Uint64(command[8:]),
			Content:      binary.LittleEndian.Uint64(command[16:]),
			MaxTimestamp: int64(binary.LittleEndian.Uint64(command[24:])),
		},
		HasID:        flags&flagHasID != 0,
		HasNamedRows: flags&flagHasNamedRows != 0,
		Untrusted:    flags&flagUntrusted != 0,
		IsJoined:     flags&flagIsJoined != 0,
		Epoch:        binary.LittleEndian.Uint32(command[4:]),

		HasCompleteOmissions: flags&flagHasCompleteOmissions != 0,
		IsLookup:             flags&flagIsLookup != 0,
		ListsExpiredRows:     flags&flagListsExpiredRows != 0,
	}, rows, nil
}

// ParseCheckedBatch is ParseBatch followed by CheckStructure. It returns no rows with an error.
func ParseCheckedBatch(command []byte) (header BatchHeader, rows []byte, err error) {
	header, rows, err = ParseBatch(command)
	if err == nil {
		err = CheckStructure(rows)
	}
	if err != nil {
		return header, nil, err
	}
	return header, rows, nil
}

// AppendResolution appends the IDs of one named row: its source, and the field
// index of each of its names. A batch's resolution has one such record per named row.
func AppendResolution(dst []byte, source SourceID, fields []FieldIndex) []byte {
	dst = binary.AppendUvarint(dst, uint64(source))
	dst = binary.AppendUvarint(dst, uint64(len(fields)))
	for _, field := range fields {
		dst = binary.AppendUvarint(dst, uint64(field))
	}
	return dst
}

// NextResolution reads one record of a resolution and appends its field indexes to dst.
func NextResolution(resolution []byte, dst []FieldIndex) (source SourceID, fields []FieldIndex, rest []byte, err error) {
	rest = resolution
	ok := true
	readNumber := func() uint32 {
		number, size := binary.Uvarint(rest)
		if size <= 0 || number>>32 != 0 {
			ok = false
			return 0
		}
		rest = rest[size:]
		return uint32(number)
	}
	source = SourceID(readNumber())
	for remaining := readNumber(); ok && remaining > 0; remaining-- {
		dst = append(dst, FieldIndex(readNumber()))
	}
	if !ok {
		return 0, nil, nil, fmt.Errorf("%w: resolution of %d bytes is truncated", ErrMalformed, len(resolution))
	}
	return source, dst, rest, nil
}
