package store

import (
	"errors"
	"syscall"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/sys/diskspace"
)

const (
	// maxShrinkProbes limits the peer's segments that one attempt examines, because the peer pins each for a while.
	maxShrinkProbes = 8
	// A peer's segment is worth its download if it saves at least the local bytes over minShrinkDivisor.
	minShrinkDivisor = 8
)

// DescribeSegment returns a peer's intact segment that covers index. The peer can then be asked for its content.
type DescribeSegment func(index topology.LogIndex) (Descriptor, error)

// BeginDownloadOrMakeRoom is BeginDownload for a segment of the peer behind describe. If that does not fit, it deletes the
// quarantined segments whose entries the peer has. Failing that, the result may instead receive a segment that replaces
// larger ones of this store: a replica that is too full to receive a deletion thus receives its effect.
// Calls must not overlap.
func (s *Store) BeginDownloadOrMakeRoom(descriptor Descriptor, describe DescribeSegment) (*Download, error) {
	download, err := s.BeginDownload(descriptor)
	if !errors.Is(err, syscall.ENOSPC) {
		return download, err
	}
	if hasShrunk := s.quarantine.shrinkForPeer(descriptor, describe); hasShrunk {
		return nil, err // The next attempt describes the segment again, which renews the peer's pin.
	}
	durableIndex := s.Durable().Index
	for range maxShrinkProbes {
		s.shrinkIndex = s.skipStubs(s.shrinkIndex)
		if s.shrinkIndex >= durableIndex {
			s.shrinkIndex = 0
			break
		}
		candidate, describeErr := describe(s.shrinkIndex + 1)
		if describeErr != nil {
			s.shrinkIndex = 0
			break
		}
		s.shrinkIndex = candidate.Last.Index
		if replacedBytes := s.countReplacedBytes(candidate); candidate.Bytes() < replacedBytes-replacedBytes/minShrinkDivisor {
			return s.BeginDownload(candidate)
		}
	}
	return nil, err
}

// skipStubs returns the log index from index on that precedes a segment with local blocks, or the durable index.
// A tiered shard has mostly stubs, whose probes would delay those of the segments that take the space.
func (s *Store) skipStubs(index topology.LogIndex) topology.LogIndex {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	current := s.versions.Current()
	for _, stored := range current.Segments[current.FindRankAfter(index):] {
		if !stored.IsStub() {
			return max(index, stored.First-1)
		}
	}
	return current.Durable.Index
}

// BeginUrgentDownload is BeginDownloadOrMakeRoom for a replica without which its shard commits nothing, not even a deletion.
// It may use the disk reserve, but only if all of the peer's segments through lastIndex fit into half of it:
// a part of the catch-up would take the space for rewrites, and let nothing commit.
func (s *Store) BeginUrgentDownload(descriptor Descriptor, describe DescribeSegment, lastIndex topology.LogIndex) (*Download, error) {
	download, err := s.BeginDownloadOrMakeRoom(descriptor, describe)
	if !errors.Is(err, syscall.ENOSPC) {
		return download, err
	}
	spareBytes := s.directory.Disk.Measure()[diskspace.Reclaim]/2 - descriptor.Bytes()
	for index := descriptor.Last.Index; index < lastIndex && spareBytes >= 0; {
		next, describeErr := describe(index + 1)
		if describeErr != nil || next.Last.Index <= index {
			return nil, err
		}
		index, spareBytes = next.Last.Index, spareBytes-next.Bytes()
	}
	if spareBytes < 0 {
		return nil, err
	}
	return s.beginDownload(descriptor, descriptor.Bytes())
}

// BeginNeededRollups is BeginDownload for the file that FindNeededRollups has asked for.
func (d *Download) BeginNeededRollups(descriptor Descriptor) (*Download, error) {
	s := d.store
	// Several such files may precede the segment's installation, so each leaves room for a rewrite.
	return s.beginDownload(descriptor, min(s.countReplacedBytes(d.descriptor), s.directory.Disk.Measure()[diskspace.Reclaim]/2))
}

// countReplacedBytes returns the size of the segments that a peer's file makes redundant by itself.
func (s *Store) countReplacedBytes(descriptor Descriptor) (totalBytes int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, stored := range s.versions.Current().Segments {
		if !descriptor.IsRollup() && descriptor.First <= stored.First && stored.Last.Index <= descriptor.Last.Index {
			totalBytes += stored.Size
		}
	}
	return totalBytes
}

// reserveSpace returns d, or closes it after an error. The file may use the space for rewrites as far as it leads to freedBytes.
func (d *Download) reserveSpace(freedBytes int64) (_ *Download, err error) {
	disk := d.store.directory.Disk
	_, _, remainingBytes, _ := d.Next()
	priority := diskspace.Backlog
	if freedBytes > 0 && remainingBytes-freedBytes <= max(disk.Measure()[diskspace.Backlog], 0) {
		priority = diskspace.Reclaim
	}
	d.space, err = disk.Reserve(priority, remainingBytes)
	if err != nil {
		d.Close()
		return nil, err
	}
	d.file = d.space.Track(d.file)
	return d, nil
}
