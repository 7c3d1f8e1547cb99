// The first steps of the board list: its text or file, and the roles of its columns. Nothing here leaves the browser.

import { createAlert, createButton, html, setChildren } from "./dom.js";
import { loadModule, loadParser } from "./parser.js";

/** @typedef {{index: number, id: string, heading: string, second_heading: string, examples: string[], role: string, is_known: boolean, choices?: string[]}} Column A boardlist.Column. */
/** @typedef {{id: string, columns: Column[], buildList: () => object}} Layout buildList returns the boardlist.List for the current roles, or throws. */

const maxFileSize = 2 << 20;
const roleLabels = {
  label: "Label", cancer_type: "Cancer type", findings: "Findings that are present, or tests with a result column", negative: "Tested and negative",
  result: "Result of that test", detail: "Method or other detail of that test",
  marker: "Read after its heading, as in “PD-L1: 60%”", stage: "Stage", line: "Line of therapy", ecog: "ECOG performance status", prior_therapies: "Prior therapies that have failed", endpoint: "Endpoint", ignore: "Ignore",
};
const choiceLabels = {
  ...roleLabels, findings: "Present", detail: "Detail of that test", marker: "Result of its heading",
};
// Version 1 has no number. It saved guesses that the user may have confirmed without reading.
const savedRolesVersion = 2;
// A second heading, such as a title with the meeting's date, cannot reverse the cells of these roles.
const titleIndependentRoles = ["label", "cancer_type", "stage", "line", "ecog", "endpoint", "ignore"];
const exampleText = `Label,Cancer type,Findings,Stage,Line,Prior therapies
Bed 4,lung adenocarcinoma,EGFR L858R; TP53 R273H,IV,2,osimertinib
Bed 7,melanoma,BRAF V600E,IV,1,`;

/** @param {Blob} blob @returns {Promise<string>} */
function encodeBase64(blob) {
  return new Promise((resolve, reject) => {
    Object.assign(new FileReader(), { onload: ({ target }) => resolve(target.result.split(",")[1] ?? ""), onerror: ({ target }) => reject(target.error) }).readAsDataURL(blob);
  });
}

/** @param {Blob} file @returns {Promise<Layout>} */
async function readLayout(file) {
  const content = await encodeBase64(file.slice(0, maxFileSize + 1)); // the reader reports the limit
  const isWorkbook = await file.slice(0, 4).text() === "PK\x03\x04";
  const source = isWorkbook ? { sheets: (await loadModule("workbook"))("readSheets", content) } : { content };
  const callParser = await loadParser();
  const { id, columns } = callParser("describeLayout", source);
  return { id, columns, buildList: () => callParser("buildList", { ...source, columns }) };
}

/** @param {string | undefined} text was pasted earlier. @param {(text?: string) => void} onTextEdit @param {(layout: Layout) => void} onLoad can throw. */
export function renderListSource(text, onTextEdit, onLoad) {
  const errorArea = html.div({ id: "board-error" });
  const textArea = html.textarea({
    id: "board-text", rows: 9, wrap: "off", placeholder: exampleText, spellcheck: "false", autocomplete: "off",
    oninput: () => onTextEdit(textArea.value.length > maxFileSize ? undefined : textArea.value), // the storage has a quota
  }, text);
  async function loadList(file) {
    setChildren(errorArea, html.p({ class: "hint", role: "status" }, "Reading the list…"));
    try {
      onLoad(await readLayout(file));
    } catch (error) {
      setChildren(errorArea, createAlert(`${error.message}.`));
    }
  }
  function handleFile({ target }) {
    const [file] = target.files;
    target.value = ""; // otherwise choosing the corrected file again fires no event
    loadList(file);
  }
  return [
    html.p("One row per patient, below a header with columns such as ", html.strong("Label, Cancer type, Findings, Stage, Line and Prior therapies"),
      " (those that have failed). The list stays in this browser; only the profiles that are read from it are sent."),
    html.div({ class: "field" }, html.label({ for: textArea.id }, "Paste from a spreadsheet"), textArea),
    errorArea,
    html.div({ class: "actions" }, createButton("Read the list", () => loadList(new Blob([textArea.value])), { id: "board-read", class: "primary" }),
      html.label({ for: "board-file" }, "or open a CSV or .xlsx file"), html.input({ id: "board-file", type: "file", accept: ".csv,.tsv,.txt,.xlsx", onchange: handleFile })),
  ];
}

/**
 * Returns the roles that owner has confirmed in this browser. They outlast a sign-out, so the storage has only digests of the headings.
 * @param {string} owner
 */
export function openSavedRoles(owner) {
  const formatKey = (layout) => `oncopool.roles/${owner}/${layout.id}`;
  /** Of the roles of version 1, it keeps those of labels, and those that are also proposed now. */
  function readRoles(layout) {
    const { version, ...rolesById } = JSON.parse(localStorage.getItem(formatKey(layout))) ?? {};
    const isReliable = ([key, role]) => version === savedRolesVersion || role === "label"
      || layout.columns.some((column) => [column.id, String(column.index)].includes(key) && column.role === role);
    return Object.fromEntries(Object.entries(rolesById).filter(isReliable));
  }
  return {
    /** Applies the saved roles, and returns whether every column now has a known or confirmed one. @param {Layout} layout */
    restoreRoles(layout) {
      const rolesById = readRoles(layout);
      const isProposalConfirmed = ({ index, role }) => titleIndependentRoles.includes(role) && rolesById[index] === role;
      for (const column of layout.columns) {
        // A column can have been ignored only because of its earlier second heading.
        const earlierRole = column.second_heading && rolesById[column.index] !== "ignore" ? rolesById[column.index] : undefined;
        column.role = rolesById[column.id] ?? (titleIndependentRoles.includes(earlierRole) ? earlierRole : column.role);
      }
      return layout.columns.every((column) => column.is_known || column.id in rolesById || isProposalConfirmed(column));
    },
    /** @param {Layout} layout */
    hasRoles: (layout) => localStorage.getItem(formatKey(layout)) !== null,
    /** @param {Layout} layout */
    saveRoles(layout) {
      const entries = layout.columns.flatMap(({ id, index, role }) => [[id, role], [index, role]]);
      const saved = { ...readRoles(layout), ...Object.fromEntries(entries), version: savedRolesVersion };
      localStorage.setItem(formatKey(layout), JSON.stringify(saved));
    },
  };
}

/** @param {Column} column */
function renderColumn(column) {
  const name = [column.heading, column.second_heading].filter(Boolean).join(" / ") || `Column ${column.index + 1} (no heading)`;
  const select = html.select({ id: `column-role-${column.index}`, required: true, onchange: () => (column.role = select.value) },
    [["", "Choose…"], ...Object.entries(roleLabels)].map(([value, label]) => html.option({ value, selected: value === column.role }, label)));
  const renderChoice = (role) => createButton(choiceLabels[role], () => {
    select.value = role;
    column.role = role;
  }, { "data-role": role });
  const choices = column.choices && html.div({ class: "suggestions", role: "group", "aria-label": `Roles for ${name}` },
    column.choices.map(renderChoice));
  return html.tr(html.th({ scope: "row" }, html.label({ for: select.id }, html.bdi(name))),
    html.td({ class: "hint" }, column.examples.slice(0, 3).map((text) => text.slice(0, 60)).join(" · ")),
    html.td(select, choices ?? (!column.is_known && [" ", html.span({ class: "tag caution" }, "Check")])));
}

/** @param {Layout} layout gets the chosen roles. @param {() => void} onConfirm can throw. @param {Error} [initialError] is why the current roles give no list. */
export function renderColumnRoles(layout, onConfirm, initialError) {
  const errorArea = html.div({ id: "board-error" }, initialError && createAlert(`${initialError.message}.`));
  function confirmRoles() {
    try {
      onConfirm();
    } catch (error) {
      setChildren(errorArea, createAlert(`${error.message}.`));
    }
  }
  return [
    html.p("Check what each column holds, and choose where its heading does not say. ",
      "An ignored column has no effect on any answer, even if it denies a finding. This browser remembers your choice for lists with these headings."),
    html.table({ id: "board-columns", class: "stacked" }, html.thead(html.tr(["Column", "Examples", "Holds"].map((heading) => html.th({ scope: "col" }, heading)))),
      html.tbody(layout.columns.map(renderColumn))),
    errorArea,
    html.div({ class: "actions" }, createButton("Use these columns", confirmRoles, { id: "board-confirm", class: "primary" })),
  ];
}
