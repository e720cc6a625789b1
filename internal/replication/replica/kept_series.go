package replica

import (
	"context"
	"math"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/replica/frame"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
)

// unstoredRowsTimeout bounds the reads of tiered segments for one retry.
const unstoredRowsTimeout = 10 * time.Second

// trackKeepChange follows the append of command at index.
func (g *group) trackKeepChange(command []byte, index topology.LogIndex) {
	if store.IsKeep(command) || store.ParseReadingsFloor(command) != math.MinInt64 && (g.hasPendingKeepChange() || g.store.HasKeptSeries()) {
		g.keepChangeIndex = index
	}
}

func (g *group) hasPendingKeepChange() bool { return g.keepChangeIndex > g.core.Applied() }

// awaitsKeepChange reports whether an unapplied entry or a due examination decides whether one of rows is expired.
func (g *group) awaitsKeepChange(rows []byte) bool {
	return (g.hasPendingKeepChange() || g.store.AwaitsKeepExamination()) && store.HasRowsBelow(rows, max(g.proposedFloor, g.store.ReadingsFloor()))
}

// hasKeptRows reports whether the accepted batch p has a row that is writable only because its series are kept.
// An earlier attempt may have been stored without it, and has left no record of that.
func (g *group) hasKeptRows(p *proposal) bool {
	_, rows, _ := row.ParseBatch(p.data[RequestIDBytes:]) // handleBatch has checked it.
	return g.store.HasKeptSeries() && store.HasRowsBelow(rows, g.store.ReadingsFloor())
}

// lookUpKeptRows answers the retry of an applied batch that hasKeptRows.
func (h *proposalHandler) lookUpKeptRows(g *group, p proposal, recordedOmissions []int) {
	var ordinals []int
	h.runLookup(g, &p, func() (err error) {
		ctx, cancel := context.WithTimeout(context.Background(), unstoredRowsTimeout)
		defer cancel()
		_, rows, _ := row.ParseBatch(p.data[RequestIDBytes:])
		ordinals, err = g.store.FindUnstoredRows(ctx, rows)
		return err
	}, func() {
		if len(ordinals) > 0 {
			h.answer(g, &p, Omitted, frame.EncodeOrdinals(ordinals))
			return
		}
		h.confirmAppliedBatch(g, &p, recordedOmissions)
	})
}
