package row

import (
	"iter"
	"math/bits"

	"github.com/zeebo/xxh3"
)

// NameChecksum states which series a sender means by the IDs of numbered rows. A shard that has lost or rolled back
// entries gives the same IDs to other series, so its leader compares the sum with that of its own names.
// It is the sum of one term per value, so it does not change if rows are joined or reordered. Zero states nothing.
type NameChecksum uint64

// HashName returns the hash of a source key or a field name from which checksums are computed.
func HashName(name []byte) uint64 { return xxh3.Hash(name) }

// SourceHash binds a source ID to its key.
type SourceHash uint64

// BindingMultiplier spreads a source ID or a field index over the bits of a hash.
const BindingMultiplier = 0x9e3779b97f4a7c15

func bindNumber(hash uint64, number uint32) uint64 {
	return hash ^ (uint64(number)+1)*BindingMultiplier
}

func foldProduct(first, second uint64) uint64 {
	high, low := bits.Mul64(first, second)
	return high ^ low
}

// HashSource returns the SourceHash of source, whose key has the HashName keyHash.
func HashSource(source SourceID, keyHash uint64) SourceHash {
	return SourceHash(bindNumber(keyHash, uint32(source)))
}

// ChecksumField returns the term for one value of field, whose name has the HashName nameHash.
func (h SourceHash) ChecksumField(field FieldIndex, nameHash uint64) NameChecksum {
	return NameChecksum(foldProduct(uint64(h), bindNumber(nameHash, uint32(field))))
}

// SchemaChecksum states all fields that a sender knows of the sources of numbered rows, as the sum of one term per row.
// If the leader knows exactly the same, every value has the series that the sender means, and the leader need not
// visit the values to compute their NameChecksum. A mismatch proves nothing. Zero states nothing.
type SchemaChecksum uint64

// FieldSetHash is the sum of the HashField of some fields.
type FieldSetHash uint64

// HashField returns the hash of a set with only field, whose name has the HashName nameHash.
func HashField(field FieldIndex, nameHash uint64) FieldSetHash {
	return FieldSetHash(foldProduct(bindNumber(nameHash, uint32(field)), BindingMultiplier))
}

// ChecksumSchema returns the term for one row of a source with fields. The term of a union is the sum of the terms of its sets.
func (h SourceHash) ChecksumSchema(fields FieldSetHash) SchemaChecksum {
	return SchemaChecksum((foldProduct(uint64(h), BindingMultiplier) | 1) * uint64(fields))
}

// ChecksumNames returns the checksum of the row that AppendResolvedRow builds from the same arguments.
func ChecksumNames(named Row, source SourceID, fields []FieldIndex) (checksum NameChecksum) {
	key, names := named.Names()
	sourceHash := HashSource(source, HashName(key))
	for _, field := range fields {
		var name []byte
		name, names = NextName(names)
		checksum += sourceHash.ChecksumField(field, HashName(name))
	}
	return checksum
}

// Fields yields the field index of each value of a numbered row. It decodes no value.
func (r Row) Fields() iter.Seq[FieldIndex] {
	return func(yield func(FieldIndex) bool) {
		var field FieldIndex
		for offset := HeaderBytes; offset < len(r); {
			if tag := r[offset]; Kind(tag>>3) < KindString {
				offset += 1 + payloadBytes(tag)
			} else {
				kind, payload, end := readNumber(r, offset)
				if kind == KindJump {
					field, offset = FieldIndex(payload), end
					continue
				}
				offset = end + int(payload)
			}
			if !yield(field) {
				return
			}
			field++
		}
	}
}
