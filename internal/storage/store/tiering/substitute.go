package tiering

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/series"
	"github.com/juniper-grid/sensorlog/internal/storage/store/manifest"
	"github.com/juniper-grid/sensorlog/internal/storage/store/merge"
)

// Disks that are older than the grace period name objects which a later history has replaced and deleted. The published list of that
// history keeps the replacements, and shows where they may differ. Each replica reads all else from such a substitute.

// replacement is a listed object of another history, which has replaced a lost one.
type replacement struct {
	listing  *segment.Listing
	list     *publishedList
	listTerm topology.Term
}

// listLostStubs returns the intact stubs of the listed objects that are missing or damaged.
func listLostStubs(current *manifest.Version) (lost []*manifest.Segment) {
	for _, stored := range current.Segments {
		if stored.ObjectFault() != nil && !stored.Damaged() && current.Objects.FindListing(stored.Listing.URL) != nil {
			lost = append(lost, stored)
		}
	}
	return lost
}

// chooseSubstituteJob updates the conflicts of substitutes, or else searches for missing ones.
func (w *Worker) chooseSubstituteJob(current *manifest.Version, request Request) (name string, _ job) {
	var unserved []*manifest.Segment
	for _, lost := range listLostStubs(current) {
		switch substitute := lost.Substitute(); {
		case substitute == nil || substitute.Stub.ObjectFault() != nil || substitute.Stub.Damaged():
			unserved = append(unserved, lost)
		case !merge.IsScopeCurrent(current, lost, substitute) && !w.isDelayed(conflictJobName):
			return conflictJobName, func(context.Context) (*segment.Listing, error) {
				return nil, w.setSubstitute(current, lost, *substitute)
			}
		}
	}
	if len(unserved) == 0 || w.isDelayed(substituteJobName) {
		return "", nil
	}
	return substituteJobName, func(ctx context.Context) (*segment.Listing, error) {
		replacements, err := w.findReplacements(ctx, request.Shard, unserved)
		if err != nil {
			return nil, fmt.Errorf("search the replacements of lost objects: %w", err)
		}
		for _, lost := range unserved {
			err = cmp.Or(w.fetchSubstitute(ctx, current, lost, replacements[lost]), err)
		}
		return nil, err
	}
}

// findReplacements returns the replacements of those stubs in lost that have one.
func (w *Worker) findReplacements(ctx context.Context, shard topology.ShardID, lost []*manifest.Segment) (map[*manifest.Segment]replacement, error) {
	var directories []string
	if location := w.Node.Settings().Location; location != "" {
		directories = append(directories, locateShard(location, w.Node.ClusterID, shard))
	}
	for _, stored := range lost {
		if directory, _ := splitURL(stored.Listing.URL); !slices.Contains(directories, directory) {
			directories = append(directories, directory)
		}
	}
	replacements := map[*manifest.Segment]replacement{}
	for _, directory := range directories {
		fileNames, err := w.Node.Store.List(ctx, directory)
		if err != nil {
			return nil, err
		}
		for _, fileName := range fileNames { // They ascend by term, so the newest list decides.
			name, isValid := parseObjectName(fileName)
			if !isValid || !strings.HasSuffix(fileName, listSuffix) {
				continue
			}
			list, err := w.readList(ctx, directory, fileName)
			if err != nil {
				return nil, err
			}
			addReplacements(replacements, lost, list, name.term)
		}
	}
	return replacements, nil
}

// addReplacements takes only a history that has had the lost object. In any other, its log range may stand for other entries.
func addReplacements(replacements map[*manifest.Segment]replacement, lost []*manifest.Segment, list *publishedList, listTerm topology.Term) {
	listings, _ := manifest.SelectUnreplaced(list.history)
	for _, stored := range lost {
		ordinal := slices.IndexFunc(list.history, func(listing *segment.Listing) bool { return listing.URL == stored.Listing.URL })
		for _, listing := range listings {
			if ordinal >= 0 && listing.Index > list.history[ordinal].Index && listing.URL != stored.Listing.URL && listing.First <= stored.First && stored.Last.Index <= listing.Last {
				replacements[stored] = replacement{listing, list, listTerm}
			}
		}
	}
}

func (w *Worker) fetchSubstitute(ctx context.Context, current *manifest.Version, lost *manifest.Segment, found replacement) error {
	if found.listing == nil {
		return fmt.Errorf("%s is lost, and no published list has a replacement", lost.Listing.ObjectURL())
	}
	if previous := lost.Substitute(); previous != nil && previous.Stub.Listing.URL == found.listing.URL && !previous.Stub.Damaged() {
		return previous.Stub.ProbeObject(ctx)
	}
	stub, err := w.createStub(ctx, found.listing)
	if err != nil {
		return fmt.Errorf("fetch the replacement of %s: %w", lost.Listing.ObjectURL(), err)
	}
	defer w.Versions.UnpinFile(&stub.StoredFile)
	differences := found.listDifferences(current.Objects.History, lost, stub)
	return w.setSubstitute(current, lost, manifest.Substitute{Stub: stub, ListTerm: found.listTerm, Differences: differences})
}

// findSharedIndex returns a log index through which both histories have the same entries, since both have logged the same unique name there.
func findSharedIndex(own, other []*segment.Listing) (sharedIndex topology.LogIndex) {
	urls := map[topology.LogIndex]string{}
	for _, listing := range own {
		urls[listing.Index] = listing.URL
	}
	for _, listing := range other {
		if urls[listing.Index] == listing.URL {
			sharedIndex = listing.Index
		}
	}
	return sharedIndex
}

// listDifferences returns manifest.Substitute.Differences in the order of their kinds. stub is that of the replacement.
func (r replacement) listDifferences(ownHistory []*segment.Listing, lost, stub *manifest.Segment) (differences []manifest.Difference) {
	addTimes := func(kind manifest.DifferenceKind, times row.TimeRange) {
		tombstone := &segment.Tombstone{Times: times, Floor: math.MaxInt64, Series: series.Set{{Last: math.MaxInt64}}}
		differences = append(differences, manifest.Difference{Tombstone: tombstone, Kind: kind})
	}
	addExpiry := func(floors segment.Floors, keep string) {
		addTimes(manifest.DifferenceExpiry, segment.Before(floors.Readings))
		differences[0].Floors, differences[0].Keep = floors, keep
	}
	if len(r.list.diskIDs) == 0 { // The list has no tombstones and no kept series.
		addExpiry(stub.PurgedFloors, stub.Keep)
		addTimes(manifest.DifferenceWrite, row.AllTime)
		return differences
	}
	addExpiry(stub.PurgedFloors.Raise(segment.Floors{Readings: r.list.rollupsFloor, Rollups: r.list.rollupsFloor}), r.list.keep)
	sharedIndex := max(lost.Last.Index, findSharedIndex(ownHistory, r.list.history))
	for _, tombstone := range r.list.tombstones {
		if sharedIndex < tombstone.Index && tombstone.Index <= r.listing.CleanedIndex {
			differences = append(differences, manifest.Difference{Tombstone: tombstone, Kind: manifest.DifferenceDeletion})
		}
	}
	// The entries after sharedIndex have reached the replacement through the first objects that covered them.
	var covered, written segment.TimeSet
	for _, listing := range r.list.history {
		isInput := listing.Index > sharedIndex && listing.Index <= r.listing.Index && listing.Range().Overlaps(r.listing.Range())
		if isInput && listing.Last > sharedIndex && !covered.Covers(listing.Range()) {
			written = written.Add(*cmp.Or(listing.Times, &row.AllTime))
		}
		for index := 0; isInput && index < len(listing.RebuiltTimes); index++ {
			written = written.Add(listing.RebuiltTimes[index])
		}
		covered = covered.Add(listing.Range())
	}
	for _, times := range written {
		addTimes(manifest.DifferenceWrite, times)
	}
	return differences
}

// setSubstitute completes substitute with its present conflicts.
func (w *Worker) setSubstitute(current *manifest.Version, lost *manifest.Segment, substitute manifest.Substitute) (err error) {
	if current.LacksTombstones {
		return manifest.ErrLacksTombstones
	}
	if substitute.Conflicts, substitute.Scope, err = w.Runner.FindConflicts(current, lost, substitute.Differences); err != nil {
		return err
	}
	if substitute.Remedy = ""; len(substitute.Conflicts) > 0 {
		substitute.Remedy = w.describeConflict(current, substitute.Conflicts[0])
	}
	w.Versions.SetSubstitute(lost, &substitute)
	return nil
}

func (w *Worker) describeConflict(current *manifest.Version, conflict manifest.Difference) string {
	selectors, omittedCount := w.FormatSelectors(conflict.Series)
	command := "sensorlog delete " + selectors + formatDeletionFlags(current, conflict.Times)
	if omittedCount > 0 {
		command += fmt.Sprintf(" (and likewise for %d more series)", omittedCount)
	}
	switch {
	case conflict.Kind == manifest.DifferenceDeletion:
		return "lacks readings that were deleted there. To rebuild the object, repeat that deletion: " + command
	case conflict.Kind == manifest.DifferenceWrite:
		return "may have readings that were written there. To rebuild the object, force a recovery, or give up that range: " + command
	case conflict.Times.Min < current.ChoosePurgeFloors().Readings:
		return "lacks readings of kept series that had expired there. Put the object back, or give up those readings: " + command
	case conflict.Times.Max >= current.Floors.Readings:
		return "lacks readings that had expired there. To rebuild the object, set the retention period again, or delete them: " + command
	}
	return "lacks expired readings from which final rollups have yet to be computed. If this message stays, give up those rollups: " + command
}
