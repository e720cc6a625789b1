// Nodes, leaders, replica lag and catch-up.

import { fetchJSON } from "./api.js";
import { formatBytes, formatNumber } from "./format.js";
import { createBadge, createCard, createElement, createFigures, createNote, createTable } from "./page.js";

/**
 * @typedef {{node: string, state: string, match_index: number, awaited_nodes?: string[]}} Replica
 * @typedef {{id: number, leader: string, term: number, commit_index: number, series_count: number, disk_bytes: number,
 *   replicas: Replica[], moving_from?: string, moving_to?: string}} Shard
 * @typedef {{name: string, http_address: string, zone: string, state: string, reachable: boolean, replica_count: number,
 *   leader_count: number, disk_bytes: number, free_bytes: number}} ClusterNode
 * @typedef {{nodes: ClusterNode[], shards: Shard[]}} Cluster
 */

const MAX_ROWS = 200;

/** @param {string} state Of a node or a replica. */
function rateState(state) {
  if (["up", "leader", "follower"].includes(state)) return "good";
  return ["down", "dead", "damaged", "missing"].includes(state) ? "bad" : "warning";
}

/** Returns the committed entries that a replica lacks. Without a leader they are unknown. @param {Shard} shard @param {Replica} replica */
function computeLag(shard, replica) {
  return shard.leader ? Math.max(0, shard.commit_index - replica.match_index) : 0;
}

/** @param {Cluster} cluster */
export function summarizeCluster({ nodes, shards }) {
  return {
    "Nodes reachable": `${nodes.filter((node) => node.reachable).length} of ${nodes.length}`,
    "Series": formatNumber(shards.reduce((sum, shard) => sum + shard.series_count, 0)),
  };
}

/** @param {Shard} shard */
function createShardCell(shard) {
  const isHealthy = shard.replicas.every((replica) => rateState(replica.state) === "good");
  const title = [
    `Shard ${shard.id}: term ${shard.term}, commit index ${shard.commit_index}, ${shard.series_count} series, ${formatBytes(shard.disk_bytes)}`,
    ...shard.replicas.map((replica) => `${replica.node}: ${replica.state}, lag ${computeLag(shard, replica)}`),
  ].join("\n");
  return createElement("div", { className: `shard ${shard.leader ? isHealthy ? "good" : "warning" : "bad"}`, title },
    createElement("small", {}, String(shard.id)), shard.leader || "none");
}

/** @param {Shard} shard @param {Replica} replica */
function buildReplicaRow(shard, replica) {
  const awaited = replica.awaited_nodes ? `waits for ${replica.awaited_nodes.join(", ")}` : "";
  return [
    String(shard.id), replica.node, createBadge(replica.state, rateState(replica.state)),
    shard.leader ? formatNumber(computeLag(shard, replica)) : "unknown",
    createElement("progress", { max: Math.max(1, shard.commit_index), value: replica.match_index }),
    shard.moving_to === replica.node ? `moving from ${shard.moving_from}` : awaited,
  ];
}

/** @returns {import("./page.js").View} */
export function createClusterView() {
  const element = createElement("div");

  /** @param {AbortSignal} signal */
  async function refresh(signal) {
    /** @type {Cluster} */
    const cluster = await fetchJSON("cluster", {}, signal);
    const { nodes, shards } = cluster;
    const replicas = shards.flatMap((shard) => shard.replicas.map((replica) => ({ shard, replica })));
    const lagByNode = new Map();
    for (const { shard, replica } of replicas) lagByNode.set(replica.node, (lagByNode.get(replica.node) ?? 0) + computeLag(shard, replica));
    const behind = replicas.filter(({ replica }) => rateState(replica.state) !== "good");
    element.replaceChildren(
      createElement("div", { className: "figures" }, ...createFigures({
        ...summarizeCluster(cluster),
        "Shards with a leader": `${shards.filter((shard) => shard.leader).length} of ${shards.length}`,
        "Replicas not current": formatNumber(behind.length),
      })),
      createCard("Nodes", createTable(["Name", "State", "Address", "Zone", "Replicas", "Leaders", "Lag (entries)", "Segments", "Free"],
        nodes.map((node) => [
          node.name, createBadge(node.state, rateState(node.state)), node.http_address, node.zone, String(node.replica_count), String(node.leader_count),
          formatNumber(lagByNode.get(node.name) ?? 0), ...[node.disk_bytes, node.free_bytes].map((bytes) => node.reachable ? formatBytes(bytes) : ""),
        ]))),
      createCard("Shards and their leaders", createElement("div", { className: "shards" }, ...shards.map(createShardCell))),
      createCard("Catch-up", behind.length === 0 ? createNote("Every replica is current.") : createTable(
        ["Shard", "Node", "State", "Lag (entries)", "Share of the log", ""],
        behind.slice(0, MAX_ROWS).map(({ shard, replica }) => buildReplicaRow(shard, replica)))));
    return 2000;
  }
  return { element, refresh };
}
