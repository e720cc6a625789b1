package security

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/localnode"
	"github.com/juniper-grid/sensorlog/internal/cluster/rpc"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
)

// fakeLog returns one state in each page.
type fakeLog struct {
	records   []logRecord
	lastNonce uint64
}

func (l *fakeLog) appendStates(_ context.Context, states []scopedState) error {
	for _, state := range states {
		l.lastNonce++
		l.records = append(l.records, logRecord{l.lastNonce, state})
	}
	return nil
}

func (l *fakeLog) readPage(_ context.Context, cursor logCursor) (logPage, error) {
	switch count := int64(len(l.records)); {
	case cursor.Position > count || cursor.Position == 0 && cursor.Nonce != 0 || cursor.Position > 0 && l.records[cursor.Position-1].Nonce != cursor.Nonce:
		return logPage{IsCursorLost: true}, nil
	case cursor.Position == count:
		return logPage{Next: cursor}, nil
	}
	record := l.records[cursor.Position]
	return logPage{States: []scopedState{record.State}, Next: logCursor{cursor.Position + 1, record.Nonce}, HasMore: true}, nil
}

func newTestCopy(t *testing.T, log stateLog, fileSystem vfs.FS, current *clustermap.Map) *scopedCopy {
	if err := fileSystem.MkdirAll("/data"); err != nil {
		t.Fatal(err)
	}
	local := &localnode.Process{FS: fileSystem, Directory: "/data", Logger: slog.New(slog.DiscardHandler)}
	return newScopedCopy(local, log, func() *clustermap.Map { return current })
}

func newTestState(id string, expiry time.Time) scopedState {
	return scopedState{storedToken: storedToken{Token{ID: id, Roles: Write, Match: []string{"power"}, ExpiresAt: expiry}, id}}
}

func TestMergedStatesOnlyAdvance(t *testing.T) {
	early, late := time.Unix(100, 0), time.Unix(200, 0)
	states := []scopedState{newTestState("a", time.Time{}), newTestState("a", late), newTestState("a", early), newRevocation("a")}
	for firstIndex, first := range states {
		for secondIndex, second := range states {
			var table scopedTable
			table.mergeState(first)
			isChanged := table.mergeState(second)
			expected, actual := states[max(firstIndex, secondIndex)], table.findEntry("a")
			if isChanged != (secondIndex > firstIndex) || actual.IsRevoked != expected.IsRevoked || !actual.ExpiresAt.Equal(expected.ExpiresAt) {
				t.Errorf("states %d and %d give %+v with isChanged %t, expected %+v", firstIndex, secondIndex, actual.scopedState, isChanged, expected)
			}
		}
	}
}

func TestNodeRestoresWhatTheLogHasLost(t *testing.T) {
	log, current := &fakeLog{}, &clustermap.Map{ClusterID: "c", FormatVersion: topology.Format6}
	disk := memfs.New()
	survivor := newTestCopy(t, log, disk, current)
	err := log.appendStates(t.Context(), []scopedState{newTestState("revoked", time.Time{}), newTestState("lost", time.Time{}), newRevocation("revoked")})
	if err = errors.Join(err, survivor.synchronize(t.Context()), survivor.saveFile()); err != nil {
		t.Fatal(err)
	}
	// The new records take the positions of the lost ones.
	log.records = log.records[:1]
	err = log.appendStates(t.Context(), []scopedState{newTestState("new1", time.Time{}), newTestState("new2", time.Time{})})
	restarted, joined := newTestCopy(t, log, disk, current), newTestCopy(t, log, memfs.New(), current)
	if err = errors.Join(err, restarted.synchronize(t.Context()), joined.synchronize(t.Context())); err != nil {
		t.Fatal(err)
	}
	for _, node := range []*scopedCopy{restarted, joined} {
		var ids []string
		for _, token := range (&TokenStore{scoped: node}).listScopedTokens() {
			ids = append(ids, token.ID)
		}
		if slices.Sort(ids); !slices.Equal(ids, []string{"lost", "new1", "new2"}) {
			t.Errorf("the valid tokens are %v, expected lost, new1 and new2", ids)
		}
	}
	if other := newTestCopy(t, log, disk, &clustermap.Map{ClusterID: "other"}); other.countEntries() > 0 {
		t.Errorf("a node of another cluster has loaded %d tokens, expected none", other.countEntries())
	}
}

// A node of release 0.5.0 takes every token in the map for one without a scope, and runs only in a cluster of format 5.
func TestScopedTokenNeedsFormat6AndStaysOutOfTheMap(t *testing.T) {
	group, log, current := &fakeGroup{}, &fakeLog{}, &clustermap.Map{FormatVersion: topology.Format5}
	store := NewTokenStore(&fakeAgent{group: group}, true)
	store.scoped = newTestCopy(t, log, memfs.New(), current)
	if _, err := store.CreateScoped(t.Context(), Read, []string{"power"}, "", ""); !rpc.IsRefusal(err) || len(log.records) > 0 {
		t.Fatalf("the error is %v with %d records, expected a refusal and none", err, len(log.records))
	}
	current.FormatVersion = topology.Format6
	issued, err := store.CreateScoped(t.Context(), Read, []string{"power"}, "", "")
	if expected := `{"format_version":1,"tokens":null}`; err != nil || group.record != expected {
		t.Fatalf("the error is %v and the map's record %q, expected no error and %s", err, group.record, expected)
	}
	if _, permitted, err := store.Authenticate(t.Context(), issued.Secret); err != nil || permitted.ContainsSeries(nil, "pitch") {
		t.Errorf("the scope is %v with the error %v, expected one without pitch", permitted, err)
	}
	hash := HashSecret(issued.Secret)
	_, unscopedErr := store.Create(t.Context(), Read, "", hash)
	if _, err := store.CreateScoped(t.Context(), Read, []string{"pitch"}, "", hash); !rpc.IsRefusal(err) || !rpc.IsRefusal(unscopedErr) {
		t.Errorf("the secret with another scope gets %v, and without one %v, expected refusals", err, unscopedErr)
	}

	for number := range maxScopedTokenCount - 1 {
		store.scoped.mergeState(newTestState(strconv.Itoa(number), time.Time{}))
	}
	if _, err := store.CreateScoped(t.Context(), Read, []string{"power"}, "", ""); !rpc.IsRefusal(err) {
		t.Errorf("a token past the limit gets %v, expected a refusal", err)
	}
}

// truncatedLog fails after the first page.
type truncatedLog struct{ *fakeLog }

func (l truncatedLog) readPage(ctx context.Context, cursor logCursor) (logPage, error) {
	if cursor.Position > 0 {
		return logPage{}, errors.New("the metadata group has no leader")
	}
	return l.fakeLog.readPage(ctx, cursor)
}

func TestIncompleteReadOfTheLogRevivesNoToken(t *testing.T) {
	log, current, disk := &fakeLog{}, &clustermap.Map{FormatVersion: topology.Format6}, memfs.New()
	joined := newTestCopy(t, truncatedLog{log}, disk, current)
	if err := log.appendStates(t.Context(), []scopedState{newTestState("revoked", time.Time{}), newRevocation("revoked")}); err != nil {
		t.Fatal(err)
	}
	if syncErr, saveErr := joined.synchronize(t.Context()), joined.saveFile(); syncErr == nil || saveErr != nil {
		t.Fatalf("synchronize returned %v and saveFile %v, expected only the first to fail", syncErr, saveErr)
	}
	for _, node := range []*scopedCopy{joined, newTestCopy(t, log, disk, current)} {
		if entry := node.findEntry("revoked"); entry != nil && entry.isValid(time.Now()) {
			t.Error("the revoked token is valid")
		}
	}
}

// Release 0.6.0 wrote no record of tokens for a scoped token.
func TestScopedTokenWithoutARecordMakesTokensRequired(t *testing.T) {
	store := (&fakeGroup{}).newStore(false)
	store.scoped = newTestCopy(t, &fakeLog{}, memfs.New(), &clustermap.Map{FormatVersion: topology.Format6})
	store.scoped.mergeState(newTestState("a", time.Time{}))
	if !store.IsRequired() {
		t.Error("IsRequired is false, expected true")
	}
}

// interceptedLog calls beforeRead at the start of each readPage.
type interceptedLog struct {
	*fakeLog
	beforeRead func() error
}

func (l *interceptedLog) readPage(ctx context.Context, cursor logCursor) (logPage, error) {
	if err := l.beforeRead(); err != nil {
		return logPage{}, err
	}
	return l.fakeLog.readPage(ctx, cursor)
}

func TestRevocationFromAPeerReachesTheLogAndOtherPeers(t *testing.T) {
	list := revocationList{RevokedIDs: []string{"a"}}
	for name, learnRevocation := range map[string]func(*scopedCopy, *interceptedLog){
		"list": func(node *scopedCopy, _ *interceptedLog) { node.mergeRevocations(list) },
		"list during a read": func(node *scopedCopy, log *interceptedLog) {
			log.beforeRead = func() error { node.mergeRevocations(list); return nil }
			_ = node.synchronize(t.Context())
		},
		"save without the log": func(node *scopedCopy, log *interceptedLog) {
			log.beforeRead = func() error { return errNotLeader }
			_, _ = node.handleSave(t.Context(), newRevocation("a"))
		},
	} {
		current, disk := &clustermap.Map{FormatVersion: topology.Format6}, memfs.New()
		log := &interceptedLog{&fakeLog{}, func() error { return nil }}
		node := newTestCopy(t, log, disk, current)
		if err := errors.Join(log.appendStates(t.Context(), []scopedState{newTestState("a", time.Time{})}), node.synchronize(t.Context())); err != nil {
			t.Fatal(err)
		}
		peerCursor := *node.cursor.Load()
		learnRevocation(node, log)
		if served, _ := node.handleRevocations(t.Context(), peerCursor); !slices.Equal(served.RevokedIDs, list.RevokedIDs) {
			t.Errorf("%s: a peer that has read the same records gets %v, expected %v", name, served.RevokedIDs, list.RevokedIDs)
		}
		saveErr := node.saveFile()
		restarted, joined := newTestCopy(t, log.fakeLog, disk, current), newTestCopy(t, log.fakeLog, memfs.New(), current)
		if err := errors.Join(saveErr, restarted.synchronize(t.Context()), joined.synchronize(t.Context())); err != nil {
			t.Fatal(err)
		}
		if !joined.findEntry("a").IsRevoked {
			t.Errorf("%s: the token is valid on a new node, expected it to be revoked", name)
		}
	}
}

func TestOnlyDeadAndRemovedNodesNeedNotRestoreTheLog(t *testing.T) {
	for _, test := range []struct {
		node     clustermap.Node
		expected bool
	}{
		{clustermap.Node{State: clustermap.NodeActive}, true},
		{clustermap.Node{State: clustermap.NodeDraining}, true},
		{clustermap.Node{State: clustermap.NodeDraining, Dead: true}, false},
		{clustermap.Node{State: clustermap.NodeLeaving}, false},
	} {
		if actual := mustRestoreLog(test.node); actual != test.expected {
			t.Errorf("mustRestoreLog(%+v) = %t, expected %t", test.node, actual, test.expected)
		}
	}
}
