package row

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/zeebo/xxh3"
)

const (
	omissionsFooterBytes = 12
	fingerprintBytes     = 8
)

// CancellationFingerprint omits every row of a batch ID, as the only omission of a batch without rows.
const CancellationFingerprint = 1

// Omissions describes the rows of a request with a batch ID that were refused before the others were submitted.
// The shard records them with the ID, so that a retry is not acknowledged without them (journal/partial-batches.md).
type Omissions struct {
	// Fingerprints has one element for each refused row.
	Fingerprints Fingerprints
	// RequiredFloor is math.MinInt64, unless a node of 0.6.0 or earlier has refused expired rows by itself. It then exceeds
	// their timestamps, and the command waits until the shard's readings floor has reached it.
	RequiredFloor int64
}

// Fingerprints is a sequence of little-endian values of Fingerprint.Sum.
type Fingerprints []byte

// Len returns the number of fingerprints.
func (f Fingerprints) Len() int { return len(f) / fingerprintBytes }

// At returns the fingerprint at index.
func (f Fingerprints) At(index int) uint64 {
	return binary.LittleEndian.Uint64(f[index*fingerprintBytes:])
}

// AppendRow appends the fingerprint of a named row.
func (f Fingerprints) AppendRow(named Row) Fingerprints {
	sourceKey, _ := named.Names()
	return binary.LittleEndian.AppendUint64(f, FingerprintNamedRow(named, sourceKey))
}

// Fingerprint identifies a row within its request by its source key, timestamp and field names,
// so it is the same for the row's named and numbered forms.
type Fingerprint struct{ seed, Sum uint64 }

// NewFingerprint returns the fingerprint of a row without fields.
func NewFingerprint(sourceKey []byte, timestamp int64) Fingerprint {
	return Fingerprint{seed: xxh3.HashSeed(sourceKey, uint64(timestamp))}
}

// AddField adds the name of one of the row's fields, in any order.
func (f *Fingerprint) AddField(name []byte) { f.Sum += xxh3.HashSeed(name, f.seed) }

// FingerprintNamedRow returns the Fingerprint.Sum that a named row would have with sourceKey.
func FingerprintNamedRow(named Row, sourceKey []byte) uint64 {
	_, names := named.Names()
	fingerprint := NewFingerprint(sourceKey, named.Timestamp())
	for len(names) > 0 {
		var name []byte
		name, names = NextName(names)
		fingerprint.AddField(name)
	}
	return fingerprint.Sum
}

// AppendOmissions appends omissions to a batch command that has none, and sets the header's flag.
func AppendOmissions(command []byte, omissions Omissions) []byte {
	command = append(command, omissions.Fingerprints...)
	command = binary.LittleEndian.AppendUint64(command, uint64(omissions.RequiredFloor))
	command = binary.LittleEndian.AppendUint32(command, uint32(omissions.Fingerprints.Len()))
	command[2] |= flagHasOmissions
	return command
}

// RemoveOmissions reverses AppendOmissions, if command has omissions. It must have no shared key.
func RemoveOmissions(command []byte) []byte {
	rows, _, _ := splitOmissions(command)
	command[2] &^= flagHasOmissions
	return command[:BatchHeaderBytes+len(rows)]
}

// ParseOmissions returns the omissions of a command that ParseBatch accepts.
func ParseOmissions(command []byte) Omissions {
	_, omissions, _ := splitOmissions(command)
	return omissions
}

func splitOmissions(command []byte) (rows []byte, omissions Omissions, err error) {
	rows = command[BatchHeaderBytes:]
	omissions.RequiredFloor = math.MinInt64
	if hasSharedKey(command) {
		if len(rows) < SharedKeyBytes {
			return nil, omissions, fmt.Errorf("%w: the shared key exceeds the command of %d bytes", ErrMalformed, len(command))
		}
		rows = rows[:len(rows)-SharedKeyBytes]
	}
	if command[2]&flagHasOmissions == 0 {
		return rows, omissions, nil
	}
	end := int64(len(rows) - omissionsFooterBytes)
	start := end
	if end >= 0 {
		start -= fingerprintBytes * int64(binary.LittleEndian.Uint32(rows[end+8:]))
	}
	if start < 0 {
		return nil, omissions, fmt.Errorf("%w: the omissions exceed the command of %d bytes", ErrMalformed, len(command))
	}
	return rows[:start], Omissions{Fingerprints: rows[start:end], RequiredFloor: int64(binary.LittleEndian.Uint64(rows[end:]))}, nil
}
