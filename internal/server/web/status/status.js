// @ts-check
import { api, button, duration, el, fill, keepFresh, keyed, link, meter, number, onSearch, repoOf, unlessLate } from "../ui/dom.js";
import { chart } from "./chart.js";

/**
 * The replies of /v1/status and its kin, as far as this page reads them.
 * @typedef {import("../ui/dom.js").Child} Child
 * @typedef {{t: number, commits_per_s: number, records_per_s: number, lag_p99_s?: number}} Point
 * @typedef {{known: number, pending: number, failing: number, synchronized: number, behind: number, parked: number, inactive: number, verified_at?: string}} Counts
 * @typedef {{host: string, state: string, error?: string, warning?: string, fetch_rate: number, finish_s?: number, last_sweep?: string, mirrored: Counts}} Host
 * @typedef {{total: number, listing: number, unreachable: number, hosts: Host[], cursor?: string, repairing?: boolean, to_repair?: {repos: number, more?: boolean}}} Hosts
 * @typedef {{name: string, state: string, error?: string, leads: number, replicas: number}} Member
 * @typedef {{shard: number, leader?: string, wanted: string[], voters?: string[], behind?: string[]}} Shard
 * @typedef {{started: string, backfill_paused?: string, pace: {late_s: number, share_cores: number, used_cores: number, overloaded?: boolean}, fetch_failures: number, data_bytes: number, disk: {freeBytes: number}, streams: {connected: boolean}[]}} NodeStats
 * @typedef {{name: string, backlog_bytes: number, behind_seconds: number, acked_at?: string, connections?: Record<string, number>, state: string, log_used: number, detail: string, collections?: string[]}} Consumer
 * @typedef {{collections?: string[], changes: number, changing: boolean, checked: number, to_fetch: number, waiting_for?: string}} Kept
 * @typedef {{live: boolean, active: number, behind: number, waiting_commits: number, overdue: number, oldest_s: number, why?: string, dropped_hosts: {summary?: string}}} Staleness
 * @typedef {{name: string, severity: string, message: string}} Alert
 * @typedef {{alerts: Alert[], now: Point, lag_unknown?: string, repos?: Counts & {records: number, kept: Kept}, hosts?: Hosts, consumers?: Consumer[],
 *   staleness: Staleness, load?: {finish_s?: number, why: string}, directory?: {summary: string},
 *   cluster: {nodes?: Member[], shards?: Shard[]}, nodes: Record<string, NodeStats>}} Status
 * @typedef {{did: string, handle?: string, state: string, why?: string, next?: string, next_at?: string, status?: string, host?: string,
 *   rev?: string, newest?: string, records: number, buffered: number, retries: number, resyncing?: boolean, verified_at?: string}} Repo
 */

/**
 * The repos that can be listed: each one's label on the page, and its state in the API.
 * @type {Record<string, string | undefined>}
 */
const listable = { "failing to load": "failing", behind: "behind", parked: "parked" };
const listPage = "50";

const unknown = () => el("p.muted", "Not known just now.");

/** @type {(key: string, value: string) => string} */
const place = (key, value) => `#${new URLSearchParams({ [key]: value })}`;

/** @type {(text: string, good: boolean, otherwise?: string) => HTMLElement} */
const pill = (text, good, otherwise = "warn") => el(good ? "span.pill" : `span.pill.${otherwise}`, text);

/**
 * @param {number} n
 * @returns {string}
 */
function bytes(n) {
  const power = Math.min(4, Math.floor(Math.log10(n || 1) / 3));
  return `${Number((n / 1000 ** power).toPrecision(3))} ${["B", "kB", "MB", "GB", "TB"][power]}`;
}

/**
 * @param {string | undefined} time
 * @returns {string}
 */
function when(time) {
  if (!time) return "never";
  const s = (Date.now() - Date.parse(time)) / 1000;
  return s < 0 ? `in ${duration(-s)}` : `${duration(s)} ago`;
}

/**
 * @param {string[]} heads
 * @param {Child[][]} rows each named by its first cell
 * @returns {HTMLElement}
 */
function table(heads, rows) {
  const lines = rows.map((row) => el("tr", ...row.map((cell) => el("td", cell))));
  return el("table", el("tr", ...heads.map((h) => el("th", h))), ...lines.map((line) => keyed(line.firstChild?.textContent ?? "", line)));
}

/** @type {(c: Counts) => number} */
const loaded = (c) => (c.known ? 1 - (c.pending + c.failing) / c.known : 0);

/** @type {(share: number) => string} */
const percent = (share) => `${Math.floor(1000 * share) / 10}%`;

/**
 * @param {Status} s
 * @param {Point[]} history
 * @returns {void}
 */
function showActivity(s, history) {
  const critical = s.alerts.some((a) => a.severity === "critical");
  const late = s.consumers?.some((c) => c.state === "behind" || (c.state === "away" && c.backlog_bytes > 0));
  const trouble = critical ? "needs attention" : s.alerts.length ? "has warnings" : late && "consumers behind";
  fill("health", pill(trouble || "healthy", !trouble, critical ? "bad" : "warn"));
  fill("alerts", ...s.alerts.map((a) => el(a.severity === "critical" ? "div.alert.bad" : "div.alert.warn", el("b", a.name), a.message)));
  /** @type {(title: string, key: keyof Point, format: (n: number) => string, instead?: string) => HTMLElement} */
  const plot = (title, key, format, instead) => chart(title, instead ?? format(s.now[key] ?? 0), history.map((p) => [p.t, p[key]]), format);
  fill("charts",
    plot("Lag, slowest 1% of commits", "lag_p99_s", duration, s.lag_unknown),
    plot("Commits a second", "commits_per_s", number),
    plot("Records fetched a second", "records_per_s", number));
}

/**
 * @param {Status} s
 * @returns {string | undefined}
 */
function whyNotLive(s) {
  /** @type {(...names: string[]) => boolean} */
  const raised = (...names) => s.alerts.some((a) => names.includes(a.name));
  if (raised("Stalled", "Lagging", "StreamLate", "ReposBehind", "CommitsMissed")) return "behind";
  const cutOff = raised("StreamDown", "RelaySilent") && !s.now.commits_per_s;
  return cutOff || raised("Unavailable") || !s.staleness.live ? "not live" : undefined;
}

/**
 * @param {Status["repos"]} r
 * @returns {Child[]}
 */
function reposView(r) {
  if (!r) return [unknown()];
  const figures = { "in step": r.synchronized, "to load": r.pending, "failing to load": r.failing, behind: r.behind, parked: r.parked, inactive: r.inactive, records: r.records };
  /** @type {(name: string, state?: string) => Child} */
  const label = (name, state) => (state ? link(place("list", state), name) : name);
  return [
    el("div.muted", `${percent(loaded(r))} of ${number(r.known)} known repos loaded`),
    meter(loaded(r)),
    el("div.figures", ...Object.entries(figures).map(([name, n]) => el("div", el("div.figure", number(n)), el("div.muted", label(name, listable[name]))))),
  ];
}

/**
 * @param {Staleness} s
 * @returns {Child[]}
 */
function stalenessView(s) {
  const overdue = s.overdue ? ` ${number(s.overdue)} of the ${number(s.active)} active repos are over a minute behind: ${s.why}.` : "";
  return [
    s.oldest_s > 0 && el("p", el("b", `Repos are up to ${duration(s.oldest_s)} behind`), `, with ${number(s.waiting_commits)} commits waiting.${overdue}`),
    s.dropped_hosts.summary && el("p", `The relays have dropped ${s.dropped_hosts.summary}.`),
  ];
}

/** The pace of a change of collections is taken over so many seconds. It has none once it has stood still for the least. */
const paceSeconds = { least: 10, most: 120 };

/**
 * How many repos a change of collections has lately had left.
 * @type {{change: number, seconds: number, left: number}[]}
 */
let refetches = [];

/**
 * @param {Kept} kept
 * @param {Host[]} hosts
 * @returns {string}
 */
function describeChange({ changes: change, checked, to_fetch: left }, hosts) {
  if (checked < 1) return `${Math.floor(100 * checked)}% of the repos checked, ${number(left)} found so far to fetch again`;
  const seconds = performance.now() / 1000;
  refetches = [...refetches.filter((r) => r.change === change && seconds - r.seconds <= paceSeconds.most), { change, seconds, left }];
  const [took, fetched] = [seconds - refetches[0].seconds, refetches[0].left - left];
  const still = refetches.some((r) => r.left === left && seconds - r.seconds >= paceSeconds.least);
  const down = hosts.find((h) => h.state === "unreachable" && h.mirrored.synchronized + h.mirrored.behind > 0);
  const finish = down ? `with no finish time while ${down.host} is unreachable`
    : took >= paceSeconds.least && fetched > 0 && !still ? `which takes about ${duration(left * took / fetched)} at the present pace` : "with no finish time just now";
  return `${number(left)} repos are still to be fetched again, ${finish}`;
}

/**
 * @param {Status} s
 * @returns {Child[]}
 */
function loadView({ load, directory, repos, hosts }) {
  const kept = repos?.kept.changing ? repos.kept : undefined;
  return [
    kept && el("p", el("b", `The collections are changing to ${kept.collections?.join(", ") ?? "all"}`),
      `: ${describeChange(kept, hosts?.hosts ?? [])}${kept.waiting_for ? `; ${kept.waiting_for}` : ""}.`),
    !kept && repos?.kept.collections && el("p.muted", `Collections kept: ${repos.kept.collections.join(", ")}.`),
    load && el("p", el("b", load.finish_s ? `The first load ends in ${duration(load.finish_s)}` : "The first load has no finish time"), `: ${load.why}.`),
    directory && el("p.muted", `Directory: ${directory.summary}.`),
  ];
}

/** @type {(n: NodeStats) => string | undefined} */
const paceNote = ({ pace, backfill_paused: paused }) => {
  if (pace.overloaded) return "Overloaded: no core is idle, so bulk work is slow";
  if (paused) return `Backfill waits: ${paused}`;
  return pace.share_cores > 0 && pace.used_cores > 0 ? `Bulk work uses ${pace.used_cores} cores beside the stream` : undefined;
};

/**
 * Each node has a colour, and each shard that of its leader.
 * @param {Status} s
 * @returns {void}
 */
function showCluster(s) {
  const members = s.cluster.nodes ?? [];
  /** @type {(name: string | undefined) => HTMLElement} */
  const square = (name) => {
    const node = el("span.shard");
    if (name) node.style.background = `oklch(0.68 0.11 ${180 + ((47 * members.findIndex((m) => m.name === name)) % 160)})`;
    return node;
  };
  fill("nodes", table(["Node", "State", "Leads", "Replicas", "Relays", "Data", "Free disk", "Note"], members.map((m) => {
    const n = s.nodes[m.name];
    return [
      el("span.mono", square(m.name), m.name), pill(m.state, m.state === "up", m.error ? "bad" : "warn"), number(m.leads), number(m.replicas),
      n && `${n.streams.filter((r) => r.connected).length} of ${n.streams.length}`, n && bytes(n.data_bytes), n && bytes(n.disk.freeBytes),
      el("span.muted", m.error ?? (n && paceNote(n))),
    ];
  })));
  fill("shards", ...(s.cluster.shards ?? []).map((shard) => {
    const node = square(shard.leader);
    const current = (shard.voters ?? []).filter((v) => !shard.behind?.includes(v)).length;
    node.classList.toggle("short", Boolean(shard.leader) && current < shard.wanted.length);
    node.title = `Shard ${shard.shard}: ${shard.leader ? `led by ${shard.leader}, ${current} of ${shard.wanted.length} copies current` : "no leader"}`;
    return node;
  }));
}

/** @type {(h: Host) => boolean} */
const isHeld = (h) => ["paused", "unreachable", "blocked"].includes(h.state);

/** @type {(hosts: Host[]) => HTMLElement} */
const hostTable = (hosts) => table(["Host", "State", "Repos", "Loaded", "Behind", "Allowance", "Finish", "Last sweep", "Verified", "Note"], hosts.map((h) => [
  link(place("host", h.host), h.host), pill(h.state, !isHeld(h)), number(h.mirrored.known),
  el("span", meter(loaded(h.mirrored)), percent(loaded(h.mirrored))), number(h.mirrored.behind), h.fetch_rate ? `${Number(h.fetch_rate.toFixed(1))}/s` : "none known",
  h.finish_s ? `in ${duration(h.finish_s)}` : "", when(h.last_sweep), when(h.mirrored.verified_at), el("span.muted", h.error ?? h.warning),
]));

/**
 * @param {Hosts | undefined} all
 * @returns {Child[]}
 */
function hostsView(all) {
  if (!all) return [unknown()];
  const summary = `The largest ${all.hosts.length} of ${number(all.total)}. Being listed: ${number(all.listing)}. `;
  const unreachable = link(place("list", "unreachable"), `Unreachable: ${number(all.unreachable)}.`);
  return all.total ? [el("p.muted", summary, unreachable), hostTable(all.hosts)] : [el("p.muted", "None found yet.")];
}

/**
 * @param {Consumer[] | undefined} all
 * @returns {Child}
 */
function consumersView(all) {
  if (!all?.length) return all ? el("p.muted", "None. Connecting to /v1/feed/NAME creates one.") : unknown();
  return table(["Name", "State", "Connected to", "Behind", "Last ack", "Backlog", "Detail", "Collections"], all.map((c) => [
    c.name, pill(c.state, c.state === "following" || (c.state === "loading" && Boolean(c.acked_at)), ["loading", "away", "behind"].includes(c.state) ? "warn" : "bad"),
    Object.keys(c.connections ?? {}).join(", ") || "nothing", `${c.state === "lapsed" ? "over " : ""}${duration(c.behind_seconds)}`, when(c.acked_at), `${bytes(c.backlog_bytes)}, ${percent(Math.min(c.log_used, 1))} of the log`,
    c.detail, c.collections?.join(", ") ?? "all",
  ]));
}

/**
 * The resync that was last asked for here. A reply counts only if it was asked for after the order.
 * @typedef {{text: string, running?: boolean, nodes?: Status["nodes"], verified?: string}} Order has the nodes' counters, or the repo's last check, from before
 * @type {Order}
 */
let order = { text: "" };

/** @type {() => Promise<Status["nodes"]>} */
const nodeCounters = async () => (await api("/v1/status")).nodes ?? {};

/** The nodes' counters are up to this old. */
const countersAgeMS = 2000;

/**
 * @param {string} title
 * @param {string} path
 * @param {string} question asked before it is done; "" for none
 * @param {string} [verified]
 * @returns {HTMLElement}
 */
function resyncBar(title, path, question, verified) {
  const resync = button("Resync", async () => {
    if (question && !confirm(question)) return;
    const hash = location.hash;
    const outcome = await nodeCounters()
      .then(async (nodes) => (await api(path, {}), { text: "Resync ordered. ", running: true, nodes, verified }))
      .catch((error) => ({ text: `${error.message} ` }));
    if (hash === location.hash) order = outcome;
    showDetail();
  });
  return el("div.spread", el("h2", title), el("span", Object.assign(el("span.muted", order.text), { role: "status" }), resync));
}

/**
 * Calls the API, and gives the running order what the reply tells of it.
 * @template T
 * @param {string} path
 * @param {(reply: T) => Order | Promise<Order>} outcomeOf
 * @returns {Promise<T>}
 */
async function followOrder(path, outcomeOf) {
  const before = order;
  const reply = await api(path);
  const after = before.running ? await outcomeOf(reply) : before;
  if (order === before) order = after;
  return reply;
}

/**
 * It follows the repo until that is in step, so it never contradicts the card.
 * @param {Repo} r
 * @returns {Order}
 */
function resyncOutcome(r) {
  if (r.resyncing || r.state === "pending") return { ...order, text: r.resyncing && r.why || r.retries ? "Resync has not worked yet, and is tried again. " : "Resync ordered. " };
  if (r.state !== "synchronized") return { ...order, text: "Resync has not brought it in step. " };
  if (r.why) return { ...order, text: "Resync has not worked, so the mirror keeps the copy that it had. " };
  return { text: r.verified_at === order.verified ? "Resync done. The host had nothing new, so the stored copy was not verified again. " : "Resync done. " };
}

/**
 * @param {Hosts} reply about one host
 * @returns {Promise<Order>}
 */
async function hostResyncOutcome({ hosts: [host], repairing }) {
  if (repairing || !host || host.mirrored.pending || isHeld(host)) return order;
  const { failing, behind, parked, known } = host.mirrored;
  const [left, before] = [failing + behind + parked, order.nodes ?? {}];
  if (left) return { text: `Resync ended with ${number(left)} of ${number(known)} repos not in step. ` };
  // A repo whose download fails keeps its copy, and so still counts as in step. Only the node that tried knows.
  await new Promise((resolve) => setTimeout(resolve, countersAgeMS));
  const after = await nodeCounters();
  /** @type {(name: string) => boolean} */
  const ranOn = (name) => before[name]?.started === after[name]?.started;
  const failed = Object.entries(after).reduce((sum, [name, n]) => sum + n.fetch_failures - (ranOn(name) ? before[name].fetch_failures : 0), 0);
  const counted = Object.keys(before).every(ranOn);
  if (failed > 0) return { text: `Resync ended, but ${counted ? "" : "at least "}${number(failed)} downloads failed meanwhile, from this host or others. ` };
  return { text: counted ? "Resync done. " : "Resync ended, but a node stopped meanwhile, so its outcome is unknown. " };
}

/**
 * @param {{done: boolean, waiting_for?: string, nodes?: {name: string, state: string, waiting_for?: string}[]}} report
 * @returns {string}
 */
function describeErasure(report) {
  const left = (report.nodes ?? []).filter((n) => n.state !== "erased").map((n) => `${n.name} ${n.waiting_for ? `waits for ${n.waiting_for}` : "is down"}`);
  return [report.done ? "done on every node that is up" : report.waiting_for ? `waits for ${report.waiting_for}` : "under way", ...left].join("; ");
}

/**
 * @param {string} name is a DID or a handle
 * @returns {Promise<Child[]>}
 */
async function repoView(name) {
  /** @type {Repo} */
  const r = await followOrder(`/v1/repos/${encodeURIComponent(name)}`, resyncOutcome);
  const path = `/v1/repos/${encodeURIComponent(r.did)}`;
  /** @type {{handle: string, check: string} | undefined} */
  const claim = r.handle ? await api(`${path}/handle`) : undefined;
  /** @type {Record<string, Child>} */
  const facts = {
    State: pill(r.state, r.state === "synchronized"), Why: r.why, Next: r.next && (r.next_at ? `${r.next}, ${when(r.next_at)}` : r.next),
    Handle: claim && `${claim.handle} (${claim.check})`,
    Account: r.status ?? "active", Host: r.host && link(place("host", r.host), r.host), Revision: r.rev, "Newest known": r.newest,
    Records: number(r.records), "Commits waiting": r.buffered > 0 && number(r.buffered), "Stored copy verified": when(r.verified_at),
  };
  if (r.status === "erased") facts.Erasure = describeErasure(await api(`${path}/erasure`));
  return [resyncBar(r.did, `${path}/resync`, "", r.verified_at), el("dl", ...Object.entries(facts).flatMap(([name, value]) => (value ? [el("dt", name), el("dd", value)] : [])))];
}

/**
 * @param {string} host
 * @returns {Promise<Child[]>}
 */
async function hostView(host) {
  const query = new URLSearchParams({ host });
  /** @type {Hosts} */
  const { hosts, to_repair: queue } = await followOrder(`/v1/hosts?${query}`, hostResyncOutcome);
  if (!hosts.length) return [el("p", `The mirror does not know the host ${host}. `, link(place("repo", host), "Look it up as a handle."))];
  const waits = order.running && isHeld(hosts[0]) && el("p", `The resync waits, since the host is ${hosts[0].state}.`);
  const left = queue && el("p", `Repos waiting to be fetched again: ${number(queue.repos)}${queue.more ? " or more" : ""}.`);
  return [resyncBar(hosts[0].host, `/v1/hosts/resync?${query}`, `Fetch every repo of ${host} again?`), waits, left, el("div.scroll", hostTable(hosts))];
}

/**
 * @param {string} state
 * @param {string} cursor
 * @returns {Promise<Child[]>}
 */
async function listView(state, cursor) {
  const kind = state === "unreachable" ? "hosts" : "repos";
  /** @type {{hosts?: Host[], repos?: Repo[], cursor?: string, incomplete?: boolean}} */
  const page = await api(`/v1/${kind}?${new URLSearchParams({ state, cursor, limit: listPage })}`);
  const rows = page.hosts ? hostTable(page.hosts) : table(["Repo", "Host", "Retries", "Why"], (page.repos ?? []).map((r) => [
    link(place("repo", r.did), r.did), r.host && link(place("host", r.host), r.host), number(r.retries), el("span.muted", r.why),
  ]));
  return [
    el("h2", `The ${kind} that are ${state}`),
    page[kind]?.length ? el("div.scroll", rows) : el("p.muted", cursor ? "No more." : "None."),
    page.incomplete && el("p.muted", "Some may be missing: the list is still being built after an upgrade."),
    page.cursor && link(`#${new URLSearchParams({ list: state, cursor: page.cursor })}`, "Next page"),
  ];
}

/** @returns {Promise<void>} */
async function showDetail() {
  const hash = location.hash;
  const at = new URLSearchParams(hash.slice(1));
  const [repo, host, list] = [at.get("repo"), at.get("host"), at.get("list")];
  /** @type {(...children: Child[]) => void} */
  const show = (...children) => { if (hash === location.hash) fill("detail", ...children); };
  const view = repo ? repoView(repo) : host ? hostView(host) : list ? listView(list, at.get("cursor") ?? "") : Promise.resolve([]);
  const late = () => show(el("p", `No answer about ${repo ?? host ?? "the list"} just now.`));
  show(...(await unlessLate(view, late).catch((error) => [el("p", error.message)])));
}

/**
 * The detail being refreshed. It can wait for a shard that has no leader, so the rest does not wait for it.
 * @type {Promise<void> | undefined}
 */
let detail;

/** @returns {Promise<string | undefined>} why the mirror is not live, if it is not */
async function refresh() {
  detail ??= showDetail().finally(() => { detail = undefined; });
  /** @type {[Status, Point[]]} */
  const [s, history] = await Promise.all([api("/v1/status"), api("/v1/history")]);
  showActivity(s, history);
  fill("repos", ...reposView(s.repos), ...stalenessView(s.staleness), ...loadView(s));
  showCluster(s);
  fill("hosts", ...hostsView(s.hosts));
  fill("consumers", consumersView(s.consumers));
  return whyNotLive(s);
}

onSearch((text) => {
  const repo = repoOf(text);
  return text && (repo || !/[.:]/.test(text) ? place("repo", repo ?? text) : place("host", text));
});
onhashchange = () => {
  order = { text: "" };
  fill("detail", location.hash && el("p.muted", "Looking it up…"));
  scrollTo(0, 0);
  showDetail();
};
keepFresh(1000, refresh, () => fill("health", pill("state unknown", false, "bad")));
