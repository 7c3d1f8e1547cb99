// The profile form. Its text is parsed in the browser, and only the canonical profile is submitted.

import { createCombobox } from "./combobox.js";
import { createAlert, createButton, html, setChildren } from "./dom.js";
import { createChoiceField, createField, createListField, waitForPointerRelease } from "./fields.js";
import { createFindingsField } from "./findings.js";
import { formatBiomarker, formatTherapy, formatWarning, listCriteria, splitTherapies } from "./format.js";
import { listTerms, loadParser, refreshParser } from "./parser.js";

const endpointLabels = { response: "Response", no_next_treatment_6m: "No next treatment, 6 mo", alive_12m: "Alive, 12 mo" };

/** The choices that a canonical profile with after keeps as qualifiers. */
const choicesByQualifier = new Map([["line 2", { line: 2 }], ["line 3 or later", { line: 3 }], ["ecog 0-1", { ecog: "0-1" }], ["ecog 2+", { ecog: "2+" }], ["ecog 3+", { ecog: "3-4" }]]);

/**
 * Returns profile with those qualifiers as choices again. Without after, a line is one that broadening has dropped, and stays a qualifier.
 * @param {{qualifiers?: string[], after?: string}} profile
 */
function restoreChoices(profile) {
  const findChoice = (qualifier) => (profile.after || !qualifier.startsWith("line ") ? choicesByQualifier.get(qualifier) : undefined);
  const qualifiers = profile.qualifiers?.filter((qualifier) => !findChoice(qualifier));
  return Object.assign({}, profile, { qualifiers }, ...(profile.qualifiers ?? []).map(findChoice));
}

/** isMatchKnown is false for a patient's profile, of which a consultation with strata can match any part. */
export function renderUnmatchedFields({ qualifiers, context, prior_therapies: priorTherapies, context_cancer_type: ownType }, isMatchKnown = true) {
  return [
    ownType && html.p({ class: "unmatched" }, html.span("The patient's own cancer type: "), ownType),
    qualifiers && html.p({ class: "unmatched" }, html.span(isMatchKnown ? "Not matched: " : "Details: "), qualifiers.join(", ")),
    context && html.p({ class: "unmatched" }, html.span(isMatchKnown ? "Context, not matched: " : "Context: "), context.map(formatBiomarker).join(", ")),
    priorTherapies && html.p({ class: "unmatched" }, html.span("Prior therapies: "), priorTherapies.map(formatTherapy).join(", ")),
  ];
}

/** Returns the Go type form.Plan, or undefined if the network matches a canonical profile as it is. */
export const planConsultation = (profile, callParser) => (callParser("hasStrata", {}) ? callParser("planConsultation", profile) : undefined);

/** Returns what the network will match of a canonical profile, and then what it will not. */
export function renderInterpretation(profile, cancerTypeName, plan) {
  const { cancer_type: cancerType, context_cancer_type: ownType } = profile;
  const shown = { ...plan?.matched ?? profile, cancer_type: cancerType, context_cancer_type: ownType };
  return [
    html.p({ class: "criteria" }, listCriteria(shown, cancerTypeName).join(" · ")),
    plan && plan.matched.cancer_type !== cancerType && html.p({ class: "unmatched" }, html.span("Compared within: "), plan.cancer_type_name),
    renderUnmatchedFields(shown),
  ];
}

/** onSubmit receives the canonical profile. onEdit is called after each change by the user. */
export function createProfileForm({ onSubmit, onEdit }) {
  let requestNumber = 0;
  let submission; // identifies the submission that waits for the current definition
  let ownCancerType; // of a saved answer or a link that matches a broader one
  let isAfterDerived = false; // it repeats a prior therapy of a saved answer, so it ends when those change
  let isErrorDeferred = false; // an incomplete cancer type is no error until the user leaves or commits it
  const cancerType = createField({ label: "Cancer type", hint: "OncoTree name or code. Includes its subtypes." }, createCombobox({
    id: "cancer-type", placeholder: "e.g. lung adenocarcinoma", listOptions: (text) => listTerms("cancer_types", text), onCommit: handleEdit,
  }));
  const ownTypeList = html.ul({ id: "own-cancer-type", class: "items" });
  cancerType.element.append(ownTypeList);
  const findings = createFindingsField(handleEdit);
  const priorTherapies = createListField({
    id: "prior-therapy", label: "Prior therapies", hint: "Those that have failed. They are never suggested.", placeholder: "Drug, regimen or class",
    listOptions: (text) => listTerms("therapies", text), addText: addPriorTherapies, formatItem: (item) => formatTherapy(item.name), onRemove: handleTherapyEdit,
  });
  const after = createField({ label: "Compare patients after", hint: "One earlier drug or class. It is matched only without a line, and leaves fewer patients." }, createCombobox({
    id: "after", placeholder: "Optional", listOptions: (text) => listTerms("therapies", text), onCommit: handleEdit,
  }));
  const preview = html.div({ id: "interpretation", class: "interpretation", role: "status" });
  const canceledNotice = html.p({ id: "canceled-notice", class: "notice", role: "alert", hidden: true }, "Nothing was asked, because the form changed before the profile was sent.");
  // With no button of type submit, Enter in a field cannot send a partial profile, which would spend budget.
  const submitButton = createButton("Ask the network", submitForm, { id: "submit", class: "primary" });
  const form = html.form({ class: "card profile-form", "aria-labelledby": "form-title", onkeydown: handleKey, oninput: cancelSubmission, onpaste: cancelSubmission },
    html.h2({ id: "form-title" }, "Tumor profile"), cancerType.element, findings.element,
    html.div({ class: "choice-fields", onchange: handleEdit },
      createChoiceField("stage", "Stage", { I: "I", II: "II", III: "III", IV: "IV" }), createChoiceField("line", "Line of therapy", { 1: "1", 2: "2", 3: "3+" })),
    priorTherapies.element, after.element,
    html.div({ class: "stacked-fields", onchange: handleEdit },
      createChoiceField("ecog", "ECOG", { "0-1": "0-1", "2+": "2", "3-4": "3-4" }), createChoiceField("therapy_level", "Compare", { regimen: "Regimens", class: "Classes" }, "Default")),
    html.div({ class: "endpoint-field", onchange: handleEdit }, createChoiceField("endpoint", "Outcome", endpointLabels, "Network default")), preview, canceledNotice,
    html.div({ class: "actions" }, submitButton, createButton("Clear", clearForm)));
  cancerType.input.addEventListener("input", () => {
    setOwnCancerType(undefined);
    onEdit();
    updatePreview({ isTyping: true });
  });
  cancerType.input.addEventListener("blur", () => {
    if (isErrorDeferred) updatePreview();
  });

  after.input.addEventListener("change", handleEdit);
  after.input.addEventListener("input", () => (isAfterDerived = false));
  for (const { input } of [findings, priorTherapies, after]) input.addEventListener("input", onEdit);

  async function addPriorTherapies(text) {
    for (const name of splitTherapies(text)) priorTherapies.items = [...priorTherapies.items.filter((item) => item.name !== name), { name }];
    handleTherapyEdit();
    await waitForPointerRelease();
    priorTherapies.setItems(priorTherapies.items);
  }

  function handleTherapyEdit() {
    if (isAfterDerived) after.input.value = "";
    isAfterDerived = false;
    handleEdit();
  }

  function setOwnCancerType(code) {
    ownCancerType = code || undefined;
    const removeType = () => {
      setOwnCancerType(undefined);
      cancerType.input.focus();
      handleEdit();
    };
    setChildren(ownTypeList, ownCancerType && html.li(html.span({ class: "item-text" }, `The patient's own type: ${code}`),
      createButton("×", removeType, { class: "remove", "aria-label": `Remove ${code}` })));
  }

  /** Returns the Go type form.State. Each of its values is in an input or in the list below one. */
  function readInput() {
    return {
      context_cancer_type: ownCancerType,
      cancer_type: cancerType.input.value.trim(), entries: findings.getState().entries, prior_therapies: priorTherapies.items.map((item) => item.name),
      stage: form.elements.stage.value, line: form.elements.line.value, endpoint: form.elements.endpoint.value,
      after: after.input.value.trim(), ecog: form.elements.ecog.value, therapy_level: form.elements.therapy_level.value,
    };
  }

  function setProfile(stated) {
    const profile = restoreChoices(stated);
    after.input.value = profile.after ?? "";
    isAfterDerived = Boolean(profile.prior_therapies?.includes(profile.after));
    canceledNotice.hidden = true;
    cancelSubmission();
    cancerType.input.value = profile.cancer_type ?? "";
    setOwnCancerType(profile.context_cancer_type);
    findings.input.value = priorTherapies.input.value = "";
    findings.setFindings(profile);
    priorTherapies.setItems((profile.prior_therapies ?? []).map((name) => ({ name })));
    // Assigning "" to a RadioNodeList's value has no effect in Chromium.
    for (const radio of form.querySelectorAll("[type=radio]")) radio.checked = radio.value === String(profile[radio.name] ?? "");
    updatePreview();
  }

  /** Returns everything that the user has entered, also if it is invalid or not added yet. */
  function getState() {
    return { profile: { ...readInput(), entries: undefined }, findings: findings.getState(), texts: [findings.input.value, priorTherapies.input.value], isAfterDerived };
  }

  /** Returns the entered texts on one line, or "" if there are none. */
  function describeInput() {
    const { cancer_type: cancerTypeText, entries, prior_therapies: therapyNames } = readInput();
    return [cancerTypeText, ...entries.map((entry) => entry.text), findings.input.value.trim(), ...therapyNames, priorTherapies.input.value.trim()].filter(Boolean).join(", ");
  }

  function setState(state) {
    setProfile(state.profile);
    // A tab can outlast an upgrade. The earlier release stored items, and those that were understood are also in the profile.
    const invalidTexts = new Set(state.findings.items?.filter((item) => item.message || item.isUnparsed).map((item) => (item.source ?? item).text));
    const profileEntries = findings.getState().entries;
    // A later one stored entries, and the qualifiers beside them.
    const entries = state.findings.entries?.concat(profileEntries.filter((entry) => entry.qualifiers))
      ?? [...profileEntries, ...[...invalidTexts].map((text) => ({ text }))];
    findings.setState({ ...state.findings, entries });
    [findings.input.value, priorTherapies.input.value] = state.texts;
    isAfterDerived = Boolean(state.isAfterDerived);
  }

  function clearForm() {
    setProfile({});
    onEdit();
    cancerType.input.focus();
  }

  function showPreview(...children) {
    for (const field of [cancerType, findings, priorTherapies, after]) field.clearError();
    setChildren(preview, html.h3("Interpreted as"), children);
  }

  /** Shows problem at its field, and returns the field. @param {import("./findings.js").Problem} problem */
  function showProblem(problem) {
    const [, name, index] = /^(\w*)(?:\[(\d+)\])?/.exec(problem.field);
    if (name === "cancer_type") {
      const loadName = async (code) => (await listTerms("cancer_types", code)).find((term) => term.value === code)?.label;
      cancerType.showError(problem, (suggestion) => {
        cancerType.input.value = suggestion;
        handleEdit();
      }, { loadName });
      return cancerType;
    }
    if (name === "after" || name === "line") {
      after.showError(problem, (suggestion) => {
        after.input.value = suggestion;
        handleEdit();
      });
      return after;
    }
    if (name !== "prior_therapies") {
      findings.showError({ message: problem.message });
      return findings;
    }
    const item = priorTherapies.items[index];
    priorTherapies.markInvalid(item);
    priorTherapies.showError(problem, (suggestion) => {
      item.name = suggestion;
      priorTherapies.setItems(priorTherapies.items);
      handleEdit();
    });
    return priorTherapies;
  }

  /** Shows the Go type form.View. */
  function showView(view, callParser, { isTyping, isSubmitting }) {
    const { profile, problem } = view;
    const isEmpty = !isSubmitting && !cancerType.input.value.trim() && view.items.length === 0;
    const isIncomplete = isTyping && problem?.field === "cancer_type";
    const plan = profile && planConsultation(profile, callParser);
    if (profile) {
      showPreview(renderInterpretation(profile, view.cancer_type_name, plan),
        html.p({ class: "unmatched" }, html.span("Outcome: "), endpointLabels[profile.endpoint ?? "response"]),
        view.warnings?.map((warning) => html.p({ class: "preview-warning" }, formatWarning(warning))));
    } else {
      const hint = isEmpty ? "Enter a cancer type or a finding." : isIncomplete ? "Choose a cancer type from the list." : "Correct the marked field.";
      showPreview(html.p({ class: "hint" }, hint));
    }
    findings.showView(view, callParser, plan);
    const invalidField = problem && !isEmpty && !isIncomplete ? showProblem(problem) : findings;
    if (isSubmitting && !profile) invalidField.input.focus();
  }

  /** Returns the canonical profile, or undefined if the form is invalid or was edited meanwhile. */
  async function updatePreview(state = {}) {
    const number = ++requestNumber;
    isErrorDeferred = Boolean(state.isTyping);
    try {
      const callParser = await loadParser().finally(waitForPointerRelease);
      if (number !== requestNumber) return undefined;
      const view = callParser("parseForm", readInput());
      showView(view, callParser, state);
      return view.profile;
    } catch (error) {
      const children = [error.message, " ", createButton("Retry", () => updatePreview())];
      // Scrolling would move the field in which the user types.
      return showPreview(state.isSubmitting ? createAlert(children) : html.div({ class: "notice danger", role: "alert" }, children));
    }
  }

  function handleEdit() {
    cancelSubmission();
    onEdit();
    updatePreview();
  }

  function handleKey(event) {
    if (event.key !== "Enter" || !(event.ctrlKey || event.metaKey)) return;
    event.preventDefault();
    submitForm();
  }

  function cancelSubmission() {
    if (submission) canceledNotice.hidden = false;
    submission = undefined;
  }

  async function submitForm() {
    submission = undefined;
    canceledNotice.hidden = true;
    // Moving the focus fires the blur listeners now, so that they do not cancel the submission.
    submitButton.focus();
    findings.commitInput();
    priorTherapies.commitInput();
    const current = (submission = {});
    await refreshParser().catch(() => {}); // the preview reports it
    const profile = submission === current && await updatePreview({ isSubmitting: true });
    if (submission !== current) return;
    submission = undefined;
    if (profile) onSubmit(profile);
  }

  showPreview(html.p({ class: "hint" }, "Loading the vocabulary…"));
  updatePreview();
  return { element: form, setProfile, getState, setState, describeInput, focus: () => cancerType.input.focus() };
}
