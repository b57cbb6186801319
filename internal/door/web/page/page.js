// @ts-check
// Everything from the service goes into the page as text, never as markup.

/**
 * @typedef {{member: {id: string, doorAddr: string}, role: string, lag: string, sealedBytes: string,
 *   diskFreeBytes: string, problem: string}} MemberStatus
 * @typedef {{id: number, state: string, slots: number, nodes: {node: {id: string, peerAddr: string}, role: string,
 *   sealedBytes: string, diskFreeBytes: string, problem: string}[]}} StorageSet
 * @typedef {{cluster: string, health: string, reasons: string[], term: string, leader: string, members: MemberStatus[],
 *   slow: string[], retention?: string[], gateways: string[], sessions: string, shards: string, events: string, totals: string, sets: StorageSet[]}} Status
 * @typedef {{hotShards: {shard: string, share: number}[], oddClocks: {worker: string, rate: number}[],
 *   hotShardsHidden: boolean, oddClocksHidden: boolean,
 *   waitBoundsMs: number[], waitCounts: string[], pools: Pool[]}} Activity
 * @typedef {{spec: {name: string, shards: number, group?: {prefix: string} | null, inbox?: object | null}, state: string, held: number, workers: number,
 *   onProbation: number, failing: number, lagMs: string, backlog?: Backlog | null}} Pool
 * @typedef {{events: string, ageMs: string, trimmed: string}} Backlog
 * @typedef {{held: boolean, worker: string, token: string, first: string, next: string, cursor: string, waiters: number}} Shard
 */

const points = 120;
let key = "";
/** @type {number[]} */
const rates = [];
/** @type {{events: number, at: number} | undefined} */
let lastTotal;
/** @type {number[] | undefined} */
let lastWaits;

/** @param {string} id */
const element = (id) => /** @type {HTMLInputElement} */ (document.getElementById(id));
/** @param {string} id @param {string} text */
const show = (id, text) => { element(id).textContent = text; };
/** @param {string | number} n */
const count = (n) => Math.round(Number(n)).toLocaleString("en");
/** @param {string} n */
const size = (n) => Number(n) >= 2 ** 30 ? `${(Number(n) / 2 ** 30).toFixed(1)} GiB` : `${count(Number(n) / 2 ** 20)} MiB`;
/** @param {string} tag @param {string} text */
const make = (tag, text) => Object.assign(document.createElement(tag), { textContent: text });
/** @param {unknown} error */
const describe = (error) => error instanceof Error ? error.message : String(error);

/** Shows a cursor as text if it is that, and else in hex. @param {string} base64 */
function cursorText(base64) {
  const bytes = atob(base64);
  if (/^[ -~]*$/.test(bytes)) return bytes || "none";
  return `0x${Array.from(bytes, (c) => c.charCodeAt(0).toString(16).padStart(2, "0")).join("")}`;
}

/** @param {string} id @param {string[][]} rows */
function fill(id, rows) {
  const columns = element(id).closest("table")?.tHead?.rows[0]?.cells.length ?? 2;
  const none = ["none", ...Array(columns - 1).fill("")];
  element(id).replaceChildren(...(rows.length ? rows : [none]).map((cells) => {
    const row = document.createElement("tr");
    row.append(...cells.map((cell) => make("td", cell)));
    return row;
  }));
}

/** @param {string} method @param {object} request @returns {Promise<unknown>} */
async function call(method, request) {
  const response = await fetch(`/driftproof.v1.Driftproof/${method}`, {
    method: "POST",
    headers: { "Content-Type": "application/json", Authorization: `Bearer ${key}` },
    body: JSON.stringify(request),
    signal: AbortSignal.timeout(5000),
  }).catch(() => { throw new Error(`${location.host} does not answer, so the figures below are old`); });
  // In an outage the status takes an outage key, and a server cannot say that a key is missing.
  if (method === "Status") element("login").hidden = response.status !== 401 && response.status !== 503;
  element("figures").hidden = response.status === 401;
  const body = await response.json();
  if (!response.ok) throw new Error(body.message);
  return body;
}

/** @param {string} health @param {string[]} reasons */
function showHealth(health, reasons) {
  show("health", health);
  element("health").className = `badge ${health}`;
  element("figures").classList.toggle("old", health === "unknown");
  element("reasons").replaceChildren(...reasons.map((reason) => make("li", reason)));
}

/** @param {Status} status */
function showStatus(status) {
  showHealth(status.health, [...status.reasons, ...status.slow.map((node) => `${node} is much slower than its peers`), ...status.retention ?? []]);
  show("cluster", `cluster ${status.cluster}, term ${status.term}`);
  show("gateways", `and ${status.gateways.length || "no"} gateway${status.gateways.length === 1 ? "" : "s"}`);
  fill("members", status.members.map((m) => m.role === "unreachable"
    ? [m.member.id, m.member.doorAddr, m.role, "–", "–", "–", m.problem]
    : [m.member.id, m.member.doorAddr, m.role, count(m.lag), size(m.sealedBytes), size(m.diskFreeBytes), m.problem]));
  showSets(status.sets);
  for (const [id, n] of [["sessions", status.sessions], ["shards", status.shards]]) {
    show(id, status.totals === "unknown" ? "–" : count(n));
  }
  if (status.totals !== "current") { // the rate is measured only between two current totals
    if (status.health === "down") showRate(0);
    return;
  }
  const total = { events: Number(status.events), at: performance.now() };
  if (lastTotal) showRate(Math.max(0, total.events - lastTotal.events) * 1000 / (total.at - lastTotal.at));
  lastTotal = total;
}

/** Set 0 alone is just the servers again. @param {StorageSet[]} sets */
function showSets(sets) {
  const slots = sets.reduce((sum, set) => sum + set.slots, 0);
  element("storage").hidden = sets.length < 2;
  fill("sets", sets.flatMap((set) => set.nodes.map((n) => [
    String(set.id), set.state, `${Math.round(100 * set.slots / slots)}%`, n.node.id, n.node.peerAddr, n.role,
    ...(n.diskFreeBytes === "0" ? ["–", "–"] : [size(n.sealedBytes), size(n.diskFreeBytes)]), n.problem,
  ])));
}

/** @param {number} rate */
function showRate(rate) {
  if (rates.push(rate) > points) rates.shift();
  const peak = Math.max(...rates);
  show("rate", count(rate));
  show("peak", `peak ${count(peak)}`);
  element("line").setAttribute("points", rates.map((r, i) => `${points - rates.length + i},${100 - 100 * r / (peak || 1)}`).join(" "));
}

/** @param {number[]} bounds @param {number[]} counts @param {number} share */
function percentile(bounds, counts, share) {
  let left = counts.reduce((a, b) => a + b) * share;
  if (left <= 0) return "–";
  const i = counts.findIndex((n) => (left -= n) <= 0);
  return i < bounds.length ? `≤ ${bounds[i]} ms` : `> ${bounds.at(-1)} ms`;
}

/** @param {string} ms */
const seconds = (ms) => `${(Number(ms) / 1000).toFixed(1)} s`;

/** @param {Backlog} b */
const backlog = (b) => `${seconds(b.ageMs)}, ${count(b.events)} events` + (b.trimmed === "0" ? "" : `, ${count(b.trimmed)} trimmed unread`);

/** @param {Pool} p */
const poolRow = (p) => [
  p.spec.name,
  p.spec.group ? `group of ${p.spec.group.prefix || "all streams"}` : p.spec.inbox ? "inbox" : "pool",
  p.state === "POOL_STATE_PAUSED" ? "paused" : p.failing ? `handlers keep failing for ${count(p.failing)}` : "active",
  count(p.spec.shards),
  p.spec.inbox ? "–" : count(p.spec.shards - p.held),
  count(p.workers) + (p.onProbation ? ` (${count(p.onProbation)} on probation)` : ""),
  p.spec.group ? seconds(p.lagMs) : p.backlog ? backlog(p.backlog) : "–",
];

/** @param {Activity} activity */
function showActivity(activity) {
  fill("pools", activity.pools.map(poolRow));
  const hot = activity.hotShards.map((s) => [s.shard, `${(100 * s.share).toFixed(1)}%`]);
  if (activity.hotShardsHidden) hot.push([hot.length ? "others are hidden from this key" : "hidden from this key", ""]);
  fill("hot", hot);
  const clocks = activity.oddClocks.map((c) => [c.worker, `${(100 * Math.abs(c.rate - 1)).toFixed(1)}% ${c.rate > 1 ? "fast" : "slow"}`]);
  fill("clocks", activity.oddClocksHidden ? [["hidden from this key", ""]] : clocks);
  const waits = activity.waitCounts.map(Number);
  const since = waits.map((n, i) => n - (lastWaits?.[i] ?? 0));
  const recent = since.some((n) => n < 0) ? waits : since; // a door that was restarted counts from zero
  show("p50", percentile(activity.waitBoundsMs, recent, 0.5));
  show("p99", percentile(activity.waitBoundsMs, recent, 0.99));
  lastWaits = waits;
}

async function refresh() {
  try {
    showStatus(/** @type {Status} */ (await call("Status", {})));
    // This fails only if no server answers, and the status then says so.
    const activity = await call("Activity", {}).catch(() => undefined);
    if (activity) showActivity(/** @type {Activity} */ (activity));
  } catch (error) {
    showHealth("unknown", key || !element("figures").hidden ? [describe(error)] : []);
  }
  setTimeout(refresh, 1000);
}

element("login").addEventListener("submit", (event) => {
  event.preventDefault();
  key = element("key").value.trim().replace(/[^ -~]/g, "?"); // a header cannot hold every character
});

element("lookup").addEventListener("submit", async (event) => {
  event.preventDefault();
  try {
    const s = /** @type {Shard} */ (await call("Describe", { shard: element("name").value }));
    fill("shard", [
      ["Holder", s.held ? s.worker : "nobody"],
      ["Token", s.token === "0" ? "never granted" : s.token],
      ["Events", s.first === s.next ? "none" : `${count(s.first)} to ${count(Number(s.next) - 1)}`],
      ["Cursor", cursorText(s.cursor)],
      ["Waiting", count(s.waiters)],
    ]);
  } catch (error) {
    fill("shard", [[describe(error)]]);
  }
});

await refresh();
