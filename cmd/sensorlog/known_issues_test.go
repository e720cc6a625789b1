package main

import (
	"encoding/json"
	"encoding/pem"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/metadata"
	"github.com/juniper-grid/sensorlog/internal/replication/transport/transporttest"
	"github.com/juniper-grid/sensorlog/test/knownissue"
)

func TestKnownIssueRemovalCannotBeFollowedAtAnUncertifiedAddress(t *testing.T) {
	listener, err := net.Listen("tcp", transporttest.ChooseAddress()) // The certificate has only 127.0.0.1.
	if err != nil {
		t.Fatal(err)
	}
	nodes := []metadata.NodeStatus{{Name: "n1", State: metadata.NodeUp}, {Name: "n2", State: metadata.NodeUp, HTTPAddress: listener.Addr().String()}}
	remaining := &httptest.Server{Listener: listener, Config: &http.Server{Handler: http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(response).Encode(metadata.Status{Nodes: nodes[1:]}) // The client reports a failure.
	})}}
	remaining.StartTLS()
	defer remaining.Close()
	var isRemoved atomic.Bool
	removed := httptest.NewTLSServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if isRemoved.Load() {
			panic(http.ErrAbortHandler)
		}
		isRemoved.Store(request.Method == http.MethodPost)
		_ = json.NewEncoder(response).Encode(metadata.Status{Nodes: nodes}) // The client reports a failure.
	}))
	defer removed.Close()
	flags := clientFlags{URL: []string{removed.URL}, CAFile: filepath.Join(t.TempDir(), "ca.pem")}
	if err := os.WriteFile(flags.CAFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: removed.Certificate().Raw}), 0o600); err != nil {
		t.Fatal(err)
	}
	err = (&nodeRemoveCommand{evictionFlags{nodeFlags{flags, "n1"}, true}}).Run(t.Context())
	if !isRemoved.Load() {
		t.Fatalf("the removal was not requested: %v", err)
	}
	knownissue.ExpectFailure(t, err)
}
