package backup

import (
	"slices"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// trustedFiles holds the files of each shard that a backup may share without verifying their hashes.
type trustedFiles map[topology.ShardID]map[Hash]bool

func (t trustedFiles) addShards(shards []Shard) {
	for _, file := range (&Manifest{Shards: shards}).listFiles() {
		t.addFile(file)
	}
}

func (t trustedFiles) addFile(file segmentFile) {
	if t[file.Shard] == nil {
		t[file.Shard] = map[Hash]bool{}
	}
	t[file.Shard][file.Hash] = true
}

// listTrustedFiles returns nothing without options.TrustsPresentFiles, or if a manifest cannot be read. Otherwise it returns the
// files of the cluster's newest backup. Any other file may be a damaged copy that a failed backup has left.
//
// With options.PrecedesPrune, it returns only the files that every backup of the cluster lists. If one of those is damaged,
// so is each backup that Prune removes. Hence Prune never replaces an intact backup with a damaged one.
func (d Directory) listTrustedFiles(options Options) trustedFiles {
	trusted := trustedFiles{}
	if !options.TrustsPresentFiles {
		return trusted
	}
	names, err := d.ListNames()
	if err != nil {
		return trusted
	}
	backupCount, listingCounts := 0, map[segmentFile]int{}
	for _, name := range slices.Backward(names) {
		manifest, err := d.readNamedManifest(name)
		if err != nil {
			return trusted
		}
		if manifest.ClusterID != options.ClusterID {
			continue
		}
		for _, file := range manifest.listFiles() {
			if listingCounts[file] == backupCount {
				listingCounts[file]++
			}
		}
		if backupCount++; !options.PrecedesPrune {
			break
		}
	}
	for file, listingCount := range listingCounts {
		if listingCount == backupCount {
			trusted.addFile(file)
		}
	}
	return trusted
}
