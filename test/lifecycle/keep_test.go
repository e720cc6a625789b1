package lifecycle_test

import (
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/test/apiclient"
	"github.com/juniper-grid/sensorlog/test/harness"
)

// buildHours returns a line for each of the first hours of the days of the given ages. The format of prefix takes the hour.
func buildHours(prefix string, ages ...int) (body []byte) {
	for _, age := range ages {
		for hour := range 3 {
			body = fmt.Appendf(body, prefix+" %[2]d\n", hour, computeMidnight(age).Add(time.Duration(hour)*time.Hour+time.Second).UnixNano())
		}
	}
	return body
}

// requireAnswer requires an answer that contains expected, or for a non-empty refusal an error that does.
func requireAnswer(t *testing.T, node *harness.Node, path string, parameters url.Values, expected, refusal string) string {
	t.Helper()
	body, err := client.Get(node.URL + path + "?" + parameters.Encode())
	if refusal == "" && (err != nil || !strings.Contains(string(body), expected)) || refusal != "" && !strings.Contains(fmt.Sprint(string(body), err), refusal) {
		t.Fatalf("%s %v: answer %s, error %v; expected %q or the refusal %q", path, parameters, body, err, expected, refusal)
	}
	return string(body)
}

func requireRetainedCount(t *testing.T, node *harness.Node, selector string, expected int) {
	t.Helper()
	if readings, err := client.ReadReadings(node.URL, apiclient.Query{Selector: selector}); err != nil || len(readings) != expected {
		t.Fatalf("%s has %d readings with error %v, expected %d", selector, len(readings), err, expected)
	}
}

func requireRefusedWrite(t *testing.T, cluster *harness.Cluster, node *harness.Node, request apiclient.WriteRequest, expected string) {
	t.Helper()
	if result := sendWrite(cluster, node, request); result.Status != http.StatusBadRequest || !strings.Contains(fmt.Sprint(result), expected) {
		t.Fatalf("write of %q: %+v, expected status 400 with %q", request.Body, result, expected)
	}
}

// requireKeptQueries reads day 20, on which power is kept and wind_speed is not.
func requireKeptQueries(t *testing.T, node *harness.Node) {
	const needsReadings = "only rollups are retained"
	ask := func(path, selector, extra, expected, refusal string) {
		t.Helper()
		parameters, _ := url.ParseQuery(extra)
		parameters["match[]"], parameters["start"], parameters["end"] = []string{selector}, []string{formatMidnight(20)}, []string{formatMidnight(19)}
		requireAnswer(t, node, path, parameters, expected, refusal)
	}
	const both = `{__name__=~"power|wind_speed"}`
	ask("/api/v1/latest", "message", "", `"stop 2"`, "")
	ask("/api/v1/states", "message", "max_gap=1h", `"seconds":[3600]`, "")
	ask("/api/v1/gaps", "power", "max_gap=2h", "power", "")
	ask("/api/v1/gaps", both, "max_gap=2h", "", needsReadings)
	ask("/api/v1/aggregate", "power", "functions=p50", `"p50":[1`, "")
	ask("/api/v1/aggregate", "power", "functions=count&step=7m", `"count":[1,1,1]`, "")
	ask("/api/v1/aggregate", both, "functions=count&step=7m", "", needsReadings)
	ask("/api/v1/aggregate", both, "functions=count&group_by=", `"count":[6]`, "")
	ask("/api/v1/aggregate", "power", `functions=sum&where=message == "stop 2"`, `"sum":[2]`, "")
	ask("/api/v1/aggregate", "power", "functions=sum&where=wind_speed > 0", "", "wind_speed")
	ask("/api/v1/aggregate", "power", "functions=sum&bin_by=wind_speed&bin_width=1", "", "wind_speed")
	ask("/api/v1/aggregate", "power", "functions=count&bin_by=wind_speed&bin_width=1&step=10m", `"count":[1,1,1]`, "")
	ask("/api/v1/readings", "power", "where=wind_speed > 0", "", "wind_speed")
	ask("/api/v1/retention", "power", "", `"keep"`, "")
	ask("/api/v1/retention", both, "", "", needsReadings)

	instant := computeMidnight(20).Add(time.Hour + time.Minute).Format(time.RFC3339)
	for _, expression := range []string{"power", "max_over_time(power[3m])"} {
		if body := requireAnswer(t, node, "/api/v1/query", url.Values{"query": {expression}, "time": {instant}}, `"1"]`, ""); strings.Contains(body, "rounded") {
			t.Fatalf("%s gives %s, expected no rounding", expression, body)
		}
	}
	requireAnswer(t, node, "/api/v1/query", url.Values{"query": {"max_over_time(wind_speed[3m])"}, "time": {instant}}, "rounded", "")
	askInfluxQL := func(fields, expected, refusal string) {
		t.Helper()
		statement := fmt.Sprintf("SELECT %s FROM turbine WHERE time >= '%s' AND time < '%s'", fields, formatMidnight(20), instant)
		requireAnswer(t, node, "/query", url.Values{"db": {"default"}, "q": {statement}}, expected, refusal)
	}
	askInfluxQL("message, power", `"stop 1",1]`, "")
	askInfluxQL("count(power)", `,2]]}]}`, "")
	askInfluxQL("median(power)", `,0.5]]`, "")
	askInfluxQL("median(wind_speed)", "", needsReadings)
}

func TestKeptSeriesFollowRollupsFloor(t *testing.T) {
	cluster := harness.Start(t, harness.Options{Shards: shardCount, Flags: smallSegments})
	node, lagging := cluster.Nodes[0], cluster.Nodes[2]
	const turbineLine = `turbine,turbine=t0 power=%[1]di,wind_speed=%[1]di,message="stop %[1]d",comment="none"`
	requireWrite(t, cluster, node, apiclient.WriteRequest{Body: buildHours(turbineLine, 40, 20, 2)})
	requireWrite(t, cluster, node, apiclient.WriteRequest{Body: slices.Concat(buildLine("lost", 1, 20), buildLine("lost", 1, 2))})
	lagging.Kill()

	periods := []string{"retention", "set", "--readings", formatPeriod(10), "--rollups", formatPeriod(30)}
	requireFailure(t, node, `{__name__="message", _measurement="turbine"}`, periods...)
	periods = append(periods, "--keep", "message", "--keep", "power")
	if output, _ := node.Run(periods...); strings.Contains(output, `__name__="message"`) || !strings.Contains(output, `__name__="comment"`) {
		t.Fatalf("the preview is %q, expected comment and not message among the series without rollups", output)
	}
	requireFailure(t, node, "keep", "retention", "set", "--keep", "{")
	requireOutput(t, node, "as long as rollups", append(periods, "--confirm")...)
	requireKeptQueries(t, node)
	requireAnswer(t, node, "/api/v1/changes", url.Values{"match[]": {"message"}, "cursor": {"snapshot"}}, `"keep":["message","power"]`, "")

	requireOutput(t, node, "stop 2", "export", "message", "--start", formatMidnight(25), "--output", "-")
	requireFailure(t, node, "only rollups", "export", "wind_speed", "--start", formatMidnight(25), "--output", "-")
	requireFailure(t, node, "has removed", "export", "message", "--start", formatMidnight(35), "--output", "-")

	// A late write, its correction, its retry and its deletion.
	late := apiclient.WriteRequest{Body: buildLine("power", 5, 15), BatchID: "late"}
	requireWrite(t, cluster, node, late)
	requireWrite(t, cluster, node, apiclient.WriteRequest{Body: buildLine("power", 6, 15)})
	requireWrite(t, cluster, node, late)
	requireAnswer(t, node, "/api/v1/aggregate", url.Values{"match[]": {"power"}, "step": {"1d"}, "functions": {"sum"}}, `"sum":[3,6,3]`, "")
	requireOutput(t, node, "Deleted", "delete", "power", "--start", formatMidnight(15), "--end", formatMidnight(14), "--confirm")
	requireWrite(t, cluster, node, late)
	requireRefusedWrite(t, cluster, node, apiclient.WriteRequest{Body: buildLine("power", 1, 31)}, "retention period")

	// A later selector covers the whole history only of series that have lost nothing, and no retry confirms a line that was refused.
	requireWrite(t, cluster, node, apiclient.WriteRequest{Body: buildLine("live", 1, 1)})
	history := apiclient.WriteRequest{Body: slices.Concat(buildLine("acquired", 1, 25), buildLine("wind_speed", 1, 1)), BatchID: "history"}
	requireRefusedWrite(t, cluster, node, history, "retention period")
	requireOutput(t, node, "restores no expired readings", "retention", "set", "--keep", "message", "--keep", "power", "--keep", `{__name__=~"acquired|comment|live|lost"}`)
	requireRefusedWrite(t, cluster, node, history, "new Idempotency-Key")
	history.BatchID = "history again"
	requireWrite(t, cluster, node, history)
	requireRefusedWrite(t, cluster, node, apiclient.WriteRequest{Body: buildLine("comment", 1, 20)}, "retention period")
	requireRefusedWrite(t, cluster, node, apiclient.WriteRequest{Body: buildLine("lost", 2, 20)}, "retention period")
	requireWrite(t, cluster, node, apiclient.WriteRequest{Body: buildLine("live", 1, 25)})

	for age := range 3 {
		requireWrite(t, cluster, node, buildDay("filler", age+1))
	}
	restartAndCatchUpBySegments(t, cluster, lagging)
	requireKeptData := func(node *harness.Node) {
		for selector, expected := range map[string]int{"message": 6, "power": 6, "wind_speed": 4, "comment": 3, "acquired": 1, "live": 2, "lost": 1} {
			requireRetainedCount(t, node, selector, expected)
		}
		requireKeptQueries(t, node)
	}
	requireKeptData(lagging)
	digests, directory := readDigests(t, node), t.TempDir()
	requireOutput(t, node, "000001-", "backup", directory)

	requireFailure(t, node, "would be removed", "retention", "set", "--keep", "message")
	requireRetainedCount(t, node, "power", 6)
	requireOutput(t, node, "", "retention", "set", "--keep", "message", "--confirm")
	requireOutput(t, node, "", "retention", "set", "--keep", "message", "--keep", "power")
	requireRetainedCount(t, node, "power", 3)
	requireAnswer(t, node, "/api/v1/aggregate", url.Values{"match[]": {"acquired"}, "step": {"1d"}, "functions": {"sum"}}, `"sum":[1]`, "")
	cluster.KillAll()

	restored := harness.New(t, harness.Options{Nodes: 1, Shards: shardCount})
	startRestore(t, restored, restored.Nodes[0], directory)
	waitUntilAllReady(restored)
	requireDigests(t, restored.Nodes[0], digests)
	requireKeptData(restored.Nodes[0])
	requireWrite(t, restored, restored.Nodes[0], apiclient.WriteRequest{Body: buildLine("power", 1, 29)})
}

// Collectors discard a line that gets 400, so a node that has missed a selector must not call its line expired.
func TestNodeWithOutdatedSettingsDoesNotRefuseKeptLine(t *testing.T) {
	cluster := harness.Start(t, harness.Options{Shards: 2, Proxies: true})
	node, outdated := cluster.Nodes[0], cluster.Nodes[2]
	applySettings := func(node *harness.Node, flags ...string) {
		t.Helper()
		cluster.WaitUntil("every shard has the settings", func() error {
			output, err := node.Run(append([]string{"retention", "set", "--confirm"}, flags...)...)
			if strings.Contains(output, "warning") {
				return fmt.Errorf("output is %q", output)
			}
			return err
		})
	}
	applySettings(outdated, "--readings", formatPeriod(10))
	cluster.Isolate(outdated)
	applySettings(node, "--keep", "power")

	request := apiclient.WriteRequest{Body: buildLine("power", 1, 20), BatchID: "kept"}
	if result := client.Write(outdated.URL, request); result.Status != http.StatusServiceUnavailable {
		t.Fatalf("write to the isolated node: %+v, expected status 503", result)
	}
	cluster.ResetConnections()
	cluster.Heal()
	requireWrite(t, cluster, outdated, request)
	requireRetainedCount(t, outdated, "power", 1)
	requireRefusedWrite(t, cluster, outdated, apiclient.WriteRequest{Body: buildLine("wind_speed", 1, 20)}, "retention period")
}
