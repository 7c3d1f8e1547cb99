// The findings field. The coordinator reads all text; an item is a finding {gene, variant, isMatched},
// a recognized non-alteration {text, reason}, or text that was not understood {text, message}.

import { listTerms, parseFindings } from "./api.js";
import { createButton, html } from "./dom.js";
import { createListField, waitForPointerRelease } from "./fields.js";
import { formatBiomarker } from "./format.js";

const maxMatchedCount = 2;
const reasonLabels = { synonymous: "synonymous", benign: "benign", uncertain: "uncertain", failed: "no result", absent: "not found" };

const formatItem = (item) => item.text ?? formatBiomarker(item);

async function listFindingOptions(text) {
  if (/[,;]/.test(text)) return [];
  const [, gene, variant] = /^([^\s:]+)(?!::)[\s:]+(.*)$/.exec(text) ?? [];
  if (variant === undefined) return (await listTerms("genes", text)).map((term) => ({ ...term, isPrefix: true }));
  const options = (await listTerms("variants", variant, gene)).map((term) => ({ value: `${gene} ${term.value}` }));
  return variant === "" ? [{ value: gene, label: "any alteration, or type a change" }, ...options] : options;
}

export function createFindingsField(onChange) {
  let hasChosenMatches = false; // by the user, a link or a saved answer
  let profileNumber = 0; // text that was entered for an earlier profile is dropped
  let pendingTexts = Promise.resolve();
  const field = createListField({
    id: "finding", label: "Findings", hint: "Enter the whole report. Up to two are matched, drivers first; the rest are context.", placeholder: "e.g. BRAF V600E, MSI-H",
    listOptions: listFindingOptions, formatItem, renderControls, addText, onRemove: handleChange,
  });

  const listFindings = (isMatched) => field.items.filter((item) => item.gene !== undefined && Boolean(item.isMatched) === isMatched);

  function handleChange() {
    if (!hasChosenMatches) {
      field.items.filter((item) => item.gene).sort((a, b) => a.rank - b.rank).forEach((item, index) => { item.isMatched = index < maxMatchedCount; });
    }
    field.setItems(field.items);
    onChange();
  }

  function addText(text) {
    const number = profileNumber;
    pendingTexts = pendingTexts.then(async () => {
      const parsed = await parseFindings(text).catch((error) => ({ findings: [], non_alterations: [], errors: [{ text, message: error.message }] }));
      await waitForPointerRelease();
      if (number !== profileNumber) return;
      for (const item of [...parsed.findings, ...parsed.non_alterations, ...parsed.errors]) {
        if (field.items.some((other) => other.gene === item.gene && formatItem(other) === formatItem(item))) continue;
        field.items.push({ ...item, isMatched: listFindings(true).length < maxMatchedCount });
      }
      handleChange();
    });
  }

  function renderControls(item) {
    if (item.reason) return html.span({ class: "match" }, `Not used: ${reasonLabels[item.reason]}`);
    const editButton = createButton("Edit", () => {
      field.input.value = formatItem(item);
      field.removeItem(item);
    }, { class: "edit", "aria-label": `Edit ${formatItem(item)}` });
    return [!item.message && html.label({ class: "match" }, html.input({
      type: "checkbox", checked: item.isMatched, "aria-label": `Match ${formatItem(item)}`,
      onchange(event) {
        item.isMatched = event.target.checked;
        hasChosenMatches = true;
        onChange();
      },
    }), "Match"), editButton];
  }

  return Object.assign(field, {
    listFindings,
    waitForPendingTexts: () => pendingTexts,
    setFindings(biomarkers = [], context = []) {
      profileNumber++;
      hasChosenMatches = biomarkers.length + context.length > 0;
      field.setItems([...biomarkers.map((item) => ({ ...item, isMatched: true })), ...context.map((item) => ({ ...item, isMatched: false }))]);
    },
    getState: () => ({ items: field.items, hasChosenMatches }),
    setState(state) {
      hasChosenMatches = state.hasChosenMatches;
      field.setItems(state.items);
    },
    hasUnreadItems: () => field.items.some((item) => item.message),
    showUnreadItems() {
      for (const item of field.items.filter(({ message }) => message)) {
        field.markInvalid(item);
        field.showError(item, (suggestion) => {
          field.removeItem(item);
          addText(suggestion);
        });
      }
    },
  });
}
