//go:build linux

// Package console tests the web console in a browser.
package console

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/test/harness"
)

const (
	token  = "console-test-token"
	markup = "<img/src=x/onerror=alert(1)>"
)

// buildLines returns the readings that browser.js expects.
func buildLines(now time.Time) string {
	var lines strings.Builder
	for turbine := range 12 {
		for age := range int64(60) {
			fmt.Fprintf(&lines, "m,farm=north,turbine=t%d power=%d %d\n", turbine, 1000+10*int64(turbine)+age, now.Unix()-5*age)
		}
	}
	fmt.Fprintf(&lines, "m,farm=north,turbine=silent power=5000 %d\n", now.Unix()-14*60)
	fmt.Fprintf(&lines, "m,farm=north,turbine=t0 wind_direction=359 %d\nm,farm=north,turbine=t1 wind_direction=1 %[1]d\n", now.Unix())
	fmt.Fprintf(&lines, "m,farm=north,turbine=t0 Wa_avg=350 %d\nm,farm=north,turbine=t1 Wa_avg=20 %[1]d\n", now.Unix())
	for sensor := range 60 {
		fmt.Fprintf(&lines, "m,farm=north,turbine=t2 bearing%d=%[1]d %d\n", sensor, now.Unix()-3600)
	}
	// Enough readings that their points are not drawn, and then a lone one.
	for age := range int64(400) {
		if age == 30 || age >= 60 {
			fmt.Fprintf(&lines, "m,farm=south,turbine=stopped speed=%d %d\n", 7+age%2, now.Unix()-3600-age)
		}
	}
	for hour := now.Unix()/3600 - 366*24; hour < now.Unix()/3600; hour++ {
		fmt.Fprintf(&lines, "m,farm=south,turbine=yearly power=%d %d\n", hour%24, hour*3600)
	}
	escaped := strings.ReplaceAll(markup, "=", `\=`)
	fmt.Fprintf(&lines, `m,farm=%s,turbine=markup power=1,state="%s",%[1]s\ "quoted"=1 %[3]d`+"\n", escaped, markup, now.Unix())
	fmt.Fprintf(&lines, "m,turbine=markup counter=9223372036854775807i %d\n", now.Unix()-2*3600)
	return lines.String()
}

func writeLines(t *testing.T, writeURL, lines string) {
	response, err := http.Post(writeURL, "", strings.NewReader(lines))
	if err != nil {
		t.Fatal(err)
	}
	_ = response.Body.Close()
	if response.StatusCode != http.StatusNoContent {
		t.Fatalf("write status = %d, expected 204", response.StatusCode)
	}
}

func TestConsoleInChromium(t *testing.T) {
	chromium, err := exec.LookPath("chromium")
	if _, modulesErr := os.Stat("node_modules"); err != nil || modulesErr != nil || testing.Short() {
		t.Skip("needs the chromium command and `npm ci` in this directory, and starts server processes")
	}
	cluster := harness.Start(t, harness.Options{})
	writeLines(t, cluster.Nodes[0].URL+"/write?precision=s", buildLines(time.Now()))
	writeLines(t, cluster.Nodes[0].URL+"/write?precision=s&db=history", "m,farm=north,turbine=t0 power=1 1700000000")
	if output, err := cluster.Nodes[0].Run("retention", "set", "--directions", `Wa_avg{farm="north"}`); err != nil {
		t.Fatalf("declaring a direction: %v\n%s", err, output)
	}
	nodeURL, err := url.Parse(cluster.Nodes[0].URL)
	if err != nil {
		t.Fatal(err)
	}
	// The proxy demands a token for the API, and lets the script inject faults.
	faults := map[string]func(){
		"/pause-n1": cluster.Nodes[0].Pause, "/resume-n1": cluster.Nodes[0].Resume, "/kill-n2": cluster.Nodes[1].Kill, "/kill-n3": cluster.Nodes[2].Kill,
	}
	faults["/tier-and-unmount"] = func() {
		directory := filepath.Join(t.TempDir(), "objects")
		for _, arguments := range [][]string{{"tiering", "set", "file://" + directory, "--after", "0s", "--grace", "1s"}, {"tiering", "run"}} {
			cluster.WaitUntil(fmt.Sprint(arguments, " succeeds"), func() error {
				_, err := cluster.Nodes[0].Run(arguments...)
				return err
			})
		}
		if err := os.Rename(directory, directory+".unmounted"); err != nil {
			t.Error(err)
		}
	}
	proxy := httputil.NewSingleHostReverseProxy(nodeURL)
	faultRequests := make(chan func(), len(faults))
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		switch {
		case faults[request.URL.Path] != nil:
			faultRequests <- faults[request.URL.Path]
		case strings.HasPrefix(request.URL.Path, "/api/") && request.Header.Get("Authorization") != "Bearer "+token:
			response.WriteHeader(http.StatusUnauthorized)
		default:
			proxy.ServeHTTP(response, request)
		}
	}))
	defer server.Close()

	script := exec.CommandContext(t.Context(), "node", "browser.js", chromium, server.URL, token, os.Getenv("SENSORLOG_TEST_SCREENSHOTS"))
	script.Stdout, script.Stderr, script.SysProcAttr = t.Output(), t.Output(), &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	exit := make(chan error, 1)
	go func() { exit <- script.Run() }()
	for {
		select {
		case injectFault := <-faultRequests:
			injectFault()
		case err := <-exit:
			if err != nil {
				t.Fatalf("browser.js: %v", err)
			}
			return
		}
	}
}
