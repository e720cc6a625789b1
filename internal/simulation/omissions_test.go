package simulation

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/admission"
	"github.com/juniper-grid/sensorlog/internal/ingest"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
	"github.com/juniper-grid/sensorlog/internal/sys/memory"
)

// TestRetryReportsALineThatOnlyOneNodeHasExpired gives one writer a retention floor before the shards and the other writer have it.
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
			informed := ingest.NewWriter(ingest.Config{
				ShardCount: r.config.ShardCount, ShardKey: r.config.ShardKey, Router: f.router, Engine: engine,
				Queue: admission.NewQueue(4), Memory: memory.NewBudget(1 << 30), RetentionFloor: func() int64 { return floor },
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
