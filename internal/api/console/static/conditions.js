// The conditions in the field "Where". The server validates and evaluates them.

const QUOTED = String.raw`"(?:[^"\\]|\\.)*"|'(?:[^'\\]|\\.)*'`;
const SENSOR = String.raw`(?:${QUOTED}|\{(?:${QUOTED}|[^"'}])*\}|[^"'{=<>!])+`;
const CONDITION_PATTERN = new RegExp(String.raw`((${SENSOR})[=<>!]=?\s*(?:${QUOTED}|[\w.+-]+))(?:\s*&&|\s+and\s|\s*$)`, "giy");

/**
 * Splits conditions that are joined by "and" or "&&". Text with another syntax stays whole and has no sensor, so that the server reports the error.
 * @param {string} where @returns {{text: string, sensor?: string}[]}
 */
export function splitConditions(where) {
  const matches = [...where.matchAll(CONDITION_PATTERN)];
  if (matches.map(([text]) => text).join("") !== where) return [{ text: where }];
  return matches.map(([, text, sensor]) => ({ text: text.trim(), sensor: sensor.trim() }));
}

/** Returns the selector of a condition's sensor, such as status, "Wind speed" or status{_measurement="plc"}. @param {string} sensor @param {string} matcher An additional one. */
export function formatSensorSelector(sensor, matcher) {
  if (sensor.endsWith("}")) return sensor.replace("{", () => `{${matcher}, `);
  return `{__name__=${/^["']/.test(sensor) ? sensor : JSON.stringify(sensor)}, ${matcher}}`;
}
