// The controls of the profile form.

import { createCombobox } from "./combobox.js";
import { createButton, html, setChildren } from "./dom.js";

/** Returns a labelled combobox with an error area. control replaces the combobox's element in the layout. */
export function createField({ label, hint }, combobox, control = combobox.element) {
  const { input } = combobox;
  const errorArea = html.div({ id: `${input.id}-error`, class: "field-error", role: "alert" });
  return {
    input,
    element: html.div({ class: "field" }, html.label({ for: input.id }, label), html.p({ id: `${input.id}-hint`, class: "hint" }, hint), control, errorArea),
    clearError() {
      input.removeAttribute("aria-invalid");
      errorArea.replaceChildren();
      this.element.querySelector(".invalid")?.classList.remove("invalid");
    },
    showError({ message, suggestions = [] }, onSuggestion) {
      input.setAttribute("aria-invalid", "true");
      setChildren(errorArea, html.p(message), suggestions.length > 0 && html.p({ class: "suggestions" }, "Did you mean ",
        suggestions.map((suggestion) => createButton(suggestion, () => {
          onSuggestion(suggestion);
          input.focus();
        }))));
    },
  };
}

/**
 * Returns a field whose entries form a list, field.items. createItem(text) parses an entry,
 * formatItem(item) is its text, and renderControls(item) returns its optional controls.
 */
export function createListField({ createItem, formatItem, renderControls, onChange, ...options }) {
  const list = html.ul({ id: `${options.id}-items`, class: "items", "aria-label": options.label });
  const combobox = createCombobox({ ...options, onCommit: () => field.commitInput() });
  const addButton = createButton("Add", () => {
    field.commitInput();
    field.input.focus();
  }, { tabindex: -1 }); // Enter does the same
  const field = createField(options, combobox, [html.div({ class: "input-row" }, combobox.element, addButton), list]);

  // An input would join the lines of a pasted report with spaces.
  field.input.addEventListener("paste", (event) => {
    const lines = event.clipboardData.getData("text").trim().split(/[\r\n]+/);
    if (lines.length === 1) return;
    event.preventDefault();
    field.input.setRangeText(lines.join("; "));
    field.commitInput();
  });

  function removeItem(item) {
    field.setItems(field.items.filter((other) => other !== item));
    field.input.focus();
    onChange();
  }

  return Object.assign(field, {
    items: [],
    setItems(items) {
      field.items = items;
      setChildren(list, items.map((item) => html.li(
        html.span({ class: "item-text" }, formatItem(item)), renderControls?.(item),
        createButton("×", () => removeItem(item), { class: "remove", "aria-label": `Remove ${formatItem(item)}` }),
      )));
    },
    markInvalid: (item) => list.children[field.items.indexOf(item)]?.classList.add("invalid"),
    /** Moves the input's text, split at commas and semicolons, into the list. */
    commitInput() {
      const texts = field.input.value.split(/[,;]/).map((text) => text.trim()).filter(Boolean);
      field.input.value = "";
      if (texts.length === 0) return;
      for (const text of texts) addItem(createItem(text));
      field.setItems(field.items);
      onChange();
    },
  });

  function addItem(item) {
    if (!field.items.some((other) => formatItem(other) === formatItem(item))) field.items.push(item);
  }
}

/** Returns a group of radio buttons. choices maps each value to its label; "" means unspecified. */
export function createChoiceField(name, legend, choices) {
  return html.fieldset({ class: "field" }, html.legend(legend), html.div({ class: "choices" },
    [["", "Any"], ...Object.entries(choices)].map(([value, label]) => html.label(html.input({ type: "radio", name, value, checked: value === "" }), label))));
}
