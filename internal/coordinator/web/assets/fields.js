// The controls of the profile form.

import { createCombobox } from "./combobox.js";
import { createButton, html, setChildren } from "./dom.js";

let pointerRelease = Promise.resolve();
function handlePress(event) {
  if (event.button !== 0) return; // a context menu can swallow the release
  pointerRelease = new Promise((resolve) => {
    for (const type of ["pointerup", "mouseup", "pointercancel", "keydown"]) addEventListener(type, () => setTimeout(resolve), { once: true });
  });
}
// A tap moves the focus and clicks with mouse events that follow its pointerup.
for (const type of ["pointerdown", "mousedown"]) addEventListener(type, handlePress);

/** Resolves after the current click, if any. Moving a control between press and release would lose the click. */
export const waitForPointerRelease = () => pointerRelease;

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
      for (const item of this.element.querySelectorAll(".invalid")) item.classList.remove("invalid");
    },
    /** Adds an error below those that are shown. loadName resolves to the name of a suggestion that is a code, and addition follows the suggestions. */
    showError({ message, suggestions = [] }, onSuggestion, { loadName, addition } = {}) {
      input.setAttribute("aria-invalid", "true");
      const createSuggestion = (suggestion) => {
        const button = createButton(suggestion, () => {
          onSuggestion(suggestion);
          input.focus();
        });
        loadName?.(suggestion).finally(waitForPointerRelease).then((name) => name && setChildren(button, `${name} (${suggestion})`), () => {}); // the code suffices
        return button;
      };
      errorArea.append(html.div(html.p(message), suggestions.length > 0 && html.p({ class: "suggestions" }, "Did you mean ", suggestions.map(createSuggestion)), addition));
    },
  };
}

/**
 * Returns a field whose entries form a list, field.items. addText(text) adds the items of entered text,
 * formatItem(item) is an item's text, formatDetails(item) what else it adds to the profile, and renderControls(item) returns its controls.
 */
export function createListField({ addText, formatItem, formatDetails, renderControls, onRemove, ...options }) {
  const list = html.ul({ id: `${options.id}-items`, class: "items", "aria-label": options.label });
  const combobox = createCombobox({ ...options, onCommit: () => field.commitInput() });
  const addButton = createButton("Add", () => {
    field.commitInput();
    field.input.focus();
  }, { tabindex: -1 }); // Enter does the same
  const field = createField(options, combobox, [html.div({ class: "input-row" }, combobox.element, addButton), list]);

  // An input would join the lines of a report with spaces. A touch keyboard's clipboard fires only beforeinput.
  function handleInsertion(event) {
    const text = ((event.clipboardData ?? event.dataTransfer)?.getData("text") ?? event.data ?? "").trim();
    if (!/[\r\n]/.test(text)) return;
    event.preventDefault();
    const { value, selectionStart, selectionEnd } = field.input;
    field.input.value = "";
    addText(value.slice(0, selectionStart) + text + value.slice(selectionEnd));
  }
  for (const type of ["paste", "drop", "beforeinput"]) field.input.addEventListener(type, handleInsertion);
  // Text left in the input would be submitted without a preview. The input stays active while another window has the focus.
  // Removing the view also fires blur, and then the text may be unfinished.
  field.input.addEventListener("blur", () => queueMicrotask(() => {
    if (field.input.isConnected && document.activeElement !== field.input) field.commitInput();
  }));

  function removeItem(item) {
    field.setItems(field.items.filter((other) => other !== item));
    field.input.focus();
    onRemove(item);
  }

  return Object.assign(field, {
    items: [],
    removeItem,
    setItems(items) {
      const focusedLabel = list.contains(document.activeElement) && document.activeElement.ariaLabel;
      field.items = items;
      setChildren(list, items.map((item) => html.li(
        html.span({ class: "item-text" }, formatItem(item)), renderControls?.(item),
        createButton("×", () => removeItem(item), { class: "remove", "aria-label": `Remove ${formatItem(item)}` }),
        formatDetails?.(item) && html.span({ class: "item-details hint" }, `Also states: ${formatDetails(item)}`),
      )));
      [...list.querySelectorAll("[aria-label]")].find((control) => control.ariaLabel === focusedLabel)?.focus();
    },
    markInvalid: (item) => list.children[field.items.indexOf(item)]?.classList.add("invalid"),
    commitInput() {
      const text = field.input.value.trim();
      field.input.value = "";
      if (text) addText(text);
    },
  });
}

/** Returns a group of radio buttons. choices maps each value to its label; "" means unspecified. */
export function createChoiceField(name, legend, choices, unspecifiedLabel = "Any") {
  return html.fieldset({ class: "field" }, html.legend(legend), html.div({ class: "choices" },
    [["", unspecifiedLabel], ...Object.entries(choices)].map(([value, label]) => html.label(html.input({ type: "radio", name, value, checked: value === "" }), label))));
}
