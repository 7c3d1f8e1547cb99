// The main view: the form beside the answer. It submits queries and opens saved answers.

import { getAnswerHash, renderConsultation } from "./answer.js";
import { interpretProfile } from "./api.js";
import { renderAudit } from "./audit.js";
import { openConsultations } from "./consultations.js";
import { createAlert, createButton, createTitle, html, setChildren } from "./dom.js";
import { renderNextSteps } from "./escalation.js";
import { createProfileForm } from "./form.js";
import { refreshParser } from "./parser.js";
import { createUnsentList } from "./unsent.js";

const maxAskedFormCount = 60;
const doubleSubmissionPeriodMs = 1000;
const failureTitles = {
  403: "You do not have access", 404: "No answer is saved under this id", 422: "The request is not valid", 429: "Your daily limit is reached",
};

/** Returns the id that a further query or a follow-up is derived from, if this page has chosen it. Its own ids have no colon. */
const getExactId = (queryId) => queryId.split(":")[0];

/** onReopen receives an id that is already in the address, for which no hashchange event follows. */
function renderLookupForm(onReopen) {
  const errorArea = html.div({ class: "field-error", role: "alert" });
  const input = html.input({ id: "query-id", type: "text", required: true, autocomplete: "off", autocapitalize: "off", spellcheck: "false" });
  const handleSubmit = (event) => {
    event.preventDefault();
    const text = input.value.trim();
    const queryId = new URLSearchParams(text.split("#")[1]).get("query") ?? text;
    if (!/^[\w.:-]{1,128}$/.test(queryId)) setChildren(errorArea, html.p("This is not a query id or a permanent link. Both are at the end of an answer."));
    else if (location.hash === getAnswerHash(queryId)) onReopen(queryId);
    else location.hash = getAnswerHash(queryId);
  };
  return html.form({ class: "field lookup", onsubmit: handleSubmit },
    html.label({ for: input.id }, "Open a saved answer by its query id or link"), html.div({ class: "input-row" }, input, html.button("Open")), errorArea);
}

function renderIntroduction(isClinician, onReopen) {
  return html.section({ class: "card introduction" }, isClinician ? [
    createTitle("How did patients with this tumor respond?"),
    html.ol(
      html.li(html.strong("Describe the tumor. "), "Write findings as the report does, and check how they are interpreted."),
      html.li(html.strong("Every hospital answers from its own records, "), "with counts per therapy. No patient record leaves it."),
      html.li(html.strong("You get a saved answer: "), "a suggestion, the usual options with their results, or why the evidence is insufficient.")),
    html.p({ class: "hint" }, "The results are observed response rates, not proof of benefit."),
  ] : [createTitle("Audit an answer"), html.p("Read any saved answer with its per-site packets, and verify that they reproduce it.")], renderLookupForm(onReopen));
}

/** Returns profile with each valid choice in the canonical form that its radio button has, and the messages on the invalid ones. */
async function normalizeChoices(profile) {
  const { messages, ...choices } = (await refreshParser())("normalizeChoices", profile);
  return { profile: { ...profile, ...choices }, messages: messages ?? [] };
}

export function createWorkspace(session, drafts) {
  const isClinician = session.role === "clinician";
  const consultations = openConsultations(drafts);
  const result = html.div({ id: "result" });
  const staleNotice = html.p({ id: "stale-notice", class: "notice screen-only", hidden: true }, "The form has changed. The answer below is for the earlier profile.");
  const linkNotice = html.div({ id: "link-notice", class: "screen-only" }); // above the form, which a phone shows first
  const form = isClinician ? createProfileForm({ onSubmit: submitForm, onEdit: handleFormEdit }) : undefined;
  const unsentList = form && createUnsentList(drafts, restoreForm);
  let shownQueryId = null;
  let isFormEdited = false; // since the latest submission or opened answer
  let viewNumber = 0; // a response for an earlier view is dropped
  let linkHash; // of the link that filled the form

  function setFormEdited(isEdited) {
    isFormEdited = isEdited;
    staleNotice.hidden = !isEdited || shownQueryId === null;
  }

  function saveForm(isEdited) {
    setFormEdited(isEdited);
    drafts.save("form", form && { state: form.getState(), isEdited });
  }

  function handleFormEdit() {
    if (location.hash === linkHash) history.replaceState(null, "", "/"); // the address must not name another profile than the form
    saveForm(true);
  }

  /** An unsent profile moves to the unsent list. */
  function replaceForm(profile) {
    if (isFormEdited && form.describeInput()) unsentList.addProfile(form.describeInput(), form.getState());
    form?.setProfile(profile);
    saveForm(false);
  }

  function restoreForm(state) {
    replaceForm({});
    form.setState(state);
    handleFormEdit();
    form.focus();
  }

  function showResult(queryId, ...children) {
    shownQueryId = queryId;
    setFormEdited(isFormEdited);
    setChildren(result, children);
  }

  /** Returns a function that reports whether this view is still shown. */
  function startView(content) {
    const number = ++viewNumber;
    linkNotice.replaceChildren();
    showResult(null, content);
    return () => number === viewNumber;
  }

  /** Leaves the focus in the form if the user has worked there since initialFocus had it. */
  function focusResult(initialFocus) {
    if (form?.element.contains(document.activeElement) && (isFormEdited || document.activeElement !== initialFocus)) return;
    result.querySelector("h1").focus({ preventScroll: true });
    result.scrollIntoView();
  }

  function showFailure(error, queryId) {
    showResult(null, html.section({ class: "card failure" },
      createTitle(failureTitles[error.status] ?? "The network is not available right now"), createAlert(error.message),
      error.isTransient ? [
        consultations.isUnresolved(queryId) && html.p("The answer may already be saved. A retry keeps the query id ", html.code(queryId), ", so it cannot create a second one."),
        createButton("Retry", () => openAnswer(queryId), { id: "retry", class: "primary" }), html.details({ class: "hint" }, html.summary("Details for the operator"), error.technicalDetail),
      ] : renderLookupForm(openAnswer)));
  }

  function showConsultation(consultation, parts) {
    const patient = drafts.load("board")?.patients
      .find(({ queryId, earlierQueryId }) => [queryId, earlierQueryId].includes(getExactId(consultation.summary.query_id)));
    showResult(consultation.exact.answer.query_id, patient && html.p({ class: "notice patient-label" }, "Board list: ", html.bdi(patient.label)),
      renderConsultation(consultation, { ...parts, renderAudit: !isClinician && renderAudit }));
  }

  async function loadNextSteps(consultation) {
    if (!isClinician || consultation.origin) return undefined;
    const { view } = consultation.exact;
    // The answer is complete without the interpretation, which fails if the vocabulary has changed since.
    const interpretation = view.can_broaden ? await interpretProfile(consultation.profile).catch(() => undefined) : undefined;
    return renderNextSteps(consultation, interpretation, submitNextStep);
  }

  /** Submits queryId if it is unresolved, and otherwise reads it. onShow receives the patient's profile when the first part of the answer is shown. */
  async function loadAnswer(queryId, { hasFixedLevel, onShow } = {}) {
    const progress = html.p({ class: "card progress", role: "status" }, consultations.isUnresolved(queryId) ? "Asking every site…" : "Loading the answer…");
    const isShown = startView(progress);
    const initialFocus = document.activeElement;
    const showOutcome = (show, consultation) => {
      if (!isShown()) return;
      const isFirst = shownQueryId === null;
      show();
      if (isFirst && consultation) onShow?.((consultation.origin ?? consultation).profile);
      if (isFirst) focusResult(initialFocus);
    };
    try {
      const consultation = await consultations.loadConsultation(queryId, {
        hasFixedLevel,
        onRetry: () => progress.replaceChildren("The network is busy. Retrying the same query…"),
        onPartial: (partial) => showOutcome(() => showConsultation(partial, { continuation: html.p({ id: "continuing", role: "status" }, "Still asking…") }), partial),
      });
      const nextSteps = await loadNextSteps(consultation);
      const continuation = consultation.is_incomplete && createButton("Retry", () => openAnswer(queryId, hasFixedLevel), { class: "screen-only" });
      showOutcome(() => showConsultation(consultation, { nextSteps, continuation }), consultation);
    } catch (error) {
      showOutcome(() => showFailure(error, queryId));
    }
  }

  /** The query gets its address before it is sent, so that a reload or a return from another view continues it. */
  function submitQuery(queryId) {
    if (!element.isConnected) {
      location.hash = getAnswerHash(queryId); // the router shows this view and opens the query
      return;
    }
    if (location.hash !== getAnswerHash(queryId)) history.pushState(null, "", getAnswerHash(queryId));
    loadAnswer(queryId);
  }

  function submitForm(profile) {
    const latest = drafts.load("latestQuery");
    const isSameProfile = JSON.stringify(latest?.profile) === JSON.stringify(profile);
    const isRepeated = isSameProfile && (consultations.isUnresolved(latest.queryId) || (!isFormEdited && Date.now() - latest.time < doubleSubmissionPeriodMs));
    const queryId = isRepeated ? latest.queryId : consultations.createQuery(profile);
    drafts.save("latestQuery", { queryId, profile, time: Date.now() });
    drafts.save("askedForms", [...drafts.load("askedForms") ?? [], [queryId, form.getState()]].slice(-maxAskedFormCount));
    saveForm(false);
    submitQuery(queryId);
  }

  /** As in openAnswer, an unsent profile stays in the form. */
  function submitNextStep(profile) {
    if (!isFormEdited) replaceForm(profile);
    submitQuery(consultations.createQuery(profile));
  }

  function openAnswer(queryId, hasFixedLevel) {
    loadAnswer(queryId, { hasFixedLevel, onShow: (profile) => reopenForm(queryId, profile) });
  }

  /** An unsent profile stays in the form, and the notice says that the answer is for another one. */
  function reopenForm(queryId, profile) {
    if (isFormEdited) return;
    replaceForm(profile);
    // A saved profile has the page's proposals, and lacks the wording and the Match choices. This tab has what was entered, if it asked the query.
    const state = new Map(drafts.load("askedForms")).get(getExactId(queryId));
    if (form && state) {
      form.setState(state);
      saveForm(false);
    }
  }

  function showIntroduction() {
    if (!isFormEdited && form?.describeInput()) replaceForm({});
    startView(renderIntroduction(isClinician, openAnswer));
    (form ?? result.querySelector("input")).focus();
  }

  function startNewQuery() {
    replaceForm({});
    showIntroduction();
  }

  /** Fills the form from a link. It never submits, so opening a link spends no budget. */
  async function prefillForm(linkedProfile, unreadParameters) {
    const isShown = startView(renderIntroduction(isClinician, openAnswer));
    linkHash = location.hash;
    replaceForm({});
    const { profile, messages } = await normalizeChoices(linkedProfile).catch((error) => ({ profile: linkedProfile, messages: [error.message] }));
    if (!isShown()) return;
    if (isFormEdited) {
      linkNotice.append(createAlert("The link's profile was not loaded, because you had begun to fill the form."));
      return;
    }
    replaceForm(profile);
    if (unreadParameters.length > 0) messages.push(`these parameters are unknown or repeated, and were not read: ${unreadParameters.join(", ")}`);
    if (messages.length > 0) linkNotice.append(createAlert(`The link's profile is incomplete, so check every field. Cause: ${messages.join("; ")}`));
    else result.prepend(html.p({ class: "notice", role: "status" }, "The form was filled from a link. Review it before you ask the network."));
  }

  const element = html.div({ class: isClinician ? "workspace" : "workspace single" }, linkNotice, unsentList?.element, form?.element, html.div({ class: "result-column" }, staleNotice, result));
  const draft = drafts.load("form");
  if (form && draft) {
    form.setState(draft.state);
    setFormEdited(draft.isEdited !== false);
  }
  return { element, openAnswer, prefillForm, showIntroduction, startNewQuery };
}
