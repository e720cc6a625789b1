package tiering

import (
	"context"
	"slices"
	"time"

	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store/manifest"
)

// This file decides what the lists of other publishers keep: rules 3 and 6 of collection.

func (w *Worker) isOwnDisk(diskID uint64) bool {
	_, isFound := slices.BinarySearch(w.ownDiskIDs, diskID)
	return isFound
}

func (w *Worker) addOwnDisks(diskIDs []uint64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.ownDiskIDs = slices.Compact(slices.Sorted(slices.Values(slices.Concat(w.ownDiskIDs, diskIDs))))
}

// choosePeerDisksJob lets a follower that has just started learn the disks of its group from a peer. If all members restart in turn
// with new disk IDs, they thus still know those in the last published list.
func (w *Worker) choosePeerDisksJob(request Request) job {
	if request.Term != 0 || len(request.Peers) == 0 || len(w.ownDiskIDs) > 0 || !w.allowsFormat7() || w.isWithin(w.peerCallTime, time.Second) {
		return nil
	}
	return func(ctx context.Context) (*segment.Listing, error) {
		members, _ := request.ListMemberStubs(ctx)
		w.addOwnDisks(members.DiskIDs)
		w.peerCallTime = w.Now()
		return nil, nil
	}
}

// isOfOtherDisks reports whether list may be of a group that has none of our disks. A list from before topology.Format7 names none.
// It is ours if one of ours has published it, or has existed since before its newest upload, which the disks of a later copy have not.
// An upload time in the future proves nothing.
func (c *collection) isOfOtherDisks(list *publishedList) bool {
	if len(list.diskIDs) > 0 {
		return !slices.ContainsFunc(list.diskIDs, c.isOwnDisk)
	}
	return len(list.history) > 0 && list.publisherDiskID != c.Node.DiskID && !c.isOwnDisk(list.publisherDiskID) &&
		!slices.ContainsFunc(list.history, func(listing *segment.Listing) bool {
			return c.oldestDiskSeconds <= listing.UploadSeconds && listing.UploadSeconds <= c.latestTime.Unix()
		})
}

// inheritDisks adds the disks of each list that has one of ours.
func (c *collection) inheritDisks(scans []*directoryScan) {
	for previousCount := 0; previousCount < len(c.ownDiskIDs); {
		previousCount = len(c.ownDiskIDs)
		for _, scan := range scans {
			for _, list := range scan.lists {
				if !c.isOfOtherDisks(list) {
					c.addOwnDisks(list.diskIDs)
				}
			}
		}
	}
}

func (c *collection) isOfOtherHistory(fileName string, list *publishedList) bool {
	name, _ := parseObjectName(fileName) // scanDirectory has checked it.
	return c.isOfOtherDisks(list) || consensus.EpochOf(name.term) > consensus.EpochOf(c.request.Term) ||
		slices.ContainsFunc(list.history, func(listing *segment.Listing) bool {
			_, isKnown := c.ordinals[getObjectName(listing)]
			return !isKnown
		})
}

func (c *collection) hasExpired(fileName string, list *publishedList) bool {
	name, _ := parseObjectName(fileName) // scanDirectory has checked it.
	return name.expirySeconds < c.now.Unix() && !c.isOfOtherHistory(fileName, list)
}

// addClaims sets claimedNames and hasListOfOtherDisks.
func (c *collection) addClaims(scans []*directoryScan) {
	for _, scan := range scans {
		for fileName, list := range scan.lists {
			if c.hasExpired(fileName, list) {
				continue
			}
			// Only another history itself knows whether its members and its grace period still need a replaced object.
			listings := list.history
			if c.isOfOtherHistory(fileName, list) {
				c.hasListOfOtherDisks = c.hasListOfOtherDisks || c.isOfOtherDisks(list)
				c.reportOtherHistory(scan.url + "/" + fileName)
			} else {
				listings, _ = manifest.SelectUnreplaced(listings)
			}
			for _, listing := range listings {
				c.claimedNames[getObjectName(listing)] = true
			}
		}
	}
}

// reportOtherHistory logs one list per hour, unless the rebuild of a missing object may need it.
// Below format 7, the leader does not know its members' disks, and cannot tell their lists from those of a copy.
func (c *collection) reportOtherHistory(url string) {
	if c.allowsFormat7() && !c.hasMissingObject && !c.isWithin(c.reportTime, time.Hour) {
		c.reportTime = c.Now()
		c.Versions.Logger.Warn("the list of a copy of the cluster, or of its state before a move or a recovery, keeps objects from deletion; "+
			"remove that file once no such disks will run again, and the status shows no missing object", "list", url)
	}
}
