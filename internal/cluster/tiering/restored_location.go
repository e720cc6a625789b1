package tiering

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"strconv"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	storetiering "github.com/juniper-grid/sensorlog/internal/storage/store/tiering"
	"github.com/juniper-grid/sensorlog/internal/sys/objectstore"
)

// ConfirmSharedLocation reports whether location, as the node self reaches it, is the restored cluster's. The caller repeats it until then.
//
// A directory whose mount is missing accepts every request, so no node can tell by itself. Each one stores a probe, and the marker
// is stored only where the probes of a majority of founders are. At most one storage can have those.
func ConfirmSharedLocation(ctx context.Context, objects objectstore.Store, location, clusterID string, self topology.NodeID, founders []topology.NodeID,
) (isShared bool, err error) {
	directory := location + "/" + clusterID + "/probes"
	formatName := func(node topology.NodeID) string { return "founder-" + strconv.Itoa(int(node)) }
	probeURL := directory + "/" + formatName(self)
	if err := checkName(ctx, objects, storetiering.LocateMarker(location, clusterID)); err == nil {
		return true, objects.Remove(ctx, probeURL)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	if err := putName(ctx, objects, probeURL); err != nil {
		return false, err
	}
	names, err := objects.List(ctx, directory)
	missing := slices.DeleteFunc(slices.Clone(founders), func(node topology.NodeID) bool { return slices.Contains(names, formatName(node)) })
	if err != nil || 2*len(missing) >= len(founders) {
		return false, err
	}
	return false, PutMarker(ctx, objects, location, clusterID) // The next call reads it back.
}
