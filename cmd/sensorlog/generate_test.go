package main

import (
	"bytes"
	"encoding/pem"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

func TestPrintedBacklogPrecedesLiveData(t *testing.T) {
	flags := workloadFlags{Profile: "reconnect", Seed: 1, Turbines: 2, Backlog: time.Minute, Start: time.Unix(1_800_000_000, 0)}
	render := func(duration time.Duration) string {
		fleet, err := flags.buildFleet()
		if err != nil {
			t.Fatal(err)
		}
		var output strings.Builder
		if err := printFleet(t.Context(), &output, fleet, duration); err != nil {
			t.Fatal(err)
		}
		return output.String()
	}
	backlog, whole := render(0), render(10*time.Second)
	live, found := strings.CutPrefix(whole, backlog)
	if !found || !strings.Contains(backlog, " 179999995") || !strings.Contains(live, " 1800000004") || strings.Contains(live, " 1800000011") {
		t.Fatalf("expected a minute of backlog (%d bytes) followed by 10 s of live data (%d bytes)", len(backlog), len(live))
	}
}

func TestSendUsesTokenAndCertificateAuthority(t *testing.T) {
	var lineCount atomic.Int64
	server := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Header.Get("Authorization") != "Bearer secret" {
			writer.WriteHeader(http.StatusUnauthorized)
			return
		}
		body, _ := io.ReadAll(request.Body)
		lineCount.Add(int64(bytes.Count(body, []byte("\n"))))
		writer.WriteHeader(http.StatusNoContent)
	}))
	defer server.Close()
	command := generateCommand{Send: true, Duration: time.Second}
	command.Profile, command.Turbines, command.URL, command.Token = "tidy", 5, []string{server.URL}, "secret"
	if err := command.Run(t.Context()); err == nil || !strings.Contains(err.Error(), "certificate") {
		t.Fatalf("without --ca-file, Run returned %v, expected a certificate error", err)
	}
	command.CAFile = filepath.Join(t.TempDir(), "ca.pem")
	if err := os.WriteFile(command.CAFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600); err != nil {
		t.Fatal(err)
	}
	if err := command.Run(t.Context()); err != nil || lineCount.Load() == 0 {
		t.Fatalf("Run returned %v after %d lines", err, lineCount.Load())
	}
}

func TestZeroIsNotReplacedByDefault(t *testing.T) {
	for _, command := range []string{"generate", "bench"} {
		_, err := newParser().Parse([]string{command, "--profile", "history", "--full-rate-sensors", "0"})
		if err == nil || !strings.Contains(err.Error(), "--full-rate-sensors is 0") {
			t.Errorf("%s: error = %v, expected a refusal of --full-rate-sensors 0", command, err)
		}
	}
}
