// @ts-check
import { api, button, byID, duration, el, fill, keepFresh, keyed, link, meter, number, onSearch, repoOf, revisit, unlessLate } from "../ui/dom.js";
import { chart, labelsOf } from "./chart.js";

/**
 * @typedef {import("../ui/dom.js").Child} Child
 * @typedef {{uri: string, text: string, createdAt?: string, trend?: number}} Post
 * @typedef {number | null} Count is null if the mirror does not keep such records
 * @typedef {{likes: Count, reposts: Count}} Reactions
 * @typedef {{kind: string, did: string, uri: string, reply?: Post}} Reaction
 * @typedef {{top: Post[], topAsOf?: string, latest: Post[], hashtags: {tag: string, posts: number}[], sampled: number, partial?: string[]}} FrontPage
 * @typedef {{cutShort?: boolean, reached?: string, partial?: string[]}} Extent
 * @typedef {Extent & {hits: number, unit: string, buckets: {since: string, until: string, hits: number}[]}} Hits
 * @typedef {{collections: Record<string, Count>, partial?: string[]}} Totals
 * @typedef {{did: string, handle?: string, handleCheck?: "verified" | "invalid" | "unchecked", displayName?: string, description?: string, records: number, followers: Count, posts?: Post[], morePosts?: boolean, partial?: string[]}} Account
 */

const totals = { posts: "app.bsky.feed.post", likes: "app.bsky.feed.like", reposts: "app.bsky.feed.repost", follows: "app.bsky.graph.follow" };
const pageSize = 25;
const maxResults = 1000;
/** How many short pages are fetched to fill the list. */
const maxPages = 5;
/** Counts and rankings cost far more than a page of the latest posts, so they are asked for less often. */
const costlyMS = 30_000;
const noPostsKept = "This mirror keeps no posts.";
const beingRanked = "The ranking is still being made.";

/** @type {(answer: {partial?: string[]}) => boolean} */
const isUnfetched = ({ partial }) => Boolean(partial?.some((why) => ["unloaded", "collections", "loss"].includes(why)));

/** @type {(asOf: string | undefined, answer: {partial?: string[]}) => string} */
const ranked = (asOf, answer) => `Ranked ${when(asOf)}${isUnfetched(answer) ? ", when not all was fetched" : ""}.`;

/** @type {(collections: string[]) => Promise<Totals>} */
const count = (collections) => api("/larkfeed/counts", { collections });

/**
 * Says why a list of something is empty.
 * @param {keyof totals} kind
 * @param {{partial?: string[]}} answer
 * @param {string} none for a whole answer
 * @returns {Promise<string>}
 */
async function whyEmpty(kind, answer, none) {
  if ((await count([totals[kind]])).collections[totals[kind]] === null) return `This mirror keeps no ${kind}.`;
  return isUnfetched(answer) ? `None so far: the ${kind} are not all fetched yet.` : none;
}

/**
 * The reader's place, which is kept in the browser's history for Back and reload: the cursor
 * at which the results start, how many are shown, and how far down the reader is.
 * @typedef {{hash: string, start: string, shown: number, y: number}} Visit
 * @type {Visit}
 */
let visit;
/** Whether the visit's view has been shown yet. */
let arrived = false;

/** @type {(key: string, value: string) => string} */
const place = (key, value) => `#${new URLSearchParams({ [key]: value })}`;

/** @type {(text: string) => HTMLElement} */
const note = (text) => el("p.muted", text);

/**
 * @param {string} did
 * @returns {HTMLElement}
 */
function avatar(did) {
  const hue = [...did].reduce((h, c) => (h * 31 + c.charCodeAt(0)) % 360, 0);
  const node = el("div.avatar", did.slice(8, 10));
  node.style.background = `linear-gradient(135deg, oklch(0.68 0.13 ${hue}), oklch(0.52 0.13 ${hue + 40}))`;
  return node;
}

/** The scripts in which a query's word may be any part of a post's. words.go has the same list. */
const unspaced = "Hani Hira Kana Hang Bopo Yiii Thai Laoo Khmr Mymr Java Bali Bugi Tale Talu Lana Tavt".replace(/(\w+) ?/g, "\\p{sc=$1}") + "〆ーｰﾞﾟ";
const isUnspaced = new RegExp(`^[${unspaced}]`, "u");
const wordPattern = new RegExp(String.raw`((?:(?=[${unspaced}])[\p{L}\p{Nd}]\p{M}*)+|(?:(?![${unspaced}])[\p{L}\p{Nd}]\p{M}*)+)`, "gu");

/**
 * @param {string} text
 * @param {string[]} marked words in lower case
 * @returns {Child[]}
 */
function markWords(text, marked) {
  if (!marked.length) return [text];
  const anyOfThem = new RegExp(`(${marked.join("|")})(?!\\p{M})`, "u");
  return text.split(wordPattern)
    .flatMap((word) => (isUnspaced.test(word) ? word.split(anyOfThem) : word))
    .map((piece) => (marked.includes(piece.toLowerCase()) ? el("mark", piece) : piece));
}

/**
 * Links a post's hashtags, and marks the words that were searched for.
 * @param {string} text
 * @param {string[]} marked
 * @returns {Child[]}
 */
function richText(text, marked) {
  return text.slice(0, 3000).normalize().split(/((?<!\S)#(?:[\p{Nd}_]\p{M}*)*\p{L}[\p{L}\p{M}\p{Nd}_]*)/u)
    .flatMap((piece, i) => (i % 2 ? link(place("q", piece), ...markWords(piece, marked)) : markWords(piece, marked)));
}

/**
 * @param {string | undefined} createdAt whatever the author wrote
 * @returns {string}
 */
function when(createdAt) {
  const date = new Date(createdAt ?? "");
  const minutes = Math.floor((Date.now() - date.getTime()) / 60_000);
  if (Number.isNaN(minutes)) return "";
  if (minutes < -1 || minutes >= 24 * 60) return date.toLocaleDateString(undefined, { dateStyle: "medium" });
  return minutes < 1 ? "just now" : minutes < 60 ? `${minutes} min ago` : `${Math.floor(minutes / 60)} h ago`;
}

/**
 * @param {Post[]} posts
 * @param {string} empty what to say if there are none
 * @param {string[]} [marked]
 * @returns {Promise<Child[]>}
 */
async function postList(posts, empty, marked = []) {
  if (!posts.length) return [note(empty)];
  /** @type {{posts: Record<string, Reactions>}} */
  const counts = await api("/larkfeed/counts", { posts: posts.map((p) => p.uri) });
  return posts.map((post) => {
    const { likes, reposts } = counts.posts[post.uri];
    return card(post.uri, when(post.createdAt),
      el("p.text", ...richText(post.text, marked)),
      el("div.reactions.muted",
        link(reactionsPlace(post.uri, "like"), tally("likes", likes)),
        link(reactionsPlace(post.uri, "repost"), tally("reposts", reposts)),
        link(reactionsPlace(post.uri, "reply"), el("span.replies", "Replies")),
        post.trend !== undefined && el("span.trend", el("b", `+${number(post.trend)}`), " in the last hour")));
  });
}

/**
 * Shows a record under its author.
 * @param {string} uri
 * @param {string} remark
 * @param {...Child} body
 * @returns {HTMLElement}
 */
function card(uri, remark, ...body) {
  const did = uri.split("/")[2];
  return keyed(uri, el("article.post",
    link(place("account", did), avatar(did)),
    el("div", el("div.byline", link(place("account", did), el("span.mono", did)), el("span.muted", remark)), ...body)));
}

/** @type {(post: string, kind?: string) => string} */
const reactionsPlace = (post, kind) => `#${new URLSearchParams(kind ? { post, kind } : { post })}`;

/** @type {(plural: string, n: Count) => HTMLElement} */
const tally = (plural, n) => (n === null ? el(`span.${plural}`, `${plural} not kept`)
  : el(`span.${plural}`, el("b", number(n)), ` ${n === 1 ? plural.slice(0, -1) : plural}`));

/** @type {(n: Count) => string} */
const figure = (n) => (n === null ? "–" : number(n));

/**
 * @param {FrontPage} front
 * @param {boolean} latest
 * @returns {Promise<Child[]>}
 */
async function frontView(front, latest) {
  const tabs = [link("#", "Trending"), link("#latest", "Latest")];
  tabs[Number(latest)].ariaCurrent = "page";
  const posts = latest ? front.latest : front.top;
  const empty = posts.length ? "" : latest ? await whyEmpty("posts", {}, "Nothing yet. Posts appear here as the live stream brings them.")
    : front.topAsOf ? await whyEmpty("posts", front, "Nothing that the mirror holds has trended in the last hour.") : beingRanked;
  return [
    el("nav", ...tabs),
    ...(await postList(posts, empty)),
    !latest && posts.length > 0 && el("div.more", note(`By the accounts that liked or reposted them in the last hour. ${ranked(front.topAsOf, front)}`)),
  ];
}

/** @returns {Promise<void>} */
async function showFollowed() {
  /** @type {{accounts: {did: string, followers: number}[], asOf?: string, partial?: string[]}} */
  const answer = await api("/larkfeed/followed");
  const { accounts, asOf } = answer;
  const remark = !asOf ? beingRanked : accounts.length ? ranked(asOf, answer) : await whyEmpty("follows", answer, "None that the mirror holds.");
  fill("followed",
    ...accounts.map(({ did, followers }) => keyed(did, el("div",
      el("div.leader", link(place("account", did), el("span.mono", did)), el("span.muted", number(followers))),
      meter(followers / accounts[0].followers)))),
    note(remark));
}

/**
 * Fetches as much of a list as a visit shows. The reply is the last page, with the items of all.
 * @param {string} path
 * @param {Record<string, string>} params
 * @param {string} field the one that has a page's items
 * @param {Visit} at gets its start from the first answer
 * @returns {Promise<any>}
 */
async function fetchList(path, params, field, at) {
  let found = { [field]: /** @type {any} */ ([]), cursor: at.start };
  for (let i = 0; i < maxPages && found.cursor !== undefined && found[field].length < at.shown; i++) {
    const page = await api(`${path}?${new URLSearchParams({ ...params, limit: String(at.shown - found[field].length), cursor: found.cursor, start: "1" })}`);
    at.start ||= page.start ?? "";
    found = { ...page, [field]: [...found[field], ...page[field]] };
  }
  return found;
}

/**
 * @param {Visit} at
 * @param {number} listed
 * @param {string | undefined} cursor
 * @param {number} [visible] how many of those listed are on show
 * @returns {Child}
 */
function moreButton(at, listed, cursor, visible = listed) {
  if (!cursor || !listed) return false;
  if (listed < at.shown || at.shown >= maxResults) return el("div.more", note(`The list stops after the newest ${number(listed)}${visible < listed ? `, of which ${number(listed - visible)} are repeats` : ""}. There may be more.`));
  return showMore(at);
}

/**
 * @param {Visit} at
 * @returns {HTMLElement}
 */
function showMore(at) {
  return el("div.more", button("Show more", () => {
    visit = { ...at, shown: at.shown + pageSize };
    showSoon();
  }));
}

/** @type {Map<string, {answer: Promise<any>, stale: number}>} */
const costly = new Map();

/**
 * Asks the API, unless it has answered the same lately or is about to.
 * @param {string} path
 * @returns {Promise<any>}
 */
function lately(path) {
  const known = costly.get(path);
  if (known && Date.now() < known.stale) return known.answer;
  const asked = { answer: api(path), stale: Infinity };
  asked.answer.then(() => { asked.stale = Date.now() + costlyMS; }, () => { asked.stale = 0; });
  costly.set(path, asked);
  return asked.answer;
}

/** syntax.go has the same quotes, minuses and operators. */
const quotes = '"“”„‟«»＂〝〞〟「」『』';
const anyQuote = new RegExp(`[${quotes}]`, "gu");
const minus = "[-−－‐‑–]";
const directionMarks = /\p{Bidi_Control}/gu;
const notSought = new RegExp(String.raw`(?<!\S)(?:${minus}+[${quotes}][^${quotes}]*[${quotes}]|${minus}\S+|(?:from|lang|since|until)[:：]\S+)`, "giu");

/** @type {(q: string, name: string, value: string) => string} */
const withOperator = (q, name, value) => `${q.replace(new RegExp(String.raw`(?:^|\s+)${name}[:：]\S+`, "giu"), "")} ${name}:${value}`.trim();

/** @type {(q: string, top: boolean) => string} */
const searchPlace = (q, top) => `#${new URLSearchParams(top ? { q, sort: "top" } : { q })}`;

/** @type {(far: Extent) => string} */
const backTo = ({ reached }) => (reached ? `, back to ${labelsOf("minute")(reached)} UTC` : "");

/**
 * What is known of the number of the visit's hits.
 * @type {Child[]}
 */
let hitsNote = [];

/**
 * Counts a search's hits beside the refreshes, since that may take seconds.
 * @param {string} q
 * @param {boolean} top
 * @returns {Promise<void>}
 */
async function showHits(q, top) {
  const hash = visit.hash;
  const children = await lately(`/larkfeed/hits?${new URLSearchParams({ q })}`).then((/** @type {Hits} */ count) => {
    const label = labelsOf(count.unit);
    /** @type {(time: string) => string} */
    const short = (time) => time.replace("T00:00:00Z", "");
    const bars = count.buckets.map(({ since, until, hits }) => ({
      value: hits, label: label(since), href: hits ? searchPlace(withOperator(withOperator(q, "since", short(since)), "until", short(until)), top) : undefined,
    }));
    return [
      el("p", el("span.figure", `${count.cutShort ? "At least " : ""}${number(count.hits)} ${count.hits === 1 ? "post" : "posts"}`),
        el("span.muted", count.cutShort && `There are too many to count them all. These are the newest${backTo(count)}. `, isUnfetched(count) && "The posts are not all fetched yet.")),
      bars.length > 0 && chart(`Posts by the ${count.unit}, in UTC`, bars),
    ];
  }, (/** @type {Error} */ error) => [note(`Not counted: ${error.message}`)]);
  if (hash !== visit.hash) return;
  hitsNote = children;
  if (document.getElementById("hits")) fill("hits", ...copies(children));
}

/** @type {(children: Child[]) => Child[]} */
const copies = (children) => children.map((child) => (child instanceof Node ? child.cloneNode(true) : child));

/**
 * @param {string} q
 * @param {boolean} top
 * @param {Visit} at
 * @returns {Promise<Child[]>}
 */
async function searchView(q, top, at) {
  let keepsNone = false;
  const asked = top ? lately(`/larkfeed/search?${new URLSearchParams({ q, sort: "top", limit: String(at.shown) })}`) : fetchList("/larkfeed/search", { q }, "posts", at);
  /** @type {Extent & {posts: Post[], cursor?: string}} */
  const found = await asked.catch((/** @type {Error} */ error) => {
    if (error.name !== "CollectionNotMirrored") throw error;
    keepsNone = true;
    return { posts: [] };
  });
  const listed = found.posts.length;
  const mayHaveHits = listed > 0 || Boolean(found.cursor || found.cutShort);
  if (mayHaveHits) showHits(q, top);
  const empty = keepsNone ? noPostsKept : isUnfetched(found) ? "None so far: the posts are not all fetched yet."
    : mayHaveHits ? "No recent post has all of this." : "No post has all of this.";
  const posts = await postList(found.posts, empty, q.replace(directionMarks, "").replace(notSought, " ").normalize().toLowerCase().match(wordPattern) ?? []);
  const tabs = [link(searchPlace(q, false), "Latest"), link(searchPlace(q, true), "Top")];
  tabs[Number(top)].ariaCurrent = "page";
  return [
    el("h2", `Posts with “${q}”`),
    mayHaveHits && Object.assign(el("div.hits", ...copies(hitsNote)), { id: "hits" }),
    el("nav", ...tabs),
    found.cutShort && el("div.cut", note(`There are too many to rank them all. Some that are older may be missing, since this looked only at the newest${backTo(found)}.`)),
    listed > 0 && !top && el("div.newer", button("Show newer posts", revisit)),
    ...posts,
    top ? listed >= at.shown && listed < maxResults && showMore(at) : moreButton(at, listed, found.cursor),
  ];
}

/** The days that the chart of active accounts can show. The longest goes back to the network's start. */
const spans = { "30 days": 30, Year: 365, All: Math.min(Math.ceil((Date.now() - Date.UTC(2022, 10)) / 864e5), 3600) };
let activeDays = spans["30 days"];
/** @type {unknown} */
let activeShown;

/** @returns {Promise<void>} */
async function showActive() {
  const asked = activeDays;
  const path = `/larkfeed/active?since=${new Date(Date.now() - (asked - 1) * 864e5).toISOString().slice(0, 10)}`;
  /** @type {{days: {day: string, accounts: number}[], building?: boolean, partial?: string[]}} */
  const answer = await (asked === spans["30 days"] ? api("/larkfeed/active") : lately(path));
  if (asked !== activeDays || answer === activeShown) return;
  activeShown = answer;
  if (answer.building) return fill("active", note("These figures are still being worked out."));
  const label = labelsOf("day");
  fill("active",
    chart(`${number(answer.days.at(-1)?.accounts ?? 0)} today`, answer.days.map(({ day, accounts }) => ({ value: accounts, label: label(day) }))),
    el("div.spans", ...Object.entries(spans).map(([name, days]) => Object.assign(button(name, () => {
      activeDays = days;
      showActive().catch(() => {}); // The next refresh meets the failure again.
    }), { ariaPressed: String(days === asked) }))));
}

/**
 * Shows a post, and who liked, reposted or replied to it.
 * @param {string} uri
 * @param {string} kind empty for all
 * @param {Visit} at
 * @returns {Promise<Child[]>}
 */
async function reactionsView(uri, kind, at) {
  /** @type {{post?: Post, totals: Record<string, Count>, reactions: Reaction[], cursor?: string, partial?: string[]}} */
  const found = await fetchList("/larkfeed/reactions", { post: uri, kind }, "reactions", at);
  const tabs = Object.entries({ "": "All", like: "Likes", repost: "Reposts", reply: "Replies" }).map(([name, label]) =>
    Object.assign(link(reactionsPlace(uri, name), name ? `${label} ${figure(found.totals[name])}` : label), { ariaCurrent: name === kind ? "page" : null }));
  const unkept = kind ? found.totals[kind] === null : Object.values(found.totals).includes(null);
  // An account may have many likes of one post. It counts once, so it is shown once.
  const once = [...Map.groupBy(found.reactions, (r) => (r.reply ? r.uri : `${r.kind} ${r.did}`)).values()].map(([newest]) => newest);
  const cards = once.map(({ kind, uri, reply }) => (reply
    ? card(uri, `replied ${when(reply.createdAt)}`, el("p.text", ...richText(reply.text, [])), el("div.reactions.muted", link(reactionsPlace(uri), "Reactions")))
    : card(uri, kind === "like" ? "liked this" : "reposted this")));
  return [
    ...(await postList(found.post ? [found.post] : [], "This post is deleted or hidden, or is not in the mirror.")),
    el("nav", ...tabs),
    cards.length > 0 ? el("div.newer", button("Show newer reactions", revisit)) : note(unkept ? "None that this mirror keeps."
      : isUnfetched(found) ? "None so far: the reactions are not all fetched yet." : "Nobody yet."),
    ...cards,
    moreButton(at, found.reactions.length, found.cursor, cards.length),
  ];
}

/**
 * @param {string} name is a DID or a handle
 * @returns {Promise<Child[]>}
 */
async function accountView(name) {
  /** @type {Account} */
  const a = await api(`/larkfeed/accounts/${encodeURIComponent(name)}`);
  const did = a.did;
  const handle = a.handleCheck === "verified" ? `@${a.handle}`
    : `claims @${a.handle}, which ${a.handleCheck === "invalid" ? "is not its handle" : "could not be checked"}`;
  const profile = el("div.profile", avatar(did), el("div",
    el("h2", a.displayName || "Account"),
    el("p.muted", el("span.mono", did), a.handle && ` · ${handle}`),
    el("p.text", a.description),
    el("div.reactions.muted", tally("followers", a.followers), tally("records", a.records), link(`/status/${place("repo", did)}`, "Sync state"))));
  const more = a.morePosts && el("div.more", note(`The list stops after the newest ${number(a.posts?.length ?? 0)} posts.`));
  const noPosts = a.partial?.includes("collections") ? "No posts have been fetched so far." : "No posts.";
  return [profile, ...(await postList(a.posts ?? [], a.posts ? noPosts : noPostsKept)), more];
}

/**
 * @param {FrontPage} front
 * @param {Totals} counted
 * @returns {void}
 */
function showSidebar(front, { collections }) {
  fill("totals", ...Object.entries(totals).map(([name, nsid]) => el("div",
    el("div.figure", figure(collections[nsid])), el("div.muted", collections[nsid] === null ? `${name} not kept` : name))));
  fill("hashtags",
    ...front.hashtags.map(({ tag, posts }) => keyed(tag, el("div",
      el("div.tag", link(place("q", `#${tag}`), `#${tag}`), el("span.muted", number(posts))),
      meter(posts / front.hashtags[0].posts)))),
    note(front.hashtags.length ? `In the latest ${number(front.sampled)} posts.` : collections[totals.posts] === null ? noPostsKept : "None in the latest posts."));
}

/** @returns {void} */
function savePlace() {
  if (arrived && visit.hash === location.hash) history.replaceState({ ...visit, y: scrollY }, "");
}

/**
 * Shows what the address names. What is on show stays through an outage, and the page fades.
 * @param {Promise<FrontPage>} [front] if it has been asked for already
 * @returns {Promise<void>} fails if there was no answer
 */
async function showView(front) {
  const mine = visit;
  const at = new URLSearchParams(location.hash.slice(1));
  const [q, account, post] = [at.get("q"), at.get("account"), at.get("post")];
  /** @type {(text: string, always?: boolean) => void} */
  const say = (text, always) => { if (mine === visit && (always || !arrived)) fill("view", note(text)); };
  const view = q ? searchView(q, at.get("sort") === "top", mine)
    : account ? accountView(account)
    : post ? reactionsView(post, at.get("kind") ?? "", mine)
    : (front ?? api("/larkfeed/top")).then((top) => frontView(top, at.has("latest")));
  const children = await unlessLate(view, () => say("No answer yet. Still trying."))
    .catch((error) => {
      say(error.refused ? error.message : `No answer: ${error.message}. Still trying.`, error.refused);
      if (!error.refused && mine === visit) throw error;
    });
  if (!children || mine !== visit) return;
  fill("view", ...children);
  if (!arrived) scrollTo(0, mine.y);
  arrived = true;
  savePlace();
}

/**
 * Shows the view between refreshes. The next one meets a failure again, and fades the page.
 * @returns {void}
 */
function showSoon() {
  showView().catch(() => {});
}

/**
 * Says what the counts are of.
 * @param {Promise<Totals>} counted
 * @returns {Promise<string | void>} why the page is not live, if it is not
 */
async function showFreshness(counted) {
  /** @type {{known: number, inactive: number, unloaded: number, unreachable: number, overdue: number, behind_s: number, dropped_hosts?: string[], live: boolean, changing: boolean}} */
  const { known, inactive, unloaded, unreachable, overdue, behind_s: behind, dropped_hosts: dropped, live, changing } = await api("/larkfeed/freshness");
  const loading = !known || unloaded - unreachable > known / 100;
  const loaded = `${number(known - inactive - unloaded)} of the ${number(known - inactive)} active accounts that it knows of`;
  const doubts = (await counted.catch(() => ({ partial: ["unknown"] }))).partial?.filter((why) => !(unloaded && why === "unloaded"));
  fill("exactness", changing ? "The mirror is changing which collections it keeps, so counts and lists are incomplete."
    : loading ? `The mirror is still loading: these counts are of ${loaded}.`
    : doubts?.length ? `The mirror cannot vouch for these counts just now (${doubts.join(", ")}).`
    : unloaded ? `The mirror has been able to load ${loaded}. These counts are exact for those.`
    : `Every count is exact for the ${number(known - inactive)} accounts that the mirror serves, and comes from records whose signatures it has checked.`,
  overdue > 0 && ` The latest activity of ${number(overdue)} of the accounts is missing, by up to ${duration(behind)}.`,
  dropped && ` No relay carries ${dropped[0]}${dropped.length > 1 ? " and some other hosts" : ""} just now, so accounts there may be late.`);
  return [changing ? "changing collections" : loading && "still loading", !live && "not live"].filter(Boolean).join(", ");
}

/** @returns {Promise<string | void>} */
async function refresh() {
  const [front, counted] = [api("/larkfeed/top"), count(Object.values(totals))];
  const sidebar = Promise.all([front, counted]).then(([top, all]) => showSidebar(top, all));
  const [notLive] = await Promise.all([showFreshness(counted), showView(front), sidebar, showFollowed(), showActive()]);
  return notLive;
}

/** @returns {void} */
function arrive() {
  [visit, arrived] = [{ start: "", shown: pageSize, y: 0, ...history.state, hash: location.hash }, false];
  costly.clear();
  hitsNote = [note("Counting…")];
  const q = new URLSearchParams(location.hash.slice(1)).get("q") ?? "";
  /** @type {HTMLInputElement} */ (byID("query")).value = q;
  fill("view", note(q ? `Searching for “${q}”…` : "Loading…"));
  scrollTo(0, 0);
}

onSearch(async (typed) => {
  const text = typed.replace(directionMarks, "");
  // Words such as "node.js" look like a handle too.
  const isAccount = repoOf(`@${text}`) === `@${text}` && await api(`/larkfeed/accounts/${text}`).then(() => true, () => false);
  const repo = isAccount ? text : repoOf(text);
  if (repo && text.includes(`/${totals.posts}/`)) return reactionsPlace(text.replace(/\/*([?#].*)?$/, ""));
  return repo ? place("account", repo) : text && searchPlace(text, new URLSearchParams(location.hash.slice(1)).get("sort") === "top");
});
byID("refine").onsubmit = (event) => {
  event.preventDefault();
  const [form, box] = [/** @type {HTMLFormElement} */ (byID("refine")), /** @type {HTMLInputElement} */ (byID("query"))];
  for (const [name, entry] of new FormData(form)) {
    const value = String(entry).replace(anyQuote, " ").trim();
    if (!value) continue;
    box.value = name === "phrase" ? `${box.value} "${value}"` : name === "without" ? `${box.value} ${value.replace(/-*(\S+)/g, "-$1")}` : withOperator(box.value, name, value);
  }
  form.reset();
  /** @type {HTMLDetailsElement} */ (byID("advanced")).open = false;
  box.form?.requestSubmit();
};
onhashchange = () => {
  arrive();
  showSoon();
};
history.scrollRestoration = "manual";
for (const event of ["scrollend", "click", "submit", "beforeunload"]) addEventListener(event, savePlace, { capture: true });
arrive();
keepFresh(1500, refresh);
