// The main view: the form beside the answer. It submits queries and opens saved answers.

import { getAnswerHash, renderAnswer } from "./answer.js";
import { getAnswerText, getAnswerView, interpretProfile, submitQuery } from "./api.js";
import { renderAudit } from "./audit.js";
import { createAlert, createButton, createTitle, html, setChildren } from "./dom.js";
import { createProfileForm } from "./form.js";

const failureTitles = {
  403: "You do not have access", 404: "No answer is saved under this id", 422: "The request is not valid", 429: "Your daily limit is reached",
};

function renderLookupForm() {
  const input = html.input({ id: "query-id", type: "text", required: true, autocomplete: "off", autocapitalize: "off", spellcheck: "false" });
  const handleSubmit = (event) => {
    event.preventDefault();
    location.hash = getAnswerHash(input.value.trim());
  };
  return html.form({ class: "field lookup", onsubmit: handleSubmit },
    html.label({ for: input.id }, "Open a saved answer by its query id"), html.div({ class: "input-row" }, input, html.button("Open")));
}

function renderIntroduction(isClinician) {
  return html.section({ class: "card introduction" }, isClinician ? [
    createTitle("How did patients with this tumor respond?"),
    html.ol(
      html.li(html.strong("Describe the tumor. "), "Write findings as the report does, and check how they are interpreted."),
      html.li(html.strong("Every hospital answers from its own records, "), "with counts per therapy. No patient record leaves it."),
      html.li(html.strong("You get a saved ranking, "), "or the reason why the evidence is insufficient.")),
    html.p({ class: "hint" }, "The results are observed response rates, not proof of benefit."),
  ] : [createTitle("Audit an answer"), html.p("Read any saved answer with its per-site packets, and verify that they reproduce it.")], renderLookupForm());
}

/** Returns profile with each valid choice in the canonical form that its radio button has, whatever else is invalid. */
async function normalizeChoices(profile) {
  const choices = await Promise.all(["stage", "line", "endpoint"].map(async (name) => {
    const interpretation = await interpretProfile({ biomarkers: [{ gene: "TP53" }], [name]: profile[name] }).catch(() => ({ profile }));
    return [name, interpretation.profile[name]];
  }));
  return { ...profile, ...Object.fromEntries(choices) };
}

export function createWorkspace(session) {
  const isClinician = session.role === "clinician";
  const result = html.div({ id: "result" });
  const staleNotice = html.p({ id: "stale-notice", class: "notice screen-only", hidden: true }, "The form has changed. The answer below is for the earlier profile.");
  const form = isClinician ? createProfileForm({ onSubmit: submitForm, onEdit: () => setFormEdited(true) }) : undefined;
  let shownQueryId = null;
  let isFormEdited = false; // since the latest submission or opened answer
  let viewNumber = 0; // a response for an earlier view is dropped
  let isFormFromLink = false;
  let unresolvedQuery; // {queryId, profileText} of a submission whose outcome is unknown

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
      error.isTransient ? [note, createButton("Retry", retry, { id: "retry", class: "primary" })] : renderLookupForm()));
    focusResult();
  }

  /** Shows progressText until loadText() returns an answer. Returns the answer, or undefined if another view replaced it. */
  async function loadAnswer(progressText, loadText, onFailure) {
    const progress = html.p({ class: "card progress", role: "status" }, progressText);
    const number = showResult(null, progress);
    try {
      const answerText = await loadText(progress);
      const answer = JSON.parse(answerText);
      // The answer is complete without the interpretation, which fails if the vocabulary has changed since.
      const [view, interpretation] = await Promise.all([getAnswerView(answer.query_id), interpretProfile(answer.profile).catch(() => undefined)]);
      if (number !== viewNumber) return undefined;
      showResult(answer.query_id, renderAnswer(answer, view, interpretation, isClinician ? submitFollowUp : undefined), !isClinician && renderAudit(answer, answerText));
      focusResult();
      return answer;
    } catch (error) {
      if (number === viewNumber) onFailure(error);
      return undefined;
    }
  }

  async function submitProfile(profile) {
    const profileText = JSON.stringify(profile);
    if (unresolvedQuery?.profileText !== profileText) unresolvedQuery = { queryId: crypto.randomUUID(), profileText };
    const { queryId } = unresolvedQuery;
    const answer = await loadAnswer("Asking every site…",
      (progress) => submitQuery(queryId, profile, () => progress.replaceChildren("The network is busy. Retrying the same query…")),
      (error) => showFailure(error, () => submitProfile(profile),
        html.p("The answer may already be saved. A retry keeps the query id ", html.code(queryId), ", so it cannot create a second one.")));
    if (!answer) return;
    unresolvedQuery = undefined;
    if (element.isConnected) history.pushState(null, "", getAnswerHash(queryId));
  }

  function submitForm(profile) {
    setFormEdited(false);
    submitProfile(profile);
  }

  function submitFollowUp(profile) {
    form.setProfile(profile);
    submitForm(profile);
  }

  async function openAnswer(queryId) {
    const answer = await loadAnswer("Loading the answer…", () => getAnswerText(queryId), (error) => showFailure(error, () => openAnswer(queryId)));
    if (!answer) return;
    form?.setProfile(answer.profile);
    setFormEdited(false);
  }

  function showIntroduction() {
    if (shownQueryId !== null || isFormFromLink) form?.setProfile({});
    isFormFromLink = false;
    showResult(null, renderIntroduction(isClinician));
    (form ?? result.querySelector("input")).focus();
  }

  function startNewQuery() {
    form?.setProfile({});
    showIntroduction();
  }

  /** Fills the form from a link. It never submits, so opening a link spends no budget. */
  async function prefillForm(profile) {
    const number = showResult(null, renderIntroduction(isClinician));
    const outcome = await interpretProfile(profile).catch(async (error) => ({ profile: await normalizeChoices(profile), error }));
    if (number !== viewNumber) return;
    isFormFromLink = true;
    form.setProfile(outcome.profile);
    result.prepend(outcome.error
      ? createAlert(`The link's profile could not be interpreted, so check every field. Cause: ${outcome.error.message}`)
      : html.p({ class: "notice", role: "status" }, "The form was filled from a link. Review it before you ask the network."));
  }

  const element = html.div({ class: isClinician ? "workspace" : "workspace single" }, form?.element, html.div({ class: "result-column" }, staleNotice, result));
  // The second click of a double click would submit again, or reach the button that has replaced the first.
  element.addEventListener("click", (event) => {
    if (event.detail > 1 && event.target.closest("button")) event.stopPropagation();
  }, { capture: true });
  return { element, openAnswer, prefillForm, showIntroduction, startNewQuery };
}
