// The results of a board list. A row is {patient} with a consultation or an error once it has finished.

import { getAnswerHash, getPermanentLink, getVerdictClass, renderConsultation } from "./answer.js";
import { downloadText, html } from "./dom.js";
import { renderUnmatchedFields } from "./form.js";
import { createNameFormatter, listCriteria } from "./format.js";
import { formatCSV } from "./table.js";

const summaryColumns = ["profile", "prior_therapies", "endpoint", "status", "headline", "relaxed", "broader_headline", "leader", "cautions", "query_id"];

function renderCells({ patient, consultation, error }) {
  if (!consultation) {
    return [html.td(Object.values(patient.values).filter(Boolean).join(" · ")), html.td({ class: error ? "field-error" : "hint" }, error?.message ?? "Asking…")];
  }
  const { exact, broader, summary } = consultation;
  const formatNames = createNameFormatter(exact, broader);
  const renderHeadline = (result) => html.a({ class: getVerdictClass(result), href: getAnswerHash(summary.query_id) }, formatNames(result.view.headline));
  return [
    html.td(html.p(listCriteria(exact.answer.profile, exact.cancer_type_name).join(" · ")), renderUnmatchedFields(exact.answer.profile)),
    html.td(html.p(renderHeadline(exact)),
      broader && html.p(html.span({ class: "tag caution" }, "Broader"), ` With ${summary.relaxed}: `, renderHeadline(broader)),
      summary.leader && html.p(`${summary.endpoint}. ${formatNames(summary.leader)}`), html.p({ class: "hint" }, formatNames(summary.cautions))),
  ];
}

export function renderResultTable(rows) {
  const renderRow = (row) => html.tr(html.th({ scope: "row" }, html.bdi(row.patient.label)), renderCells(row));
  const body = html.tbody(rows.map(renderRow));
  return {
    table: html.table({ class: "board-results stacked" }, html.thead(html.tr(["Patient", "Profile", "Answer"].map((heading) => html.th({ scope: "col" }, heading)))), body),
    updateRow: (index) => body.children[index].replaceWith(renderRow(rows[index])),
  };
}

/** Returns the pages that follow the table in print. */
export function renderPack(rows) {
  return html.div({ class: "pack print-only" }, rows.map(({ patient, consultation }) => consultation && renderConsultation(consultation, { patientLabel: patient.label })));
}

export function exportResults(rows) {
  downloadText(`board-${new Date().toLocaleDateString("sv")}.csv`, "text/csv", formatCSV([
    ["label", ...summaryColumns, "error", "link"],
    ...rows.map(({ patient, consultation, error }) => [
      patient.label, ...summaryColumns.map((column) => consultation?.summary[column] ?? ""), error?.message ?? "", consultation ? getPermanentLink(consultation.summary.query_id) : "",
    ]),
  ]));
}
