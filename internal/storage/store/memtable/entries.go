package memtable

import (
	"iter"
	"sort"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// indexRun starts a sequence of commands with consecutive log indexes. Only an entry without rows ends one.
type indexRun struct {
	command uint32
	index   topology.LogIndex
}

// RecordIndex states the log index of the next AddRows.
func (t *Table) RecordIndex(index topology.LogIndex) {
	if index != t.nextIndex {
		t.indexRuns = append(t.indexRuns, indexRun{t.commandCount, index})
	}
	t.nextIndex = index + 1
}

// Entries is a View that knows the log index of each row.
type Entries struct {
	View
	indexRuns []indexRun
}

// ViewEntries returns the present state. It requires the owner's mutex unless the table is sealed.
func (t *Table) ViewEntries() Entries { return Entries{t.View(), t.indexRuns} }

// IsSealed reports whether LastIndex is the end of the table.
func (e *Entries) IsSealed() bool { return e.LastIndex != activeLast }

func (e *Entries) findIndex(link *Link) topology.LogIndex {
	run := e.indexRuns[sort.Search(len(e.indexRuns), func(i int) bool { return e.indexRuns[i].command > link.command })-1]
	return run.index + topology.LogIndex(link.command-run.command)
}

// IterateRows yields the rows of the entries after the log index after, in log order, each with its index.
func (e *Entries) IterateRows(after topology.LogIndex) iter.Seq2[topology.LogIndex, row.Row] {
	return func(yield func(topology.LogIndex, row.Row) bool) {
		skippedCount := sort.Search(int(e.RowCount), func(i int) bool { return e.findIndex(e.Link(uint32(i+1))) > after })
		for number := uint32(skippedCount) + 1; number <= e.RowCount; number++ {
			if link := e.Link(number); !yield(e.findIndex(link), e.ReadRow(link)) {
				return
			}
		}
	}
}
