package main

import (
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/replicaops"
)

func TestMissingDigestsAreSummarizedPerNode(t *testing.T) {
	down := replicaops.ReplicaDigest{Node: "n3", Error: "connection refused"}
	agreeing := replicaops.Verification{Replicas: []replicaops.ReplicaDigest{{Node: "n1", Digest: "a"}, {Node: "n2", Digest: "a"}, down}}
	differing := replicaops.Verification{Replicas: []replicaops.ReplicaDigest{down, {Node: "n1", Digest: "a"}, {Node: "n2", Digest: "b"}}}
	if hasDifferentDigests(agreeing) || !hasDifferentDigests(differing) {
		t.Fatal("expected only two different digests to count as a difference, and not a missing one")
	}
	const expected = "No digest from n3 for shards 4, 7. First error: connection refused\n"
	if actual := formatMissingDigests([]uint32{4, 7}, []replicaops.Verification{agreeing, differing}); actual != expected {
		t.Fatalf("summary = %q, expected %q", actual, expected)
	}
}
