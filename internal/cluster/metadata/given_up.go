package metadata

import "errors"

// givenUpFileName marks the data directory of a node whose admission a forced recovery has lost.
const givenUpFileName = "given-up"

// errGivenUp replaces ErrRemoved for such a node. Its replicas were not moved, so its disk may hold the only copy of a write.
var errGivenUp = errors.New("a forced recovery has continued from a cluster map that precedes this node's admission, so its data directory may hold " +
	"acknowledged writes that the cluster lacks; move that directory away and keep it, and start the node on an empty one to join again")

// checkMembership returns nil if m lists self. A map that has never assigned self's ID, or has assigned it to another node, has not removed self.
func (m *Map) checkMembership(self *Node) (markerFileName string, err error) {
	switch listed := m.Node(self.ID); {
	case listed != nil && listed.Name == self.Name:
		return "", nil
	case listed != nil || self.ID >= m.NextNodeID:
		return givenUpFileName, errGivenUp
	}
	return removedFileName, ErrRemoved
}
