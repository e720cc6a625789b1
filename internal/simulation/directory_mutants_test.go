package simulation

const (
	directoryTest   = "simulation.TestDirectoryUnderFaults"
	addedShardsTest = "simulation.TestAddedShardsUnderFaults"
)

// directoryMutants each remove one rule of docs/reference/directory.md.
var directoryMutants = []mutant{
	{"shard stores a farm's source before the farm's marker has committed", directoryTest, false, []substitution{
		{"cluster/directory/messages.go", "a.mark.shardCount > 0 && a.mark.firstShard != a.Shard", "false"},
	}},
	{"reader ignores the marker of a longer list", directoryTest, false, []substitution{
		{"cluster/directory/reads.go", "c.Farm == 0 || ", "true || "},
	}},
	{"second farm of a known turbine lacks its shard", directoryTest, false, []substitution{
		{"cluster/directory/table.go", "known.weight > 0 && t.isListed(demand.Farm, destination.Shard)", "known.weight > 0"},
	}},
	{"markers are trusted after a forced recovery", "simulation.TestMarkersOfAnEarlierShardEpochAreNotTrusted", false, []substitution{
		{"cluster/directory/reads.go", "if failed.Epoch != c.Epoch {", "if failed.Epoch>>16 != c.Epoch>>16 {"},
	}},
	{"known turbines of a request are sent while its new ones have no shard", directoryTest, false, []substitution{
		{"ingest/destinations.go", `return nil, 0, newError(Rejected, "this node could not look up the shard of a turbine: %v; nothing was stored, send the batch again", err)`,
			"routes, epoch, _ = r.writer.router.FindCachedRoutes(demands)\n\t\tr.bucket = append(r.bucket, 0)"},
		{"ingest/writer.go", "lines := r.invalidLines\n", "if len(r.bucket) > 0 {\n\t\treturn newError(Unknown, \"incomplete\")\n\t}\n\tlines := r.invalidLines\n"},
	}},
	{"shard accepts the routes of an earlier directory epoch", "simulation.TestRouteThatARebuildHasFreedIsRefused", false, []substitution{
		{"replication/replica/proposals.go", "if epoch == sharding.JoinEpochs(directoryEpoch, consensus.EpochOf(g.term)) {", "if sharding.ShardEpochOf(epoch) == consensus.EpochOf(g.term) {"},
	}},
	{"shard stores a batch without a line that its floor still accepts", "simulation.TestRetryReportsALineThatOnlyOneNodeHasExpired", false, []substitution{
		{"replication/replica/proposals.go", "row.ParseOmissions(command).RequiredFloor > g.store.ReadingsFloor()", "false"},
	}},
	{"reader ignores the directory epoch", "simulation.TestMarkersOfAnEarlierDirectoryEpochAreNotTrusted", false, []substitution{
		{"cluster/directory/reads.go", "result.Snapshot.FindDirectoryEpoch(sharding.DirectoryEpochOf(c.Epoch))", "sharding.DirectoryEpochOf(c.Epoch)"},
	}},
	{"batch IDs are filtered without the generation", directoryTest, false, []substitution{
		{"cluster/directory/table.go", "epoch: uint32(t.epoch), number: uint32(weight)", "number: uint32(weight)"},
		{"cluster/directory/table.go", "Generation: t.epoch}", "}"},
		{"cluster/directory/inventory.go", "generation = found.rebuiltEpoch", "generation = 0"},
		{"cluster/directory/inventory.go", "generations[name] = v.rebuiltEpoch", "generations[name] = 0"},
	}},
	{"reader of all shards ignores the logged count", addedShardsTest, false, []substitution{
		{"cluster/directory/reads.go", "failed.ShardCount <= c.ShardCount", "true"},
	}},
	{"shard accepts a deletion that states a lower count", "replication/replica.TestDeletionThatStatesALowerShardCountIsRefused", false, []substitution{
		{"replication/replica/deletion_nonce.go", " || p.nonce.ShardCount < g.store.FindShardCount()", ""},
	}},
	{"directory uses added shards without logging their count", addedShardsTest, false, []substitution{
		{"cluster/directory/added_shards.go", "markers := s.listCountMarkers(shardCount)", "var markers [][]byte"},
	}},
	{"added shard does not know its turbines' generation", "simulation.TestAddedShardStatesTheGenerationOfItsTurbines", false, []substitution{
		{"cluster/directory/added_shards.go", "int(shard) >= usedCount && epoch > 0", "false"},
	}},
	{"rebuild omits added shards", addedShardsTest, false, []substitution{
		{"cluster/directory/rebuild.go", "shardCount := s.router.ShardCount() //", "shardCount := s.config.ShardCount //"},
		{"cluster/directory/rebuild.go", "s.prepareShards(len(previous.loads), shardCount)", "s.prepareShards(shardCount, shardCount)"},
		{"cluster/directory/rebuild.go", "range slices.Sorted(maps.Keys(previous.turbines))", "range slices.Sorted(maps.Keys(previous.turbines))[:0]"},
		{"cluster/directory/rebuild.go", "if found.shardCount > shardCount {", "if false {"},
	}},
	{"rebuild forgets deleted turbines", directoryTest, false, []substitution{
		{"cluster/directory/inventory.go", "if !hasSeries[name] {", "if false {"},
	}},
}
