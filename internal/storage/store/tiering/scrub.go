package tiering

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store/manifest"
)

// scrubInterval is the time between a leader's searches for missing objects. One takes a request per 1,000 objects.
const scrubInterval = 10 * time.Minute

// chooseScrubJob checks whether a lost or unreadable object is back, and its failure is what the status reports for an outage.
// A leader also looks for missing objects, so that they show before a query needs one.
func (w *Worker) chooseScrubJob(current *manifest.Version, request Request) (name string, _ job) {
	if w.isDelayed(scrubJobName) {
		return "", nil
	}
	var lost []*manifest.Segment
	for _, stored := range current.Segments {
		if stored.NeedsObjectProbe() {
			lost = append(lost, stored)
		}
	}
	isDue := request.Term != 0 && len(current.Objects.Listings) > 0 && !w.isWithin(w.scrubTime, scrubInterval)
	if !isDue && len(lost) == 0 {
		return "", nil
	}
	return scrubJobName, func(ctx context.Context) (*segment.Listing, error) {
		if isDue {
			if err := w.findMissingObjects(ctx, current); err != nil {
				return nil, err
			}
			w.scrubTime = w.Now()
		}
		for i := range lost { // One failure ends the job, so each job starts elsewhere.
			if err := lost[(request.Random[0]%uint64(len(lost))+uint64(i))%uint64(len(lost))].ProbeObject(ctx); err != nil {
				return nil, err
			}
		}
		return nil, nil
	}
}

// findMissingObjects records a fault in each stub whose object is absent.
func (w *Worker) findMissingObjects(ctx context.Context, current *manifest.Version) error {
	namesByDirectory := map[string][]string{}
	for _, stored := range current.Segments {
		if !stored.IsStub() || stored.ObjectFault() != nil {
			continue
		}
		directory, name := splitURL(stored.Listing.ObjectURL())
		names, isListed := namesByDirectory[directory]
		if !isListed {
			err := stored.ProbeObject(ctx) // Unlike a listing, a read fails at once while the store is down.
			if err != nil && !errors.Is(err, segment.ErrObjectLost) {
				return err
			}
			if names, err = w.Node.Store.List(ctx, directory); err != nil {
				return err
			}
			namesByDirectory[directory] = names
		}
		if _, exists := slices.BinarySearch(names, name); !exists {
			if err := stored.ProbeObject(ctx); err != nil && !errors.Is(err, segment.ErrObjectLost) {
				return err
			}
		}
	}
	return nil
}
