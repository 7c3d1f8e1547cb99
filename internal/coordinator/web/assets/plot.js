// The forest plot: a table, so that a screen reader gets every figure, with one SVG per row.

import { html, svg } from "./dom.js";
import { formatTherapy } from "./format.js";

const ticks = [0, 0.25, 0.5, 0.75, 1];
const maxPrintedTherapyCount = 12;
const toOffset = (rate) => `${100 * rate}%`;

function renderInterval(entry, maxPatientCount) {
  const size = 5 + 6 * Math.sqrt(entry.patient_count / maxPatientCount);
  return svg.svg({ class: "interval", "aria-hidden": "true" },
    ticks.map((tick) => svg.line({ class: "gridline", x1: toOffset(tick), x2: toOffset(tick), y1: 0, y2: "100%" })),
    svg.line({ class: "range", x1: toOffset(entry.lower), x2: toOffset(entry.upper), y1: "50%", y2: "50%" }),
    svg.rect({ x: toOffset(entry.response_rate), y: "50%", width: size, height: size, transform: `translate(${-size / 2} ${-size / 2})` }));
}

/** Prints the answer's figures unchanged: whole percents, or tenths where many patients allow a finer step. */
function renderRates(entry) {
  const tenths = [entry.response_rate, entry.lower, entry.upper].map((rate) => Math.round(1000 * rate));
  const digitCount = tenths.every((value) => value % 10 === 0) ? 0 : 1;
  const [rate, lower, upper] = tenths.map((value) => (value / 10).toFixed(digitCount));
  return [html.td({ class: "number" }, html.strong(`${rate}%`)), html.td({ class: "number bounds" }, `${lower}–${upper}%`)];
}

export function renderForestPlot({ ranking, profile, refused, missing }) {
  const hasTie = ranking.some((entry) => entry.tied_with_leader);
  const maxPatientCount = Math.max(1, ...ranking.map((entry) => entry.patient_count));
  let nextRank = 2 + ranking.filter((entry) => entry.tied_with_leader).length;
  const rows = ranking.map((entry, index) => {
    const isLeading = index === 0 || entry.tied_with_leader;
    return html.tr({ class: isLeading ? "leading" : index >= maxPrintedTherapyCount && "screen-only" },
      html.td({ class: "rank" }, isLeading ? (hasTie ? "1=" : "1") : nextRank++),
      html.th({ scope: "row" }, formatTherapy(entry.therapy), isLeading && hasTie && [" ", html.span({ class: "tag" }, "tied")],
        profile.prior_therapies?.includes(entry.therapy) && [" ", html.span({ class: "tag caution" }, "already failed")]),
      html.td({ class: "plot" }, renderInterval(entry, maxPatientCount)),
      renderRates(entry),
      html.td({ class: "number" }, `≈${entry.patient_count.toLocaleString("en")}`),
      html.td({ class: "number" }, entry.site_count.toLocaleString("en")));
  });
  const axis = svg.svg({ class: "axis", role: "img", "aria-label": "Plot of the response rate" },
    ticks.map((tick) => svg.text({ x: toOffset(tick), y: "80%" }, toOffset(tick))));
  const createHeading = (content, className) => html.th({ scope: "col", class: className }, content);
  return html.section({ class: "forest" }, html.h2("Observed response rates"),
    html.table(html.thead(html.tr(createHeading("Rank"), createHeading("Therapy"), createHeading(axis, "plot"),
      ["Rate", "95% interval", "Patients", "Sites"].map((heading) => createHeading(heading, "number")))), html.tbody(rows)),
    ranking.length > maxPrintedTherapyCount && html.p({ class: "print-only" }, `The permanent link shows all ${ranking.length} ranked therapies.`),
    html.p({ class: "hint" }, "Complete or partial response, pooled across sites. Larger squares are more patients. The order discounts uncertain rates, " +
      "and therapies with too little evidence are not listed. To protect patients, figures are rounded: counts (≈) to the nearest 5."),
    [...refused, ...missing].some((site) => site.may_hold_cases) && html.p({ class: "hint" },
      "A site that may hold cases was not heard. To protect its patients, each rate has a small random offset, which its interval allows for."));
}
