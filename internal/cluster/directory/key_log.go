package directory

import (
	"encoding/binary"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/cluster/sharding"
	"github.com/juniper-grid/sensorlog/internal/sys/wire"
)

const (
	nameBytes = 8
	// loggedRunBytes is the memory of a loggedRun.
	loggedRunBytes = 16
)

// keyLog lists turbines and farms in the order in which their answers became known. Consecutive turbines
// mostly have one route, so their names are stored as a prefetch sends them, and a page needs no work per turbine.
type keyLog struct {
	// id distinguishes orders. A wrong one costs only cache misses.
	id    uint64
	names []byte // Only appended to, so a page may alias it.
	runs  []loggedRun
}

// loggedRun describes the keys from the previous run's endIndex on: turbines with route, or farms if that is farmRoute.
type loggedRun struct {
	route    sharding.Route
	endIndex uint32
}

var farmRoute = sharding.Route{Destination: sharding.Destination{Shard: sharding.NoShard}}

// keyCursor is a position in a keyLog.
type keyCursor struct {
	logID uint64
	index uint64
}

// routeRun holds the encoded names of turbines with one route.
type routeRun struct {
	route sharding.Route
	names []byte
}

func (r routeRun) visitNames(visit func(name sharding.NameHash)) {
	for offset := 0; offset < len(r.names); offset += nameBytes {
		visit(sharding.NameHash(binary.LittleEndian.Uint64(r.names[offset:])))
	}
}

func (l *keyLog) countKeys() int { return len(l.names) / nameBytes }

func (l *keyLog) computeSizeBytes() int { return len(l.names) + len(l.runs)*loggedRunBytes }

// addKey appends a turbine and its route, or a farm and farmRoute.
func (l *keyLog) addKey(name sharding.NameHash, route sharding.Route) {
	l.names = binary.LittleEndian.AppendUint64(l.names, uint64(name))
	if len(l.runs) == 0 || l.runs[len(l.runs)-1].route != route {
		l.runs = append(l.runs, loggedRun{route: route})
	}
	l.runs[len(l.runs)-1].endIndex = uint32(l.countKeys())
}

// readPage returns up to maxPrefetchKeys keys from the cursor of request on. The caller sets the reply for the result's
// request, which has the farms, and the turbines unless request.acceptsRuns.
func (l *keyLog) readPage(request *lookupRequest) *prefetch {
	index := 0
	if request.cursor.logID == l.id {
		index = int(min(request.cursor.index, uint64(l.countKeys())))
	}
	endIndex := min(index+maxPrefetchKeys, l.countKeys())
	page := &prefetch{request: &lookupRequest{}, next: keyCursor{logID: l.id, index: uint64(endIndex)}}
	runIndex, _ := slices.BinarySearchFunc(l.runs, index+1, func(run loggedRun, target int) int { return int(run.endIndex) - target })
	for ; index < endIndex; runIndex++ {
		runEndIndex := min(int(l.runs[runIndex].endIndex), endIndex)
		run := routeRun{l.runs[runIndex].route, l.names[index*nameBytes : runEndIndex*nameBytes]}
		switch {
		case run.route == farmRoute:
			run.visitNames(func(name sharding.NameHash) { page.request.farms = append(page.request.farms, farmQuery{name: name}) })
		case request.acceptsRuns:
			page.runs = append(page.runs, run)
		default:
			run.visitNames(func(name sharding.NameHash) {
				page.request.demands = append(page.request.demands, sharding.Demand{Key: sharding.Key{Turbine: name}})
			})
		}
		index = runEndIndex
	}
	return page
}

func appendRouteRuns(dst []byte, runs []routeRun) []byte {
	routes := make([]sharding.Route, len(runs))
	for index, run := range runs {
		routes[index] = run.route
	}
	dst = sharding.AppendRoutes(dst, routes)
	for _, run := range runs {
		dst = wire.AppendBytes(dst, run.names)
	}
	return dst
}

func decodeRouteRuns(decoder *wire.Decoder, shardCount int) []routeRun {
	routes := sharding.DecodeRoutes(decoder, shardCount)
	runs := make([]routeRun, len(routes))
	for index, route := range routes {
		runs[index] = routeRun{route, decoder.Bytes()}
		if route.Shard == sharding.NoShard || len(runs[index].names)%nameBytes != 0 {
			decoder.Fail()
			return nil
		}
	}
	return runs
}
