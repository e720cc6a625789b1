package segment

import (
	"context"
	"errors"
	"io/fs"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/sys/objectstore/objectstoretest"
)

// A query that fails on one shard cancels its other reads, with that shard's error as the cause.
func TestCanceledReadDoesNotReportItsObjectAsLost(t *testing.T) {
	s := newTieredSegment(t, false)
	for _, cause := range []error{ErrObjectLost, ErrCorruption, fs.ErrNotExist} {
		ctx, cancel := context.WithCancelCause(t.Context())
		s.client.Hook = func(ctx context.Context, _ objectstoretest.Operation, _ string, _ []byte) error {
			cancel(cause)
			return context.Cause(ctx)
		}
		err := s.compareBlocks(t, ObjectAccess{Context: ctx}, RandomAccess, 1, 0)
		if !errors.Is(err, ErrObject) || errors.Is(err, ErrObjectLost) || errors.Is(err, ErrCorruption) || s.stub.ObjectFault() != nil {
			t.Errorf("with the cause %q, the read has the error %v and the stub the fault %v; expected no lost object", cause, err, s.stub.ObjectFault())
		}
	}
}
