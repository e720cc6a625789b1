// Checks that the console's defaults and controls give no misleading figure. defaults_test.go writes the readings.
// The page has the admin token, except in checkReplacedToken. driver.js lists the arguments.

import assert from "node:assert/strict";
import {
  adminToken, base, formatTime, getPicker, page, readMeans, readRows, recordDrawnColumns, runChecks, scopedToken, showChart, showState, url, waitForText,
} from "./driver.js";

const HOUR = 3_600_000;
const DAY = 24 * HOUR;
const lastDay = { start: formatTime(base - DAY), end: formatTime(base) };

const readMainText = () => page.locator("main").innerText();
const readTitles = async () => [...new Set((await readRows()).map(([title]) => title))];
const readLegendTitles = async () => (await page.locator(".u-label:visible").allInnerTexts()).slice(1);
const readShares = async () => (await readRows()).map((cells) => cells.slice(1, 3));

/** Runs an action that replaces the view, and waits for the first refresh of the new one. */
async function waitForNewView(action) {
  const previous = await page.locator("main > div").elementHandle();
  await action();
  await page.waitForFunction((element) => !element.isConnected, previous);
  await waitForText("Updated");
}

const clickLink = (name) => waitForNewView(() => page.getByRole("link", { name, exact: true }).click());

async function enterToken(token) {
  await page.getByLabel("Token").fill(token);
  await page.keyboard.press("Enter");
}

async function checkSignIn() {
  await page.clock.setFixedTime(base);
  await page.goto(url);
  await enterToken(adminToken);
  await waitForText("Updated");
  await recordDrawnColumns();
}

async function checkStatusSentOnChange() {
  await showState({ view: "states", match: 'phase{turbine="c1"}', period: "1d" });
  assert.deepEqual(await readRows(), [
    ["phase c1", "fault", "3.13%", "0.75", "24 of 24", "1"], ["phase c1", "maintenance", "12.50%", "3", "24 of 24", "1"],
    ["phase c1", "running", "84.38%", "20.25", "24 of 24", "3"],
  ]);
  assert.doesNotMatch(await readMainText(), /cover only/);
  await waitForNewView(() => getPicker("Maximum gap").selectOption("10m"));
  assert.match(await readMainText(), /The shares of phase c1 cover only 0\.8333 of 24 hours/);
}

async function checkStateOlderThan30Days() {
  await showState({ view: "states", match: 'phase{turbine="c2"}', period: "1d" });
  assert.deepEqual(await readShares(), [["fault", "2.08%"], ["running", "97.92%"]]);
}

async function checkOutageOfPeriodicStatus() {
  await showState({ view: "states", match: 'status{farm="south"}', period: "1d", per: "farm" });
  assert.deepEqual(await readRows(), [["status south", "0", "100.00%", "36", "36 of 48", "2"]]);
  assert.match(await readMainText(), /cover only 36 of 48 hours/);
}

async function checkOutageOfSparseStatus() {
  for (const turbine of ["returned", "hourly"]) {
    await showState({ view: "states", match: `stage{turbine="${turbine}"}`, period: "1d" });
    assert.match(await readMainText(), /cover only 12 of 24 hours/);
  }
}

async function checkEndedSeriesHasNoUnknownHours() {
  for (const [turbine, coverage] of [["early", "24 of 24"], ["midway", "24 of 24"], ["retired", "12 of 12"]]) {
    await showState({ view: "states", match: `condition{turbine="${turbine}"}`, period: "1d" });
    assert.deepEqual((await readRows()).map((cells) => cells[4]), [coverage]);
  }
}

async function checkConditionSentOnChange() {
  for (const where of ['phase == "running"', `phase{_measurement="m"} != 'fault' and "phase" != "maintenance" && wind_speed > 0`]) {
    await showState({ view: "curve", match: 'power{turbine="c1"}', period: "1d", where });
    assert.equal((await readRows()).reduce((sum, cells) => sum + Number(cells[5]), 0), 121);
    assert.match(await readMainText(), /Where keeps 121 of 144 steps/);
  }
}

async function checkConditionThatKeepsNothing() {
  await showState({ view: "curve", match: 'power{turbine="c1"}', period: "1d", where: 'phase == "runing"' });
  assert.match(await readMainText(), /Where keeps 0 of 144 steps/);
}

async function checkControlsApplyTypedText() {
  const actions = [
    () => page.getByRole("button", { name: "Show" }).click(), () => page.keyboard.press("Enter"),
    () => page.locator("#period-30d").click(), () => getPicker("Maximum gap").selectOption("1h"),
  ];
  for (const action of actions) {
    await showState({ view: "curve", match: 'power{farm="south"}' });
    await page.getByLabel("Selector").fill('power{farm="north"}');
    await page.getByLabel("Where").fill("status == 1");
    await waitForNewView(action);
    assert.deepEqual(await readTitles(), ["power n2"]);
    assert.deepEqual(await readLegendTitles(), ["power n2"]);
  }
  await showState({ view: "chart", match: 'power{turbine="n2"}' });
  await page.getByLabel("Selector").fill('power{turbine="s2"}');
  await clickLink("1d");
  assert.match(await page.locator("main h2").innerText(), /turbine s2/);
}

async function checkCurveAgainstDirection() {
  await showState({ view: "curve", match: 'power{turbine="n2"}', against: "wind_direction", width: "10" });
  assert.deepEqual((await readRows()).map(([, bin]) => bin), ["0"]);
}

async function checkConditionEndsWithItsView() {
  await showState({ view: "curve", match: 'power{turbine="n2"}', period: "1d", where: "status == 0", gap: "10s" });
  await page.getByRole("link", { name: "Time in state" }).click();
  await page.getByLabel("Against").waitFor({ state: "detached" });
  await page.getByLabel("Selector").fill('status{turbine="n2"}');
  await waitForNewView(() => page.keyboard.press("Enter"));
  assert.deepEqual(await readShares(), [["0", "91.67%"], ["1", "8.33%"]]);
}

async function checkSelectorEndsAtAFarm() {
  await showState({ view: "group", group: "north", match: 'power{farm="south"}' });
  await clickLink("Power curve");
  assert.equal(await page.getByLabel("Selector").inputValue(), "");
}

async function checkFixedRange() {
  const range = { start: formatTime(base - 20 * HOUR), end: formatTime(base - 16 * HOUR) };
  await showState({ view: "states", match: 'phase{turbine="c1"}', ...range });
  assert.deepEqual(await readShares(), [["maintenance", "75.00%"], ["running", "25.00%"]]);
  await showState({ view: "curve", match: 'power{turbine="c1"}', ...range });
  assert.deepEqual((await readRows()).map((cells) => cells[5]), ["24"]);
  assert.equal(await page.locator('.choices [aria-current="true"]').count(), 0);
  await clickLink("1d");
  assert.deepEqual((await readRows()).map((cells) => cells[5]), ["144"]);
}

async function checkPeriodBeyondTheReadings() {
  for (const period of ["90d", "1y"]) {
    await showState({ view: "states", match: 'phase{turbine="c2"}', period });
    assert.equal((await readRows())[0][3], "0.5");
    assert.match(await readMainText(), /earlier readings have expired/);
    await showState({ view: "states", match: 'status{turbine="n2"}', period, where: "wind_speed > 0" });
    assert.deepEqual(await readShares(), [["0", "91.67%"], ["1", "8.33%"]]);
  }
  await showState({ view: "curve", match: 'power{turbine="c1"}', period: "1y", where: 'phase == "running"' });
  assert.match(await readMainText(), /Where keeps 121 of 144 steps.*earlier readings have expired/);
}

async function checkEqualTurbineNames() {
  await showState({ view: "curve", match: 'power{turbine="WTG01"}', per: "turbine" });
  assert.deepEqual((await readRows()).map((cells) => [cells[0], cells[2]]), [["power north WTG01", "1,000"], ["power south WTG01", "3,000"]]);
  await showState({ view: "group", by: "turbine", group: "WTG01", sensor: "power" });
  assert.deepEqual(await readTitles(), ["north WTG01", "south WTG01"]);
  for (const state of [{ view: "group", group: "south" }, { view: "silent", silent: "1m" }]) {
    await showState(state);
    const row = page.locator("tr", { hasText: state.group ? "WTG01" : "southWTG01" }).first();
    await waitForNewView(() => row.getByRole("link", { name: "WTG01" }).click());
    assert.deepEqual((await readRows()).filter(([sensor]) => sensor === "power").map(([, value]) => value), ["3000"]);
  }
}

async function checkComparison() {
  await showChart('power{turbine="n2"}', base - DAY, base);
  await page.getByLabel("Compare with turbine").fill("S2");
  await page.keyboard.press("Enter");
  await page.getByRole("alert").getByText('No series of power has turbine "S2"').waitFor();
  await page.getByLabel("Compare with turbine").fill("s2");
  await waitForNewView(() => page.keyboard.press("Enter"));
  assert.deepEqual(await readLegendTitles(), ["power north m1 n2", "power south m2 s2"]);
}

async function checkCombinedMeanWeighsSeriesEqually() {
  // Both turbines have sent in the last 5 minutes, one every second and one every 10 seconds.
  await showState({ view: "group", group: "rates", sensor: "output", silent: "1m" });
  assert.deepEqual([...new Set(await readMeans())], [500]);
}

async function checkLateFarmKeepsItsValue() {
  await showState({ view: "overview", sensor: "load", silent: "1m" });
  assert.deepEqual([...new Set(await readMeans())], [200]);
}

async function checkLargeIntegersSort() {
  await showState({ view: "latest", match: "counter" });
  for (const expected of [["9007199254740992", "9007199254740993"], ["9007199254740993", "9007199254740992"]]) {
    await page.getByRole("button", { name: "Value" }).click();
    assert.deepEqual(await page.locator("td strong").allInnerTexts(), expected);
  }
}

async function checkNoCellIsClipped() {
  await page.setViewportSize({ width: 390, height: 800 });
  const states = [
    { view: "overview" }, { view: "group", group: "south", silent: "1m" }, { view: "chart", match: "power", range: "1d" }, { view: "latest", match: '{farm="south"}' },
    { view: "curve", match: "power", per: "turbine" }, { view: "states", match: "phase", ...lastDay, gap: "1h" }, { view: "silent", silent: "1m" }, { view: "cluster" },
  ];
  const clipped = [];
  for (const state of states) {
    await showState(state);
    const { cellCount, texts } = await page.evaluate(() => {
      const cells = [...document.querySelectorAll(".table :is(th, td)")];
      const isOutside = (cell) => cell.getBoundingClientRect().right > cell.closest(".table").getBoundingClientRect().right + 0.5;
      const overflowing = [...document.querySelectorAll("html, .card, .table"), ...cells].filter((element) => element.scrollWidth > element.clientWidth);
      return { cellCount: cells.length, texts: [...cells.filter(isOutside), ...overflowing].map((element) => element.innerText.slice(0, 30)) };
    });
    assert.ok(cellCount > 0 || ["overview", "chart"].includes(state.view), `${state.view} has no table`);
    clipped.push(...texts.map((text) => `${state.view}: ${text}`));
    const directory = process.env.SENSORLOG_TEST_SCREENSHOTS;
    if (directory) await page.screenshot({ path: `${directory}/phone-${state.view}.png`, fullPage: true });
  }
  const viewCount = await page.evaluate(() => document.querySelectorAll("nav a").length);
  await page.setViewportSize({ width: 1280, height: 860 });
  assert.equal(states.length, viewCount + 1, "a view is not checked"); // The navigation lists Farm only while one is chosen.
  assert.deepEqual(clipped, []);
}

async function checkReplacedToken() {
  await showState({ view: "group", group: "north", sensor: "power" });
  assert.match(await readMainText(), /WTG01/);
  await page.route("**/api/v1/**", (route) =>
    route.request().headers().authorization === `Bearer ${adminToken}` ? route.fulfill({ status: 401 }) : route.continue());
  await waitForText("The token is unknown, revoked or expired");
  assert.equal(await readMainText(), "");
  await enterToken(scopedToken); // It reads only the farm south.
  await page.getByRole("alert").getByText('has farm "north"').waitFor();
  assert.doesNotMatch(await readMainText(), /WTG01|n2|1,?000|Total/);
}

await runChecks([
  checkSignIn, checkStatusSentOnChange, checkStateOlderThan30Days, checkOutageOfPeriodicStatus, checkConditionSentOnChange, checkConditionThatKeepsNothing,
  checkControlsApplyTypedText, checkCurveAgainstDirection, checkConditionEndsWithItsView, checkSelectorEndsAtAFarm, checkFixedRange, checkPeriodBeyondTheReadings,
  checkEqualTurbineNames, checkComparison, checkCombinedMeanWeighsSeriesEqually, checkLateFarmKeepsItsValue, checkLargeIntegersSort, checkNoCellIsClipped,
  checkOutageOfSparseStatus, checkEndedSeriesHasNoUnknownHours, checkReplacedToken,
]);
