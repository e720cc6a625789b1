package simulation

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/admission"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/ingest"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
	"github.com/juniper-grid/sensorlog/internal/sys/memory"
)

// TestRetryReportsALineThatOnlyOneNodeHasExpired has a writer that acts like 0.6.0: it omits a line for a floor that no shard has yet.
func TestRetryReportsALineThatOnlyOneNodeHasExpired(t *testing.T) {
	runDirectoryScript(t, 1, nil, func(r *directoryRun) {
		r.startScriptedCluster()
		turbine := &fleetTurbine{name: "t0", farm: "f0"}
		r.writeAndRead(turbine)
		retained := &fleetReading{number: 1, turbine: turbine, farm: turbine.farm}
		r.readings = append(r.readings, retained)
		floor := r.startTime.Truncate(24 * time.Hour).UnixNano()
		body := fmt.Sprintf("scada,farm=f0,turbine=t0 number=0i %d\n", floor-1) + r.encodeUpload(&upload{readings: []*fleetReading{retained}})
		r.runTask(5, func(f *frontend) {
			engine := (*frontendEngine)(f)
			var format topology.ClusterFormat
			informed := ingest.NewWriter(ingest.Config{
				ShardCount: r.config.ShardCount, ShardKey: r.config.ShardKey, Router: f.router, Engine: &trimmingEngine{Engine: engine, floor: floor},
				Queue: admission.NewQueue(4), Memory: memory.NewBudget(1 << 30), Format: &format,
			})
			requireClass := func(writer *ingest.Writer, expected ingest.ErrorClass) {
				err := writer.WriteLines(&ingest.Request{Body: strings.NewReader(body), ContentLength: int64(len(body)), BatchID: "partial"})
				failure, _ := errors.AsType[*ingest.Error](err)
				if failure == nil || failure.Class != expected || expected == ingest.Invalid && (len(failure.Lines) != 1 || failure.Lines[0].Line != 1) {
					r.fail("the write returned %v, expected the class %v and at most line 1", err, expected)
				}
			}
			requireClass(informed, ingest.Rejected)
			command := store.EncodeRetention(floor, math.MinInt64)
			engine.Write([]replica.Part{{Shard: turbine.shard, Command: command}}, time.Now().Add(writeTimeout), false)
			requireClass(informed, ingest.Invalid)
			requireClass(f.writer, ingest.Invalid)
		})
		if retained.appliedTime == 0 {
			r.fail("no shard has applied line 2")
		}
	})
}

// trimmingEngine refuses the rows below floor by itself, and submits the others with that row.Omissions.RequiredFloor.
type trimmingEngine struct {
	ingest.Engine
	floor int64
}

func (e *trimmingEngine) Write(parts []replica.Part, deadline time.Time, isBackfill bool) {
	part := &parts[0]
	_, rows, _ := row.ParseBatch(part.Command)
	if part.RefusedRows = store.FindRowsBelow(rows, e.floor); len(part.RefusedRows) > 0 {
		part.Outcome = replica.Expired
		return
	}
	part.Command = row.AppendOmissions(part.Command, row.Omissions{RequiredFloor: e.floor})
	e.Engine.Write(parts, deadline, isBackfill)
}
