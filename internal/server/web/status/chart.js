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
 * @param {string} figure
 * @param {[number, number | undefined][]} points Unix seconds and values, oldest first; the line breaks where there is none
 * @param {(value: number) => string} format
 * @returns {HTMLElement}
 */
export function chart(title, figure, points, format) {
  const plot = svg("svg", { class: "chart", viewBox: "0 -2 100 103", preserveAspectRatio: "none", role: "img", "aria-label": title });
  const peak = Math.max(0, ...points.map(([, value]) => value ?? 0));
  const span = points.length > 1 ? points[points.length - 1][0] - points[0][0] : 0;
  /** @type {[number, number][][]} */
  const runs = [[]];
  for (const [t, value] of span > 0 ? points : []) {
    if (value === undefined) runs.push([]);
    else runs[runs.length - 1].push([(100 * (t - points[0][0])) / span, 100 - (100 * value) / (peak || 1)]);
  }
  for (const run of runs.filter((run) => run.length)) {
    const [first, last] = [run[0], run[run.length - 1]];
    const line = [first, ...run].join(" "); // Twice, so that a lone point is a dot.
    plot.append(svg("polygon", { class: "area", points: `${first[0]},101 ${line} ${last[0]},101` }), svg("polyline", { class: "line", points: line }));
  }
  return el("section.card",
    el("div.muted", title),
    el("div.spread", el("div.figure", figure), el("span.muted", "over the last 10 s")),
    plot,
    el("div.spread.muted", el("span", span > 0 && `since ${duration(span)} ago`), el("span", peak > 0 && `peak ${format(peak)}`)));
}
