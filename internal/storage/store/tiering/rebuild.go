package tiering

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store/manifest"
	"github.com/juniper-grid/sensorlog/internal/storage/store/merge"
)

// A substitute may reach beyond this log, so the leader does not list it. It rebuilds the lost object from its stub and the substitute's blocks.

// listRebuildableStubs returns the stubs whose objects are lost, and whose substitutes have no conflict. A forced recovery also accepts
// the writes of the history that it has given up: the readings that those have overwritten exist nowhere.
func listRebuildableStubs(current *manifest.Version, request Request) []*manifest.Segment {
	return slices.DeleteFunc(listLostStubs(current), func(lost *manifest.Segment) bool {
		substitute := lost.Substitute()
		if substitute == nil || !merge.IsScopeCurrent(current, lost, substitute) {
			return true
		}
		acceptsWrites := consensus.EpochOf(substitute.ListTerm) < consensus.EpochOf(request.Term)
		return slices.ContainsFunc(substitute.Conflicts, func(conflict manifest.Difference) bool {
			return conflict.Kind != manifest.DifferenceWrite || !acceptsWrites
		})
	})
}

// rebuildObject replaces the object of one of the results of listRebuildableStubs.
func (u *upload) rebuildObject(ctx context.Context, candidates []*manifest.Segment) (*segment.Listing, error) {
	lost := candidates[u.request.Random[0]%uint64(len(candidates))] // One that always fails must not block the others.
	substitute := lost.Substitute()
	if substitute == nil { // The object is back.
		return nil, nil
	}
	rebuilt, err := u.writeRebuilt(ctx, lost, substitute)
	if err != nil {
		return nil, fmt.Errorf("rebuild %s from %s: %w", lost.Listing.ObjectURL(), substitute.Stub.Listing.ObjectURL(), err)
	}
	listing, err := u.storeAndRelease(ctx, rebuilt)
	if err != nil {
		return nil, err
	}
	for _, conflict := range substitute.Conflicts {
		listing.RebuiltTimes = listing.RebuiltTimes.Add(conflict.Times)
	}
	return listing, nil
}

func (u *upload) writeRebuilt(ctx context.Context, lost *manifest.Segment, substitute *manifest.Substitute) (*manifest.Segment, error) {
	if err := u.checkMarker(ctx, u.settings.Location); err != nil {
		return nil, err
	}
	if err := u.Node.Store.ReadAt(ctx, lost.Listing.ObjectURL(), make([]byte, 1), 0); len(substitute.Conflicts) > 0 && !errors.Is(err, fs.ErrNotExist) {
		return nil, cmp.Or(err, errors.New("the object has not been deleted"))
	}
	return u.Runner.Rebuild(ctx, u.current, lost, substitute.Stub)
}
