// Drives the console in headless Chromium. console_test.go starts the cluster and writes the readings.
// Usage: node browser.js CHROMIUM URL TOKEN [SCREENSHOT_DIRECTORY]

import assert from "node:assert/strict";
import { chromium } from "playwright-core";

const [executablePath, url, token, screenshotDirectory] = process.argv.slice(2);
const MARKUP = "<img/src=x/onerror=alert(1)>";

const browser = await chromium.launch({ executablePath, args: ["--disable-gpu", "--disable-quic", "--disable-sync"] });
const page = await browser.newPage({ viewport: { width: 1280, height: 860 } });
page.setDefaultTimeout(30_000);
const problems = [];
page.on("pageerror", (error) => problems.push(error.message));
let expectedErrors = /status of (400|401|422)/;
page.on("console", (message) => message.type() === "error" && !expectedErrors.test(message.text()) && problems.push(message.text()));
page.on("request", (request) => request.url().startsWith(url) || problems.push(`outside request to ${request.url()}`));

const waitForText = (text) => page.getByText(text).filter({ visible: true }).first().waitFor();
const clickLink = (name) => page.getByRole("link", { name, exact: true }).click();
const readState = () => new URLSearchParams(new URL(page.url()).hash.slice(1));
const getPicker = (name) => page.getByRole("combobox", { name, exact: true });

async function saveScreenshot(name) {
  if (screenshotDirectory) await page.screenshot({ path: `${screenshotDirectory}/${name}.png` });
}

async function enterSelector(selector) {
  await page.getByLabel("Selector").fill(selector);
  await page.keyboard.press("Enter");
}

async function checkTokenPrompt() {
  await page.goto(url);
  for (const attempt of ["invalid", token]) {
    await page.getByLabel("Token").fill(attempt);
    await saveScreenshot("token");
    const answer = page.waitForResponse(/api\/v1/);
    await page.keyboard.press("Enter");
    assert.equal((await answer).status(), attempt === token ? 200 : 401);
  }
  assert.ok(!page.url().includes(token));
}

async function checkOverview() {
  await waitForText("3 of 3");
  // The other bucket's series is not counted, and the reading of 14 minutes ago is in neither figure.
  await getPicker("Silent after").selectOption("5m");
  await waitForText("Silent for 5m");
  assert.match(await page.locator(".tile", { hasText: "north" }).innerText(), /1 of 13 silent\s+12,660\s+\d+ (ms|s|m)\s+total; mean 1,055/);
  await waitForText(MARKUP);
  await saveScreenshot("overview");
  await getPicker("Sensor").selectOption("wind_direction");
  await page.locator(".tile strong").getByText("0°", { exact: true }).waitFor();
  await getPicker("Sensor").selectOption("Wa_avg"); // Only the declaration makes it a direction.
  await page.locator(".tile strong").getByText("5°", { exact: true }).waitFor();
  await getPicker("Sensor").selectOption("power");
  await getPicker("Bucket").selectOption("history");
  await waitForText("1 of 1 silent");
  await getPicker("Bucket").selectOption("");
  await waitForText("1 of 13 silent");
  await page.getByLabel("Find a farm or turbine").fill("YEAR");
  await clickLink("turbine yearly");
  await clickLink("farm south");
  await page.getByRole("heading", { name: "farm south" }).waitFor();
  await clickLink("Overview");
  await page.locator(".tile", { hasText: "north" }).click();
}

async function checkFarm() {
  await waitForText("61 of 77 sensors have been silent");
  assert.match(await page.locator(".figures").innerText(), /Total\s+12,660\s+Mean\s+1,055/);
  await saveScreenshot("farm");
  const silent = page.locator(".card", { hasText: "Silent sensors" });
  await silent.getByRole("button", { name: "Next" }).click();
  await waitForText("51 to 61 of 61");
  for (let count = 0; count < 2; count++) await silent.getByRole("button", { name: "Value" }).click();
  assert.match(await silent.locator("tbody tr").first().innerText(), /power\s+silent\s+5000/);

  // A refresh keeps the typed text, the focus and the selection.
  await silent.getByLabel("Filter").fill("bearing5");
  await waitForText("1 to 11 of 11");
  await silent.getByRole("link", { name: "bearing59" }).focus();
  await silent.locator("strong").first().evaluate((value) => getSelection().selectAllChildren(value));
  for (let count = 0; count < 2; count++) await page.waitForResponse(/silent_for/);
  assert.deepEqual(await page.evaluate(() => [document.activeElement.textContent, getSelection().toString()]), ["bearing59", "59"]);
  assert.equal(await silent.getByLabel("Filter").inputValue(), "bearing5");

  await page.setViewportSize({ width: 390, height: 800 });
  await page.waitForFunction(() => document.documentElement.scrollWidth <= 390);
  assert.ok((await silent.locator("tbody tr").first().boundingBox()).height < 40);
  await saveScreenshot("phone");
  await page.setViewportSize({ width: 1280, height: 860 });

  await clickLink("t0");
  await clickLink("power");
  await page.getByRole("heading", { name: "farm north · turbine t0" }).waitFor();
  await enterSelector('power{farm="north"}');
  await waitForText("those of one sensor are combined");
}

async function moveCursor(fraction) {
  const plot = await page.locator(".u-over").boundingBox();
  await page.mouse.move(plot.x + fraction * plot.width, plot.y + 100, { steps: 3 });
}

async function checkChartValues() {
  await enterSelector('Wa_avg{farm="north"}');
  await waitForText("Directions show their circular mean");
  await enterSelector('wind_direction{farm="north"}');
  await waitForText("circular mean");

  const answer = await fetch(`${url}/api/v1/latest?precision=ms&match[]=speed`, { headers: { Authorization: `Bearer ${token}` } });
  const loneTime = (await answer.json()).series[0].timestamps[0];
  const [start, end] = [-300_000, 100_000].map((offset) => new Date(loneTime + offset).toISOString());
  await page.goto(`${url}/#${new URLSearchParams({ view: "chart", match: "speed", start, end })}`);
  await waitForText("turbine stopped");
  const isLonePointDrawn = await page.locator(".plot").evaluate((plot) => {
    const [canvas, area] = [plot.querySelector("canvas"), plot.querySelector(".u-over")];
    const { data } = canvas.getContext("2d").getImageData(area.offsetLeft + 0.75 * area.clientWidth - 3, area.offsetTop, 6, area.clientHeight);
    return data.some((red, index) => index % 4 === 0 && data[index + 3] > 100 && data[index + 1] > red + 60);
  });
  assert.ok(isLonePointDrawn);
  await moveCursor(0.75);
  await waitForText("7 (7 to 7)");
  await moveCursor(0.95);
  await page.getByText("7 (7 to 7)").waitFor({ state: "detached" });

  await page.locator("#chart").focus();
  for (const step of ["500ms", "100ms"]) {
    await page.keyboard.press("+");
    await waitForText(`per ${step}`);
  }
  await page.goBack();
  await page.goBack();
  await waitForText("per 1s");
  const plot = await page.locator(".u-over").boundingBox();
  const session = await page.context().newCDPSession(page);
  for (const [type, ...fractions] of [["touchStart", 0.2], ["touchMove", 0.25], ["touchMove", 0.28], ["touchEnd"]]) {
    await session.send("Input.dispatchTouchEvent", { type, touchPoints: fractions.map((fraction) => ({ x: plot.x + fraction * plot.width, y: plot.y + 100 })) });
  }
  await waitForText("per 100ms");

  for (const range of ["range=1hour", "start=yesterday"]) {
    await page.goto(`${url}/#view=chart&match=speed&${range}`);
    await page.getByRole("alert").getByText(`The link has ${range}`).waitFor();
  }
  await page.goto(`${url}/#view=chart&match=Speed`);
  await waitForText("No series matches Speed");
}

async function checkChart() {
  await enterSelector('power{turbine="yearly"}');
  await clickLink("1y");
  await waitForText("per 1d");
  await moveCursor(0.5);
  await waitForText("11.5 (0 to 23)"); // The value is the hour of the day.
  await saveScreenshot("chart");
  await page.mouse.down();
  await moveCursor(0.52);
  await page.mouse.up();
  await waitForText("per 1h");
  assert.ok(Date.parse(readState().get("end")) < Date.now());
  await page.reload();
  await waitForText("per 1h");
  await page.goBack();
  await waitForText("per 1d");

  await enterSelector('power{turbine="t0"}');
  await clickLink("1h");
  await waitForText("per 10s");
  await clickLink("10s");
  for (let count = 0; count < 2; count++) await page.waitForResponse(/step=50ms/); // A live chart refreshes itself.
  await enterSelector("power{");
  await page.getByRole("alert").getByText(/parse error.*A selector names/).waitFor();
}

async function checkLatestValues() {
  await clickLink("Latest values");
  await enterSelector('{turbine="markup"}');
  await waitForText("9223372036854775807");
  assert.match(await page.locator("tr", { hasText: "counter" }).innerText(), /2 h$/);
  assert.equal(await page.locator("strong", { hasText: MARKUP }).count(), 1);
  await saveScreenshot("latest");
  await clickLink(`${MARKUP} "quoted"`);
  await clickLink("1h"); // The reading may be older than the range of 10 s that checkChart left.
  await page.locator(".u-label", { hasText: MARKUP }).waitFor();
  assert.equal(await page.locator("main img").count(), 0);
}

async function checkPausedNode() {
  await page.goto(`${url}/#view=latest&silent=1h&match=power{turbine="markup"}`);
  await page.locator("td .good").waitFor();
  expectedErrors = /status of (400|401|422|503)/; // Nodes fail from here on.
  await fetch(`${url}/pause-n1`);
  await page.getByRole("alert").getByText("The node does not answer").waitFor();
  await page.getByRole("alert").getByText("out of date").waitFor();
  const age = await page.locator("td .badge").innerText();
  await page.clock.setSystemTime(Date.now() + 10 * 60_000);
  await page.locator("td .badge").filter({ hasNotText: age }).waitFor();
  await page.clock.setSystemTime(Date.now());
  await saveScreenshot("paused");
  await fetch(`${url}/resume-n1`);
  await page.waitForFunction(() => !document.querySelector("[role=alert]:not([hidden])"));
}

async function checkTiering() {
  const card = page.locator(".card", { has: page.getByText("Objects of its leaders") });
  await clickLink("Cluster");
  await waitForText("Every replica is current.");
  assert.ok(!await card.isVisible());
  await fetch(`${url}/tier-and-unmount`);
  await card.getByText("CLUSTER").first().waitFor();
  assert.match(await card.innerText(), /n\d\s+[1-9][\d.]* [kKM]i?B/);
  // A forecast takes five minutes.
  await page.route("**/api/v1/cluster*", async (route) => {
    const cluster = await (await route.fetch()).json();
    cluster.nodes[0].seconds_until_full = 5 * 3600;
    await route.fulfill({ json: cluster });
  });
  await card.getByText("5 h", { exact: true }).waitFor();
  await page.unrouteAll({ behavior: "wait" });
  await saveScreenshot("tiering");
}

async function checkCluster() {
  await clickLink("Cluster");
  await waitForText("Every replica is current.");
  assert.equal(await page.locator(".shard.good").count(), 8);
  await fetch(`${url}/kill-n3`);
  await waitForText("2 of 3");
  await page.locator(".card", { hasText: "Catch-up" }).getByText("down").nth(7).waitFor();
  await page.locator(".card", { hasText: "Problems" }).locator("strong", { hasText: "n3" }).first().waitFor();
  await saveScreenshot("cluster");
  await fetch(`${url}/kill-n2`);
  await waitForText("0 of 8");
  assert.match(await page.locator(".figures").innerText(), /Series\s+unknown/);
  assert.match(await page.locator("tbody tr").first().innerText(), /unknown/);
  await page.getByRole("alert").getByText("not ready").waitFor();
}

try {
  const checks = [checkTokenPrompt, checkOverview, checkFarm, checkChartValues, checkChart, checkLatestValues, checkPausedNode, checkTiering, checkCluster];
  for (const check of checks) await check();
} catch (error) {
  await saveScreenshot("failure");
  throw error;
} finally {
  await browser.close();
  assert.deepEqual(problems, []);
}
