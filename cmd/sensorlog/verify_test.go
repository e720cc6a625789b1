package main

import (
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/metadata"
)

func TestMissingDigestsAreSummarizedPerNode(t *testing.T) {
	down := metadata.ReplicaDigest{Node: "n3", Error: "connection refused"}
	agreeing := metadata.Verification{Replicas: []metadata.ReplicaDigest{{Node: "n1", Digest: "a"}, {Node: "n2", Digest: "a"}, down}}
	differing := metadata.Verification{Replicas: []metadata.ReplicaDigest{down, {Node: "n1", Digest: "a"}, {Node: "n2", Digest: "b"}}}
	if hasDifferentDigests(agreeing) || !hasDifferentDigests(differing) {
		t.Fatal("expected only two different digests to count as a difference, and not a missing one")
	}
	const expected = "No digest from n3 for shards 4, 7. First error: connection refused\n"
	if actual := formatMissingDigests([]uint32{4, 7}, []metadata.Verification{agreeing, differing}); actual != expected {
		t.Fatalf("summary = %q, expected %q", actual, expected)
	}
}
