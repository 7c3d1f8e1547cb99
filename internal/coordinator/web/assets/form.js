// The profile form. The coordinator interprets every term.

import { interpretProfile, listTerms } from "./api.js";
import { createCombobox } from "./combobox.js";
import { createAlert, createButton, html, setChildren } from "./dom.js";
import { createChoiceField, createField, createListField, waitForPointerRelease } from "./fields.js";
import { createFindingsField } from "./findings.js";
import { formatBiomarker, formatTherapy, formatWarning, listCriteria } from "./format.js";

const endpointLabels = { response: "Response", no_next_treatment_6m: "No next treatment, 6 mo", alive_12m: "Alive, 12 mo" };

export function renderUnmatchedFields({ context, prior_therapies: priorTherapies }) {
  return [
    context && html.p({ class: "unmatched" }, html.span("Context, not matched: "), context.map(formatBiomarker).join(", ")),
    priorTherapies && html.p({ class: "unmatched" }, html.span("Prior therapies: "), priorTherapies.map(formatTherapy).join(", ")),
  ];
}

/** onSubmit receives the canonical profile. onEdit is called after each change by the user. */
export function createProfileForm({ onSubmit, onEdit }) {
  let requestNumber = 0;
  let submission; // identifies the submission that waits for its interpretation
  let isErrorDeferred = false; // an incomplete cancer type is no error until the user leaves or commits it
  const cancerType = createField({ label: "Cancer type", hint: "OncoTree name or code. Includes its subtypes." }, createCombobox({
    id: "cancer-type", placeholder: "e.g. lung adenocarcinoma", listOptions: (text) => listTerms("cancer_types", text), onCommit: handleEdit,
  }));
  const findings = createFindingsField(handleEdit);
  const priorTherapies = createListField({
    id: "prior-therapy", label: "Prior therapies", hint: "Those that have failed. They are never suggested.", placeholder: "Drug, regimen or class",
    listOptions: (text) => listTerms("therapies", text), addText: addPriorTherapies, formatItem: (item) => formatTherapy(item.name), onRemove: handleEdit,
  });
  const preview = html.div({ id: "interpretation", class: "interpretation", role: "status" });
  const canceledNotice = html.p({ id: "canceled-notice", class: "notice", role: "alert", hidden: true }, "Nothing was asked, because the form changed before the profile was sent.");
  // With no button of type submit, Enter in a field cannot send a partial profile, which would spend budget.
  const submitButton = createButton("Ask the network", submitForm, { id: "submit", class: "primary" });
  const form = html.form({ class: "card profile-form", "aria-labelledby": "form-title", onkeydown: handleKey, oninput: cancelSubmission, onpaste: cancelSubmission },
    html.h2({ id: "form-title" }, "Tumor profile"), cancerType.element, findings.element,
    html.div({ class: "choice-fields", onchange: handleEdit },
      createChoiceField("stage", "Stage", { I: "I", II: "II", III: "III", IV: "IV" }), createChoiceField("line", "Line of therapy", { 1: "1", 2: "2", 3: "3+" })),
    priorTherapies.element, html.div({ class: "endpoint-field", onchange: handleEdit }, createChoiceField("endpoint", "Outcome", endpointLabels, "Network default")), preview, canceledNotice,
    html.div({ class: "actions" }, submitButton, createButton("Clear", clearForm)));
  cancerType.input.addEventListener("input", () => {
    onEdit();
    updatePreview({ isTyping: true });
  });
  cancerType.input.addEventListener("blur", () => {
    if (isErrorDeferred) updatePreview();
  });

  for (const { input } of [findings, priorTherapies]) input.addEventListener("input", onEdit);

  async function addPriorTherapies(text) {
    for (const name of text.split(/[,;\r\n]/).map((part) => part.trim())) {
      if (name && !priorTherapies.items.some((item) => item.name === name)) priorTherapies.items.push({ name });
    }
    handleEdit();
    await waitForPointerRelease();
    priorTherapies.setItems(priorTherapies.items);
  }

  function readProfile() {
    const toBiomarker = ({ gene, variant }) => ({ gene, variant });
    return {
      cancer_type: cancerType.input.value.trim(), biomarkers: findings.listFindings(true).map(toBiomarker), context: findings.listFindings(false).map(toBiomarker),
      stage: form.elements.stage.value, line: form.elements.line.value, endpoint: form.elements.endpoint.value,
      prior_therapies: priorTherapies.items.map((item) => item.name),
    };
  }

  function setProfile(profile) {
    canceledNotice.hidden = true;
    cancelSubmission();
    cancerType.input.value = profile.cancer_type ?? "";
    findings.input.value = priorTherapies.input.value = "";
    findings.setFindings(profile.biomarkers, profile.context);
    priorTherapies.setItems((profile.prior_therapies ?? []).map((name) => ({ name })));
    // Assigning "" to a RadioNodeList's value has no effect in Chromium.
    for (const radio of form.querySelectorAll("[type=radio]")) radio.checked = radio.value === String(profile[radio.name] ?? "");
    updatePreview();
  }

  /** Returns everything that the user has entered, also if it is invalid or not added yet. */
  function getState() {
    return { profile: readProfile(), findings: findings.getState(), texts: [findings.input.value, priorTherapies.input.value] };
  }

  /** Returns the entered texts on one line, or "" if there are none. */
  function describeInput() {
    const { cancer_type: cancerTypeText, prior_therapies: therapyNames } = readProfile();
    return [cancerTypeText, ...findings.items.map((item) => item.text ?? formatBiomarker(item)), findings.input.value.trim(), ...therapyNames, priorTherapies.input.value.trim()].filter(Boolean).join(", ");
  }

  function setState(state) {
    setProfile(state.profile);
    findings.setState(state.findings);
    [findings.input.value, priorTherapies.input.value] = state.texts;
    updatePreview();
  }

  function clearForm() {
    setProfile({});
    onEdit();
    cancerType.input.focus();
  }

  function showPreview(...children) {
    for (const field of [cancerType, findings, priorTherapies]) field.clearError();
    setChildren(preview, html.h3("Interpreted as"), children);
  }

  /** Shows an error at its field, and returns the field. */
  function showFieldError(fieldError) {
    const [, name, index, member = "name"] = /^profile\.(\w+)(?:\[(\d+)\])?(?:\.(\w+))?/.exec(fieldError.field) ?? [];
    if (name === "cancer_type") {
      cancerType.showError(fieldError, (suggestion) => {
        cancerType.input.value = suggestion;
        handleEdit();
      }, async (code) => (await listTerms("cancer_types", code)).find((term) => term.value === code)?.label);
      return cancerType;
    }
    const field = name === "prior_therapies" ? priorTherapies : findings;
    const item = (field === findings ? findings.listFindings(name === "biomarkers") : field.items)[index];
    field.markInvalid(item);
    field.showError(fieldError, async (suggestion) => {
      if (field === findings && !item.variant) await findings.correctLinkedFinding(item, fieldError.suggestions.indexOf(suggestion)).catch(() => {}); // the preview reports an outage
      else item[member] = suggestion;
      if (!field.items.includes(item)) return;
      field.setItems(field.items);
      handleEdit();
    });
    return field;
  }

  function showFailure(error, { isTyping, isSubmitting }) {
    const [fieldError] = error.fieldErrors ?? [];
    if (!fieldError) return showPreview(createAlert(error.message));
    if (isTyping && fieldError.field === "profile.cancer_type") return showPreview(html.p({ class: "hint" }, "Choose a cancer type from the list."));
    showPreview(html.p({ class: "hint" }, "Correct the marked field."));
    const field = showFieldError(fieldError);
    if (isSubmitting) field.input.focus();
  }

  /** Returns the canonical profile, or undefined if the form is invalid or was edited meanwhile. */
  async function updatePreview(state = {}) {
    const number = ++requestNumber;
    const profile = readProfile();
    isErrorDeferred = Boolean(state.isTyping);
    await waitForPointerRelease();
    if (number !== requestNumber) return undefined;
    if (findings.hasPendingTexts()) return showPreview(html.p({ class: "hint" }, "Reading the findings…"));
    if (findings.hasUnreadItems()) {
      // The other fields' error is shown too, unless it is only that nothing else was entered.
      const isEmpty = !profile.cancer_type && profile.biomarkers.length === 0;
      const error = !isEmpty && await interpretProfile(profile).then(() => undefined, (cause) => cause).finally(waitForPointerRelease);
      if (number !== requestNumber) return undefined;
      if (error) showFailure(error, state);
      else showPreview(html.p({ class: "hint" }, "Correct the marked field."));
      if (state.isSubmitting) findings.input.focus();
      return findings.showUnreadItems();
    }
    if (!state.isSubmitting && !profile.cancer_type && findings.items.length === 0) {
      return showPreview(html.p({ class: "hint" }, "Enter a cancer type or a finding."));
    }
    try {
      const result = await interpretProfile(profile).finally(waitForPointerRelease);
      if (number !== requestNumber) return undefined;
      findings.showMatches(result.profile);
      showPreview(html.p({ class: "criteria" }, listCriteria(result.profile, result.cancer_type_name).join(" · ")),
        html.p({ class: "unmatched" }, html.span("Outcome: "), endpointLabels[result.profile.endpoint ?? "response"]),
        renderUnmatchedFields(result.profile), result.warnings.map((warning) => html.p({ class: "preview-warning" }, formatWarning(warning))));
      return result.profile;
    } catch (error) {
      if (number === requestNumber) showFailure(error, state);
      return undefined;
    }
  }

  function handleEdit() {
    if (submission?.isInterpreting) cancelSubmission();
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
    // Moving the focus fires the blur listeners now, so that their requests cannot supersede the one below.
    submitButton.focus();
    findings.commitInput();
    priorTherapies.commitInput();
    findings.retryFailedTexts();
    const current = (submission = { isInterpreting: false });
    await findings.waitForPendingTexts();
    if (submission !== current) return;
    current.isInterpreting = true;
    const profile = await updatePreview({ isSubmitting: true });
    if (submission !== current) return;
    submission = undefined;
    if (profile) onSubmit(profile);
  }

  updatePreview();
  return { element: form, setProfile, getState, setState, describeInput, focus: () => cancerType.input.focus() };
}
