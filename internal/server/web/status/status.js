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
 * @typedef {{backfill_paused?: string, pace: {late_s: number, share_cores: number, used_cores: number, overloaded?: boolean}, fetch_failures: number, data_bytes: number, disk: {freeBytes: number}, streams: {connected: boolean}[]}} NodeStats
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
  fill("health", pill(critical ? "needs attention" : s.alerts.length ? "has warnings" : "healthy", !s.alerts.length, critical ? "bad" : "warn"));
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

/** The pace of a change of collections is taken over so many seconds. */
const paceSeconds = { least: 10, most: 120 };

/**
 * How many repos a change of collections has lately had left.
 * @type {{change: number, seconds: number, left: number}[]}
 */
let refetches = [];

/**
 * @param {Kept} kept
 * @returns {string}
 */
function describeChange({ changes: change, checked, to_fetch: left }) {
  if (checked < 1) return `${Math.floor(100 * checked)}% of the repos checked, ${number(left)} found so far to fetch again`;
  const seconds = performance.now() / 1000;
  refetches = [...refetches.filter((r) => r.change === change && seconds - r.seconds <= paceSeconds.most), { change, seconds, left }];
  const [took, fetched] = [seconds - refetches[0].seconds, refetches[0].left - left];
  const finish = took >= paceSeconds.least && fetched > 0 ? `which takes about ${duration(left * took / fetched)} at the present pace` : "with no finish time just now";
  return `${number(left)} repos are still to be fetched again, ${finish}`;
}

/**
 * @param {Status} s
 * @returns {Child[]}
 */
function loadView({ load, directory, repos }) {
  const kept = repos?.kept.changing ? repos.kept : undefined;
  return [
    kept && el("p", el("b", `The collections are changing to ${kept.collections?.join(", ") ?? "all"}`),
      `: ${describeChange(kept)}${kept.waiting_for ? `; ${kept.waiting_for}` : ""}.`),
    !kept && repos?.kept.collections && el("p.muted", `Collections kept: ${repos.kept.collections.join(", ")}.`),
    load && el("p", el("b", load.finish_s ? `The first load ends in ${duration(load.finish_s)}` : "The first load has no finish time"), `: ${load.why}.`),
    directory && el("p.muted", `Directory: ${directory.summary}.`),
  ];
}

/** @type {(n: NodeStats) => string | undefined} */
const paceNote = ({ pace, backfill_paused: paused }) => {
  if (pace.overloaded) return `Overloaded: commits are ${pace.late_s} s later than usual`;
  if (paused) return `Backfill waits: ${paused}`;
  return pace.used_cores > 0 ? `Bulk work uses ${pace.used_cores} of the ${pace.share_cores} cores that the stream can spare` : undefined;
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
    Object.keys(c.connections ?? {}).join(", ") || "nothing", duration(c.behind_seconds), when(c.acked_at), `${bytes(c.backlog_bytes)}, ${percent(Math.min(c.log_used, 1))} of the log`,
    c.detail, c.collections?.join(", ") ?? "all",
  ]));
}

/**
 * The resync that was last asked for here. A reply counts only if it was asked for after the order.
 * @type {{text: string, running?: boolean, failedBefore?: number}}
 */
let order = { text: "" };

/** @returns {Promise<number>} how many downloads have failed on the nodes that run */
async function failedDownloads() {
  /** @type {Status} */
  const { nodes } = await api("/v1/status");
  return Object.values(nodes).reduce((sum, n) => sum + n.fetch_failures, 0);
}

/** The nodes' counters are up to this old. */
const countersAgeMS = 2000;

/**
 * @param {string} title
 * @param {string} path
 * @param {string} question asked before it is done; "" for none
 * @returns {HTMLElement}
 */
function resyncBar(title, path, question) {
  const resync = button("Resync", async () => {
    if (question && !confirm(question)) return;
    const hash = location.hash;
    const outcome = await Promise.all([failedDownloads(), api(path, {})])
      .then(([failedBefore]) => ({ text: "Resync ordered. ", running: true, failedBefore }), (error) => ({ text: `${error.message} ` }));
    if (hash === location.hash) order = outcome;
    showDetail();
  });
  return el("div.spread", el("h2", title), el("span", Object.assign(el("span.muted", order.text), { role: "status" }), resync));
}

/**
 * Calls the API, and ends the running order if the reply tells its outcome.
 * @template T
 * @param {string} path
 * @param {(reply: T) => string | false | Promise<string | false>} outcomeOf
 * @returns {Promise<T>}
 */
async function followOrder(path, outcomeOf) {
  const before = order;
  const reply = await api(path);
  const text = before.running && await outcomeOf(reply);
  if (text && order === before) order = { text };
  return reply;
}

/**
 * @param {Repo} r
 * @returns {string | false}
 */
function resyncOutcome(r) {
  if (r.resyncing || (r.state === "pending" && !r.retries)) return false;
  return r.state === "synchronized" && !r.why ? "Resync done. " : "Resync did not bring it in step. ";
}

/**
 * @param {Hosts} reply about one host
 * @returns {Promise<string | false>}
 */
async function hostResyncOutcome({ hosts: [host], repairing }) {
  if (repairing || !host || host.mirrored.pending || isHeld(host)) return false;
  const { failing, behind, parked, known } = host.mirrored;
  const left = failing + behind + parked;
  if (left) return `Resync ended with ${number(left)} of ${number(known)} repos not in step. `;
  // A repo whose download fails keeps its copy, and so still counts as in step.
  await new Promise((resolve) => setTimeout(resolve, countersAgeMS));
  const failed = await failedDownloads() - (order.failedBefore ?? 0);
  return failed > 0 ? `Resync ended, but ${number(failed)} downloads failed meanwhile, from this host or others. ` : "Resync done. ";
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
    Records: number(r.records), "Commits waiting": r.buffered > 0 && number(r.buffered), "Last verified": when(r.verified_at),
  };
  if (r.status === "erased") facts.Erasure = describeErasure(await api(`${path}/erasure`));
  return [resyncBar(r.did, `${path}/resync`, ""), el("dl", ...Object.entries(facts).flatMap(([name, value]) => (value ? [el("dt", name), el("dd", value)] : [])))];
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
