"use strict";

const REFRESH_MS = 1000;
const STALE_AFTER_S = 5;
const $ = (id) => document.getElementById(id);
const whole = (value) => (Number.isFinite(value) ? Math.round(value).toLocaleString("en") : "–");
const time = (ms) => new Date(ms).toISOString().slice(11, 23);
const date = (ms) => `${new Date(ms).toISOString().slice(0, 19).replace("T", " ")} UTC`;

async function get(path, seconds) {
  const response = await fetch(path, { signal: AbortSignal.timeout(1000 * seconds) });
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

// Writing text anew drops the reader's selection, even if the text is the same.
function write(element, text) {
  if (element.textContent !== text) element.textContent = text;
}

// A table stands still while part of it is selected.
function update(body, rows, classOf) {
  const selection = getSelection();
  const isSelected = !selection.isCollapsed && selection.containsNode(body, true);
  body.classList.toggle("paused", isSelected);
  if (!isSelected) fill(body, rows, classOf);
}

// Cells are set as text, so nothing that a node or a user wrote is ever read as markup.
function fill(body, rows, classOf = () => "") {
  body.replaceChildren();
  rows.forEach((cells, i) => {
    const row = body.insertRow();
    row.className = classOf(i);
    for (const text of cells) row.insertCell().textContent = text;
  });
}

function drawPlots(samples) {
  const now = samples.at(-1)?.second ?? 0;
  const line = (name, pick) => ({ name, points: samples.map((s) => [s.second - now, pick(s)]) });
  const stages = ["admission", "queue", "proof", "batch", "commit"];
  // Removed last, or the page would get shorter for a moment, and scroll.
  const old = [...$("plots").children];
  for (const spec of [
    {
      title: "Rate",
      unit: "transactions/s",
      series: [line("committed", (s) => s.committed), line("offered to the pool", (s) => s.offered), line("refused by the pool", (s) => s.refused), line("calls refused by gateways", (s) => s.refused_by_gateways)],
    },
    {
      title: "Offered load against the pool",
      unit: "provers",
      series: [
        line("serving", (s) => s.provers_serving),
        line("needed for the offered load", (s) => s.provers_needed),
        line("joining", (s) => s.provers_joining),
      ],
    },
    { title: "Wait, gateway to receipt", unit: "ms", series: [line("median", (s) => s.p50_ms), line("p99", (s) => s.p99_ms)] },
    { title: "Mean wait by stage", unit: "ms", series: stages.map((stage, i) => line(stage, (s) => s.stage_ms[i])) },
  ]) {
    plot($("plots"), spec);
  }
  for (const figure of old) figure.remove();
}

function announce(text, level, stale) {
  write($("verdict"), text);
  $("verdict").className = `card ${level}`;
  document.body.classList.toggle("stale", stale);
}

function show({ network, verdict, age_s, events, samples, nodes, fullness, blocks }) {
  if (age_s > STALE_AFTER_S) announce(`These figures are ${age_s} s old: the nodes are slow to answer.`, "bad", true);
  else if (verdict) announce(`${verdict.text} (since ${date(verdict.since_ms)}).`, verdict.level, false);
  update($("events"), events.length ? events.map((e) => [date(e.time_ms), e.what]) : [["None since this page's server started"]]);
  const latest = samples.at(-1) ?? {};
  const well = (node) => node.ready && !node.alarm;
  write($("network"), `network ${network.slice(0, 8)}`);
  write($("height"), whole(blocks[0]?.height));
  write($("rate"), whole(latest.committed));
  write($("wait"), whole(latest.p99_ms));
  write($("provers"), whole(latest.provers_serving));
  write($("ready"), `${nodes.filter(well).length} of ${nodes.length}`);
  update($("fullness"), fullness.map((f) => [f.of, `${f.percent}%`, f.detail, f.remedy]), (i) => (fullness[i].is_nearly_full ? "warning" : ""));
  drawPlots(samples);
  // A scaler's provers are not among the nodes.
  const pool = { node: "provers", state: `${whole(latest.provers_serving)} serving`, ready: latest.provers_serving > 0, remarks: `${whole(latest.provers_joining ?? 0)} joining` };
  const rows = [...nodes, pool];
  update($("nodes"), rows.map((n) => [n.node, n.state, whole(n.height), n.remarks]), (i) => (well(rows[i]) ? "" : "bad"));
  update($("blocks"), blocks.map((b) => [b.height, time(b.time_ms), b.transactions, b.notes, b.hash.slice(0, 12)]));
}

async function refresh() {
  try {
    show(await get("api/overview", STALE_AFTER_S));
  } catch (error) {
    announce(`Not updating, so these figures are old: ${error.message}`, "bad", true);
  }
  setTimeout(refresh, REFRESH_MS);
}

let latestLookUp = 0;
$("look-up").addEventListener("submit", async (event) => {
  event.preventDefault();
  const mine = ++latestLookUp;
  fill($("found"), [["Looking…"]]);
  const rows = await get(`api/look-up?q=${encodeURIComponent($("query").value)}`, 30).catch((error) => [["error", error.message]]);
  if (mine === latestLookUp) fill($("found"), rows);
});
$("query").addEventListener("input", () => {
  latestLookUp++;
  fill($("found"), []);
});

refresh();
