package s3

import (
	"errors"
	"fmt"

	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
)

// archivedCode is the error code of a read of an archived object, whatever the name of its storage class or access tier.
const archivedCode = "InvalidObjectState"

// ErrArchived reports an object that can be read only for a limited time after a request for its retrieval.
var ErrArchived = errors.New("the object is in an archive storage class")

// CheckNotArchived returns ErrArchived for a result of FS.Open that is a temporary copy of an archived object.
// Without such a copy, the read fails with ErrArchived.
func CheckNotArchived(opened vfs.File) error {
	if object, isObject := opened.(*file); isObject && object.isTemporaryCopy {
		return fmt.Errorf("%w, and its retrieved copy will expire", ErrArchived)
	}
	return nil
}
