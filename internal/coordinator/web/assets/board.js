// The board list: load a list, correct it, ask about every patient, and print or export the results.
// A patient is {label, values, notes, queryId, unusedItems}. Only the values that are profile text, and the profile read from them, are ever sent.

import { getProfileWords, interpretRows, prepareStandby } from "./api.js";
import { createEditorRow, isEmptyPatient, renderEditor, renderListSource } from "./board-editor.js";
import { exportResults, renderPack, renderResultTable } from "./board-results.js";
import { openConsultations } from "./consultations.js";
import { createAlert, createButton, createTitle, html, setChildren } from "./dom.js";
import { getConcurrencyLimit } from "./failover.js";
import { formatCount } from "./format.js";
import { addWords, withholdUnknownCells } from "./words.js";

const maxRowsPerRequest = 15;
const maxRequestSize = 60_000; // below the API's body limit

const getSize = (values) => new Blob([JSON.stringify(values)]).size;

/** Returns the interpretation of each patient's current values. A row that fits into no request, or has a cell that is not sent, gets an error. */
async function interpretPatients(patients) {
  const rows = patients.map(({ values }) => ({ ...values }));
  const checkRows = () => rows.map((row, index) => (getSize(row) > maxRequestSize
    ? { row: {}, errors: [{ message: `the row has ${getSize(row)} bytes; the limit is ${maxRequestSize}` }] } : withholdUnknownCells(row, patients[index].label)));
  let checked = checkRows();
  if (checked.some(({ errors }) => errors.length > 0)) {
    addWords(await getProfileWords());
    checked = checkRows();
  }
  const chunks = [];
  for (const { row: values } of checked) {
    const size = getSize(values);
    if (!chunks.length || chunks.at(-1).rows.length === maxRowsPerRequest || chunks.at(-1).size + size > maxRequestSize) chunks.push({ rows: [], size: 0 });
    chunks.at(-1).rows.push(values);
    chunks.at(-1).size += size;
  }
  const results = (await Promise.all(chunks.map((chunk) => interpretRows(chunk.rows)))).flat();
  // An error in an empty cell is only the result of the cells that were not sent.
  return checked.map(({ row, errors }, index) => (errors.length > 0 ? { errors: [...errors, ...results[index].errors.filter(({ field }) => row[field])], unused: [] } : results[index]));
}

async function runConcurrently(items, handleItem) {
  const queue = [...items];
  await Promise.all(Array.from({ length: getConcurrencyLimit() }, async () => {
    while (queue.length > 0) await handleItem(queue.shift());
  }));
}

export function createBoard(drafts) {
  const element = html.div({ class: "board" });
  const consultations = openConsultations(drafts);
  const completeConsultations = new Map(); // by query id
  let list = drafts.load("board"); // {patients, unusedHeadings, notes, isEditing}
  let stepNumber = 0; // work for a step that is no longer shown stops

  const saveList = () => drafts.save("board", list);
  const saveText = (text) => drafts.save("boardText", text);
  const renderListNotes = () => list.notes?.map((note) => html.p({ class: "notice" }, note));

  /** Returns a function that reports whether this step is still shown. */
  function showStep(actions, ...children) {
    const number = ++stepNumber;
    saveList();
    setChildren(element, html.section({ class: "card" }, html.header(createTitle("Board list"), html.div({ class: "actions screen-only" }, actions)), children));
    element.querySelector("h1").focus();
    return () => number === stepNumber;
  }

  function showSource() {
    const isShown = showStep(list && createButton("Back to the current list", showList), renderListSource(drafts.load("boardText"), saveText, (loaded) => {
      if (!isShown()) return;
      saveText(undefined);
      list = loaded;
      showEditor();
    }));
  }

  function renderEditorStatus(rows) {
    const [total, invalidCount, notedCount] = [formatCount(rows.length, "patient"), rows.filter((row) => !row.isValid).length, rows.filter((row) => row.patient.notes?.length).length];
    if (invalidCount > 0) return html.p({ class: "notice" }, `Not understood: ${invalidCount} of ${total}. Correct the marked cells, or ask about the others first.`);
    const ending = list.patients.some((patient) => patient.queryId) ? "" : " No site has been asked yet.";
    if (notedCount > 0 || list.notes?.length) return html.p({ class: "notice" }, `${total}. Check the notes on what was not read.${ending}`);
    return html.p({ class: "notice success" }, `${total}, all understood.${ending}`);
  }

  function showEditor() {
    list.isEditing = true;
    const status = html.div({ id: "board-status", role: "status" }, html.p({ class: "notice" }, "Reading the list…"));
    const rows = list.patients.map((patient) => createEditorRow(patient, saveList, () => {
      patient.queryId = patient.unusedItems = undefined; // another profile needs another id
      saveList();
    }, (row) => checkRows([row])));

    async function checkRows(checked) {
      const callbacks = checked.map((row) => row.beginCheck());
      try {
        (await interpretPatients(checked.map((row) => row.patient))).forEach((result, index) => callbacks[index](result));
      } catch (error) {
        return setChildren(status, createAlert(error.message, " ", createButton("Retry", () => checkRows(rows))));
      }
      setChildren(status, renderEditorStatus(rows.filter((row) => !isEmptyPatient(row.patient))));
    }

    showStep([createButton("Ask the network", showResults, { id: "board-ask", class: "primary" }), createButton("New list", showSource)], status,
      list.unusedHeadings.length > 0 && html.p({ class: "notice" }, `These columns are not used or sent: ${list.unusedHeadings.join(", ")}.`), renderListNotes(), renderEditor(rows));
    checkRows(rows);
  }

  /** Gives patient a query id for the interpretation of its row, and throws if there is none. */
  function assignQuery(patient, { interpretation, errors, unused }) {
    if (!interpretation) throw new Error(`Not asked: ${errors.map((error) => error.message).join("; ")}. Use “Edit list” to correct it.`);
    Object.assign(patient, { queryId: consultations.createQuery(interpretation.profile), unusedItems: unused });
    saveList(); // before the request, so that a reload repeats the same id
  }

  async function loadConsultation(queryId, onPartial) {
    const consultation = completeConsultations.get(queryId) ?? await consultations.loadConsultation(queryId, { onPartial });
    if (!consultation.is_incomplete) completeConsultations.set(queryId, consultation);
    return consultation;
  }

  /** Sets the consultation or the error of each row, and calls onChange with the row's index. It stops when isShown returns false. */
  async function loadRows(rows, isShown, onChange) {
    let interpreted, outageError;
    await runConcurrently(rows.entries(), async ([index, row]) => {
      try {
        if (!row.patient.queryId && isShown()) {
          const results = await (interpreted ??= interpretPatients(rows.map(({ patient }) => patient)));
          if (isShown()) assignQuery(row.patient, results[index]); // in another step, the row may have been edited
        }
        if (!isShown()) return;
        if (outageError && !completeConsultations.has(row.patient.queryId)) throw outageError;
        row.consultation = await loadConsultation(row.patient.queryId, (partial) => {
          row.consultation = partial;
          onChange(index);
        });
      } catch (error) {
        if (error.status === 0) outageError = error; // each further row would wait for the same timeouts
        row.error = error;
      }
      row.isFinished = true;
      onChange(index);
    });
  }

  async function showResults() {
    Object.assign(list, { isEditing: false, patients: list.patients.filter((patient) => !isEmptyPatient(patient)) });
    const rows = list.patients.map((patient) => ({ patient }));
    const progress = html.progress({ max: rows.length, value: 0, "aria-label": "Patients answered" });
    const status = html.div({ id: "board-status", class: "actions screen-only", role: "status" }, progress);
    const { table, updateRow } = renderResultTable(rows);
    const outputButtons = [
      createButton("Print pack", () => print(), { disabled: true }), createButton("Export CSV", () => exportResults(rows, list.notes), { id: "board-export", disabled: true }),
    ];
    const isShown = showStep([outputButtons, createButton("Edit list", showEditor, { id: "board-edit" }), createButton("New list", showSource)], status, renderListNotes(), table);
    await loadRows(rows, isShown, (index) => {
      updateRow(index);
      progress.value = rows.filter((row) => row.isFinished).length;
    });
    if (!isShown()) return;
    // The old id would return the saved escalation or the same refusal.
    const renewedRows = rows.filter(({ consultation, error }) => consultation?.can_retry || error?.isTransient === false);
    const askAgain = () => {
      for (const { patient } of renewedRows) patient.queryId = undefined;
      showResults();
    };
    const canAskAgain = renewedRows.length > 0 || rows.some((row) => row.error?.isTransient || row.consultation?.is_incomplete);
    setChildren(status, html.p(`${rows.filter((row) => row.consultation).length} of ${formatCount(rows.length, "patient")} answered.`),
      canAskAgain && createButton("Ask again where sites or answers were missing", askAgain, { id: "board-retry" }));
    for (const button of outputButtons) button.disabled = false;
    element.append(renderPack(rows));
  }

  function showList() {
    if (!list) showSource();
    else if (list.isEditing) showEditor();
    else showResults();
  }

  prepareStandby();
  if (drafts.load("boardText")) showSource();
  else showList();
  return element;
}
