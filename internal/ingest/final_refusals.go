package ingest

import (
	"github.com/juniper-grid/sensorlog/internal/api/binarywrite"
	"github.com/juniper-grid/sensorlog/internal/cluster/directory"
	"github.com/juniper-grid/sensorlog/internal/cluster/sharding"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// A shard records the refusal of a row of a batch with an ID. The row's turbine must therefore have a destination,
// and keep it, even if no row of it is ever stored (journal/bugs/refusal-is-not-final.md).

var directoryLimitProblem = lineProblem{cause: causeDirectoryLimit, err: sharding.ErrDirectoryFull}

// findReservedRoutes returns the routes that record the refusals of the demands whose element of routes, of epoch, has no shard.
func (r *requestState) findReservedRoutes(demands []sharding.Demand, routes []sharding.Route, epoch sharding.DirectoryEpoch) (byDemandIndex map[int]sharding.Route, err error) {
	var indexes []int
	var names []sharding.NameHash
	for index, route := range routes {
		if route.Shard == sharding.NoShard {
			indexes = append(indexes, index)
			names = append(names, demands[index].NameTurbine())
		}
	}
	if len(names) == 0 {
		return nil, nil
	}
	reserved, reservedEpoch, err := r.writer.router.LookUpTurbines(names, r.deadline)
	if err != nil {
		return nil, rejectRequest(err)
	}
	if reservedEpoch != epoch {
		return nil, errRebuiltDirectory
	}
	byDemandIndex = make(map[int]sharding.Route, len(names))
	for ordinal, route := range reserved {
		if route.Shard == sharding.NoShard {
			return nil, errUnroutedOmissions
		}
		byDemandIndex[indexes[ordinal]] = route
	}
	return byDemandIndex, nil
}

// addRefusedTurbine makes the next retainTurbines cover the turbine with name.
func (r *requestState) addRefusedTurbine(name sharding.NameHash, route sharding.Route) {
	if r.refusedTurbines == nil {
		r.refusedTurbines = directory.TurbineRoutes{}
	}
	r.refusedTurbines[name] = route
}

// addRefusedRow is addRefusedTurbine for a row, whose source may have no turbine. The shard of a numbered row knows its turbine.
func (r *requestState) addRefusedRow(refused row.Row, route sharding.Route) {
	if !refused.Named() {
		return
	}
	sourceKey, _ := refused.Names()
	if key := r.writer.layout.FindKey(sourceKey); key != (sharding.Key{}) && r.hasID {
		r.addRefusedTurbine(key.NameTurbine(), route)
	}
}

// retainTurbines must succeed before a part that records a refusal is submitted.
func (r *requestState) retainTurbines() error {
	if len(r.refusedTurbines) == 0 {
		return nil
	}
	r.releaseSlots()
	if err := r.writer.router.RetainTurbines(r.refusedTurbines, r.deadline); err != nil {
		return newError(Rejected, "cannot record the refused rows: %v", err)
	}
	r.refusedTurbines = nil
	return nil
}

// retainCanceledTurbines handles the turbine names that a client sends before it cancels a batch ID.
func (r *requestState) retainCanceledTurbines(encodedNames row.Fingerprints) error {
	if encodedNames.Len() == 0 || !r.writer.layout.HasDirectory() || !r.hasID {
		return nil
	}
	if encodedNames.Len() > binarywrite.MaxCanceledTurbines {
		return newError(Invalid, "a request without parts names %d turbines, expected at most %d", encodedNames.Len(), binarywrite.MaxCanceledTurbines)
	}
	names := make([]sharding.NameHash, encodedNames.Len())
	for index := range names {
		names[index] = sharding.NameHash(encodedNames.At(index))
		if names[index] == 0 {
			return newError(Invalid, "turbine name %d is 0, expected at least 1", index)
		}
	}
	r.releaseSlots()
	routes, _, err := r.writer.router.LookUpTurbines(names, r.deadline)
	if err != nil {
		return rejectRequest(err)
	}
	for index, route := range routes {
		if route.Shard != sharding.NoShard { // Otherwise a rebuild has freed it, and the cancellation gets StaleEpoch.
			r.addRefusedTurbine(names[index], route)
		}
	}
	return r.retainTurbines()
}
