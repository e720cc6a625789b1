// The browser page and the helpers that values.js and defaults.js share.
// Arguments of both: CHROMIUM URL ADMIN_TOKEN SCOPED_TOKEN BASE_SECOND

import assert from "node:assert/strict";
import { chromium } from "playwright-core";

export const [executablePath, url, adminToken, scopedToken, baseSecond] = process.argv.slice(2);
export const base = Number(baseSecond) * 1000;
const browser = await chromium.launch({ executablePath, args: ["--disable-gpu", "--disable-quic", "--disable-sync"] });
export const page = await browser.newPage({ viewport: { width: 1280, height: 860 } });
page.setDefaultTimeout(30_000);
const problems = [];
page.on("pageerror", (error) => problems.push(error.message));

export const waitForText = (text) => page.getByText(text).filter({ visible: true }).first().waitFor();
export const getPicker = (name) => page.getByRole("combobox", { name, exact: true });
export const formatTime = (milliseconds) => new Date(milliseconds).toISOString();

/** Waits for the first refresh of a state. */
export async function showState(state) {
  await page.evaluate((hash) => {
    history.pushState(null, "", `#${hash}`);
    dispatchEvent(new HashChangeEvent("hashchange"));
  }, String(new URLSearchParams({ silent: "1d", ...state })));
  await waitForText("Updated");
}

export const showChart = (match, start, end) => showState({ view: "chart", match, start: formatTime(start), end: formatTime(end) });

/** Makes every plot store its columns in window.drawnColumns. */
export const recordDrawnColumns = () => page.evaluate(() => {
  const { join } = uPlot;
  uPlot.join = (tables) => window.drawnColumns = join(tables);
});

/** Returns the means that were last drawn. */
export const readMeans = () => page.evaluate(() => window.drawnColumns[1]);

/** Returns the cells of the table with the given index, by row. */
export const readRows = (index = 0) =>
  page.locator("table:has(thead)").nth(index).locator("tbody tr").evaluateAll((rows) => rows.map((row) => [...row.cells].map((cell) => cell.textContent)));

export async function callAPI(path, body) {
  const response = await fetch(url + path, { method: "POST", body, headers: { Authorization: `Bearer ${adminToken}` } });
  assert.ok(response.ok, await response.text());
}

/** Runs all checks in order, and then fails if one of them or the page has thrown an error. */
export async function runChecks(checks) {
  for (const check of checks) await check().catch((error) => problems.push(`${check.name}: ${error.message}`));
  await browser.close();
  assert.deepEqual(problems, []);
}
