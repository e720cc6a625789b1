package row

import "encoding/binary"

// The BatchKey of a request with a scoped token is valid only within that scope. Its shared key is the one that it would have
// without a scope. A shard records the batch under both, and so recognizes a retry under any token (journal/bugs/retry-identity.md).

// SharedKeyBytes is the size of the shared key at the end of a batch command.
const SharedKeyBytes = 16

const (
	sharedKeyFlagOffset = 3
	flagHasSharedKey    = 1
)

func hasSharedKey(command []byte) bool { return command[sharedKeyFlagOffset]&flagHasSharedKey != 0 }

// AppendSharedKey ends a batch command, after its omissions, with key. It needs topology.Format7.
func AppendSharedKey(command []byte, key BatchKey) []byte {
	command = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(command, key.ID), key.Content)
	command[sharedKeyFlagOffset] |= flagHasSharedKey
	return command
}

// RemoveSharedKey reverses AppendSharedKey.
func RemoveSharedKey(command []byte) []byte {
	command[sharedKeyFlagOffset] &^= flagHasSharedKey
	return command[:len(command)-SharedKeyBytes]
}

// ParseSharedKey returns the shared key of a command that ParseBatch accepts, and whose header has key. That is key itself without a scope.
func ParseSharedKey(command []byte, key BatchKey) BatchKey {
	if hasSharedKey(command) {
		encoded := command[len(command)-SharedKeyBytes:]
		key.ID, key.Content = binary.LittleEndian.Uint64(encoded), binary.LittleEndian.Uint64(encoded[8:])
	}
	return key
}
