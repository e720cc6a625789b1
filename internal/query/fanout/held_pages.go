package fanout

import (
	"fmt"
	"io"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/query/pages"
	"github.com/juniper-grid/sensorlog/internal/query/resources"
	"github.com/juniper-grid/sensorlog/internal/sys/spool"
)

// heldPages is the start of a part of an answer. The coordinator holds it back, so that a failure can still be retried.
type heldPages struct {
	pages     []heldPage
	memory    resources.SpareCharge // Of the pages in memory beyond maxSmallAnswerBytes.
	file      spool.File
	sizeBytes int
}

type heldPage struct {
	page         []byte // Nil if the page is in the file.
	spooledBytes int
	unfinished   bool
}

func (h *heldPages) addPage(page []byte, unfinished bool) {
	h.sizeBytes += len(page)
	h.pages = append(h.pages, heldPage{page: append(pages.AcquireBuffer(), page...), unfinished: unfinished})
}

// spoolPage is addPage with a temporary file. It reports whether that has room.
func (h *heldPages) spoolPage(page []byte, unfinished bool, maxTotalBytes int64) bool {
	if h.file.Append(page, min(maxTotalBytes, spool.MaxTotalBytes/4)) != nil {
		return false
	}
	h.sizeBytes += len(page)
	h.pages = append(h.pages, heldPage{spooledBytes: len(page), unfinished: unfinished})
	return true
}

// drainPages passes the pages to deliver in order, and empties h.
func (h *heldPages) drainPages(deliver func(page []byte, unfinished bool) error) error {
	var spooled io.Reader
	if h.file.SizeBytes() > 0 {
		spooled = h.file.NewReader()
	}
	for _, held := range h.pages {
		if held.page == nil {
			held.page = slices.Grow(pages.AcquireBuffer(), held.spooledBytes)[:held.spooledBytes]
			if _, err := io.ReadFull(spooled, held.page); err != nil {
				return fmt.Errorf("reading a temporary file: %w", err)
			}
		}
		if err := deliver(held.page, held.unfinished); err != nil {
			return err
		}
		pages.ReleaseBuffer(held.page)
	}
	h.discardPages()
	return nil
}

func (h *heldPages) discardPages() {
	h.pages, h.sizeBytes = nil, 0
	h.memory.Release()
	h.file.Close()
}
