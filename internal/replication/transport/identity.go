package transport

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/sys/webguard"
)

const (
	versionHeader   = "Sensorlog-Version"
	supportedHeader = "Sensorlog-Supported-Version"
	clusterHeader   = "Sensorlog-Cluster"
	fromHeader      = "Sensorlog-From"
	addressHeader   = "Sensorlog-From-Address"
	mapHeader       = "Sensorlog-Map"
	toHeader        = "Sensorlog-To"
	instanceHeader  = "Sensorlog-Instance"
	checksumHeader  = "Sensorlog-Checksum"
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

func formatVersion(version topology.FormatVersion) string { return strconv.Itoa(int(version)) }

// parseVersion returns the format version in a header, or zero if it is invalid.
func parseVersion(text string) topology.FormatVersion {
	version, err := strconv.ParseUint(text, 10, 8)
	if err != nil {
		return 0
	}
	return topology.FormatVersion(version)
}

// parseSupportedFormat returns the newest format version that the sender of header supports.
func parseSupportedFormat(header http.Header) topology.FormatVersion {
	return max(1, parseVersion(header.Get(supportedHeader))) // Release 0.2.0 sends no such header.
}

// Format returns the cluster's format version as this node knows it.
func (transport *Transport) Format() *topology.ClusterFormat { return &transport.format }

// RaiseFormat raises Format. From then on no node that lacks support for version can connect. Calls must not overlap.
func (transport *Transport) RaiseFormat(version topology.FormatVersion) {
	if transport.format.Raise(version) {
		transport.visitConnections((*connection).checkFormatLocked)
	}
}

// SetProvisionalFormat excludes the nodes that lack support for version, until the next call. Unlike RaiseFormat, it leaves Format as it is.
func (transport *Transport) SetProvisionalFormat(version topology.FormatVersion) {
	if transport.provisionalFormat.Swap(uint32(version)) < uint32(version) {
		transport.visitConnections((*connection).checkFormatLocked)
	}
}

// getRequiredFormat returns the version that a peer must support.
func (transport *Transport) getRequiredFormat() topology.FormatVersion {
	return max(transport.format.Version(), topology.FormatVersion(transport.provisionalFormat.Load()))
}

// checkFormatLocked closes an established connection to a process that cannot read the cluster's formats.
func (link *connection) checkFormatLocked() {
	if link.socket == nil {
		return
	}
	if err := link.peer.transport.checkSupportedFormat(link.supportedFormat); err != nil {
		link.closeLocked(err)
	}
}

func (transport *Transport) checkSupportedFormat(supported topology.FormatVersion) error {
	if required := transport.getRequiredFormat(); supported < required {
		return fmt.Errorf("the cluster has format version %d, and the connecting node's release supports only up to %d; "+
			"stop that node, and start the cluster's release on its data directory", required, supported)
	}
	return nil
}

// Caller is the origin of a connection or call.
type Caller struct {
	Node topology.NodeID
	// Address is the advertised one. MapID identifies the caller's cluster map.
	Address, MapID string
}

// PeerCheck admits or refuses a connection or call that a node of this cluster makes to path. It may block briefly.
type PeerCheck func(ctx context.Context, caller Caller, path string) error

type peerAdmission struct {
	self  Caller
	check PeerCheck
}

// SetPeerCheck sets the PeerCheck of later connections and calls, and the Address and MapID that the checks of other nodes see.
func (transport *Transport) SetPeerCheck(self Caller, check PeerCheck) {
	transport.admission.Store(&peerAdmission{self, check})
}

// buildHeader returns the header of a request to the given node.
func (transport *Transport) buildHeader(local identity, to topology.NodeID) http.Header {
	header := http.Header{
		versionHeader:   {formatVersion(transport.getRequiredFormat())},
		supportedHeader: {formatVersion(topology.NewestFormat)},
		clusterHeader:   {local.clusterID},
		fromHeader:      {formatNode(local.node)},
		toHeader:        {formatNode(to)},
	}
	if admission := transport.admission.Load(); admission != nil {
		header.Set(addressHeader, admission.self.Address)
		header.Set(mapHeader, admission.self.MapID)
	}
	return header
}

// checkProtocol verifies that request comes from a node whose format versions are compatible with this node's.
func (transport *Transport) checkProtocol(request *http.Request) error {
	// A node's GET is an upgrade. A page can request one only for a WebSocket, which has an Origin header.
	if webguard.IsFromBrowser(request) || request.Method != http.MethodPost && request.Header["Upgrade"] == nil {
		return errors.New("request is not from a node: a web page may not call the peer address")
	}
	text := request.Header.Get(versionHeader)
	if version := parseVersion(text); version == 0 || version > topology.NewestFormat {
		return fmt.Errorf("request has format version %q, and this node's release supports only up to %d", text, topology.NewestFormat)
	}
	return transport.checkSupportedFormat(parseSupportedFormat(request.Header))
}

// checkRequest verifies that request comes from this cluster and is meant for
// this node.
func (transport *Transport) checkRequest(local identity, request *http.Request) error {
	if err := transport.checkProtocol(request); err != nil {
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
	if admission := transport.admission.Load(); admission != nil {
		caller := Caller{ParseCaller(request), request.Header.Get(addressHeader), request.Header.Get(mapHeader)}
		return admission.check(request.Context(), caller, request.URL.Path)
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
