package reader

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"runtime"
	"sync"
	"unicode/utf8"

	"golang.org/x/sync/errgroup"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

const (
	// blockBytes is the size from which a block is complete.
	blockBytes = 4 << 20
	// maxQueuedBlocks bounds the blocks of one task that await the consumer.
	maxQueuedBlocks = 4
	// maxBlockRejections bounds the memory of a block's findings.
	maxBlockRejections = 1 << 14
	maxWorkers         = 8
	maxRowBytes        = 16 << 20
	maxRowFields       = 65536
)

// Block is a sequence of rows that is written as one batch.
type Block struct {
	Rows        []byte  // Named rows.
	Lines       []int64 // Of each row.
	FieldCounts []int32 // Of each row.

	ReadingCount, MissingCount int64
	EmptyRowCount              int64 // Valid rows without a value.
	Rejected                   Findings
	EndOffset                  int64
}

// AllRows yields each row with its line.
func (b *Block) AllRows() iter.Seq2[int64, row.Row] {
	return func(yield func(int64, row.Row) bool) {
		rest := b.Rows
		for _, line := range b.Lines {
			var current row.Row
			if current, rest = row.NextRow(rest); !yield(line, current) {
				return
			}
		}
	}
}

var blockPool = sync.Pool{New: func() any { return &Block{} }}

func allocateBlock() *Block {
	b := blockPool.Get().(*Block)
	*b = Block{Rows: b.Rows[:0], Lines: b.Lines[:0], FieldCounts: b.FieldCounts[:0]}
	return b
}

// RowFilter selects the rows to parse; nil selects all. It is called concurrently.
type RowFilter func(key []byte, timestamp int64) bool

// rowSink collects the rows of one task into blocks.
type rowSink struct {
	filter     RowFilter
	ctx        context.Context
	output     chan *Block
	block      *Block
	current    []byte // block.Rows, followed by the key and names of the unfinished row.
	values     []byte
	fieldCount int64
	timestamp  int64
}

// beginRow starts a row, discarding an unfinished one. It reports whether the filter selects the row.
func (s *rowSink) beginRow(key []byte, timestamp int64) bool {
	s.current = row.BeginNamedRow(s.block.Rows, key)
	s.values = s.values[:0]
	s.fieldCount = 0
	s.timestamp = timestamp
	return s.filter == nil || s.filter(key, timestamp)
}

// addNumber is addField without its checks, for a value that is no string and a name whose size the input bounds.
func (s *rowSink) addNumber(name []byte, kind row.Kind, bits uint64) {
	s.current, s.values = row.AppendName(s.current, name), row.AppendNumber(s.values, kind, row.Payload(kind, bits))
	s.fieldCount++
}

func (s *rowSink) addField(name []byte, value row.Value) error {
	if value.Kind == row.KindString {
		if len(value.Text) > row.MaxStringBytes {
			return fmt.Errorf("the string has %d bytes, and the limit is %d", len(value.Text), row.MaxStringBytes)
		}
		if !utf8.Valid(value.Text) {
			return errors.New(encodingHint)
		}
	}
	s.current, s.values = row.AppendName(s.current, name), row.AppendValue(s.values, value)
	s.fieldCount++
	if len(s.current)-len(s.block.Rows)+len(s.values) > maxRowBytes {
		return fmt.Errorf("the row exceeds the limit of %d bytes", maxRowBytes)
	}
	return nil
}

func (s *rowSink) finishRow(line int64) error {
	b := s.block
	if s.fieldCount == 0 {
		b.EmptyRowCount++
		return nil
	}
	if s.fieldCount > maxRowFields {
		return fmt.Errorf("the row has %d values, and the limit is %d", s.fieldCount, maxRowFields)
	}
	start := len(b.Rows)
	b.Rows = append(s.current, s.values...) //nolint:gocritic // current extends rows.
	row.PutNamedHeader(b.Rows[start:], len(s.current)-start, s.timestamp)
	b.Lines = append(b.Lines, line)
	b.ReadingCount += s.fieldCount
	b.FieldCounts = append(b.FieldCounts, int32(s.fieldCount))
	return nil
}

// rejectRow returns an error that ends the task.
func (s *rowSink) rejectRow(line int64, cause error) error {
	s.block.Rejected.Add(line, cause.Error())
	return s.flushIfFull()
}

func (s *rowSink) flushIfFull() error {
	if len(s.block.Rows) < blockBytes && s.block.Rejected.Count < maxBlockRejections {
		return nil
	}
	return s.flush()
}

func (s *rowSink) flush() error {
	select {
	case s.output <- s.block:
		s.block = allocateBlock()
		return nil
	case <-s.ctx.Done():
		return s.ctx.Err()
	}
}

// task parses one part of a file.
type task struct {
	run       func(*rowSink) error
	endOffset int64
}

// source splits a file into tasks, in the same way on every call.
type source interface {
	visitTasks(yield func(task) bool) error
}

// VisitBlocks parses the file in parallel, and calls visit for each block in the order of
// the file. A block is valid only during the call. No block follows a task's error.
func (f *File) VisitBlocks(ctx context.Context, filter RowFilter, visit func(*Block) error) error {
	workerCount := min(runtime.GOMAXPROCS(0), maxWorkers)
	type runningTask struct {
		output chan *Block
		err    error // Set before output is closed.
	}
	ctx, cancel := context.WithCancel(ctx)
	var workers errgroup.Group
	workers.SetLimit(workerCount)
	running := make(chan *runningTask, workerCount)
	var splitErr error
	go func() {
		defer close(running)
		splitErr = f.source.visitTasks(func(next task) bool {
			state := &runningTask{output: make(chan *Block, maxQueuedBlocks)}
			running <- state
			workers.Go(func() error {
				defer close(state.output)
				sink := rowSink{ctx: ctx, filter: filter, output: state.output, block: allocateBlock()}
				state.err = next.run(&sink)
				if state.err == nil {
					sink.block.EndOffset = next.endOffset
					state.err = sink.flush()
				}
				return nil
			})
			return ctx.Err() == nil
		})
	}()
	defer func() {
		cancel()
		for range running { // Draining lets the splitter end.
		}
		_ = workers.Wait() // Errors are in each runningTask.
	}()
	for state := range running {
		for current := range state.output {
			if err := visit(current); err != nil {
				return err
			}
			blockPool.Put(current)
		}
		if state.err != nil {
			return state.err
		}
	}
	return errors.Join(splitErr, ctx.Err())
}
