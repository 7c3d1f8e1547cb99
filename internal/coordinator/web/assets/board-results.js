// The results of a board list. A row is {patient, isFinished} with a consultation or an error once there is one.
// It has both if asking again has failed. It has a firstConsultation if its consultation is that one's follow-up.

import { describePatient, getAnswerHash, getPermanentLink, getVerdictClass, renderConsultation, renderIncomplete, renderNotMatched, splitHeadline } from "./answer.js";
import { downloadText, html } from "./dom.js";
import { renderFollowUpLinks, summarizeFollowUps } from "./follow-up.js";
import { createNameFormatter, formatCount, formatFindingsIn, formatInternalNames, formatTherapy } from "./format.js";
import { formatNote, formatPatientCount, isDeciding } from "./options.js";
import { loadModule } from "./parser.js";

const maxListedOptionCount = 3;
const summaryColumns = ["profile", "prior_therapies", "endpoint", "status", "headline", "relaxed", "broader_headline", "leader", "cautions", "query_id"];

export const renderNotes = (notes = []) => notes.map((note) => html.p({ class: "preview-warning" }, note));

/** Returns the verdict, the first options with their rates, and the caveats of a result whose view has a brief. */
function renderBrief(result, formatNames) {
  const { answer, view } = result;
  const { brief } = view;
  const [verdict, explanation] = splitHeadline(view, formatNames);
  const options = brief.rows.filter((row) => row.is_option);
  const renderFigure = (cell, { title }) => (cell.rate_text
    ? [html.strong(cell.rate_text), ` (${cell.interval_text}) of ${formatPatientCount(cell)} ${title.toLowerCase()}. `]
    : `Only ${formatPatientCount(cell)} ${title.toLowerCase()}. `);
  const renderOption = ({ therapy, note, cells }) => html.li(formatTherapy(therapy), ": ",
    brief.columns.map((column, index) => isDeciding(column) && cells[index].count_text && renderFigure(cells[index], column)),
    note && html.span({ class: "hint" }, formatNote({ therapy, note }, formatNames)));
  const lineColumn = brief.columns.find(({ key }) => key === "in_line");
  const moreCount = options.length - maxListedOptionCount;
  return [
    html.p(html.a({ class: getVerdictClass(result), href: getAnswerHash(answer.query_id) }, verdict), explanation),
    options.length > 0 && [
      html.p({ class: "hint" }, view.endpoint,
        lineColumn?.description && `. ${lineColumn.title}: ${formatFindingsIn(lineColumn.description)}`),
      html.ul({ class: "board-options" }, options.slice(0, maxListedOptionCount).map(renderOption),
        moreCount > 0 && html.li({ class: "hint" }, formatCount(moreCount, "further option"))),
    ],
    renderNotes([...view.caveats, ...brief.further_caveats].map(formatNames)),
  ];
}

function renderCells({ patient, consultation, error, isFinished }) {
  if (!consultation) {
    return [html.td(Object.values(patient.values).filter(Boolean).join(" · "), renderNotes(patient.notes)), html.td({ class: error ? "field-error" : "hint" }, error?.message ?? "Asking…")];
  }
  const { exact, broader, summary } = consultation;
  const formatNames = createNameFormatter(exact, broader);
  const earlierNotice = error && html.p({ class: "field-error" }, `This is the earlier answer. ${error.message}`);
  const followUps = renderFollowUpLinks(consultation, summary.query_id, getAnswerHash);
  const criteria = html.p(describePatient(exact));
  if (exact.view.brief) {
    const { not_matched: notMatched } = exact.view.brief;
    return [
      html.td(criteria, notMatched && html.p({ class: "unmatched" }, html.span("Not matched: "), formatFindingsIn(notMatched)), renderNotes(patient.notes)),
      html.td(earlierNotice, renderBrief(exact, formatNames), followUps),
    ];
  }
  const renderHeadline = (result) => {
    const [verdict, explanation] = splitHeadline(result.view, formatNames);
    return [html.a({ class: getVerdictClass(result), href: getAnswerHash(summary.query_id) }, verdict), explanation];
  };
  return [
    html.td(criteria, renderNotMatched(exact.answer), renderNotes(patient.notes)),
    html.td(earlierNotice, renderIncomplete(consultation), html.p(renderHeadline(exact)),
      broader && html.p(html.span({ class: "tag caution" }, "Broader"), ` With ${formatInternalNames(summary.relaxed)}: `, renderHeadline(broader)),
      summary.leader && html.p(`${summary.endpoint}. ${formatNames(summary.leader)}`), html.p({ class: "hint" }, formatNames(summary.cautions), !isFinished && " Still asking…"),
      followUps),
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

/** Returns the pages that follow the table in print. Each page repeats its entry's header. */
export function renderPack(rows) {
  return html.div({ class: "pack print-only" }, rows.map(({ patient, consultation }) => consultation && html.div({ class: "pack-entry" },
    html.header(html.p({ class: "patient-label" }, html.bdi(patient.label))), html.div(renderNotes(patient.notes), renderConsultation(consultation, { isInPack: true })))));
}

/** Returns the cells of summaryColumns, with the therapies' names as the page shows them. @returns {string[]} */
function listSummaryCells(consultation) {
  if (!consultation) return summaryColumns.map(() => "");
  const { exact, broader, summary } = consultation;
  const formatNames = createNameFormatter(exact, broader);
  const cells = { ...summary, prior_therapies: exact.answer.profile.prior_therapies?.map(formatTherapy).join(", ") ?? "" };
  for (const column of ["headline", "broader_headline", "leader", "cautions"]) cells[column] = formatNames(summary[column]);
  for (const column of ["profile", "relaxed"]) cells[column] = formatInternalNames(summary[column]);
  return summaryColumns.map((column) => cells[column]);
}

export async function exportResults(rows, notesOfList = []) {
  const callParser = await loadModule("parser");
  downloadText(`board-${new Date().toLocaleDateString("sv")}.csv`, "text/csv", callParser("formatCSV", [
    ["label", ...summaryColumns, "error", "link", "not_read", "not_matched", "follow_up", "options"],
    ...rows.map(({ patient, consultation, error, firstConsultation = consultation }) => [
      patient.label, ...listSummaryCells(consultation), error?.message ?? consultation?.summary.incomplete ?? "", consultation ? getPermanentLink(consultation.summary.query_id) : "",
      [...patient.notes ?? [], ...notesOfList].join(" "), formatInternalNames(consultation?.summary.not_matched?.replace(/(?<=prior therapy: )[^;]+/g, formatTherapy) ?? ""),
      summarizeFollowUps(firstConsultation?.follow_ups, firstConsultation?.exact.answer.query_id),
      consultation?.summary.options ? createNameFormatter(consultation.exact)(consultation.summary.options) : "",
    ]),
  ]));
}
