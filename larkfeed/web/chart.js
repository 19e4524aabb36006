// @ts-check
import { el, number } from "../ui/dom.js";

/**
 * @typedef {{value: number, label: string, href?: string}} Bar
 */

/**
 * @param {string} tag
 * @param {Record<string, string | number>} attributes
 * @param {...(Node | string)} children
 * @returns {Element}
 */
function svg(tag, attributes, ...children) {
  const node = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) node.setAttribute(name, String(value));
  node.append(...children);
  return node;
}

/**
 * Draws bars over time, with the highest value and both ends' labels.
 * @param {string} name says what is counted, and by what unit
 * @param {Bar[]} bars oldest first
 * @returns {HTMLElement}
 */
export function chart(name, bars) {
  const most = Math.max(0, ...bars.map((bar) => bar.value));
  const slots = Math.max(bars.length, 1);
  const width = slots > 100 ? slots / 100 : Math.min(0.8, slots / 12); // Bars under a pixel wide would fade, so those overlap.
  const columns = bars.map(({ value, label, href }, i) => {
    const height = value && Math.max((100 * value) / most, 2);
    const title = `${label}: ${number(value)}`;
    return svg(href ? "a" : "g", href ? { href, "aria-label": title } : {}, svg("title", {}, title),
      svg("rect", { class: "slot", x: i, width: 1, height: 100 }),
      svg("rect", { class: "bar", x: i + (1 - width) / 2, width, y: 100 - height, height }));
  });
  return el("figure.chart",
    el("figcaption.muted", el("span", name), el("span", `most: ${number(most)}`)),
    svg("svg", { viewBox: `0 0 ${slots} 100`, preserveAspectRatio: "none", role: "group", "aria-label": name }, ...columns),
    el(bars.length > 1 ? "div.ends.muted" : "div.only.muted", el("span", bars[0]?.label), bars.length > 1 && el("span", bars.at(-1)?.label)));
}

/** @type {Record<string, Intl.DateTimeFormatOptions>} */
const formats = {
  minute: { dateStyle: "medium", timeStyle: "short" }, hour: { dateStyle: "medium", timeStyle: "short" },
  day: { dateStyle: "medium" }, week: { dateStyle: "medium" }, month: { month: "short", year: "numeric" }, year: { year: "numeric" },
};

/**
 * Returns a function that names the start of a bucket. Those are in UTC.
 * @param {string} unit
 * @returns {(time: string) => string}
 */
export function labelsOf(unit) {
  const format = new Intl.DateTimeFormat(undefined, { ...formats[unit], timeZone: "UTC" });
  return (time) => format.format(new Date(time));
}
