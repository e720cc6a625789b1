package tiering

import (
	"encoding/binary"
	"fmt"
	"path"
	"strings"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
)

// The URL of a listing or a published list is LOCATION/CLUSTER/SHARD/NAME, before its suffix. A name has the term of the leader
// that wrote it, the Unix time at which that leader's grace period ends, its Node.DiskID, and a random part. So a copy of the cluster
// with a shorter grace period deletes nothing sooner. In the names of release 0.6.0, the disk ID is random too.
const objectNameFormat = "%016x-%010x-%016x%016x"

// objectName is a parsed name.
type objectName struct {
	term           topology.Term
	expirySeconds  int64
	diskID, random uint64
}

func (n objectName) String() string {
	return fmt.Sprintf(objectNameFormat, uint64(n.term), n.expirySeconds, n.diskID, n.random)
}

// parseObjectName ignores all suffixes. It reports false for a name that no leader has written.
func parseObjectName(fileName string) (name objectName, isValid bool) {
	stem, _, _ := strings.Cut(fileName, ".")
	_, err := fmt.Sscanf(stem, objectNameFormat, &name.term, &name.expirySeconds, &name.diskID, &name.random)
	return name, err == nil && name.String() == stem
}

func (w *Worker) newObjectName(request Request, settings Settings) objectName {
	return objectName{request.Term, w.readLatestTime().Add(settings.Grace).Unix(), w.Node.DiskID, request.Random[1]}
}

// LocateRestored returns the URL of the copy of a backup's object with the given hash. All founders of the shard choose the same.
func LocateRestored(location, clusterID string, shard topology.ShardID, term topology.Term, hash [16]byte) string {
	name := objectName{term: term, diskID: binary.BigEndian.Uint64(hash[:]), random: binary.BigEndian.Uint64(hash[8:])}
	return locateShard(location, clusterID, shard) + "/" + name.String()
}

func locateShard(location, clusterID string, shard topology.ShardID) string {
	return fmt.Sprintf("%s/%s/%d", location, clusterID, shard)
}

func getObjectName(listing *segment.Listing) string { return path.Base(listing.URL) }

// splitURL returns the parts of url before and after its last slash.
func splitURL(url string) (directory, name string) {
	index := strings.LastIndexByte(url, '/')
	return url[:max(index, 0)], url[index+1:]
}
