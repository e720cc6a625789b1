// Calls to the node that served the page.

/** @typedef {Record<string, string>} Labels */
/** @typedef {Record<string, string | string[]>} QueryParameters An array gives its parameter once per element. */

const TOKEN_KEY = "sensorlog-token";

/** Dispatches "refusal" before the prompt for a token opens, and "change" after it closes. */
export const tokenEvents = new EventTarget();

export class RequestError extends Error {
  /** @param {number} status @param {string} message */
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

/** @type {Promise<void> | undefined} Shared by all requests that wait for a token. */
let pendingPrompt;

/** @param {string} problem Why the last token was refused, or empty. */
function promptForToken(problem) {
  pendingPrompt ??= new Promise((resolve) => {
    const dialog = /** @type {HTMLDialogElement} */ (document.querySelector("dialog"));
    const input = /** @type {HTMLInputElement} */ (dialog.querySelector("input"));
    Object.assign(/** @type {HTMLElement} */ (dialog.querySelector("#token-error")), { textContent: problem, hidden: !problem });
    dialog.onclose = () => {
      sessionStorage.setItem(TOKEN_KEY, input.validity.valid ? input.value.trim() : "");
      input.value = "";
      pendingPrompt = undefined;
      tokenEvents.dispatchEvent(new Event("change"));
      resolve();
    };
    tokenEvents.dispatchEvent(new Event("refusal"));
    dialog.showModal();
  });
  return pendingPrompt;
}

/**
 * Returns the body of a successful answer. After a 401 or 403 it asks for a token and tries again.
 * @param {string} path Below /api/v1/.
 * @param {QueryParameters} parameters
 * @param {AbortSignal} signal
 */
export async function fetchText(path, parameters, signal) {
  const query = new URLSearchParams(Object.entries(parameters).flatMap(([name, values]) => [values].flat().map((value) => [name, value])));
  for (;;) {
    const token = sessionStorage.getItem(TOKEN_KEY);
    const response = await fetch(`api/v1/${path}?${query}`, {
      signal,
      credentials: "omit", // Keeps the browser's own password prompt away.
      headers: token ? { Authorization: `Bearer ${token}` } : {},
    });
    if (response.ok) return response.text();
    if (response.status !== 401 && response.status !== 403) {
      const body = await response.json().catch(() => ({}));
      throw new RequestError(response.status, body.message ?? `HTTP status ${response.status}`);
    }
    const problem = response.status === 401 ? "The token is unknown, revoked or expired." : "The token has no read access, or the node refuses this address.";
    if (token === sessionStorage.getItem(TOKEN_KEY)) await promptForToken(token ? problem : "");
  }
}

/** @param {string} path @param {QueryParameters} parameters @param {AbortSignal} signal @returns {Promise<any>} */
export async function fetchJSON(path, parameters, signal) {
  return JSON.parse(await fetchText(path, parameters, signal));
}
