package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/security"
)

// A partitioned node of release 0.5.0 passes /health, and fails a change with an unknown outcome. No node is ready while a shard has no leader.
func TestChangeIsNotSentToAPartitionedNode(t *testing.T) {
	var flags clientFlags
	var changeCounts [2]atomic.Int32
	for index, isPartitioned := range []bool{true, false} {
		flags.URL = append(flags.URL, startTestServer(t, func(response http.ResponseWriter, request *http.Request) {
			path, isPost := request.URL.Path, request.Method == http.MethodPost
			if path == "/api/v1/precondition" || path == deletionPath+"/nonce" {
				http.NotFound(response, request)
				return
			}
			if isListing := strings.HasSuffix(path, "/vouch") && request.FormValue("confirm") == ""; isPost && !isListing {
				changeCounts[index].Add(1)
			}
			if path == "/ready" || isPartitioned && (isPost || path == tokensPath) {
				response.WriteHeader(http.StatusServiceUnavailable)
				return
			}
			fmt.Fprintf(response, `{"applied":true,"nodes":[{"name":"n1","reachable":%t},{"name":"n2","reachable":%t}]}`, isPartitioned, !isPartitioned)
		}))
	}
	for name, command := range buildChangeCommands(t, flags.URL...) {
		if name == "node force-recovery" { // It must work without the metadata group.
			continue
		}
		err := command.Run(t.Context())
		if counts := [2]int32{changeCounts[0].Swap(0), changeCounts[1].Swap(0)}; err != nil || counts != [2]int32{0, 1} {
			t.Errorf("%s: actual %v after %v changes per URL, expected a success after [0 1]", name, err, counts)
		}
	}
}

// A repetition at a failed proxy or a paused node would turn a definite failure into an unknown outcome.
func TestRejectedChangeIsNotRepeatedAtAnUnhealthyURL(t *testing.T) {
	for _, isUpgrading := range []bool{false, true} {
		c := &fakeCluster{t: t, isUpgrading: isUpgrading}
		rejecting := c.startNode(selectChanges, newFailureSender(http.StatusServiceUnavailable, `{"message":"nothing was changed: node n2 is unreachable"}`))
		for name, command := range buildChangeCommands(t, rejecting, c.startNode(func(bool) bool { return true }, sendBadGateway)) {
			err, changeCount := command.Run(t.Context()), len(c.takeBindings())
			if err == nil || errors.Is(err, errOutcomeUnknown) || !strings.Contains(err.Error(), "n2 is unreachable") || changeCount != 1 {
				t.Errorf("%s: actual %v after %d changes, expected the rejection after 1", name, err, changeCount)
			}
		}
	}
}

func TestRevocationAndListingsAreRepeatedAtTheNextURL(t *testing.T) {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	for faultName, fail := range map[string]func(http.ResponseWriter){
		"proxy ends the request":   sendBadGateway,
		"connection breaks":        func(http.ResponseWriter) { panic(http.ErrAbortHandler) },
		"commit times out":         newFailureSender(http.StatusServiceUnavailable, `{"message":"timeout"}`),
		"node rejects the request": newFailureSender(http.StatusServiceUnavailable, `{"message":"starting","outcome":"rejected"}`),
	} {
		var repetitionCount atomic.Int32
		var flags clientFlags
		for _, isFailing := range []bool{true, false} {
			flags.URL = append(flags.URL, startTestServer(t, func(response http.ResponseWriter, request *http.Request) {
				if request.Method != http.MethodGet && isFailing {
					fail(response)
					return
				} else if request.Method != http.MethodGet {
					repetitionCount.Add(1)
				}
				_, _ = io.WriteString(response, "{}") // The client reports a failure.
			}))
		}
		for name, command := range map[string]interface{ Run(context.Context) error }{
			"node vouch":          &nodeVouchCommand{clientFlags: flags, Node: "n1"},
			"node vouch --all":    &nodeVouchCommand{clientFlags: flags, All: true},
			"node force-recovery": &nodeForceRecoveryCommand{clientFlags: flags},
			"token revoke":        &tokenRevokeCommand{flags, "id"},
		} {
			if err, count := command.Run(t.Context()), repetitionCount.Swap(0); err != nil || count != 1 {
				t.Errorf("%s, %s: actual %v after %d requests to the second URL, expected a success after 1", name, faultName, err, count)
			}
		}
	}
}

// The handler accepts a deletion only with the first nonce, which expires before a request to a paused node times out.
func TestDeletionOnAPausedNodeIsRepeatedWithItsNonce(t *testing.T) {
	t.Parallel()
	for name, urlCount := range map[string]int{"proxy that alternates": 1, "node that pauses": 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var flags clientFlags
			var requestCount atomic.Int32
			var isFirstPending atomic.Bool
			for index := range urlCount {
				flags.URL = append(flags.URL, startTestServer(t, func(response http.ResponseWriter, request *http.Request) {
					nonce, ordinal := request.FormValue("nonce"), requestCount.Add(1)
					switch {
					case urlCount == 1 && ordinal%2 == 0 || urlCount == 2 && index == 0 && ordinal > 1:
						isFirstPending.Store(ordinal == 2)
						<-request.Context().Done()
						isFirstPending.Store(false)
					case request.URL.Path == deletionPath && (nonce != "1" || !isFirstPending.Load()):
						http.Error(response, `{"message":"stale"}`, http.StatusBadRequest)
					default:
						fmt.Fprintf(response, `{"nonce":"%d"}`, ordinal)
					}
				}))
			}
			if err := (&deleteCommand{clientFlags: flags, Confirm: true}).Run(t.Context()); err != nil || requestCount.Load() != 3 {
				t.Errorf("actual %v after %d requests, expected a success after 3", err, requestCount.Load())
			}
		})
	}
}

func TestRotationWithALostResponseNamesUnconfirmedNodes(t *testing.T) {
	var issuedHash atomic.Value
	url := startTestServer(t, func(response http.ResponseWriter, request *http.Request) {
		secret := strings.TrimPrefix(request.Header.Get("Authorization"), "Bearer ")
		switch {
		case request.URL.Path == "/api/v1/precondition":
			fmt.Fprint(response, `{"precondition":"1"}`)
		case request.Method == http.MethodPost:
			issuedHash.Store(request.FormValue("sha256"))
			panic(http.ErrAbortHandler)
		case issuedHash.Load() != security.HashSecret(secret):
			http.Error(response, `{"message":"revoked"}`, http.StatusUnauthorized)
		case request.Method == http.MethodDelete && request.URL.Path == tokensPath+"/old":
			fmt.Fprint(response, `{"unconfirmed_nodes":["n3"]}`)
		default:
			fmt.Fprintf(response, `{"tokens":[{"id":%q}]}`, security.ComputeTokenID(secret))
		}
	})
	output, err := os.Create(filepath.Join(t.TempDir(), "stderr"))
	if err != nil {
		t.Fatal(err)
	}
	defer output.Close()
	defer func(original *os.File) { os.Stderr = original }(os.Stderr)
	os.Stderr = output
	err = (&tokenRotateCommand{clientFlags{URL: []string{url}, Token: "old secret"}, "old", "0"}).Run(t.Context())
	if printed, _ := os.ReadFile(output.Name()); err != nil || !strings.Contains(string(printed), "reconnected: n3") {
		t.Errorf("actual %v with the output %q, expected a success with a warning about n3", err, printed)
	}
}
