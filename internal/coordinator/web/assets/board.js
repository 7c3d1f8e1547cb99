// The board list: load a list, correct it, ask about every patient, and print or export the results.
// A patient is {label, values, queryId, isAnswered}. Only values and the profile read from them are ever sent.

import { getConsultation, interpretRows, prepareStandby, submitConsultation } from "./api.js";
import { createEditorRow, renderEditor, renderListSource } from "./board-editor.js";
import { exportResults, renderPack, renderResultTable } from "./board-results.js";
import { createAlert, createButton, createTitle, html, setChildren } from "./dom.js";
import { getConcurrencyLimit } from "./failover.js";
import { formatCount } from "./format.js";

const rowsPerRequest = 15; // keeps a request with whole reports below the API's body limit

async function runConcurrently(items, handleItem) {
  const queue = [...items];
  await Promise.all(Array.from({ length: getConcurrencyLimit() }, async () => {
    while (queue.length > 0) await handleItem(queue.shift());
  }));
}

export function createBoard(drafts) {
  const element = html.div({ class: "board" });
  const outcomes = new Map(); // by query id: {consultation} or {error}
  let list = drafts.load("board"); // {patients, unusedHeadings, isEditing}
  let stepNumber = 0; // work for a step that is no longer shown stops

  const saveList = () => drafts.save("board", list);

  /** Returns a function that reports whether this step is still shown. */
  function showStep(actions, ...children) {
    const number = ++stepNumber;
    saveList();
    setChildren(element, html.section({ class: "card" }, html.header(createTitle("Board list"), html.div({ class: "actions screen-only" }, actions)), children));
    element.querySelector("h1").focus();
    return () => number === stepNumber;
  }

  function showSource() {
    showStep(list && createButton("Back to the current list", showList), renderListSource((loaded) => {
      list = loaded;
      showEditor();
    }));
  }

  async function interpretPatients(patients) {
    const chunks = Array.from({ length: Math.ceil(patients.length / rowsPerRequest) }, (_, index) => patients.slice(index * rowsPerRequest, (index + 1) * rowsPerRequest));
    return (await Promise.all(chunks.map((chunk) => interpretRows(chunk.map((patient) => patient.values))))).flat();
  }

  function showEditor() {
    list.isEditing = true;
    const status = html.div({ id: "board-status", role: "status" }, html.p({ class: "notice" }, "Reading the list…"));
    const rows = list.patients.map((patient) => createEditorRow(patient, saveList, (row) => {
      Object.assign(patient, { queryId: undefined, isAnswered: false }); // another profile needs another id
      saveList();
      checkRows([row]);
    }));

    async function checkRows(checked) {
      const callbacks = checked.map((row) => row.beginCheck());
      try {
        (await interpretPatients(checked.map((row) => row.patient))).forEach((result, index) => callbacks[index](result));
      } catch (error) {
        return setChildren(status, createAlert(error.message, " ", createButton("Retry", () => checkRows(rows))));
      }
      const invalidCount = rows.filter((row) => !row.isValid).length;
      setChildren(status, invalidCount === 0 ? html.p({ class: "notice success" }, `${formatCount(rows.length, "patient")}, all understood. No site has been asked yet.`)
        : html.p({ class: "notice" }, `Not understood: ${invalidCount} of ${formatCount(rows.length, "patient")}. Correct the marked cells, or ask about the others first.`));
    }

    showStep([createButton("Ask the network", showResults, { id: "board-ask", class: "primary" }), createButton("New list", showSource)],
      status, list.unusedHeadings.length > 0 && html.p({ class: "notice" }, `These columns are not used or sent: ${list.unusedHeadings.join(", ")}.`), renderEditor(rows));
    checkRows(rows);
  }

  async function loadOutcome(patient, rowResult) {
    if (patient.isAnswered) return outcomes.get(patient.queryId) ?? { consultation: await getConsultation(patient.queryId) };
    const { interpretation, errors } = await rowResult();
    if (!interpretation) return { error: new Error(`Not asked: ${errors.map((error) => error.message).join("; ")}. Use “Edit list” to correct it.`) };
    const queryId = (patient.queryId ??= crypto.randomUUID());
    saveList(); // before the request, so that a reload repeats the same id
    const outcome = { consultation: await submitConsultation(queryId, interpretation.profile) };
    outcomes.set(queryId, outcome);
    patient.isAnswered = patient.queryId === queryId && !outcome.consultation.is_incomplete;
    saveList();
    return outcome;
  }

  async function showResults() {
    list.isEditing = false;
    const rows = list.patients.map((patient) => ({ patient }));
    const progress = html.progress({ max: rows.length, value: 0, "aria-label": "Patients answered" });
    const status = html.div({ id: "board-status", class: "actions screen-only", role: "status" }, progress);
    const { table, updateRow } = renderResultTable(rows);
    const outputButtons = [createButton("Print pack", () => print(), { disabled: true }), createButton("Export CSV", () => exportResults(rows), { id: "board-export", disabled: true })];
    const isShown = showStep([outputButtons, createButton("Edit list", showEditor, { id: "board-edit" }), createButton("New list", showSource)], status, table);
    let interpreted;
    await runConcurrently(rows.entries(), async ([index, row]) => {
      if (!isShown()) return;
      const getRowResult = async () => (await (interpreted ??= interpretPatients(rows.map(({ patient }) => patient))))[index];
      Object.assign(row, await loadOutcome(row.patient, getRowResult).catch((error) => ({ error })));
      updateRow(index);
      progress.value++;
    });
    if (!isShown()) return;
    const outageRows = rows.filter(({ consultation }) => (consultation?.broader ?? consultation?.exact)?.view.can_retry);
    const askAgain = () => {
      for (const { patient } of outageRows) Object.assign(patient, { queryId: undefined, isAnswered: false }); // the old id returns the saved escalation
      showResults();
    };
    const canAskAgain = outageRows.length > 0 || rows.some((row) => row.error?.status !== undefined || row.consultation?.is_incomplete);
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
  showList();
  return element;
}
