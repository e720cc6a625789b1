// Writes the lines of standard input with the official InfluxDB client, configured as in docs/collectors.md.
// Usage: node write.js URL
import { createInterface } from 'node:readline';
import { InfluxDB } from '@influxdata/influxdb-client';

/** @type {Partial<import('@influxdata/influxdb-client').WriteOptions>} */
const options = {
  flushInterval: 1000,
  maxBufferLines: 1_440_000,
  maxRetries: 100_000,
  maxRetryTime: 4 * 3600 * 1000,
  minRetryDelay: 1000,
  maxRetryDelay: 5000,
};

/**
 * @param {string} url The base URL of a node.
 * @param {AsyncIterable<string>} lines Line protocol with nanosecond timestamps.
 * @returns {Promise<void>}
 */
async function writeLines(url, lines) {
  const writer = new InfluxDB({ url, token: 'unused' }).getWriteApi('unused', 'default', 'ns', options);
  for await (const line of lines) {
    writer.writeRecord(line);
  }
  await writer.close();
}

await writeLines(process.argv[2], createInterface({ input: process.stdin }));
