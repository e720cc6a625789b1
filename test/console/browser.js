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
page.on("console", (message) => message.type() === "error" && !/status of 4(00|01|22)/.test(message.text()) && problems.push(message.text()));
page.on("request", (request) => request.url().startsWith(url) || problems.push(`outside request to ${request.url()}`));

const waitForText = (text) => page.getByText(text).filter({ visible: true }).first().waitFor();
const clickLink = (name) => page.getByRole("link", { name, exact: true }).click();
const readState = () => new URLSearchParams(new URL(page.url()).hash.slice(1));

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
  assert.match(await page.locator(".tile", { hasText: "north" }).innerText(), /1 of 13 silent\s+1,055/);
  await waitForText(MARKUP);
  await saveScreenshot("overview");
  await page.locator(".tile", { hasText: "north" }).click();
  await waitForText("those of one sensor are combined");
}

async function checkChart() {
  await enterSelector('power{turbine="yearly"}');
  await clickLink("1y");
  await waitForText("per 1d");
  const plot = await page.locator(".u-over").boundingBox();
  const moveTo = (fraction) => page.mouse.move(plot.x + fraction * plot.width, plot.y + 100, { steps: 3 });
  await moveTo(0.5);
  await waitForText("11.5 (0 to 23)"); // The value is the hour of the day.
  await saveScreenshot("chart");
  await page.mouse.down();
  await moveTo(0.52);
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
  await page.getByRole("alert").getByText("parse error").waitFor();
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

async function checkCluster() {
  await clickLink("Cluster");
  await waitForText("Every replica is current.");
  assert.equal(await page.locator(".shard.good").count(), 8);
  await fetch(`${url}/stop-node`);
  await waitForText("2 of 3");
  await page.locator(".card", { hasText: "Catch-up" }).getByText("down").nth(7).waitFor();
  await saveScreenshot("cluster");
}

try {
  for (const check of [checkTokenPrompt, checkOverview, checkChart, checkLatestValues, checkCluster]) await check();
} finally {
  await browser.close();
  assert.deepEqual(problems, []);
}
