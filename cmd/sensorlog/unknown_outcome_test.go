package main

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
)

// A first copy of unknown outcome can still arrive after the operator's next change, and undo it.
func TestNodeOrTokenChangeOfUnknownOutcomeIsNotRepeated(t *testing.T) {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	type command interface{ Run(context.Context) error }
	sendBadGateway := func(response http.ResponseWriter) { response.WriteHeader(http.StatusBadGateway) }
	sendUnavailable := func(body string) func(http.ResponseWriter) {
		return func(response http.ResponseWriter) { http.Error(response, body, http.StatusServiceUnavailable) }
	}
	for faultName, fault := range map[string]struct {
		sendFailure            func(http.ResponseWriter)
		failsProbes, isUnknown bool
	}{
		"proxy ends the request":    {sendFailure: sendBadGateway, isUnknown: true},
		"connection breaks":         {sendFailure: func(http.ResponseWriter) { panic(http.ErrAbortHandler) }, isUnknown: true},
		"commit times out":          {sendFailure: sendUnavailable(`{"message":"timeout"}`), isUnknown: true},
		"node rejects the request":  {sendFailure: sendUnavailable(`{"message":"starting","outcome":"rejected"}`)},
		"node is checking files":    {sendFailure: sendUnavailable(`{"message":"nothing was changed: node n1 is still checking the files"}`)},
		"proxy has no running node": {sendFailure: sendBadGateway, failsProbes: true},
	} {
		var repetitionCount atomic.Int32
		flags := clientFlags{URL: []string{
			startTestServer(t, func(response http.ResponseWriter, request *http.Request) {
				if request.Method != http.MethodGet || fault.failsProbes {
					fault.sendFailure(response)
					return
				}
				_, _ = io.WriteString(response, "{}") // The client reports a failure.
			}),
			startTestServer(t, func(response http.ResponseWriter, request *http.Request) {
				if request.Method != http.MethodGet {
					repetitionCount.Add(1)
				}
				_, _ = io.WriteString(response, "{}") // The client reports a failure.
			}),
		}}
		node := nodeFlags{flags, "n1"}
		for name, test := range map[string]struct {
			command      command
			isRepeatable bool
		}{
			"node activate":                 {&nodeActivateCommand{node}, false},
			"node drain":                    {&nodeDrainCommand{evictionFlags{nodeFlags: node}}, false},
			"node remove":                   {&nodeRemoveCommand{evictionFlags{node, true}}, false},
			"node vouch --confirm":          {&nodeVouchCommand{clientFlags: flags, Node: "n1", Confirm: true}, false},
			"node vouch --all --confirm":    {&nodeVouchCommand{clientFlags: flags, All: true, Confirm: true}, false},
			"node force-recovery --confirm": {&nodeForceRecoveryCommand{flags, true}, false},
			"token create":                  {&tokenCreateCommand{clientFlags: flags}, false},
			"token rotate":                  {&tokenRotateCommand{flags, "id", "1d"}, false},
			"node vouch":                    {&nodeVouchCommand{clientFlags: flags, Node: "n1"}, true},
			"node force-recovery":           {&nodeForceRecoveryCommand{flags, false}, true},
			"token revoke":                  {&tokenRevokeCommand{flags, "id"}, true},
		} {
			err := test.command.Run(t.Context())
			count := repetitionCount.Swap(0)
			if test.isRepeatable || !fault.isUnknown {
				if err != nil || count != 1 {
					t.Errorf("%s, %s: actual %v after %d requests to the second URL, expected a success after 1", name, faultName, err, count)
				}
			} else if err == nil || !strings.Contains(err.Error(), "outcome is unknown") || count != 0 {
				t.Errorf("%s, %s: actual %v after %d requests to the second URL, expected an unknown outcome after none", name, faultName, err, count)
			}
		}
	}
}

// A partitioned node passes /health, and fails a change with an unknown outcome. No node is ready while a shard has no leader.
func TestChangeIsNotSentToAPartitionedNode(t *testing.T) {
	var flags clientFlags
	var postCounts [2]atomic.Int32
	for index, isPartitioned := range []bool{true, false} {
		flags.URL = append(flags.URL, startTestServer(t, func(response http.ResponseWriter, request *http.Request) {
			isPost := request.Method == http.MethodPost
			if isPost {
				postCounts[index].Add(1)
			}
			if request.URL.Path == "/ready" || isPartitioned && (isPost || request.URL.Path == tokensPath || request.URL.Path == "/api/v1/precondition") {
				response.WriteHeader(http.StatusServiceUnavailable)
				return
			}
			fmt.Fprintf(response, `{"applied":true,"nodes":[{"name":"n1","reachable":%t},{"name":"n2","reachable":%t}]}`, isPartitioned, !isPartitioned)
		}))
	}
	node := nodeFlags{flags, "n2"}
	for name, command := range map[string]interface{ Run(context.Context) error }{
		"node activate":        &nodeActivateCommand{node},
		"node drain":           &nodeDrainCommand{evictionFlags{nodeFlags: node}},
		"node remove":          &nodeRemoveCommand{evictionFlags{nodeFlags: node}},
		"node vouch --confirm": &nodeVouchCommand{clientFlags: flags, Node: "n2", Confirm: true},
		"token create":         &tokenCreateCommand{clientFlags: flags},
		"token rotate":         &tokenRotateCommand{flags, "id", "1d"},
		"retention set":        &retentionSetCommand{clientFlags: flags, Readings: new("30d")},
		"delete --confirm":     &deleteCommand{clientFlags: flags, Confirm: true},
	} {
		err := command.Run(t.Context())
		if counts := [2]int32{postCounts[0].Swap(0), postCounts[1].Swap(0)}; err != nil || counts != [2]int32{0, 1} {
			t.Errorf("%s: actual %v after %v POST requests per URL, expected a success after [0 1]", name, err, counts)
		}
	}
}
