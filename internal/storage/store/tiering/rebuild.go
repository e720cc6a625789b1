package tiering

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store/manifest"
)

// The survivor of a forced recovery may be on a disk that is older than the grace period. The history that was given up has then
// replaced and deleted some of the survivor's objects, but its published list keeps their replacements. A replacement may reach beyond
// the survivor's log, so the leader does not list it. It rebuilds the lost object from its stub and the replacement's blocks.

// listRebuildableStubs returns the stubs from before a forced recovery whose objects are lost.
func listRebuildableStubs(current *manifest.Version, request Request) (lost []*manifest.Segment) {
	for _, stored := range current.Segments {
		if stored.ObjectFault() == nil || stored.Damaged() || slices.Contains(current.Objects.OutdatedStubs, stored) {
			continue
		}
		_, fileName := splitURL(stored.Listing.URL)
		if name, _ := parseObjectName(fileName); consensus.EpochOf(name.term) < consensus.EpochOf(request.Term) {
			lost = append(lost, stored)
		}
	}
	return lost
}

// rebuildObject replaces the object of one of the stubs in lost.
func (u *upload) rebuildObject(ctx context.Context, lost []*manifest.Segment) (*segment.Listing, error) {
	replacements, err := u.findReplacements(ctx, lost)
	if err != nil {
		return nil, fmt.Errorf("search the replacements of lost objects: %w", err)
	}
	candidates := slices.DeleteFunc(slices.Clone(lost), func(stored *manifest.Segment) bool { return replacements[stored] == nil })
	if len(candidates) == 0 {
		return nil, fmt.Errorf("no published list has a replacement of %s", lost[0].Listing.ObjectURL())
	}
	stored := candidates[u.request.Random[0]%uint64(len(candidates))] // One that always fails must not block the others.
	rebuilt, err := u.writeRebuilt(ctx, stored, replacements[stored])
	if err != nil {
		return nil, fmt.Errorf("rebuild %s from %s: %w", stored.Listing.ObjectURL(), replacements[stored].ObjectURL(), err)
	}
	listing, err := u.storeAndRelease(ctx, rebuilt)
	if err == nil {
		listing.RebuiltTimes = segment.TimeSet{}.Add(stored.Times).Add(stored.ArchiveTimes)
	}
	return listing, err
}

func (u *upload) writeRebuilt(ctx context.Context, lost *manifest.Segment, replacement *segment.Listing) (*manifest.Segment, error) {
	if err := u.Node.Store.ReadAt(ctx, lost.Listing.ObjectURL(), make([]byte, 1), 0); !errors.Is(err, fs.ErrNotExist) {
		return nil, cmp.Or(err, errors.New("the object has not been deleted"))
	}
	substitute, err := u.createStub(ctx, replacement)
	if err != nil {
		return nil, err
	}
	defer u.Versions.UnpinFile(&substitute.StoredFile)
	return u.Runner.Rebuild(ctx, u.current, lost, substitute)
}

// findReplacements returns, for stubs in lost, a listed object of an earlier epoch's history that has replaced theirs.
func (u *upload) findReplacements(ctx context.Context, lost []*manifest.Segment) (map[*manifest.Segment]*segment.Listing, error) {
	directories := []string{locateShard(u.settings.Location, u.Node.ClusterID, u.request.Shard)}
	for _, stored := range lost {
		if directory, _ := splitURL(stored.Listing.URL); !slices.Contains(directories, directory) {
			directories = append(directories, directory)
		}
	}
	replacements := map[*manifest.Segment]*segment.Listing{}
	for _, directory := range directories {
		fileNames, err := u.Node.Store.List(ctx, directory)
		if err != nil {
			return nil, err
		}
		for _, fileName := range fileNames { // They ascend by term, so the newest list decides.
			name, isValid := parseObjectName(fileName)
			if !isValid || !strings.HasSuffix(fileName, listSuffix) || consensus.EpochOf(name.term) >= consensus.EpochOf(u.request.Term) {
				continue
			}
			history, err := u.readList(ctx, directory, fileName)
			if err != nil {
				return nil, err
			}
			addReplacements(replacements, lost, history)
		}
	}
	return replacements, nil
}

// addReplacements takes only a history that has had the lost object. In any other, its log range may stand for other entries.
func addReplacements(replacements map[*manifest.Segment]*segment.Listing, lost []*manifest.Segment, history []*segment.Listing) {
	listings, _ := manifest.SelectUnreplaced(history)
	for _, stored := range lost {
		ordinal := slices.IndexFunc(history, func(listing *segment.Listing) bool { return listing.URL == stored.Listing.URL })
		for _, listing := range listings {
			if ordinal >= 0 && listing.Index > history[ordinal].Index && listing.URL != stored.Listing.URL && listing.First <= stored.First && stored.Last.Index <= listing.Last {
				replacements[stored] = listing
			}
		}
	}
}
