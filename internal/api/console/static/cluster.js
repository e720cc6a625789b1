// Nodes, leaders, replica lag and catch-up.

import { fetchJSON } from "./api.js";
import { formatBytes, formatDuration, formatNumber } from "./format.js";
import { createBadge, createCard, createElement, createFigures, createNote, updateChildren } from "./page.js";
import { Table, createNumberCell } from "./table.js";

/**
 * @typedef {{node: string, state: string, lag: number | null, awaited_nodes?: string[]}} Replica
 * @typedef {{id: number, leader: string, term: number, commit_index: number, series_count: number | null, disk_bytes: number | null,
 *   replicas: Replica[], moving_from?: string, moving_to?: string}} Shard
 * @typedef {{name: string, http_address: string, zone: string, state: string, reachable: boolean, replica_count: number,
 *   leader_count: number, disk_bytes: number, free_bytes: number, seconds_until_full?: number, tiered_bytes?: number,
 *   tiering_backlog_bytes?: number, tiering_failure?: string}} ClusterNode
 * @typedef {{severity: string, condition: string, subjects: string[] | null, remedy: string}} Problem
 * @typedef {{nodes: ClusterNode[], shards: Shard[], shard_key: string, locality_key: string, problems: Problem[], is_scoped?: boolean}} Cluster
 */

const MAX_SUBJECTS = 20;

/** @param {string} state Of a node or a replica. */
function rateState(state) {
  if (["up", "leader", "follower"].includes(state)) return "good";
  return ["down", "dead", "damaged", "missing"].includes(state) ? "bad" : "warning";
}

/** @param {string} state @returns {import("./table.js").Cell} */
function createStateCell(state) {
  return { key: state, create: () => createBadge(state, rateState(state)) };
}

/** Returns null if any number is. @param {(number | null)[]} numbers */
function computeKnownSum(numbers) {
  return numbers.reduce((sum, number) => sum === null || number === null ? null : sum + number, 0);
}

/** @param {Cluster} cluster */
export function summarizeCluster({ nodes, shards }) {
  const seriesCount = computeKnownSum(shards.map((shard) => shard.series_count));
  return {
    "Nodes reachable": `${nodes.filter((node) => node.reachable).length} of ${nodes.length}`,
    "Series": seriesCount === null ? "unknown" : formatNumber(seriesCount),
  };
}

/** @param {Shard} shard */
function createShardCell(shard) {
  const isHealthy = shard.replicas.every((replica) => rateState(replica.state) === "good");
  const title = [
    shard.disk_bytes !== null
      ? `Shard ${shard.id}: term ${shard.term}, commit index ${shard.commit_index}, ${shard.series_count} series, ${formatBytes(shard.disk_bytes)}`
      : `Shard ${shard.id} ${shard.leader ? `is led by ${shard.leader}` : "is in an unknown state"}`,
    ...shard.replicas.map((replica) => `${replica.node}: ${replica.state}, lag ${replica.lag ?? "unknown"}`),
  ].join("\n");
  return createElement("div", { className: `shard ${shard.leader ? isHealthy ? "good" : "warning" : "bad"}`, title },
    createElement("small", {}, String(shard.id)), shard.leader || "none");
}

/** @param {Shard} shard @param {Replica} replica */
function buildReplicaRow(shard, replica) {
  const awaited = replica.awaited_nodes ? `waits for ${replica.awaited_nodes.join(", ")}` : "";
  return [
    String(shard.id), replica.node, createStateCell(replica.state), createNumberCell(replica.lag),
    shard.moving_to === replica.node ? `moving from ${shard.moving_from}` : awaited,
  ];
}

/** @param {ClusterNode} node @param {{shard: Shard, replica: Replica}[]} replicas Those on the node. @param {boolean} hasSizes */
function buildNodeRow(node, replicas, hasSizes) {
  return [
    node.name, createStateCell(node.state), node.http_address, node.zone, createNumberCell(node.replica_count), createNumberCell(node.leader_count),
    createNumberCell(computeKnownSum(replicas.map(({ replica }) => replica.lag))),
    ...[node.disk_bytes, node.free_bytes].map((bytes) => createNumberCell(node.reachable && hasSizes ? bytes : null, formatBytes)),
    createFullCell(node),
  ];
}

/** @param {ClusterNode} node */
function createFullCell(node) {
  return node.seconds_until_full ? createNumberCell(node.seconds_until_full * 1000, formatDuration) : "";
}

/** @param {ClusterNode} node */
function buildTieringRow(node) {
  return [
    node.name, ...[node.tiered_bytes, node.tiering_backlog_bytes].map((bytes) => createNumberCell(node.reachable ? bytes ?? 0 : null, formatBytes)),
    createFullCell(node), node.tiering_failure ?? "",
  ];
}

/** @param {Problem} problem */
function createProblemNote({ condition, subjects, remedy }) {
  const names = subjects?.length ? `: ${subjects.slice(0, MAX_SUBJECTS).join(", ")}${subjects.length > MAX_SUBJECTS ? ", …" : ""}` : "";
  return createElement("p", {}, createElement("strong", {}, condition + names), createElement("br"), remedy);
}

/** @returns {import("./page.js").View} */
export function createClusterView() {
  const figures = createElement("div", { className: "figures" });
  const problemList = createElement("div");
  const nodeTable = new Table();
  const shardGrid = createElement("div", { className: "shards" });
  const catchUpNote = createNote("");
  const catchUpTable = new Table();
  const tieringTable = new Table();
  const tieringCard = createCard("Tiering", tieringTable.element);
  tieringCard.hidden = true;

  /** @param {AbortSignal} signal */
  async function refresh(signal) {
    /** @type {Cluster} */
    const cluster = await fetchJSON("cluster", {}, signal);
    const { nodes, shards } = cluster;
    const replicas = shards.flatMap((shard) => shard.replicas.map((replica) => ({ shard, replica })));
    const replicasByNode = Map.groupBy(replicas, ({ replica }) => replica.node);
    const behind = replicas.filter(({ replica }) => rateState(replica.state) !== "good");
    updateChildren(figures, ...createFigures({
      ...summarizeCluster(cluster),
      "Shards with a leader": `${shards.filter((shard) => shard.leader).length} of ${shards.length}`,
      "Replicas not current": formatNumber(behind.length),
    }));
    const noProblems = createNote(cluster.is_scoped ? "A token with a scope does not see them." : "None.");
    updateChildren(problemList, ...cluster.problems.length > 0 ? cluster.problems.map(createProblemNote) : [noProblems]);
    nodeTable.show(["Name", "State", "Address", "Zone", "Replicas", "Leaders", "Lag (entries)", "Segments", "Free", "Full in"],
      nodes.map((node) => buildNodeRow(node, replicasByNode.get(node.name) ?? [], !cluster.is_scoped)));
    tieringCard.hidden = !nodes.some((node) => node.tiered_bytes || node.tiering_backlog_bytes || node.tiering_failure);
    tieringTable.show(["Node", "Objects of its leaders", "Backlog", "Disk full in", "Error"], tieringCard.hidden ? [] : nodes.map(buildTieringRow));
    updateChildren(shardGrid, ...shards.map(createShardCell));
    updateChildren(catchUpNote, behind.length === 0 ? "Every replica is current." : "");
    catchUpTable.show(["Shard", "Node", "State", "Lag (entries)", "Note"], behind.map(({ shard, replica }) => buildReplicaRow(shard, replica)));
    return 2000;
  }
  const element = createElement("div", {}, figures, createCard("Problems", problemList), createCard("Nodes", nodeTable.element), tieringCard,
    createCard("Shards and their leaders", shardGrid), createCard("Catch-up", catchUpNote, catchUpTable.element));
  return { element, refresh };
}
