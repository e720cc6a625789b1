package simulation

const equivalenceTest = "api/httpapi.TestEveryWayToAnAnswerAgrees"

// answerMutants each make the answer to a query depend on the way in which it is asked, or make the feed or an import incomplete or wrong.
var answerMutants = []mutant{
	{"answer of a held snapshot comes from a later window", equivalenceTest, false, []substitution{
		{"query/exec/aggregator.go", " && !task.isHeld", ""},
	}},
	{"answer of InfluxQL rests on the floors of its node", equivalenceTest, false, []substitution{
		{"query/plan/plan.go", "(p.IsPromQL() || p.NeedsAllReadings)", "p.IsPromQL()"},
	}},
	{"answer ignores the floor in the lookback of a condition", equivalenceTest, false, []substitution{
		{"query/aggregate/sensors.go", "closest[index].Selection, times, int64(j.aggregation.MaxGap))", "closest[index].Selection, times, 0)"},
	}},
	{"answer ignores the floor in the lookback of a moved sensor", "api/httpapi.TestMovedSensorIsRefusedIfItsLookbackHasExpired", false, []substitution{
		{"query/aggregate/sensors.go", "active[0].Selection, times, int64(j.aggregation.MaxGap))", "active[0].Selection, times, 0)"},
	}},
	{"answer ignores expired events", equivalenceTest, false, []substitution{
		{"query/aggregate/events.go", "CheckReadingsRetained(c.floors, starts)", "CheckReadingsRetained(c.floors, segment.Intersect(starts, c.plan.Range))"},
	}},
	{"answer takes a sensor of another farm", equivalenceTest, false, []substitution{
		{"query/aggregate/sensors.go", "string(name) == j.aggregation.FarmKey", "false"},
	}},
	{"answer takes another inverter's sensor for a silent one", equivalenceTest, false, []substitution{
		{"query/aggregate/sensors.go", "if own.Fields != nil {", `if own.Fields != nil && len(row.FindLabel(j.catalog.SourceKey(source), "inverter")) == 0 {`},
	}},
	{"answer has the arithmetic mean of a direction", equivalenceTest, false, []substitution{
		{"query/aggregate/means.go", "m.isDirection && least != greatest", "false"},
	}},
	{"answer reads the ends of events in the zone of its months", equivalenceTest, false, []substitution{
		{"query/aggregate/plan.go", "loadZone(aggregation.EndZone)", "location, nil"},
	}},
	{"answer of InfluxQL ends at a staleness marker", equivalenceTest, false, []substitution{
		{"api/influxapi/latest.go", "case timestamp > times.Min:", "case false:"},
	}},
	{"feed omits the lookback of a condition", "query.TestFeedListsTheBucketsWithinMaxGap", false, []substitution{
		{"query/aggregate/reach.go", "NewJoiner(&widest.aggregation, nil).AddLookback(widest.addMargins(row.TimeRange{}))", "widest.addMargins(row.TimeRange{})"},
	}},
	{"feed ignores a rebuild of the directory", "query.TestFeedSendsADeletionOfAShardThatTheDirectoryHasForgotten", false, []substitution{
		{"query/fanout/shards.go", "d.Config.Router.DirectoryEpoch() > p.Feed.DirectoryEpoch", "false"},
	}},
	{"feed ignores a rebuild that only a shard reports", "query.TestFeedLearnsOfARebuildFromAShard", false, []substitution{
		{"query/feed.go", " || f.seenDirectoryEpoch > f.cursor.directoryEpoch,", ","},
	}},
	{"import ignores a file that changes", "tools/importer/reader.TestFileThatChangesBetweenPassesIsAnError", false, []substitution{
		{"tools/importer/reader/unchanged.go", "info.Size() != in.sizeBytes || !info.ModTime().Equal(in.modifiedAt)", "info == nil"},
	}},
	{"import reads the ends of events in UTC", "tools/importer/reader.TestEventEndKeepsTheZoneAndDateOrderOfItsFile", false, []substitution{
		{"tools/importer/reader/time_fields.go", "timeFormat{zone: p.times.zone, layout: p.times.layout,", "timeFormat{zone: time.UTC, layout: p.times.layout,"},
	}},
}
