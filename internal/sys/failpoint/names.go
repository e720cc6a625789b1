// Package failpoint lets crash tests kill the process at a named step. A binary
// built with the failpoints tag sends itself SIGKILL when it reaches the step in
// SENSORLOG_FAILPOINT=name[:count] for the count-th time. If SENSORLOG_FAILPOINT_ARM_FILE
// is set, it counts only while that file exists. It blocks WAL writes while the file in
// SENSORLOG_FAILPOINT_STALL_FILE exists, and flushes while that path with ".flush" does.
// Other builds contain no checks.
package failpoint

// The steps of building, swapping, sending and installing a segment.
const (
	SealApplied          = "seal-applied"
	SegmentWritten       = "segment-written" // Before the file is synced.
	BeforeManifestSwitch = "before-manifest-switch"
	AfterManifestSwitch  = "after-manifest-switch"
	MergeWritten         = "merge-written" // Before the file is synced.
	BeforeMergeSwitch    = "before-merge-switch"
	AfterMergeSwitch     = "after-merge-switch"
	BeforeRollupSwitch   = "before-rollup-switch"
	AfterRollupSwitch    = "after-rollup-switch"
	BeforeWALRelease     = "before-wal-release"
	ChunkSent            = "chunk-sent"
	ChunkReceived        = "chunk-received"
	BeforeInstall        = "before-install"
	AfterInstall         = "after-install" // The manifest has switched, and the log still holds the covered entries.
)

// Names lists every step.
var Names = []string{
	SealApplied, SegmentWritten, BeforeManifestSwitch, AfterManifestSwitch, BeforeWALRelease,
	MergeWritten, BeforeMergeSwitch, AfterMergeSwitch, BeforeRollupSwitch, AfterRollupSwitch,
	ChunkSent, ChunkReceived, BeforeInstall, AfterInstall,
}
