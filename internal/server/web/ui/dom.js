// @ts-check
// Helpers that the status page and apps' pages share. Strings only ever become
// text nodes, so nothing from the network can turn into markup.

/** @typedef {Node | string | false | null | undefined} Child */

/** A request is given up after the node's own deadline, and an answer is called late well before. */
const requestMS = 20_000;
const lateMS = 4000;

/**
 * Makes an element from "tag.class.class".
 * @param {string} name
 * @param {...Child} children
 * @returns {HTMLElement}
 */
export function el(name, ...children) {
  const [tag, ...classes] = name.split(".");
  const node = document.createElement(tag);
  node.className = classes.join(" ");
  node.append(...present(children));
  return node;
}

/**
 * @param {Child[]} children
 * @returns {(Node | string)[]}
 */
function present(children) {
  return /** @type {(Node | string)[]} */ (children.filter(Boolean));
}

/**
 * @param {string} href
 * @param {...Child} children
 * @returns {HTMLElement}
 */
export function link(href, ...children) {
  return Object.assign(el("a", ...children), { href });
}

/**
 * @param {string} label
 * @param {(self: HTMLElement) => void} action
 * @returns {HTMLElement}
 */
export function button(label, action) {
  const node = el("button", label);
  node.onclick = (event) => action(/** @type {HTMLElement} */ (event.currentTarget));
  return node;
}

/**
 * @param {string} id
 * @returns {HTMLElement}
 */
export function byID(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

/**
 * Names an item of a list, so that a refresh finds it again wherever it has moved.
 * @param {string} key
 * @param {HTMLElement} node
 * @returns {HTMLElement}
 */
export function keyed(key, node) {
  node.dataset.key = key;
  return node;
}

/**
 * Makes an element's children like the given ones. It keeps the nodes that are there where it can,
 * so that a refresh takes away no focus, selection, click or scrolling.
 * @param {string} id
 * @param {...Child} children
 * @returns {void}
 */
export function fill(id, ...children) {
  const focused = /** @type {HTMLElement | null} */ (document.activeElement);
  updateChildren(byID(id), el("div", ...children));
  if (focused !== document.activeElement) focused?.focus({ preventScroll: true }); // Moving a node blurs it.
}

/** @type {(node: Node) => string} */
const kindOf = (node) => (node instanceof Element ? [node.nodeName, ...["class", "href", "data-key"].map((name) => node.getAttribute(name))].join(" ") : "text");

/**
 * @param {Node} parent
 * @param {Node} model
 * @returns {void}
 */
function updateChildren(parent, model) {
  const unused = Map.groupBy([...parent.childNodes], kindOf);
  const wanted = [...model.childNodes].map((node) => {
    const old = unused.get(kindOf(node))?.shift();
    if (old) update(old, node);
    return old ?? node;
  });
  unused.forEach((nodes) => nodes.forEach((node) => node.remove()));
  wanted.forEach((node, i) => { if (parent.childNodes[i] !== node) parent.insertBefore(node, parent.childNodes[i] ?? null); });
}

/**
 * @param {Node} node
 * @param {Node} model of the same kind
 * @returns {void}
 */
function update(node, model) {
  if (node.nodeValue !== model.nodeValue) node.nodeValue = model.nodeValue;
  if (node instanceof Text) return;
  const [element, fresh] = /** @type {HTMLElement[]} */ ([node, model]);
  for (const name of new Set([...element.getAttributeNames(), ...fresh.getAttributeNames()])) {
    const value = fresh.getAttribute(name);
    if (value === null) element.removeAttribute(name);
    else if (name === "style") element.style.cssText = value; // The page's policy forbids setting the attribute.
    else if (value !== element.getAttribute(name)) element.setAttribute(name, value);
  }
  element.onclick = fresh.onclick;
  updateChildren(element, fresh);
}

/**
 * @param {number} share from 0 to 1
 * @returns {HTMLElement}
 */
export function meter(share) {
  const bar = el("div");
  bar.style.width = `${Math.min(100, 100 * share || 0)}%`;
  return el("div.meter", bar);
}

/**
 * @param {number} n
 * @returns {string}
 */
export function number(n) {
  return Math.round(n).toLocaleString("en-US");
}

/**
 * @param {number} s seconds
 * @returns {string}
 */
export function duration(s) {
  if (s < 1) return `${Math.round(s * 1000)} ms`;
  if (s < 90) return `${s.toFixed(s < 10 ? 1 : 0)} s`;
  if (s < 5400) return `${Math.round(s / 60)} min`;
  return s < 172800 ? `${(s / 3600).toFixed(1)} h` : `${(s / 86400).toFixed(1)} days`;
}

/**
 * Calls this node's API: a GET, or a POST if there is a body.
 * @param {string} path
 * @param {object} [body]
 * @returns {Promise<any>}
 */
export async function api(path, body) {
  // Against the origin, since fetch refuses a page URL that holds a password.
  const reply = await fetch(new URL(path, location.origin), {
    signal: AbortSignal.timeout(requestMS), ...(body && { method: "POST", body: JSON.stringify(body) }),
  });
  const json = await reply.json();
  if (!reply.ok) throw Object.assign(new Error(json.message), { name: json.error, refused: reply.status < 500 });
  return json;
}

/**
 * Waits for work, and calls late meanwhile if it takes more than a few seconds.
 * @template T
 * @param {Promise<T>} work
 * @param {() => void} late
 * @returns {Promise<T>}
 */
export function unlessLate(work, late) {
  const timer = setTimeout(late, lateMS);
  return work.finally(() => clearTimeout(timer));
}

/**
 * Runs refresh now, and again after each pause while the page can be seen. The
 * element "live" says how that is going, and the page fades while it is out of date.
 * @param {number} pauseMS
 * @param {() => Promise<string | void>} refresh may say why its answers, though fresh, are not live
 * @param {() => void} [onStale] takes back what the page can no longer vouch for
 * @returns {Promise<never>}
 */
export async function keepFresh(pauseMS, refresh, onStale) {
  /** @type {(why: string) => void} */
  const stale = (why) => {
    fill("live", Object.assign(el("span.pill.bad", "no answer, retrying"), { title: why }));
    document.body.classList.add("stale");
    onStale?.();
  };
  for (;;) {
    try {
      if (!document.hidden) {
        const notLive = await unlessLate(refresh(), () => stale("The node is slow to answer."));
        fill("live", notLive ? el("span.pill.warn", notLive) : el("span.pill", "● live"));
        document.body.classList.remove("stale");
      }
    } catch (error) {
      stale(String(error));
    }
    await new Promise((resolve) => setTimeout(resolve, pauseMS));
  }
}

/**
 * Returns the repo that a DID, a @handle or an at:// URI names, if the text is one of those.
 * @param {string} text
 * @returns {string | undefined}
 */
export function repoOf(text) {
  const did = text.match(/^["'“‘]?@?(did:.*?)["'”’]?$/i)?.[1];
  if (did) return did;
  return /^@[\w-]+(\.[\w-]+)+$/i.test(text) ? text : text.match(/^at:\/\/([^/?#]+)/i)?.[1];
}

/**
 * Turns a link to a profile or a post on bsky.app into its at:// URI, and leaves other text as it is.
 * @param {string} text
 * @returns {string}
 */
function withoutWebLink(text) {
  const [, repo, post] = text.match(/^(?:https?:\/\/)?bsky\.app\/profile\/([^/?#\s]+)(?:\/post\/([^/?#\s]+))?/i) ?? [];
  return repo ? `at://${repo}${post ? `/app.bsky.feed.post/${post}` : ""}` : text;
}

/**
 * Sends the form "search" to a place in the page. Asking for the same place again is a new visit to it.
 * @param {(text: string) => string | Promise<string>} hashOf
 * @returns {void}
 */
export function onSearch(hashOf) {
  byID("search").onsubmit = async (event) => {
    event.preventDefault();
    const hash = await hashOf(withoutWebLink(/** @type {HTMLInputElement} */ (byID("query")).value.trim()));
    if (hash === location.hash) revisit();
    else location.hash = hash;
  };
}

/**
 * Comes to the present place afresh.
 * @returns {void}
 */
export function revisit() {
  history.replaceState(null, "");
  dispatchEvent(new HashChangeEvent("hashchange"));
}
