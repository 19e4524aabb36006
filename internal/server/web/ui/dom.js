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
 * Replaces an element's children, leaving alone those that are unchanged, so that
 * a refresh does not take away a selection or a click.
 * @param {string} id
 * @param {...Child} children
 * @returns {void}
 */
export function fill(id, ...children) {
  const parent = byID(id);
  const fresh = [...el("div", ...children).childNodes];
  const old = [...parent.childNodes];
  fresh.forEach((node, i) => {
    if (!old[i]) parent.append(node);
    else if (!old[i].isEqualNode(node)) old[i].replaceWith(node);
  });
  old.slice(fresh.length).forEach((node) => node.remove());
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
  if (!reply.ok) throw Object.assign(new Error(json.message), { name: json.error });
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
 * @param {() => Promise<void>} refresh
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
        await unlessLate(refresh(), () => stale("The node is slow to answer."));
        fill("live", el("span.pill", "● live"));
        document.body.classList.remove("stale");
      }
    } catch (error) {
      stale(String(error));
    }
    await new Promise((resolve) => setTimeout(resolve, pauseMS));
  }
}

/**
 * Sends the form "search" to a place in the page.
 * @param {(text: string) => string} hashOf
 * @returns {void}
 */
export function onSearch(hashOf) {
  byID("search").onsubmit = (event) => {
    event.preventDefault();
    location.hash = hashOf(/** @type {HTMLInputElement} */ (byID("query")).value.trim());
  };
}
