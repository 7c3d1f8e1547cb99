// The steps of the board list before any site is asked: its source, and the table in which it is corrected.

import { renderNotes } from "./board-results.js";
import { createAlert, createButton, html, setChildren } from "./dom.js";
import { waitForPointerRelease } from "./fields.js";
import { renderUnmatchedFields } from "./form.js";
import { listCriteria } from "./format.js";
import { maxFileSize, parseListText, readListFile } from "./table.js";
import { withholdUnknownCells } from "./words.js";

const maxSuggestionCount = 3;
/** A text with a number that can be an incomplete record number or date. */
const partialNumberPattern = /\b\d{3}|\b\d+[./-]\d/;
const columnLabels = { cancer_type: "Cancer type", findings: "Findings", stage: "Stage", line: "Line", prior_therapies: "Prior therapies" };
const exampleText = `Label,Cancer type,Findings,Stage,Line,Prior therapies
Bed 4,lung adenocarcinoma,EGFR L858R; TP53 R273H,IV,2,osimertinib
Bed 7,melanoma,BRAF V600E,IV,1,`;

export const isEmptyPatient = ({ values }) => Object.values(values).every((value) => value.trim() === "");

/** text was pasted earlier, and onTextEdit receives its changes. onLoad receives the list from parseListText. */
export function renderListSource(text, onTextEdit, onLoad) {
  const errorArea = html.div({ id: "board-error" });
  const textArea = html.textarea({
    id: "board-text", rows: 9, wrap: "off", placeholder: exampleText, spellcheck: "false", autocomplete: "off",
    oninput: () => onTextEdit(textArea.value.length > maxFileSize ? undefined : textArea.value), // the storage has a quota
  }, text);
  async function loadList(readList) {
    try {
      onLoad(await readList());
    } catch (error) {
      setChildren(errorArea, createAlert(`${error.message}.`));
    }
  }
  function handleFile({ target }) {
    const [file] = target.files;
    target.value = ""; // otherwise choosing the corrected file again fires no event
    loadList(() => readListFile(file));
  }
  return [
    html.p("One row per patient, below a header with the columns ", html.strong("Label, Cancer type, Findings, Stage, Line and Prior therapies"),
      " (those that have failed). Labels and all other columns stay in this browser."),
    html.div({ class: "field" }, html.label({ for: textArea.id }, "Paste from a spreadsheet"), textArea),
    errorArea,
    html.div({ class: "actions" }, createButton("Read the list", () => loadList(() => parseListText(textArea.value)), { id: "board-read", class: "primary" }),
      html.label({ for: "board-file" }, "or open a CSV or .xlsx file"), html.input({ id: "board-file", type: "file", accept: ".csv,.tsv,.txt,.xlsx", onchange: handleFile })),
  ];
}

/** Spell checking is off, because a browser can send the text to a service for it. */
function createCellInput(label, value, onInput) {
  return html.textarea({ rows: 1, "aria-label": label, spellcheck: "false", autocomplete: "off", oninput: (event) => onInput(event.target.value) }, value);
}

/** Returns the editable row of patient. onValueEdit is called after each change of a value, and checkRow with the row when its values may be sent. */
export function createEditorRow(patient, onLabelEdit, onValueEdit, checkRow) {
  let checkNumber = 0; // the result for an earlier text is dropped
  let shownCheckNumber = 0;
  const preview = html.div();
  const setValue = (column, value) => {
    patient.values[column] = value;
    onValueEdit();
  };

  /** A partly typed or deleted identifier passes withholdUnknownCells, so a cell that can have one is checked only when it loses the focus. */
  function createValueInput(column, label) {
    let initialValue, isDeferred; // of the current edit
    const input = createCellInput(label, patient.values[column], (value) => {
      initialValue ??= patient.values[column];
      isDeferred ||= document.activeElement === input && (partialNumberPattern.test(value) || withholdUnknownCells({ [column]: initialValue }, patient.label).errors.length > 0);
      setValue(column, value);
      if (!isDeferred) return checkRow(row);
      checkNumber++;
      setChildren(preview, renderNotes(["The row is checked when you leave the cell."]));
    });
    input.addEventListener("blur", async () => {
      await waitForPointerRelease();
      if (!input.isConnected || document.activeElement === input) return; // the input stays active while another window has the focus
      if (isDeferred) checkRow(row);
      initialValue = isDeferred = undefined;
    });
    return input;
  }

  const inputs = Object.fromEntries(Object.entries({ ...columnLabels, endpoint: "Endpoint" }).map(([column, label]) => [column, createValueInput(column, label)]));
  const labelInput = createCellInput("Label", patient.label, (value) => {
    patient.label = value;
    onLabelEdit();
  });
  const renderError = ({ field, message, suggestions = [] }) => html.div({ class: "field-error" }, html.p(message),
    suggestions.length > 0 && html.p({ class: "suggestions" }, "Did you mean ", suggestions.slice(0, field === "stage" ? undefined : maxSuggestionCount).map((suggestion) => createButton(suggestion, () => {
      if (shownCheckNumber !== checkNumber) return; // the suggestion would replace the cell by its earlier text
      setValue(field, (inputs[field].value = suggestion));
      checkRow(row);
      inputs[field].focus();
    }))));

  function showResult(result) {
    const { interpretation, errors, unused } = isEmptyPatient(patient) ? { errors: [], unused: ["This row is empty, and leaves the list."] } : result;
    shownCheckNumber = checkNumber;
    row.isValid = interpretation !== undefined;
    for (const [column, input] of Object.entries(inputs)) input.ariaInvalid = errors.some((error) => error.field === column) ? "true" : null;
    setChildren(preview, errors.map(renderError), interpretation && [
      html.p({ class: "criteria" }, listCriteria(interpretation.profile, interpretation.cancer_type_name).join(" · ")), renderUnmatchedFields(interpretation.profile),
    ], renderNotes([...patient.notes ?? [], ...unused]));
  }

  const row = {
    patient,
    isValid: false,
    element: html.tr(html.td({ "data-label": "Label" }, labelInput), Object.entries(columnLabels).map(([column, label]) => html.td({ "data-label": label }, inputs[column])),
      html.td({ "data-label": "Interpreted as" }, preview, patient.values.endpoint !== "" && inputs.endpoint)),
    /** Returns the function that shows the interpretation of the current values. */
    beginCheck() {
      const number = ++checkNumber;
      return (result) => number === checkNumber && showResult(result);
    },
  };
  return row;
}

export function renderEditor(rows) {
  return html.table({ class: "board-editor stacked" },
    html.thead(html.tr(["Label", ...Object.values(columnLabels), "Interpreted as"].map((heading) => html.th({ scope: "col" }, heading)))), html.tbody(rows.map((row) => row.element)));
}
