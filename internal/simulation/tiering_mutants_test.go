package simulation

// tieringMutants each remove one rule of tiering.
var tieringMutants = []mutant{
	{"upload is not verified", "simulation.TestDamagedUploadIsNeverListed", false, []substitution{
		{"storage/store/tiering/upload.go", "err = u.verifyObjects(ctx, listing)", "_ = u.verifyObjects"},
	}},
	{"upload of an earlier term is listed", "simulation.TestUploadOfAnEarlierTermIsNotListed", false, []substitution{
		{"replication/replica/tiering.go", " || g.core.Term() != term", ""},
	}},
	{"later stub does not win", "simulation.TestReplacedObjectStaysForTheGracePeriod", false, []substitution{
		{"storage/store/manifest/listings.go", " && other.Listing.Index >= listing.Index", ""},
	}},
	{"local segment replaces a stub", "simulation.TestTieringUnderFaults", false, []substitution{
		{"storage/store/manifest/version.go", "subject.IsStub() && !subject.Damaged()", "false"},
	}},
	{"stub precedes its derived rollups", "simulation.TestRollupsAreWrittenBeforeTheirReadingsLeave", false, []substitution{
		{"storage/store/tiering.go", "case current.Rollups.Index < stub.Last.Index:", "case false:"},
	}},
	{"stub precedes its final rollups", "simulation.TestFollowerWithoutFinalRollupsKeepsItsStub", false, []substitution{
		{"storage/store/tiering.go", "case current.FinalFloor < stub.FinalFloor():", "case false:"},
	}},
	{"latest readings need their object", "simulation.TestLatestReadingsNeedNoObject", false, []substitution{
		{"storage/store/layers/objects.go", "!isDeleted && last.Timestamp <= times.Max", "isDeleted && false"},
	}},
	{"stub's last reading ignores tombstones", "simulation.TestTieringUnderFaults", false, []substitution{
		{"storage/store/layers/objects.go", "!isDeleted && last.Timestamp <= times.Max", "isDeleted || last.Timestamp <= times.Max"},
	}},
	{"rollup update waits for an object", "simulation.TestLateReadingDuringAnOutageStallsNoRollups", false, []substitution{
		{"storage/store/rollups/objects.go", "if !u.noteObjectError(err) {", "if err != nil || !u.noteObjectError(err) {"},
	}},
	{"unread day stays valid", "simulation.TestLateReadingDuringAnOutageStallsNoRollups", false, []substitution{
		{"storage/store/rollups/update.go", "next.Invalid.AddWidened(u.unreadDays, segment.Day)", "next.Invalid.AddWidened(nil, segment.Day)"},
	}},
	{"new replica computes rollups from objects", "simulation.TestEmptyReplicaReadsNoObject", false, []substitution{
		{"storage/store/manifest/listings.go", "v.Objects.PendingObjectBytes > derivedBytes", "derivedBytes < 0"},
	}},
	{"lost object damages its stub", "simulation.TestLostObjectBlocksNothingElse", false, []substitution{
		{"storage/segment/object.go", "f.objectFault.Store(&objectFault{firstPage, endPage, err})", "f.objectFault.Store(&objectFault{firstPage, endPage, err}); f.damaged.Store(true)"},
	}},
	{"received stub is not listed again", "simulation.TestSurvivorListsAReceivedStubAgain", false, []substitution{
		{"storage/store/tiering/worker.go", "unlisted != nil {", "unlisted != nil && false {"},
	}},
	{"restored cluster keeps its source's list", "storage/store.TestListingsOfAnotherClusterDoNotCount", false, []substitution{
		{"storage/store/manifest/listings.go", "return !IsOfCluster(listing, clusterID)", "return false"},
	}},
	{"replaced object has no grace period", "simulation.TestReplacedObjectStaysForTheGracePeriod", false, []substitution{
		{"storage/store/tiering/collect.go", "c.getUploadSeconds(c.findReplacement(ordinal)) < c.now.Add(-c.settings.Grace).Unix()", "ordinal >= 0"},
	}},
	{"deletion ignores an absent member", "simulation.TestSurvivorOfAForcedRecoveryFindsItsObjects", false, []substitution{
		{"replication/replica/tiering.go", "answerCount == len(peers)", "answerCount <= len(peers)"},
	}},
	{"deletion ignores the members' stubs", "simulation.TestFinalRollupsOutliveTheLeaderThatExpiredTheirReadings", false, []substitution{
		{"storage/store/tiering/collect.go", " || hasStub || ", " || hasStub && false || "},
	}},
	{"deletion ignores published lists", "simulation.TestAnotherHistoryKeepsItsObjects", false, []substitution{
		{"storage/store/tiering/claims.go", "c.claimedNames[getObjectName(listing)] = true", "c.claimedNames[getObjectName(listing)] = false"},
	}},
	{"list of another history expires", "simulation.TestAnotherHistoryKeepsItsObjects", false, []substitution{
		{"storage/store/tiering/claims.go", "return !isKnown", "return !isKnown && false"},
	}},
	{"list expires by its reader's grace period", "simulation.TestCopyWithShortGracePeriodKeepsTheObjectsOfTheOriginal", false, []substitution{
		{"storage/store/tiering/names.go", "w.readLatestTime().Add(settings.Grace).Unix()", "w.readLatestTime().Unix()"},
	}},
	{"list of other disks expires", "storage/store.TestCopyOnOtherDisksKeepsTheObjectsOfAStoppedOriginal", false, []substitution{
		{"storage/store/tiering/claims.go", "return !slices.ContainsFunc(list.diskIDs, c.isOwnDisk)", "return false"},
	}},
	{"substitute serves what differs", "storage/store.TestOldDiskDoesNotApplyADeletionOfAnotherHistory", false, []substitution{
		{"storage/store/manifest/substitute.go", "return difference.HasSeries(source, field)", "return false"},
	}},
	{"rebuilt object has series of the other history", "simulation.TestSurvivorOnAnOldDiskRebuildsDeletedObjects", false, []substitution{
		{"storage/store/merge/substitute.go", "if kept = segment.NoTime; isFound {", "if isFound {"},
	}},
	{"failing job takes every turn", "simulation.TestDamagedListBlocksNoUpload", false, []substitution{
		{"replication/replica/tiering.go", "if hasWorked {", "if hasWorked && err == nil {"},
	}},
	{"stub's requests starve the copy of rollups", "simulation.TestReplicasWithoutAnyRollupsComputeThem", false, []substitution{
		{"storage/store/tiering.go", " && !s.maintenance.planner.AwaitsPeerCopy(current)", ""},
	}},
	{"leader collects beside a pending listing", "simulation.TestUploadStaysWhileItsListingIsPending", false, []substitution{
		{"storage/store/tiering/worker.go", "request.Term != 0 && !request.HasPendingListing && ",
			"request.Term != 0 && (!request.HasPendingListing || w.chooseCollectJob(current, request, w.Node.Settings(), w.Now()) != nil) && "},
	}},
}
