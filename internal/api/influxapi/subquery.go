package influxapi

import (
	"slices"
	"strings"

	"github.com/juniper-grid/sensorlog/internal/query/format"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// storedKinds holds the row.Kind of each valueKind.
var storedKinds = [...]row.Kind{format.KindMissing, row.KindFloat64, row.KindInt, row.KindUint, row.KindBool, row.KindString}

// subqueryCollector is the resultSink that turns each series of a subquery into a source of the enclosing statement.
type subqueryCollector struct {
	*batch
	current *source
	// cellIndexes holds the index in a row of each column of current.
	cellIndexes []int
}

// readSubqueries holds the results of the subqueries in memory, since their series must be regrouped.
func (r *rowScan) readSubqueries(times row.TimeRange) error {
	collector := &subqueryCollector{batch: r.newBatch()}
	defer collector.release()
	for _, statement := range r.subqueries {
		inner, err := r.compileSelection(statement, r.selection, times)
		if err != nil {
			return err
		}
		if err := inner.writeResult(collector); err != nil {
			return err
		}
	}
	_, err := collector.mergeRows(r.consume)
	return err
}

func (c *subqueryCollector) beginSeries(header *seriesHeader) (err error) {
	labels := []row.Label{{Name: row.MeasurementLabel, Value: header.name}}
	for index, tag := range header.tagKeys {
		if header.tagValues[index] != "" && tag != row.MeasurementLabel {
			labels = append(labels, row.Label{Name: tag, Value: header.tagValues[index]})
		}
	}
	slices.SortFunc(labels, func(a, b row.Label) int { return strings.Compare(a.Name, b.Name) })
	if c.current, err = c.addSource(row.AppendSourceKey(nil, labels)); err != nil {
		return err
	}
	c.cellIndexes = c.cellIndexes[:0]
	for index, name := range header.columns[1:] {
		if slot, isNamed := c.fieldSlots[name]; isNamed {
			c.current.columns = append(c.current.columns, column{slot: slot})
			c.cellIndexes = append(c.cellIndexes, index)
		}
	}
	if len(c.cellIndexes) == 0 && len(c.current.tags) > 0 { // The statement names only tags, whose rows an unnamed slot provides.
		c.current.columns = []column{{slot: c.allocateSlot(c.fieldSlots, "")}}
		c.cellIndexes = append(c.cellIndexes, 0)
	}
	return c.reserveBytes(columnBytes * len(c.cellIndexes))
}

func (c *subqueryCollector) writeRow(timestamp int64, cells []value) error {
	addedBytes := 0
	for index, cellIndex := range c.cellIndexes {
		target, cell := &c.current.columns[index], cells[cellIndex]
		target.timestamps = append(target.timestamps, timestamp)
		target.values.Append(row.Value{Kind: storedKinds[cell.kind], Bits: cell.bits, Text: []byte(cell.text)})
		addedBytes += readingBytes + 2*len(cell.text)
	}
	return c.reserveBytes(addedBytes)
}
