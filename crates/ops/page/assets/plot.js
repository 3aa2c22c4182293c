"use strict";

// Appends a line plot to `parent`. A series is {name, points: [[seconds, value]]}, in which a null
// value leaves a gap. A mark is {x, label}.
function plot(parent, { title, unit = "", log = false, series, marks = [] }) {
  const add = (to, tag, attributes = {}, text = "") => {
    const inSvg = tag === "svg" || to instanceof SVGElement;
    const node = inSvg ? document.createElementNS("http://www.w3.org/2000/svg", tag) : document.createElement(tag);
    for (const [name, value] of Object.entries(attributes)) node.setAttribute(name, value);
    node.textContent = text;
    return to.appendChild(node);
  };
  const figure = add(parent, "figure");
  add(figure, "figcaption", {}, unit ? `${title} (${unit})` : title);
  // One unit is one pixel, so that text keeps its size on a phone.
  const width = figure.firstChild.clientWidth || 560;
  const [height, left, right, top, bottom] = [190, 44, 14, 14, 22];
  const short = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 }).format;
  const shown = ([, y]) => Number.isFinite(y) && (!log || y > 0);
  const all = series.flatMap((line) => line.points);
  const range = (values) =>
    values.reduce(([low, high], v) => [Math.min(low, v), Math.max(high, v)], [Infinity, -Infinity]);
  const [xLow, xHigh] = all.length ? range(all.map(([x]) => x)) : [0, 1];
  const [yLow, yHigh] = all.some(shown) ? range(all.filter(shown).map(([, y]) => y)) : [1, 1];

  const roundStep = (span, count) => {
    const power = 10 ** Math.floor(Math.log10(span / count));
    return [1, 2, 5, 10].map((m) => m * power).find((step) => span / step <= count) ?? 10 * power;
  };
  const multiples = (step, first, last) => Array.from({ length: last - first + 1 }, (_, i) => (first + i) * step || 0);
  const yStep = roundStep(yHigh || 1, 4);
  const yTicks = log
    ? multiples(1, Math.floor(Math.log10(yLow)), Math.floor(Math.log10(yHigh)) + 1).map((e) => 10 ** e)
    : multiples(yStep, 0, Math.max(1, Math.ceil(yHigh / yStep)));
  const xStep = Math.max(1, roundStep(xHigh - xLow || 1, Math.floor(width / 70)));
  const xTicks = multiples(xStep, Math.ceil(xLow / xStep), Math.floor(xHigh / xStep));

  const scale = log ? Math.log10 : (y) => y;
  const [floor, ceiling] = [scale(yTicks[0]), scale(yTicks.at(-1))];
  const toX = (x) => left + ((x - xLow) / (xHigh - xLow || 1)) * (width - left - right);
  const toY = (y) => height - bottom - ((scale(y) - floor) / (ceiling - floor)) * (height - top - bottom);

  const svg = add(figure, "svg", { viewBox: `0 0 ${width} ${height}`, role: "img", "aria-label": title });
  for (const y of yTicks) {
    add(svg, "line", { class: "rule", x1: left, x2: width - right, y1: toY(y), y2: toY(y) });
    add(svg, "text", { x: left - 6, y: toY(y) + 4, "text-anchor": "end" }, short(y));
  }
  for (const x of xTicks) add(svg, "text", { x: toX(x), y: height - 5, "text-anchor": "middle" }, `${x} s`);
  marks.forEach(({ x, label }, i) => {
    add(svg, "line", { class: "mark", x1: toX(x), x2: toX(x), y1: top, y2: height - bottom });
    add(svg, "text", { x: toX(x) + 3, y: top + 10 + 12 * (i % 5) }, label);
  });
  const legend = add(figure, "div", { class: "legend" });
  series.forEach(({ name, points }, i) => {
    const color = `var(--series-${i % 5})`;
    const step = (point, j) => {
      if (!shown(point)) return "";
      const at = `${toX(point[0]).toFixed(1)} ${toY(point[1]).toFixed(1)}`;
      // A line of no length keeps a lone point visible.
      return j > 0 && shown(points[j - 1]) ? `L${at}` : `M${at}h0`;
    };
    add(svg, "path", { d: points.map(step).join("") }).style.stroke = color;
    add(legend, "span", {}, `— ${name}`).style.color = color;
  });
  return figure;
}
