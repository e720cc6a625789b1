package pages

import (
	"encoding/binary"
	"unsafe"

	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/sys/wire"
)

// Many turbines lack a sensor or two of their model. Their lists of names would be most of a page, so they travel as edits of an earlier list.
// An edit is a sequence of steps, each of which keeps some bytes of that list, skips some, and inserts a text.

// appendNameEdit appends the edit that turns base into names. It reports false once that exceeds maxBytes.
// It is right for any order, and short if both lists ascend.
func appendNameEdit(dst []byte, baseList, nameList catalog.NameList, maxBytes int) ([]byte, bool) {
	base, names := viewNames(baseList), viewNames(nameList)
	limit := len(dst) + maxBytes
	for len(names) > 0 {
		kept := names
		for len(base) > 0 && len(names) > 0 {
			baseName, baseRest := row.NextName(base)
			name, rest := row.NextName(names)
			if string(baseName) != string(name) {
				break
			}
			base, names = baseRest, rest
		}
		skipped, inserted := base, names
		for len(names) > 0 && len(dst)+len(inserted)-len(names) <= limit {
			name, rest := row.NextName(names)
			if len(base) == 0 {
				names = rest
			} else if baseName, baseRest := row.NextName(base); string(baseName) < string(name) {
				base = baseRest
			} else if string(baseName) > string(name) {
				names = rest
			} else {
				break
			}
		}
		dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(len(kept)-len(inserted))), uint64(len(skipped)-len(base)))
		if dst = wire.AppendBytes(dst, inserted[:len(inserted)-len(names)]); len(dst) > limit {
			return dst, false
		}
	}
	return dst, true
}

func viewNames(names catalog.NameList) []byte {
	return unsafe.Slice(unsafe.StringData(string(names)), len(names))
}

// applyNameEdit appends the result of edit on base. It reports whether edit is valid.
func applyNameEdit(dst, base, edit []byte) ([]byte, bool) {
	decoder := wire.NewDecoder(edit)
	for decoder.Len() > 0 && decoder.Err() == nil {
		keptBytes, skippedBytes := decoder.Uvarint(), decoder.Uvarint()
		if keptBytes > uint64(len(base)) || skippedBytes > uint64(len(base))-keptBytes {
			return dst, false
		}
		dst = append(append(dst, base[:keptBytes]...), decoder.Bytes()...)
		base = base[keptBytes+skippedBytes:]
	}
	return dst, decoder.Err() == nil
}
