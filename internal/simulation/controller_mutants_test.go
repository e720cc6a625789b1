package simulation

const (
	controllerScript  = "simulation.TestControllerHealsThroughFaults"
	addedShardsScript = "simulation.TestControllerAddsShardsThroughFaults"
)

// controllerMutants each remove one rule of the controller.
var controllerMutants = []mutant{
	{"controller keeps a stalled move", controllerScript, false, []substitution{
		{"cluster/controller/rules/task.go", "isStalled := t.state.moves.isStalled(t.group)", "isStalled := false"},
	}},
	{"controller removes a voter before it adds one", controllerScript, false, []substitution{
		{"cluster/controller/rules/task.go", "case !isForced && add != 0 && !slices", "case !isForced && !isRemovalDue && add != 0 && !slices"},
		{"cluster/controller/rules/task.go", "clustermap.HaveSameElements(leader.Voters, group.Members())", "slices.Contains(leader.Voters, remove)"},
	}},
	{"controller keeps the learner of a canceled move", controllerScript, false, []substitution{
		{"cluster/controller/rules/task.go", "if learner != add {", "if false {"},
	}},
	{"planner keeps a lost incoming voter", "simulation.TestControllerHealsAJointMembershipWithoutItsZone", false, []substitution{
		{"cluster/placement/plan.go", "return removed != incoming && ", "return "},
	}},
	{"planner keeps an incoming voter that awaits a lost one", "simulation.TestControllerHealsAJointMembershipWhoseIncomingVoterPolls", false, []substitution{
		{"cluster/placement/plan.go", "report.Has(observation.Polling) && isLost(leader.Outgoing)", "false"},
	}},
	{"controller updates a group of another version", "cluster/controller/rules.TestGroupUpdateFailsAfterAnotherChangeOfTheGroup", false, []substitution{
		{"cluster/controller/rules/action.go", "if group.Version != a.Group.Version {", "if false {"},
	}},
	{"controller activates shards without a leader", addedShardsScript, false, []substitution{
		{"cluster/controller/rules/shards.go", "return observed.FindLeader(shard) == nil", "return false"},
	}},
	{"controller ignores the logged shard count", addedShardsScript, false, []substitution{
		{"cluster/controller/rules/shards.go", "knownCount := observed.CountKnownShards()", "knownCount := 0"},
		{"cluster/controller/rules/shards.go", "loggedCount > next.CountActiveShards()", "loggedCount < 0"},
	}},
	{"controller does not heal around a failed disk", controllerScript, false, []substitution{
		{"cluster/controller/rules/nodes.go", "h.failed[id] = true", "h.failed[id] = false"},
	}},
}
