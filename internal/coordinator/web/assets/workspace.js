// The main view: the form beside the answer. It submits queries and opens saved answers.

import { getAnswerHash, renderConsultation } from "./answer.js";
import { getConsultation, interpretProfile, submitConsultation } from "./api.js";
import { renderAudit } from "./audit.js";
import { createAlert, createButton, createTitle, html, setChildren, setDocumentTitle } from "./dom.js";
import { renderNextSteps } from "./escalation.js";
import { createProfileForm } from "./form.js";
import { listCriteria } from "./format.js";

const failureTitles = {
  403: "You do not have access", 404: "No answer is saved under this id", 422: "The request is not valid", 429: "Your daily limit is reached",
};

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
      html.li(html.strong("You get a saved ranking, "), "or the reason why the evidence is insufficient.")),
    html.p({ class: "hint" }, "The results are observed response rates, not proof of benefit."),
  ] : [createTitle("Audit an answer"), html.p("Read any saved answer with its per-site packets, and verify that they reproduce it.")], renderLookupForm(onReopen));
}

/** Returns profile with each valid choice in the canonical form that its radio button has, whatever else is invalid. */
async function normalizeChoices(profile) {
  const choices = await Promise.all(["stage", "line", "endpoint"].map(async (name) => {
    const interpretation = await interpretProfile({ biomarkers: [{ gene: "TP53" }], [name]: profile[name] }).catch(() => ({ profile }));
    return [name, interpretation.profile[name]];
  }));
  return { ...profile, ...Object.fromEntries(choices) };
}

export function createWorkspace(session, drafts) {
  const isClinician = session.role === "clinician";
  const result = html.div({ id: "result" });
  const staleNotice = html.p({ id: "stale-notice", class: "notice screen-only", hidden: true }, "The form has changed. The answer below is for the earlier profile.");
  const form = isClinician ? createProfileForm({ onSubmit: submitForm, onEdit: handleFormEdit }) : undefined;
  let shownQueryId = null;
  let isFormEdited = false; // since the latest submission or opened answer
  let viewNumber = 0; // a response for an earlier view is dropped
  let isFormFromLink = false;

  function handleFormEdit() {
    setFormEdited(true);
    drafts.save("form", { state: form.getState(), hash: location.hash });
  }

  function replaceForm(profile) {
    form?.setProfile(profile);
    setFormEdited(false);
    drafts.save("form", undefined);
  }

  function setFormEdited(isEdited) {
    isFormEdited = isEdited;
    staleNotice.hidden = !isEdited || shownQueryId === null;
  }

  function showResult(queryId, ...children) {
    shownQueryId = queryId;
    setFormEdited(isFormEdited);
    setChildren(result, children);
    return ++viewNumber;
  }

  function focusResult() {
    result.querySelector("h1").focus({ preventScroll: true });
    result.scrollIntoView();
  }

  function showFailure(error, retry, note) {
    showResult(null, html.section({ class: "card failure" },
      createTitle(failureTitles[error.status] ?? "The network is not available right now"), createAlert(error.message),
      error.isTransient
        ? [note, createButton("Retry", retry, { id: "retry", class: "primary" }), html.details({ class: "hint" }, html.summary("Details for the operator"), error.technicalDetail)]
        : renderLookupForm(openAnswer)));
    focusResult();
  }

  function showConsultation(consultation, interpretation) {
    const { answer, cancer_type_name: cancerTypeName } = consultation.exact;
    showResult(answer.query_id, renderConsultation(consultation, {
      nextSteps: isClinician && renderNextSteps(consultation, interpretation, submitFollowUp),
      retryButton: consultation.is_incomplete && createButton("Retry", () => openAnswer(answer.query_id), { class: "screen-only" }),
    }), !isClinician && renderAudit(answer));
    if (element.isConnected) setDocumentTitle(listCriteria(answer.profile, cancerTypeName).join(" · "));
    focusResult();
  }

  /** Submits queryId if it is the unresolved query, and otherwise reads it. Returns its profile, or undefined after a failure or if another view replaced it. */
  async function loadAnswer(queryId) {
    const unresolved = drafts.load("unresolvedQuery");
    const isSubmission = unresolved?.queryId === queryId;
    const progress = html.p({ class: "card progress", role: "status" }, isSubmission ? "Asking every site…" : "Loading the answer…");
    const number = showResult(null, progress);
    try {
      const consultation = await (isSubmission
        ? submitConsultation(queryId, unresolved.profile, () => progress.replaceChildren("The network is busy. Retrying the same query…")) : getConsultation(queryId));
      if (!consultation.is_incomplete && drafts.load("unresolvedQuery")?.queryId === queryId) drafts.save("unresolvedQuery", undefined);
      const { answer, view } = consultation.exact;
      // The answer is complete without the interpretation, which fails if the vocabulary has changed since.
      const interpretation = isClinician && view.can_broaden ? await interpretProfile(answer.profile).catch(() => undefined) : undefined;
      if (number !== viewNumber) return undefined;
      showConsultation(consultation, interpretation);
      return answer.profile;
    } catch (error) {
      const note = isSubmission && html.p("The answer may already be saved. A retry keeps the query id ", html.code(queryId), ", so it cannot create a second one.");
      if (number === viewNumber) showFailure(error, () => openAnswer(queryId), note);
      return undefined;
    }
  }

  /** The query gets its address before it is sent, so that a reload or a return from another view continues it. */
  async function submitProfile(profile) {
    const unresolved = drafts.load("unresolvedQuery");
    const queryId = JSON.stringify(unresolved?.profile) === JSON.stringify(profile) ? unresolved.queryId : crypto.randomUUID();
    drafts.save("unresolvedQuery", { queryId, profile });
    if (location.hash !== getAnswerHash(queryId)) history.pushState(null, "", getAnswerHash(queryId));
    if (await loadAnswer(queryId) && !isFormEdited) drafts.save("form", undefined);
  }

  function submitForm(profile) {
    setFormEdited(false);
    submitProfile(profile);
  }

  function submitFollowUp(profile) {
    form.setProfile(profile);
    submitForm(profile);
  }

  /** An unsent profile stays in the form, and the notice says that the answer is for another one. */
  async function openAnswer(queryId) {
    const profile = await loadAnswer(queryId);
    if (profile && !isFormEdited) replaceForm(profile);
  }

  function showIntroduction() {
    if (!isFormEdited && (shownQueryId !== null || isFormFromLink)) replaceForm({});
    isFormFromLink = false;
    showResult(null, renderIntroduction(isClinician, openAnswer));
    (form ?? result.querySelector("input")).focus();
  }

  function startNewQuery() {
    replaceForm({});
    showIntroduction();
  }

  /** Fills the form from a link. It never submits, so opening a link spends no budget. */
  async function prefillForm(profile) {
    const number = showResult(null, renderIntroduction(isClinician, openAnswer));
    if (isFormEdited && drafts.load("form")?.hash === location.hash) return; // the user has edited this link's profile
    const outcome = await interpretProfile(profile).catch(async (error) => ({ profile: await normalizeChoices(profile), error }));
    if (number !== viewNumber) return;
    isFormFromLink = true;
    replaceForm(outcome.profile);
    result.prepend(outcome.error
      ? createAlert(`The link's profile could not be interpreted, so check every field. Cause: ${outcome.error.message}`)
      : html.p({ class: "notice", role: "status" }, "The form was filled from a link. Review it before you ask the network."));
  }

  const element = html.div({ class: isClinician ? "workspace" : "workspace single" }, form?.element, html.div({ class: "result-column" }, staleNotice, result));
  if (form && drafts.load("form")) {
    form.setState(drafts.load("form").state);
    setFormEdited(!drafts.load("unresolvedQuery"));
  }
  return { element, openAnswer, prefillForm, showIntroduction, startNewQuery };
}
