// The board list: load a list, correct it, ask about every patient, and print or export the results.
// Only the canonical profile of each patient is ever sent.

import { prepareStandby, waitInSession } from "./api.js";
import { createEditorRow, isEmptyPatient, renderEditor } from "./board-editor.js";
import { exportResults, renderPack, renderResultTable } from "./board-results.js";
import { openSavedRoles, renderColumnRoles, renderListSource } from "./board-source.js";
import { openConsultations } from "./consultations.js";
import { createAlert, createButton, createTitle, html, setChildren } from "./dom.js";
import { getConcurrencyLimit } from "./failover.js";
import { formatCount } from "./format.js";
import { loadParser, refreshParser } from "./parser.js";

const maxShortWaitSeconds = 60; // of a refusal while a coordinator that has reserved profiles does not respond
const maxBlockingTimeMs = 50; // of parsing rows, before the page handles input again

async function runConcurrently(items, handleItem) {
  const queue = [...items];
  await Promise.all(Array.from({ length: getConcurrencyLimit() }, async () => {
    while (queue.length > 0) await handleItem(queue.shift());
  }));
}

export function createBoard(drafts) {
  const element = html.div({ class: "board" });
  const consultations = openConsultations(drafts);
  const latestConsultations = new Map(); // by query id
  let list = drafts.load("board"); // {patients, notes, isEditing}
  let listLayout; // of list, until a reload
  const savedRoles = openSavedRoles(drafts.owner);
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
    const isShown = showStep(list && createButton("Back to the current list", showList), renderListSource(drafts.load("boardText"), saveText, (layout) => {
      if (!isShown()) return;
      if (!savedRoles.restoreRoles(layout)) return showColumnRoles(layout);
      try {
        openList(layout);
      } catch (error) {
        if (!savedRoles.hasRoles(layout)) throw error;
        showColumnRoles(layout, error); // a saved role can be the cause
      }
    }));
  }

  /** Replaces the current list, or throws. @param {import("./board-source.js").Layout} layout */
  function openList(layout) {
    [list, listLayout] = [layout.buildList(), layout];
    saveText(undefined);
    showEditor();
  }

  /** @param {import("./board-source.js").Layout} layout @param {Error} [error] */
  function showColumnRoles(layout, error) {
    const isCurrent = layout === listLayout;
    showStep(createButton("Back", isCurrent ? showList : showSource), isCurrent && html.p({ class: "notice" }, "The list is then read again, without your corrections."),
      renderColumnRoles(layout, () => {
        openList(layout);
        savedRoles.saveRoles(layout);
      }, error));
  }

  function renderEditorStatus(rows) {
    const total = formatCount(rows.length, "patient");
    const invalidCount = rows.filter((row) => !row.isValid).length;
    const hasNotes = rows.some(({ patient }) => patient.annotations?.some((annotation) => !annotation.is_blocking));
    if (invalidCount > 0) return html.p({ class: "notice" }, `Not understood: ${invalidCount} of ${total}. Correct the marked cells, or ask about the others first.`);
    const ending = list.patients.some((patient) => patient.queryId) ? "" : " No site has been asked yet.";
    if (hasNotes || list.notes?.length) return html.p({ class: "notice" }, `${total}. Check the notes on what was not read.${ending}`);
    return html.p({ class: "notice success" }, `${total}, all understood.${ending}`);
  }

  async function showEditor() {
    list.isEditing = true;
    const status = html.div({ id: "board-status", role: "status" }, html.p({ class: "notice" }, "Reading the list…"));
    const editor = html.div();
    const isShown = showStep([
      createButton("Ask the network", askList, { id: "board-ask", class: "primary" }),
      listLayout && createButton("Columns", () => showColumnRoles(listLayout), { id: "board-roles" }), createButton("New list", showSource),
    ], status, renderListNotes(), editor);
    const callParser = await loadParser().catch((error) => setChildren(status, createAlert(error.message, " ", createButton("Retry", showEditor))));
    if (!callParser || !isShown()) return;
    const showStatus = () => setChildren(status, renderEditorStatus(rows.filter((row) => !isEmptyPatient(row.patient))));
    const onEdit = () => {
      saveList();
      showStatus();
    };
    const rows = list.patients.map((patient) => createEditorRow(patient, callParser, { onEdit, onGeneFound: updatePreviews }));

    async function updatePreviews() {
      let startTime = performance.now();
      for (const row of rows) {
        if (!isShown()) return;
        row.updatePreview();
        if (performance.now() - startTime > maxBlockingTimeMs) startTime = await waitInSession(0).then(() => performance.now());
      }
      showStatus();
    }

    editor.append(renderEditor(rows));
    updatePreviews();
  }

  /** Gives patient a query id for its profile, and throws if it has none. @param {import("./parser.js").CallFunction} callParser */
  function assignQuery(patient, callParser) {
    const { profile, problems, unused } = callParser("parsePatient", patient);
    patient.notes = unused;
    if (!profile) throw new Error(`Not asked: ${problems.map((problem) => problem.message).join("; ")}. Use “Edit list” to correct it.`);
    patient.queryId = consultations.createQuery(profile);
    saveList(); // before the request, so that a reload repeats the same id
  }

  const isComplete = (queryId) => latestConsultations.has(queryId) && !latestConsultations.get(queryId).is_incomplete;

  /** Returns the latest answer that this page has received for patient, or undefined. */
  const findConsultation = ({ queryId, earlierQueryId }) => latestConsultations.get(queryId) ?? latestConsultations.get(earlierQueryId);

  async function loadConsultation(queryId, onPartial = () => {}) {
    if (!isComplete(queryId)) latestConsultations.set(queryId, await consultations.loadConsultation(queryId, { onPartial }));
    return latestConsultations.get(queryId);
  }

  /**
   * Gives row the answer of its changed follow-up, which has its own figures and cautions.
   * Before method 6 a follow-up is only a part of a consultation, so the row keeps its first answer.
   */
  async function adoptFollowUp(row) {
    const first = row.consultation;
    const changed = first?.exact.view.brief && first.follow_ups?.find(({ state }) => state === "changed");
    // If the read fails, the first answer still has the follow-up's verdict and link.
    const consultation = changed && await loadConsultation(changed.query_id).catch(() => undefined);
    if (consultation) Object.assign(row, { consultation, firstConsultation: first });
  }

  /**
   * Sets the consultation or the error of each row, and calls onChange with the row's index. It stops when isShown returns false.
   * A row with an error keeps its earlier consultation.
   */
  async function loadRows(rows, isShown, onChange) {
    let currentParser, outageError;
    await runConcurrently(rows.entries(), async ([index, row]) => {
      try {
        if (!row.patient.queryId && isShown()) {
          const callParser = await (currentParser ??= refreshParser());
          if (isShown()) assignQuery(row.patient, callParser); // in another step, the row may have been edited
        }
        if (!isShown()) return;
        if (outageError && !isComplete(row.patient.queryId)) throw outageError;
        row.consultation = await loadConsultation(row.patient.queryId, (partial) => {
          row.consultation = partial;
          onChange(index);
        });
      } catch (error) {
        if (error.status === 0) outageError = error; // each further row would wait for the same timeouts
        row.error = error;
        const { earlierQueryId } = row.patient;
        // After a reload the earlier answer is not in memory. If it cannot be read either, the row shows error.
        if (earlierQueryId && !outageError) row.consultation ??= await loadConsultation(earlierQueryId).catch(() => undefined);
      }
      await adoptFollowUp(row);
      row.isFinished = true;
      onChange(index);
    });
  }

  /** An edited label can equal another one. */
  async function askList() {
    const number = stepNumber;
    const callParser = await loadParser().catch(() => {}); // the editor shows the error
    if (!callParser || number !== stepNumber) return;
    list.patients = list.patients.filter((patient) => !isEmptyPatient(patient));
    callParser("makeLabelsDistinct", list.patients).forEach(({ label }, index) => (list.patients[index].label = label));
    showResults();
  }

  async function showResults() {
    list.isEditing = false;
    const rows = list.patients.map((patient) => ({ patient, consultation: findConsultation(patient) }));
    const progress = html.progress({ max: rows.length, value: 0, "aria-label": "Patients answered" });
    const status = html.div({ id: "board-status", class: "actions screen-only", role: "status" }, progress);
    const { table, updateRow } = renderResultTable(rows);
    const outputButtons = [
      createButton("Print pack", () => print(), { disabled: true }), createButton("Export CSV", () => exportResults(rows, list.notes), { id: "board-export", disabled: true }),
    ];
    const isShown = showStep([outputButtons, createButton("Edit list", showEditor, { id: "board-edit" }), createButton("New list", showSource)], status, renderListNotes(), table);
    table.addEventListener("followupend", async ({ target }) => {
      const index = target.closest("tr").sectionRowIndex;
      await adoptFollowUp(rows[index]);
      if (!isShown() || !rows[index].firstConsultation) return;
      updateRow(index);
      if (rows.every((row) => row.isFinished)) showSummary(rows, status);
    });
    await loadRows(rows, isShown, (index) => {
      updateRow(index);
      progress.value = rows.filter((row) => row.isFinished).length;
    });
    if (!isShown()) return;
    showSummary(rows, status);
    for (const button of outputButtons) button.disabled = false;
  }

  /** Shows the counts and errors of the finished rows in status, and renders their pack. */
  function showSummary(rows, status) {
    // The old id would return the saved escalation or the same refusal.
    const renewedRows = rows.filter(({ consultation, error }) => (error ? error.isTransient === false : consultation?.can_retry));
    const limitedRows = rows.filter(({ error }) => error?.status === 429);
    const askAgain = () => {
      for (const { patient, error } of renewedRows) {
        if (!error) patient.earlierQueryId = patient.queryId;
        patient.queryId = undefined;
      }
      showResults();
    };
    const incompleteRows = rows.filter(({ consultation }) => consultation?.is_incomplete);
    const earlierCount = rows.filter(({ consultation, error }) => consultation && error).length;
    const isRetryable = ({ error }) => error?.isTransient || (error?.status === 429 && error.retryAfterSeconds <= maxShortWaitSeconds);
    const canAskAgain = renewedRows.length > limitedRows.length || incompleteRows.length > 0 || rows.some(isRetryable);
    setChildren(status, html.p(`${rows.filter((row) => row.consultation).length - incompleteRows.length} of ${formatCount(rows.length, "patient")} answered.`),
      earlierCount > 0 && createAlert(`Asking again has failed for ${formatCount(earlierCount, "patient")}, so the earlier answers are shown.`),
      incompleteRows.length > 0 && createAlert(`The answer is incomplete for ${incompleteRows.map(({ patient }) => patient.label).join(", ")}, because a further query `,
        incompleteRows.some(({ consultation }) => consultation.is_refused) ? "was refused, as it is at your daily limit." : "has failed."),
      limitedRows.length > 0 && createAlert(`Your daily limit is reached, so ${formatCount(limitedRows.length, "patient")} could not be asked. ${limitedRows[0].error.message}`),
      canAskAgain && createButton("Ask again where sites or answers were missing", askAgain, { id: "board-retry" }));
    element.querySelector(".pack")?.remove();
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
