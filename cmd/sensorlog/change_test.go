package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/replication/transport/transporttest"
)

// fakeCluster answers admin requests at any number of URLs, and records the changes.
type fakeCluster struct {
	t *testing.T
	// isUpgrading makes it answer like release 0.5.0.
	isUpgrading bool
	mutex       sync.Mutex
	issueCount  int
	// bindings holds, for each received change, the parameter that binds it.
	bindings []string
}

// startNode returns a URL that calls fail for each request that isFailing selects.
func (c *fakeCluster) startNode(isFailing func(isChange bool) bool, fail func(http.ResponseWriter)) string {
	return startTestServer(c.t, func(response http.ResponseWriter, request *http.Request) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		path := request.URL.Path
		isChange := request.FormValue("confirm") == "true" || strings.HasPrefix(path, "/api/v1/nodes/") && !strings.HasSuffix(path, "/vouch") ||
			strings.HasPrefix(path, tokensPath) && request.Method == http.MethodPost
		if isChange {
			c.bindings = append(c.bindings, request.FormValue("precondition")+request.FormValue("nonce")+request.FormValue("process_id")+request.FormValue("listing"))
		}
		isIssue := path == "/api/v1/precondition" || path == "/api/v1/delete/nonce"
		formatVersion, processID := 6, "process"
		if c.isUpgrading {
			formatVersion, processID = 5, ""
		}
		switch {
		case isFailing != nil && isFailing(isChange):
			fail(response)
		case isIssue && c.isUpgrading:
			http.NotFound(response, request)
		case isIssue:
			c.issueCount++
			fmt.Fprintf(response, `{"precondition":"%d","nonce":"%s%[1]d"}`, c.issueCount, request.FormValue("nonce"))
		default:
			shards := map[bool]string{true: `[{"shard":"0","node":"n1"}]`, false: "[]"}[path == forceRecoveryPath]
			fmt.Fprintf(response, `{"applied":%t,"format_version":%d,"process_id":%q,"nodes":[{"process_id":%[3]q}],"is_plan_optional":true,"shards":%s}`,
				isChange, formatVersion, processID, shards)
		}
	})
}

func buildChangeCommands(t *testing.T, urls ...string) map[string]interface{ Run(context.Context) error } {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	flags := clientFlags{URL: urls}
	node := nodeFlags{flags, "n1"}
	return map[string]interface{ Run(context.Context) error }{
		"node activate":       &nodeActivateCommand{node},
		"node drain":          &nodeDrainCommand{evictionFlags{nodeFlags: node}},
		"node remove":         &nodeRemoveCommand{evictionFlags{nodeFlags: node}},
		"node vouch":          &nodeVouchCommand{clientFlags: flags, Node: "n1", Confirm: true},
		"node vouch --all":    &nodeVouchCommand{clientFlags: flags, All: true, Confirm: true},
		"node force-recovery": &nodeForceRecoveryCommand{clientFlags: flags, Confirm: true},
		"retention set":       &retentionSetCommand{clientFlags: flags, Readings: new("30d"), Confirm: true},
		"token create":        &tokenCreateCommand{clientFlags: flags},
		"token rotate":        &tokenRotateCommand{flags, "id", "1d"},
		"delete":              &deleteCommand{clientFlags: flags, Confirm: true},
	}
}

func sendBadGateway(response http.ResponseWriter) { response.WriteHeader(http.StatusBadGateway) }

func newFailureSender(status int, body string) func(http.ResponseWriter) {
	return func(response http.ResponseWriter) { http.Error(response, body, status) }
}

func selectChanges(isChange bool) bool { return isChange }

func TestChangeIsRepeatedAtTheNextURLOnlyIfThatIsSafe(t *testing.T) {
	for faultName, fault := range map[string]struct {
		fail      func(http.ResponseWriter)
		isUnknown bool
	}{
		"proxy ends the request":   {sendBadGateway, true},
		"connection breaks":        {func(http.ResponseWriter) { panic(http.ErrAbortHandler) }, true},
		"commit times out":         {newFailureSender(http.StatusServiceUnavailable, `{"message":"timeout"}`), true},
		"node rejects the request": {newFailureSender(http.StatusServiceUnavailable, `{"message":"starting","outcome":"rejected"}`), false},
		"node is checking files":   {newFailureSender(http.StatusServiceUnavailable, `{"message":"nothing was changed: checking files"}`), false},
	} {
		for _, isUpgrading := range []bool{false, true} {
			c := &fakeCluster{t: t, isUpgrading: isUpgrading}
			for name, command := range buildChangeCommands(t, c.startNode(selectChanges, fault.fail), c.startNode(nil, nil)) {
				err := command.Run(t.Context())
				bindings := c.takeBindings()
				var isExpected bool
				switch {
				case isUpgrading && fault.isUnknown:
					isExpected = errors.Is(err, errOutcomeUnknown) && len(bindings) == 1
				case err == nil && len(bindings) == 2 && name == "delete": // A renewed nonce extends the earlier one.
					isExpected = isUpgrading || bindings[0] != "" && strings.HasPrefix(bindings[1], bindings[0])
				case err == nil && len(bindings) == 2:
					isExpected = isUpgrading || bindings[0] != "" && bindings[1] == bindings[0]
				}
				if !isExpected {
					t.Errorf("%s, %s, upgrading %t: unexpected error %v after changes with the bindings %q", name, faultName, isUpgrading, err, bindings)
				}
			}
		}
	}
}

func (c *fakeCluster) takeBindings() (bindings []string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	bindings, c.bindings = c.bindings, nil
	return bindings
}

func TestChangeIsNotSentToAnUnavailableNode(t *testing.T) {
	closed, err := net.Listen("tcp", transporttest.ChooseAddress())
	if err != nil {
		t.Fatal(err)
	}
	closed.Close()
	for _, isUpgrading := range []bool{false, true} {
		c := &fakeCluster{t: t, isUpgrading: isUpgrading}
		partitioned := c.startNode(func(bool) bool { return true }, newFailureSender(http.StatusServiceUnavailable, `{"message":"no leader"}`))
		for name, command := range buildChangeCommands(t, "http://"+closed.Addr().String(), partitioned, c.startNode(nil, nil)) {
			if err, bindings := command.Run(t.Context()), c.takeBindings(); err != nil || len(bindings) != 1 {
				t.Errorf("%s: actual %v after %d changes, expected a success after 1", name, err, len(bindings))
			}
		}
	}
}

// Each proxy passes every other request to a paused node.
func TestChangeSucceedsBehindProxiesWhoseFirstAttemptsFail(t *testing.T) {
	c := &fakeCluster{t: t}
	startProxy := func() string {
		requestCount := 0
		return c.startNode(func(bool) bool { requestCount++; return requestCount%2 == 1 }, sendBadGateway)
	}
	for name, command := range buildChangeCommands(t, startProxy(), startProxy()) {
		if err := command.Run(t.Context()); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestDeletionRenewsAStaleNonce(t *testing.T) {
	c := &fakeCluster{t: t}
	isFirstChange := func(isChange bool) bool { return isChange && len(c.bindings) == 1 }
	url := c.startNode(isFirstChange, newFailureSender(http.StatusPreconditionFailed, `{"message":"stale"}`))
	if err, bindings := buildChangeCommands(t, url)["delete"].Run(t.Context()), c.takeBindings(); err != nil || !slices.Equal(bindings, []string{"1", "12"}) {
		t.Errorf("actual %v with the nonces %q, expected a success with a renewal of the first", err, bindings)
	}
}

func TestDeletionOfUnknownOutcomeWaitsForTheExpiryOfItsNonce(t *testing.T) {
	c := &fakeCluster{t: t}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	err := buildChangeCommands(t, c.startNode(selectChanges, sendBadGateway))["delete"].Run(ctx)
	if !errors.Is(err, errOutcomeUnknown) || !strings.Contains(err.Error(), "may remove writes until") {
		t.Errorf("actual %v, expected an unknown outcome and an interrupted wait", err)
	}
}

func TestConfirmationNeedsThePlanThatItNames(t *testing.T) {
	c := &fakeCluster{t: t}
	command := nodeForceRecoveryCommand{clientFlags{URL: []string{c.startNode(nil, nil)}}, filepath.Join(t.TempDir(), "plan"), true}
	if err := command.Run(t.Context()); err == nil {
		t.Error("the confirmation succeeded without the file --plan")
	}
	if err := command.savePlan(recoveryPlan{ClusterID: "other"}); err != nil {
		t.Fatal(err)
	}
	if err := command.Run(t.Context()); err == nil || len(c.takeBindings()) > 0 {
		t.Errorf("actual %v, expected a refusal of another cluster's plan", err)
	}
}
