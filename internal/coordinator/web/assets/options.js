// The figures of an answer with strata: a table of therapies by groups of patients, and the curves of each group.
// It lays out an answertext.Brief, which has no rate where a count is too small for one.

import { html, svg } from "./dom.js";
import { formatFindingsIn, formatTherapy } from "./format.js";

const maxCurveCount = 5; // options.css has a color and a dash pattern for each
const rateTicks = [0, 0.5, 1];
const chart = { width: 300, height: 150, left: 36, right: 12, top: 8, bottom: 20 };
const formatPercent = (rate) => `${Math.round(100 * rate)}%`;

export const formatPatientCount = (cell) => cell.count_text?.replace("~", "≈");

/** Returns the note of row, for a position beside the therapy's name. */
export function formatNote({ therapy, note }, formatNames) {
  return formatNames(note.startsWith(`${therapy}: `) ? note.slice(therapy.length + 2) : note);
}

function renderInterval({ response_rate: rate, lower, upper }) {
  const position = { y1: "50%", y2: "50%" };
  return svg.svg({ class: "rate-bar", "aria-hidden": "true" },
    svg.line({ class: "gridline", x1: 0, x2: "100%", ...position }),
    svg.line({ class: "range", x1: formatPercent(lower), x2: formatPercent(upper), ...position }),
    svg.circle({ cx: formatPercent(rate), cy: "50%", r: 4 }));
}

function renderCell(cell, column) {
  const count = formatPatientCount(cell);
  return html.td({ "data-label": column.title, "data-column": column.key }, cell.rate_text
    ? [html.p(html.strong(cell.rate_text), " ", html.span({ class: "hint" }, cell.interval_text)), renderInterval(cell.figures),
      html.p({ class: "hint" }, [count, cell.median_text].filter(Boolean).join(" · "))]
    : html.p({ class: "hint" }, count ? `${count}, too few for a rate` : "few or none"));
}

/** Returns the rows that get a curve. The index of each selects its style. */
const listPlottedRows = (rows) => rows.filter((row) => row.is_option && row.cells.some((cell) => cell.curve)).slice(0, maxCurveCount);

function renderSeriesKey(index) {
  return svg.svg({ class: `series-key series-${index}`, "aria-hidden": "true" }, svg.line({ x1: 0, x2: "100%", y1: "50%", y2: "50%" }));
}

/** Reports whether column has the endpoint that was asked. */
export const isDeciding = (column) => ["with_finding", "in_line"].includes(column.key);

/** Returns the table of rows under the asked endpoint, without a column in which none of them has a figure. */
export function renderTherapyTable(allColumns, rows, formatNames) {
  const indexes = [...allColumns.keys()]
    .filter((index) => isDeciding(allColumns[index]) && rows.some((row) => row.cells[index].count_text));
  const renderHeading = ({ title, description }) => html.th({ scope: "col" }, title,
    html.span({ class: "hint" }, formatFindingsIn(description)));
  const renderRow = (row) => html.tbody({ class: row.is_suggested && "leading" },
    html.tr(html.th({ scope: "row" }, formatTherapy(row.therapy), " ",
      row.standing !== "option" && html.span({ class: row.is_suggested ? "tag" : "tag caution" }, row.standing)),
    indexes.map((index) => renderCell(row.cells[index], allColumns[index]))),
    row.note && html.tr({ class: "row-note" }, html.td({ colspan: indexes.length + 1 }, formatNote(row, formatNames))));
  return html.table({ class: "therapies" },
    html.thead(html.tr(html.th({ scope: "col" }, "Therapy"), indexes.map((index) => renderHeading(allColumns[index])))),
    rows.map(renderRow));
}

/** Returns the rates of brief's rows under the endpoints that were not asked. */
export function renderOtherEndpoints({ columns, rows }) {
  const lines = columns.map((column, index) => {
    const rates = rows.filter(({ cells }) => cells[index].rate_text).map(({ therapy, cells: { [index]: cell } }) =>
      html.li(formatTherapy(therapy), " ", html.strong(cell.rate_text), " ",
        html.span({ class: "hint" }, `${cell.interval_text}, ${formatPatientCount(cell)}`)));
    return !isDeciding(column) && html.div(html.h3(column.title, html.span({ class: "hint" }, ` ${column.description}`)), html.ul(rates));
  });
  return lines.some(Boolean) && html.div({ class: "other-endpoints" }, lines);
}

/** series holds {index, therapy, curve}. The points are joined by straight lines, because nothing is known between them. */
function renderChart(title, series) {
  const months = [0, ...series[0].curve.map(({ month }) => month)];
  const toX = (month) => chart.left + (month / months.at(-1)) * (chart.width - chart.left - chart.right);
  const toY = (rate) => chart.top + (1 - rate) * (chart.height - chart.top - chart.bottom);
  const describe = ({ therapy, curve }) => `${formatTherapy(therapy)}: ${curve.map(({ month, rate }) => `${formatPercent(rate)} at ${month} months`).join(", ")}`;
  const renderSeries = ({ index, curve }) => svg.g({ class: `series-${index}` },
    svg.polyline({ points: [{ month: 0, rate: 1 }, ...curve].map(({ month, rate }) => `${toX(month)},${toY(rate)}`).join(" ") }),
    curve.map(({ month, rate }) => svg.circle({ cx: toX(month), cy: toY(rate), r: 2 })));
  return html.figure(html.figcaption(title),
    svg.svg({ viewBox: `0 0 ${chart.width} ${chart.height}`, role: "img", "aria-label": series.map(describe).join(". ") },
      rateTicks.map((rate) => [
        svg.line({ class: "gridline", x1: toX(0), x2: toX(months.at(-1)), y1: toY(rate), y2: toY(rate) }),
        svg.text({ x: chart.left - 4, y: toY(rate) + 3, "text-anchor": "end" }, formatPercent(rate)),
      ]),
      months.map((month) => svg.text({ x: toX(month), y: chart.height - 5, "text-anchor": "middle" }, String(month))),
      series.map(renderSeries)));
}

/** Returns one chart for each column with curves, so that no chart compares different groups of patients. */
export function renderCurves({ columns, rows }) {
  const plottedRows = listPlottedRows(rows);
  const charts = columns.map(({ title }, columnIndex) => {
    const series = plottedRows.map(({ therapy, cells }, index) => ({ index, therapy, curve: cells[columnIndex].curve }))
      .filter(({ curve }) => curve);
    return series.length > 0 && renderChart(title, series);
  });
  return plottedRows.length > 0 && html.section({ class: "curves" }, html.h3("Alive without a next treatment, by month"),
    html.ul({ class: "series" }, plottedRows.map((row, index) => html.li(renderSeriesKey(index), formatTherapy(row.therapy)))),
    html.div(charts));
}
