// Checks that the console shows no stale, partial or rounded figure as a true one. values_test.go writes the readings.
// driver.js lists the arguments.

import assert from "node:assert/strict";
import {
  base, callAPI, formatTime, getPicker, page, readMeans, readRows, recordDrawnColumns, runChecks, scopedToken, showChart, showState, url, waitForText,
} from "./driver.js";

async function readFarmFigures(sensor) {
  await showState({ view: "group", group: "a", sensor });
  return page.locator(".figures").innerText();
}

async function readLegend(fraction) {
  const plot = await page.locator(".u-over").boundingBox();
  await page.mouse.move(plot.x + fraction * plot.width, plot.y + 100, { steps: 3 });
  return page.locator(".u-value").filter({ hasText: " to " }).innerText();
}

async function checkWrongToken() {
  await page.goto(url);
  await page.getByLabel("Token").fill("slt_wrong");
  await page.keyboard.press("Enter");
  try {
    await waitForText("The token is unknown");
  } finally {
    await page.getByLabel("Token").fill(scopedToken);
    await page.keyboard.press("Enter");
    await waitForText("Updated");
    await recordDrawnColumns();
  }
}

async function checkDirectionNames() {
  assert.match(await readFarmFigures("direct_current"), /Mean\s+850\s/);
  assert.match(await readFarmFigures("dirt_level"), /Mean\s+185\s/);
  assert.match(await readFarmFigures("WindDir"), /Mean\s+5°/);
}

async function checkAnglesEndWithTheirSensor() {
  await readFarmFigures("vane_angle");
  await getPicker("Angles").selectOption("yes");
  await waitForText("5°");
  await getPicker("Sensor").selectOption("power");
  await page.getByRole("button", { name: "power" }).waitFor();
  assert.match(await page.locator(".figures").innerText(), /Mean\s+150\s/);
}

async function checkReportingCounts() {
  assert.match(await readFarmFigures("power"), /Total\s+300\s.*Reporting\s+2 of 3/s);
  await showState({ view: "overview", sensor: "power" });
  assert.match(await page.locator(".tile").innerText(), /2 of 3 reporting/);
  assert.match(await page.locator(".figures").innerText(), /Reporting power\s+2\s/);
}

async function checkSeriesWithoutMeasurement() {
  assert.match(await readFarmFigures("torque"), /Total\s+100\s/);
  await getPicker("Measurement").selectOption("(none)");
  await page.locator(".figures").getByText("23", { exact: true }).first().waitFor();
  assert.match(await page.locator(".figures").innerText(), /Total\s+23\s/);
}

async function checkSilentCountNamesItsSensor() {
  await showState({ view: "overview", sensor: "direct_current" });
  assert.match(await page.locator(".figures").innerText(), /direct_current silent for 1d\s+0/);
}

async function checkLargeIntegers() {
  assert.match(await readFarmFigures("energy"), /Total\s+≈9\.007199E15/);
  assert.match(await readFarmFigures("balance"), /Total\s+1\s/);
  await showChart("energy", base - 5000, base + 5000);
  assert.match(await readLegend(0.5), /^≈9\.007199E15/);
}

async function checkCloseValues() {
  await showChart("frequency", base - 900_000, base + 900_000);
  assert.equal(await readLegend(0.5), "≈50.00033 (49.996 to 50.004)");
}

async function checkShowLoadsAgain() {
  await showChart("speed", base, base + 10_000);
  await callAPI("/write?precision=ms", `m,farm=a,turbine=a1 speed=9 ${base + 5000}`);
  await page.getByRole("button", { name: "Show" }).click();
  await page.waitForFunction(() => window.drawnColumns[1].includes(9));
}

async function checkDeletedRangeIsAGap() {
  await callAPI("/api/v1/delete", new URLSearchParams({ "match[]": "speed", start: formatTime(base + 400_000), end: formatTime(base + 410_000), confirm: "true" }));
  await showChart("speed", base, base + 900_000);
  assert.equal((await readMeans()).filter((mean) => mean === null).length, 1);
}

async function checkChartBelowTheReadingsFloor() {
  const time = base - 200 * 86_400_000;
  for (const halfLength of [43_200_000, 30_000]) {
    await showChart("archived", time - halfLength, time + halfLength);
    await waitForText("per 10m");
    assert.deepEqual(await readMeans(), [7]);
  }
}

/** After a forced recovery or a restore, the floor that all shards have can be below that of the chart's shard. */
async function checkChartBelowTheFloorOfOneShard() {
  const time = base - 200 * 86_400_000;
  await page.route("**/api/v1/retention*", async (route) => {
    const response = await route.fetch();
    await route.fulfill({ response, json: { ...(await response.json()), readings: { period: "forever" } } });
  });
  try {
    await showState({ view: "silent" });
    await showChart("archived", time - 60_000, time + 60_000);
    await waitForText("per 10m");
    assert.deepEqual(await readMeans(), [7]);
  } finally {
    await page.unrouteAll({ behavior: "wait" });
  }
}

async function checkPhoneShowsValueAndAge() {
  await page.setViewportSize({ width: 390, height: 800 });
  await showState({ view: "latest", match: '{farm="a"}' });
  const rightEdges = await page.locator("td :is(strong, .badge)").evaluateAll((cells) => cells.map((cell) => cell.getBoundingClientRect().right));
  const table = await page.locator(".table").boundingBox();
  await page.setViewportSize({ width: 1280, height: 860 });
  assert.ok(rightEdges.length > 20 && Math.max(...rightEdges) <= table.x + table.width, `a cell ends at ${Math.max(...rightEdges)}`);
}

async function checkCutSearch() {
  await showState({ view: "overview", sensor: "state" });
  await page.getByLabel("Find a farm or turbine").fill("many");
  await waitForText("More than 12 match");
  await page.getByLabel("Find a farm or turbine").fill("many1");
  await page.getByText("More than 12 match").waitFor({ state: "detached" });
}

const readLegendTexts = async () => (await page.locator(".u-value:visible").allInnerTexts());

async function checkKeyboardAndSlowerSeries() {
  await showChart("rate", base, base + 400_000);
  await page.locator("#chart").focus();
  await page.keyboard.press("Home");
  await page.keyboard.press("ArrowRight");
  await waitForText(" at ");
  const [time, fast, slow] = await readLegendTexts();
  assert.match(time, /0:01\.000$|5:01\.000$/);
  assert.equal(fast, "1 (1 to 1)");
  assert.equal(slow, `0 (0 to 0) at ${time.replace(/1\.000$/, "0.000")}`);
  for (let count = 0; count < 4; count++) await page.keyboard.press("ArrowRight");
  await page.getByText("5 (5 to 5)", { exact: true }).waitFor();
  await page.keyboard.press("PageUp");
  await page.waitForURL((link) => new URLSearchParams(link.hash.slice(1)).get("start") === formatTime(base - 200_000));
}

async function checkPhoneShowsAllDigits() {
  for (const width of [360, 390]) {
    await page.setViewportSize({ width, height: 800 });
    for (const state of [{ view: "group", group: "e", sensor: "energy_counter" }, { view: "chart", match: "long_sensor_".repeat(5), range: "6h" }]) {
      await showState(state);
      const overflowing = await page.locator("html, .card").evaluateAll((cards) =>
        cards.filter((card) => card.scrollWidth > card.clientWidth).map((card) => card.innerText.slice(0, 60)));
      assert.deepEqual(overflowing, []);
    }
  }
  await page.setViewportSize({ width: 1280, height: 860 });
}

async function checkFixedRangeEndsWithTheChart() {
  await showChart('rate{turbine="slow"}', base, base + 400_000);
  await page.getByRole("link", { name: "turbine slow" }).click();
  await page.getByRole("heading", { name: "turbine slow" }).waitFor();
  assert.doesNotMatch(page.url(), /start=|end=/);
  await page.getByRole("link", { name: "Overview" }).click(); // It is now grouped by turbine.
  await page.getByLabel("Find a farm or turbine").fill("f");
  await page.getByRole("link", { name: "farm f", exact: true }).waitFor();
}

async function checkTypingInAClosedList() {
  await showState({ view: "group", group: "e", sensor: "rate" });
  await getPicker("Sensor").focus();
  await page.keyboard.type("wtg_amb", { delay: 100 });
  await page.waitForURL(/sensor=wtg_ambient_temp/);
}

async function checkCircularMeanOnlyOfDirections() {
  const answer = page.waitForResponse(/circular_mean/);
  await showChart('{turbine="fast"}', base - 900_000, base + 900_000);
  const { series } = await (await answer).json();
  assert.deepEqual(series.map(({ labels, circular_mean }) => [labels.__name__, circular_mean]), [["wind_direction", [5]]]);
  assert.equal(await page.locator(".u-label:visible").count(), 1 + 6);
}

async function checkFailuresGiveAReason() {
  for (const [hash, reason] of [["view=group&group=nowhere&sensor=power", 'has farm "nowhere"'], ["view=latest&match=power{", "parse error"]]) {
    await page.goto(`${url}/#${hash}`);
    await page.getByRole("alert").getByText(reason).waitFor();
    assert.doesNotMatch(await page.locator("main").innerText(), /Loading|0 of 0/);
  }
}

async function checkComparison() {
  await showChart('rate{farm="e",turbine="fast"}', base, base + 400_000);
  await page.getByLabel("Compare with turbine").fill("slow");
  await page.keyboard.press("Enter");
  await page.locator(".u-label", { hasText: "rate f slow" }).waitFor();
  assert.deepEqual(await page.locator(".u-label:visible").allInnerTexts(), ["Time", "rate e fast", "rate f slow"]);
}

async function checkFallBesideAStoppedTurbine() {
  await page.clock.setFixedTime(base);
  await showState({ view: "group", group: "d", sensor: "output", silent: "1m" });
  // The stopped turbine counts with its last value until it is silent, as in the figure Mean.
  assert.deepEqual([...new Set(await readMeans())], [2000, 2000 / 12]);
  await page.locator(".plot").press("End");
  await waitForText("≈166.6667 so far");
}

async function checkIncompleteBuckets() {
  await page.clock.setFixedTime(base - 500);
  await showState({ view: "overview", sensor: "load" });
  assert.deepEqual([...new Set(await readMeans())], [200]);
  await showChart('load{farm="a"}', base - 900_000, base + 900_000);
  assert.equal(await readLegend(0.4975), "100 (100 to 100) so far");
  // Once the other farm counts as silent, the points are shown without it. Its last reading, at base - 4 s, holds for exactly 10 s.
  await callAPI("/write?precision=ms", Array.from({ length: 10 }, (_, second) => `m,farm=a,turbine=a1 load=100 ${base + 1000 * second}`).join("\n"));
  await page.clock.setFixedTime(base + 30_000);
  await showState({ view: "overview", sensor: "load", silent: "10s" });
  assert.deepEqual([...new Set(await readMeans())], [200, 100]);
  const [timestamps, means] = await page.evaluate(() => window.drawnColumns);
  assert.equal(timestamps[means.indexOf(100)], base + 6000);
  // A step that is longer than that is shown before its end.
  await showState({ view: "chart", match: "state", range: "6h", silent: "10s" });
  assert.deepEqual(await readMeans(), [1, 1, 5]);
}

async function checkPowerCurve() {
  await showState({ view: "curve", match: "generated", period: "1d" });
  assert.deepEqual((await readRows()).slice(0, 4), [
    ["generated g1", "4", "300", "0", "400", "4"], ["generated g1", "5", "500", "500", "500", "4"], ["generated g1", "6", "600", "600", "600", "4"],
    ["generated g2", "4", "800", "800", "800", "2"],
  ]);
  await page.getByLabel("Where").fill('mode == "run"');
  await page.keyboard.press("Enter");
  await page.waitForFunction(() => window.drawnColumns[1][0] === 400);
  assert.deepEqual(await page.evaluate(() => [0, 1, 4].map((column) => window.drawnColumns[column])), [[4, 5, 6], [400, 500, 600], [800, 1000, 1200]]);
  await page.locator(".plot").press("End");
  await waitForText("1,200 (1,200 to 1,200)");
  await showState({ view: "curve", match: "generated", against: "mode" });
  await waitForText("No step of this period has both these readings and mode");
  await page.getByLabel("Against").fill("no_such_sensor");
  await page.keyboard.press("Enter");
  await waitForText('bin_by names the sensor "no_such_sensor", which no selected turbine has');
}

async function checkTimeInState() {
  await showState({ view: "states", match: "mode", period: "1d" });
  assert.deepEqual(await readRows(), [
    ["mode g1", "fault", "8.33%", "0.1667", "2 of 24", "1"], ["mode g1", "run", "91.67%", "1.833", "2 of 24", "2"], ["mode g2", "run", "100.00%", "1", "1 of 24", "1"],
  ]);
  await showState({ view: "states", match: "mode", period: "1d", per: "farm" });
  assert.deepEqual(await readRows(), [["mode g", "fault", "5.56%", "0.1667", "3 of 48", "1"], ["mode g", "run", "94.44%", "2.833", "3 of 48", "3"]]);
}

async function checkSilentSensorsOfTheFleet() {
  await showState({ view: "silent" });
  await waitForText("Silent for 1d: 1 sensor of 1 turbine.");
  assert.deepEqual((await readRows(1)).map(([sensor]) => sensor), ["archived"]);
  // Of the other turbines, only g2 stopped over an hour before base.
  await showState({ view: "silent", silent: `${Math.round((Date.now() - base) / 60_000) + 60}m` });
  assert.deepEqual((await readRows(0)).map((cells) => cells.slice(0, 3)), [["g", "g2", "3"], ["a", "a1", "1"]]);
}

await runChecks([
  checkWrongToken, checkDirectionNames, checkAnglesEndWithTheirSensor, checkReportingCounts, checkSilentCountNamesItsSensor, checkLargeIntegers, checkCloseValues,
  checkSeriesWithoutMeasurement, checkShowLoadsAgain, checkDeletedRangeIsAGap, checkChartBelowTheReadingsFloor, checkPhoneShowsValueAndAge, checkCutSearch,
  checkKeyboardAndSlowerSeries, checkPhoneShowsAllDigits, checkFixedRangeEndsWithTheChart, checkTypingInAClosedList, checkCircularMeanOnlyOfDirections,
  checkFailuresGiveAReason, checkComparison, checkPowerCurve, checkTimeInState, checkSilentSensorsOfTheFleet, checkFallBesideAStoppedTurbine, checkIncompleteBuckets,
  checkChartBelowTheFloorOfOneShard,
]);
