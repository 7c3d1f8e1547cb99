// The forest plot: a table, so that a screen reader gets every figure, with one SVG per row.

import { html, svg } from "./dom.js";
import { formatTherapy, groupBy } from "./format.js";

const ticks = [0, 0.25, 0.5, 0.75, 1];
const maxPrintedTherapyCount = 12;
const numberHeadings = ["Rate", "95% interval", "Patients", "Sites", "Combined"];
const columnCount = 3 + numberHeadings.length;
const toOffset = (rate) => `${100 * rate}%`;

function renderInterval(entry, maxPatientCount) {
  const size = 5 + 6 * Math.sqrt(entry.patient_count / maxPatientCount);
  return svg.svg({ class: "interval", "aria-hidden": "true" },
    ticks.map((tick) => svg.line({ class: "gridline", x1: toOffset(tick), x2: toOffset(tick), y1: 0, y2: "100%" })),
    svg.line({ class: "range", x1: toOffset(entry.lower), x2: toOffset(entry.upper), y1: "50%", y2: "50%" }),
    svg.rect({ x: toOffset(entry.response_rate), y: "50%", width: size, height: size, transform: `translate(${-size / 2} ${-size / 2})` }));
}

function renderRow(row, isPrinted, maxPatientCount) {
  return html.tr({ class: row.is_suggested ? "leading" : !isPrinted && "screen-only" },
    html.td({ class: "rank" }, row.rank_text),
    html.th({ scope: "row" }, formatTherapy(row.therapy), row.rank_text === "1=" && [" ", html.span({ class: "tag" }, "in the set")]),
    html.td({ class: "plot" }, renderInterval(row, maxPatientCount)),
    html.td({ class: "number" }, html.strong(row.rate_text)), html.td({ class: "number bounds" }, row.interval_text),
    [`≈${row.patient_count.toLocaleString("en")}`, row.site_count.toLocaleString("en"), row.combination_text || "unknown"]
      .map((text, index) => html.td({ class: "number", "data-label": numberHeadings[2 + index] }, text)));
}

export function renderForestPlot({ ranked, unranked, endpoint, notes }, formatNames) {
  const rows = [...ranked, ...unranked];
  const maxPatientCount = Math.max(1, ...rows.map((row) => row.patient_count));
  // The leading set and failed therapies stay on paper, because they explain the ranking.
  const isEssential = (row) => row.is_suggested || row.reason === "failed";
  const otherPrintedRows = rows.filter((row) => !isEssential(row)).slice(0, Math.max(0, maxPrintedTherapyCount - rows.filter(isEssential).length));
  const isPrinted = (row) => isEssential(row) || otherPrintedRows.includes(row);
  const renderWithNote = (row) => {
    const element = renderRow(row, isPrinted(row), maxPatientCount);
    return [element, row.note !== undefined && html.tr({ class: `row-note ${element.className}` }, html.td(), html.td({ colspan: columnCount - 1 }, formatNames(row.note)))];
  };
  const axis = svg.svg({ class: "axis", role: "img", "aria-label": "Plot of the rate" },
    ticks.map((tick) => svg.text({ x: toOffset(tick), y: "80%" }, toOffset(tick))));
  const createHeading = (content, className) => html.th({ scope: "col", class: className }, content);
  return html.section({ class: "forest" }, html.h2(endpoint),
    html.table(html.thead(html.tr(createHeading("Rank"), createHeading("Therapy"), createHeading(html.div({ class: "axis-container" }, axis), "plot"), numberHeadings.map((heading) => createHeading(heading, "number")))),
      html.tbody(ranked.flatMap(renderWithNote)),
      unranked.length > 0 && html.tbody({ class: "unranked" }, html.tr(html.th({ scope: "rowgroup", colspan: columnCount }, "Not ranked")), unranked.flatMap(renderWithNote))),
    rows.length > maxPrintedTherapyCount && html.p({ class: "print-only unprinted" }, `The permanent link shows all ${rows.length} therapies.`,
      groupBy(rows.filter((row) => !isPrinted(row) && row.note), (row) => row.note).map(([note, noted]) => ` ${noted.map((row) => formatTherapy(row.therapy)).join(", ")}: ${formatNames(note)}`)),
    html.p({ class: "hint" }, [...notes, "Larger squares are more patients; counts (≈) are rounded to 5. “Combined” is the share of courses with several drugs."].join(" ")));
}
