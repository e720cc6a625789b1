package binarywrite

import "fmt"

// ClusterHeader is in every response of a started node. Its value is FormatClusterHash of Cluster.Hash.
const ClusterHeader = "Sensorlog-Cluster"

// NodeHeader is in the responses to reads. Its value is the name of the node that serves the read, escaped as a URL's path segment.
const NodeHeader = "Sensorlog-Node"

// FormatClusterHash returns the value of ClusterHeader.
func FormatClusterHash(hash uint64) string { return fmt.Sprintf("%016x", hash) }
