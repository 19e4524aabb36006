// @ts-check
import { duration, el } from "../ui/dom.js";

/**
 * @param {string} tag
 * @param {Record<string, string>} attributes
 * @returns {SVGElement}
 */
function svg(tag, attributes) {
  const node = document.createElementNS("http://www.w3.org/2000/svg", tag);
  Object.entries(attributes).forEach(([name, value]) => node.setAttribute(name, value));
  return node;
}

/**
 * A card with a figure and its history, scaled from zero to its peak.
 * @param {string} title
 * @param {number} now
 * @param {[number, number][]} points Unix seconds and values, oldest first
 * @param {(value: number) => string} format
 * @returns {HTMLElement}
 */
export function chart(title, now, points, format) {
  const plot = svg("svg", { class: "chart", viewBox: "0 -2 100 103", preserveAspectRatio: "none", role: "img", "aria-label": title });
  const peak = Math.max(0, ...points.map(([, value]) => value));
  const span = points.length > 1 ? points[points.length - 1][0] - points[0][0] : 0;
  if (span > 0) {
    const line = points.map(([t, value]) => `${(100 * (t - points[0][0])) / span},${100 - (100 * value) / (peak || 1)}`).join(" ");
    plot.append(svg("polygon", { class: "area", points: `0,101 ${line} 100,101` }), svg("polyline", { class: "line", points: line }));
  }
  return el("section.card",
    el("div.muted", title),
    el("div.spread", el("div.figure", format(now)), el("span.muted", "over the last 10 s")),
    plot,
    el("div.spread.muted", el("span", span > 0 && `since ${duration(span)} ago`), el("span", `peak ${format(peak)}`)));
}
