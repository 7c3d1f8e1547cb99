// The table in which a board list is corrected before any site is asked.

import { renderNotes } from "./board-results.js";
import { createButton, html, setChildren } from "./dom.js";
import { renderGeneLookup } from "./findings.js";
import { planConsultation, renderInterpretation } from "./form.js";

/**
 * @typedef {object} Patient A boardlist.Patient, with the query that was created for it.
 * @property {number} row_number
 * @property {string} label
 * @property {Record<string, string>} values
 * @property {{field?: string, message: string, is_blocking?: boolean}[]} [annotations]
 * @property {{column_name: string, text: string}[]} [ignored_cells]
 * @property {string} [queryId]
 * @property {string} [earlierQueryId] Has the answer that is shown until queryId has one.
 * @property {string[]} [notes] What is not in the profile.
 */

const doubtMark = "[?]"; // boardlist.doubtMark
const maxSuggestionCount = 3;
const columnLabels = { cancer_type: "Cancer type", findings: "Findings", stage: "Stage", line: "Line", prior_therapies: "Prior therapies" };

/** @param {Patient} patient */
export const isEmptyPatient = ({ values }) => Object.values(values).every((value) => value.trim() === "");

/** Spell checking is off, because a browser can send the text to a service for it. */
function createCellInput(label, value, onInput) {
  return html.textarea({ rows: 1, "aria-label": label, spellcheck: "false", autocomplete: "off", oninput: (event) => onInput(event.target.value) }, value);
}

/**
 * Returns the editable row of patient. Its preview is empty until updatePreview is called.
 * @param {Patient} patient
 * @param {import("./parser.js").CallFunction} callParser
 * @param {{onEdit: () => void, onGeneFound: () => void}} listeners
 */
export function createEditorRow(patient, callParser, { onEdit, onGeneFound }) {
  const preview = html.div();
  const ignoredColumnsNote = patient.annotations?.find(({ field }) => !field)?.message; // the preview shows their cells instead
  const inputs = Object.fromEntries(Object.entries({ ...columnLabels, endpoint: "Endpoint", ecog: "ECOG" })
    .map(([column, label]) => [column, createCellInput(label, patient.values[column], (value) => setValue(column, value))]));
  const labelInput = createCellInput("Label", patient.label, (value) => {
    patient.label = value;
    onEdit();
  });

  function setValue(column, value) {
    patient.values[column] = value;
    // The note that the cancer type is missing ends with it. A doubt ends with its mark, and the other notes describe the file.
    if (column === "cancer_type" && value.trim()) patient.annotations = patient.annotations?.filter(({ field }) => field !== column);
    Object.assign(patient, { queryId: undefined, earlierQueryId: undefined }); // another profile needs another id
    updatePreview();
    onEdit();
  }

  /** @param {import("./findings.js").Problem} problem */
  function renderProblem(problem) {
    const { field, message, suggestions = [] } = problem;
    const renderSuggestion = (suggestion) => createButton(suggestion, () => {
      setValue(field, (inputs[field].value = suggestion));
      inputs[field].focus();
    });
    return html.div({ class: "field-error" }, html.p(message),
      suggestions.length > 0 && html.p({ class: "suggestions" }, "Did you mean ", suggestions.slice(0, field === "stage" ? undefined : maxSuggestionCount).map(renderSuggestion)),
      renderGeneLookup(problem, onGeneFound));
  }

  function updatePreview() {
    const result = isEmptyPatient(patient) ? { unused: ["This row is empty, and leaves the list."] } : callParser("parsePatient", patient);
    const { profile, problems = [], unused = [] } = result;
    row.isValid = profile !== undefined;
    for (const [column, input] of Object.entries(inputs)) input.ariaInvalid = problems.some(({ field }) => field === column) ? "true" : null;
    setChildren(preview, problems.map(renderProblem),
      patient.values.findings.includes(doubtMark) && html.p({ class: "hint" }, `Replace each ${doubtMark} with the result, or remove its text.`),
      profile && renderInterpretation(profile, result.cancer_type_name, planConsultation(profile, callParser)),
      renderNotes(unused.filter((note) => note !== ignoredColumnsNote)),
      patient.ignored_cells && html.p({ class: "hint ignored-cells" }, "Not read: ", patient.ignored_cells.map((cell) => `${cell.column_name}: ${cell.text}`).join(" · ")));
  }

  const row = {
    patient,
    isValid: false,
    updatePreview,
    element: html.tr(html.td({ "data-label": "Label" }, labelInput), Object.entries(columnLabels).map(([column, label]) => html.td({ "data-label": label }, inputs[column])),
      html.td({ "data-label": "Interpreted as" }, preview, patient.values.endpoint !== "" && inputs.endpoint,
        Boolean(patient.values.ecog) && html.label({ class: "hint" }, "ECOG", inputs.ecog))),
  };
  return row;
}

export function renderEditor(rows) {
  return html.table({ class: "board-editor stacked" },
    html.thead(html.tr(["Label", ...Object.values(columnLabels), "Interpreted as"].map((heading) => html.th({ scope: "col" }, heading)))), html.tbody(rows.map((row) => row.element)));
}
