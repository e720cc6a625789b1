package transport

import (
	"errors"
	"fmt"
	"net/http"
	"strconv"

	"github.com/juniper-grid/sensorlog/internal/topology"
)

const (
	protocolVersion = "1"

	versionHeader  = "Sensorlog-Version"
	clusterHeader  = "Sensorlog-Cluster"
	fromHeader     = "Sensorlog-From"
	toHeader       = "Sensorlog-To"
	instanceHeader = "Sensorlog-Instance"
	checksumHeader = "Sensorlog-Checksum"
)

var (
	errNoIdentity      = errors.New("node does not belong to a cluster yet")
	errIdentityChanged = errors.New("cluster ID or node ID changed")
)

// identity is the cluster and node of a Transport. Node 0 means none yet.
type identity struct {
	clusterID string
	node      topology.NodeID
}

func formatNode(node topology.NodeID) string { return strconv.FormatUint(uint64(node), 10) }

// buildHeader returns the header of a request to the given node.
func (local identity) buildHeader(to topology.NodeID) http.Header {
	return http.Header{
		versionHeader: {protocolVersion},
		clusterHeader: {local.clusterID},
		fromHeader:    {formatNode(local.node)},
		toHeader:      {formatNode(to)},
	}
}

// checkProtocol verifies that request comes from a node that speaks this protocol version.
func checkProtocol(request *http.Request) error {
	// After DNS rebinding, a web page can set the other headers but cannot remove this one.
	if request.Header["Origin"] != nil {
		return errors.New("request has an Origin header: a web page may not call the peer address")
	}
	if version := request.Header.Get(versionHeader); version != protocolVersion {
		return fmt.Errorf("request has peer protocol version %q, expected %q", version, protocolVersion)
	}
	return nil
}

// checkRequest verifies that request comes from this cluster and is meant for
// this node.
func (local identity) checkRequest(request *http.Request) error {
	if err := checkProtocol(request); err != nil {
		return err
	}
	if local.node == 0 {
		return errNoIdentity
	}
	if clusterID := request.Header.Get(clusterHeader); clusterID != local.clusterID {
		return fmt.Errorf("request is for cluster %q, but this node belongs to cluster %q", clusterID, local.clusterID)
	}
	if to := request.Header.Get(toHeader); to != formatNode(local.node) {
		return fmt.Errorf("request is for node %q, but this is node %d", to, local.node)
	}
	if ParseCaller(request) == 0 {
		return fmt.Errorf("request has invalid sender node ID %q", request.Header.Get(fromHeader))
	}
	return nil
}

// ParseCaller returns the node that made a call, or 0 if it has no identity.
func ParseCaller(request *http.Request) topology.NodeID {
	node, err := strconv.ParseUint(request.Header.Get(fromHeader), 10, 32)
	if err != nil {
		return 0
	}
	return topology.NodeID(node)
}
