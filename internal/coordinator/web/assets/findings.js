// The findings field. It stores the entered texts, and shows the items that the Go package form derives from them.

import { createButton, html } from "./dom.js";
import { createListField } from "./fields.js";
import { formatBiomarker, formatGene } from "./format.js";
import { listTerms, lookUpGene } from "./parser.js";

/** @typedef {{text: string, origin?: string, reason?: string, qualifiers?: string[]}} Entry A form.Entry. */
/** @typedef {{field: string, message: string, suggestions?: string[], unknown_symbol?: string}} Problem An input.Problem. */
/** @typedef {{id: string, gene: string, variant?: string, is_matched?: boolean, text?: string, reason?: string, problem?: Problem, qualifiers?: string[]}} Item A form.Item. */

const reasonLabels = { synonymous: "synonymous", benign: "benign", uncertain: "uncertain", failed: "no result", absent: "not found" };

/** @param {Item} item */
const formatItem = (item) => item.text ?? formatBiomarker(item);

/** A gene with a clinical name has its symbol as the label. @param {{value: string, label?: string}} term */
function createGeneOption({ value: symbol, label }) {
  const name = formatGene(symbol);
  return { value: name, label: name === symbol ? label : symbol, isPrefix: true };
}

/** @param {string} text */
async function listFindingOptions(text) {
  if (/[,;]/.test(text)) return [];
  const [, gene, variant] = /^([^\s:]+)(?!::)[\s:]+(.*)$/.exec(text) ?? [];
  if (variant === undefined) return (await listTerms("genes", text)).map(createGeneOption);
  const options = (await listTerms("variants", variant, gene)).map((term) => ({ value: `${gene} ${term.value}` }));
  return variant === "" ? [{ value: gene, label: "any alteration, or type a change" }, ...options] : options;
}

/** Returns the button that sends the unknown symbol of problem, if it has one. @param {Problem} problem @param {() => void} onFound */
export function renderGeneLookup({ unknown_symbol: symbol }, onFound) {
  if (!symbol) return undefined;
  const status = html.span({ role: "status" });
  const handleClick = () => lookUpGene(symbol).then(
    (isFound) => (isFound ? onFound() : status.replaceChildren(` No hospital records ${symbol}.`)), (error) => status.replaceChildren(` ${error.message}`));
  return html.p({ class: "gene-lookup" }, createButton(`${symbol} is a gene: look it up in the network`, handleClick), status);
}

/** @param {() => void} onChange is called after each change of the entries. */
export function createFindingsField(onChange) {
  /** @type {Entry[]} */
  let entries = [];
  /** @type {Item | undefined} The item that the next text replaces. */
  let editedItem;
  /** @type {import("./parser.js").CallFunction} Set with the first items. */
  let callParser;
  /** @type {{gene: string, variant?: string}[] | undefined} What a consultation with strata will match, if the form is valid. */
  let plannedFindings;
  const field = createListField({
    id: "finding", label: "Findings", hint: "Enter the whole report. The findings that select a therapy are matched; the rest are context.", placeholder: "e.g. BRAF V600E, MSI-H",
    listOptions: listFindingOptions, formatItem, formatDetails: (item) => item.qualifiers?.join(", "), renderControls, addText,
    onRemove: (item) => applyEdit(item, {}),
  });

  /** @param {Item} item @param {{text?: string, suggestion_index?: number, matched_ids?: string[]}} edit */
  function applyEdit(item, edit) {
    if (editedItem?.id === item.id) editedItem = undefined;
    entries = callParser("editForm", { entries, edit: { item_id: item.id, ...edit } });
    onChange();
  }

  /** @param {string} text */
  function addText(text) {
    if (editedItem && text !== formatItem(editedItem)) return applyEdit(editedItem, { text });
    if (!editedItem) entries.push({ text });
    editedItem = undefined;
    return onChange();
  }

  /** @param {Item | undefined} item */
  function setEditedItem(item) {
    editedItem = item;
    field.input.value = item ? formatItem(item) : "";
    field.input.focus();
    onChange();
  }

  /** A consultation with strata chooses its findings itself, and can match a variant by its class. @param {Item} item */
  function renderPlannedMatch(item) {
    if (!plannedFindings) return undefined;
    const isSame = (first, second) => first.gene === second.gene && first.variant === second.variant;
    if (plannedFindings.some((planned) => isSame(planned, item))) return html.span({ class: "match planned" }, "Matched");
    const broader = plannedFindings.find((planned) => planned.gene === item.gene && !field.items.some((other) => isSame(planned, other)));
    return broader ? html.span({ class: "match planned" }, `Matched as ${broader.variant ?? "any alteration"}`) : html.span({ class: "match" }, "Context");
  }

  /** @param {Item} item */
  function renderControls(item) {
    if (item.reason === "performance status") return html.span({ class: "match" }, "Performance status");
    if (item.reason === "condition") return html.span({ class: "match" }, "For the clinical rules, not matched");
    if (item.reason === "qualifier") return html.span({ class: "match" }, "Stated, not matched");
    if (item.reason) return html.span({ class: "match" }, `Not used: ${reasonLabels[item.reason] ?? item.reason}`);
    // An edit outlasts an empty input, because its text would otherwise lose its heading.
    if (item.id === editedItem?.id) {
      const keepFocus = (event) => event.preventDefault(); // leaving the input would commit its text
      return [html.span({ class: "match" }, "The next text replaces this"), createButton("Cancel", () => setEditedItem(undefined), { class: "edit", onmousedown: keepFocus })];
    }
    const editButton = createButton("Edit", () => setEditedItem(item), { class: "edit", "aria-label": `Edit ${formatItem(item)}` });
    if (item.problem) return editButton;
    if (callParser("hasStrata", {})) return [renderPlannedMatch(item), editButton];
    return [html.label({ class: "match" }, html.input({
      type: "checkbox", checked: item.is_matched, "aria-label": `Match ${formatItem(item)}`,
      onchange(event) {
        item.is_matched = event.target.checked;
        applyEdit(item, { matched_ids: field.items.filter((other) => other.is_matched).map((other) => other.id) });
      },
    }), "Match"), editButton];
  }

  return Object.assign(field, {
    /** Fills the field from a saved answer or a link, whose gene can be a whole text. Each qualifier becomes an item. */
    setFindings({ biomarkers = [], context = [], qualifiers = [] }) {
      const createEntry = (origin) => ({ gene, variant }) => ({ text: [gene, variant].filter(Boolean).join(":"), origin });
      const qualifierEntries = qualifiers.map((term) => ({ text: term, reason: "qualifier", qualifiers: [term] }));
      field.setState({ entries: [...biomarkers.map(createEntry("reopened")), ...context.map(createEntry("reopened_context")), ...qualifierEntries] });
    },
    getState: () => ({ entries, editedItem }),
    /** @param {{entries: Entry[], editedItem?: Item}} state */
    setState(state) {
      ({ entries, editedItem } = state);
      field.setItems([]);
    },
    /** Shows the items and errors of the current entries. @param {{entries: Entry[], items: Item[]}} view @param {import("./parser.js").CallFunction} call */
    showView(view, call, plan) {
      plannedFindings = plan && (plan.matched.biomarkers ?? []);
      [entries, callParser] = [view.entries, call];
      editedItem = view.items.find((item) => item.id === editedItem?.id);
      field.setItems(view.items);
      for (const item of view.items.filter(({ problem }) => problem)) {
        field.markInvalid(item);
        const correctItem = (suggestion) => applyEdit(item, { suggestion_index: item.problem.suggestions.indexOf(suggestion) });
        field.showError(item.problem, correctItem, { addition: renderGeneLookup(item.problem, onChange) });
      }
    },
  });
}
