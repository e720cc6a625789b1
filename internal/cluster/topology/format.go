package topology

import "sync/atomic"

// FormatVersion selects the disk and wire formats that the nodes of a cluster write. A node reads every
// format through NewestFormat at all times. docs/formats.md lists what each version adds.
type FormatVersion uint8

// The format versions.
const (
	Format5 FormatVersion = 5
	Format6 FormatVersion = 6
	Format7 FormatVersion = 7
	// MinimumFormat is the least version that this program writes, and that a peer must support.
	MinimumFormat = Format5
	// NewestFormat is the greatest version that this program supports.
	NewestFormat = Format7
)

// ClusterFormat is one node's copy of the cluster's format version, which only increases. It is safe for
// concurrent use. The zero value is at MinimumFormat, and a nil pointer at NewestFormat.
type ClusterFormat struct{ version atomic.Uint32 }

// Version returns the current version.
func (f *ClusterFormat) Version() FormatVersion {
	if f == nil {
		return NewestFormat
	}
	return max(MinimumFormat, FormatVersion(f.version.Load()))
}

// Allows reports whether every node of the cluster can read the formats of version.
func (f *ClusterFormat) Allows(version FormatVersion) bool { return f.Version() >= version }

// Raise increases the version, and reports whether it was lower. Calls must not overlap.
func (f *ClusterFormat) Raise(version FormatVersion) bool {
	if f.Allows(version) {
		return false
	}
	f.version.Store(uint32(version))
	return true
}
