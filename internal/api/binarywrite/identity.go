package binarywrite

import "fmt"

// ClusterHeader is in every response of a started node. Its value is FormatClusterHash of Cluster.Hash.
const ClusterHeader = "Sensorlog-Cluster"

// FormatClusterHash returns the value of ClusterHeader.
func FormatClusterHash(hash uint64) string { return fmt.Sprintf("%016x", hash) }
