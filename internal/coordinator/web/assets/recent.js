// The user's latest answers, which the network keeps.

import { getAnswerHash } from "./answer.js";
import { listRecentAnswers } from "./api.js";
import { createAlert, createButton, createTitle, html, setChildren } from "./dom.js";
import { renderFollowUpLinks } from "./follow-up.js";
import { renderUnmatchedFields } from "./form.js";
import { formatTherapiesIn, formatTime, listCriteria } from "./format.js";

function renderRow(answer) {
  return html.tr(
    html.th({ scope: "row" }, html.a({ href: getAnswerHash(answer.query_id) }, listCriteria(answer.profile, answer.cancer_type_name).join(" · ")), renderUnmatchedFields(answer.profile)),
    html.td(html.p(formatTherapiesIn(answer.headline, answer.therapies)), html.p({ class: "hint" }, answer.endpoint), renderFollowUpLinks(answer, answer.query_id, getAnswerHash)),
    html.td({ class: "hint" }, formatTime(answer.created_at)));
}

export function createRecentView() {
  const content = html.div({ id: "recent" });
  const search = html.input({ id: "recent-search", type: "text", autocomplete: "off", spellcheck: "false", oninput: showRows });
  /** @type {Map<string, HTMLElement>} By query id, because a new answer shifts the pages. */
  const rows = new Map();
  /** @type {{next_offset?: number, is_truncated?: boolean}} */
  let lastPage = {};
  let isLoading = false;
  let errorMessage;

  /** @param {number} offset */
  async function loadPage(offset) {
    if (isLoading) return;
    [isLoading, errorMessage] = [true, undefined];
    showRows();
    try {
      const page = await listRecentAnswers(offset);
      if (offset === 0) rows.clear();
      for (const answer of page.answers) rows.set(answer.query_id, renderRow(answer));
      lastPage = page;
    } catch (error) {
      errorMessage = error.message;
    }
    isLoading = false;
    showRows();
  }

  /** The search text stays in the browser, so a search loads every page. */
  function showRows() {
    const words = search.value.toLowerCase().split(/\s+/).filter(Boolean);
    const canLoadMore = !isLoading && lastPage.next_offset !== undefined;
    if (words.length > 0 && canLoadMore && !errorMessage) return loadPage(lastPage.next_offset);
    const matches = [...rows.values()].filter((row) => words.every((word) => row.textContent.toLowerCase().includes(word)));
    const headings = ["Profile", "Answer for the exact profile", "Saved"].map((heading) => html.th({ scope: "col" }, heading));
    const emptyNotice = rows.size > 0 ? html.p("No answer matches.") : html.p("You have no answers yet. ", html.a({ href: "#" }, "Ask about a patient."));
    return setChildren(content, matches.length > 0 ? html.table({ class: "stacked" }, html.thead(html.tr(headings)), html.tbody(matches)) : !isLoading && !errorMessage && emptyNotice,
      isLoading && html.p({ class: "hint", role: "status" }, "Loading…"), errorMessage && createAlert(errorMessage),
      canLoadMore && createButton("Show earlier answers", () => loadPage(lastPage.next_offset), { id: "recent-more" }),
      lastPage.is_truncated && html.p({ class: "hint" }, `Only your latest ${rows.size} answers are listed. An earlier one still opens by its link or query id.`));
  }

  loadPage(0);
  return html.section({ class: "card recent" }, html.header(createTitle("My recent answers"), createButton("Refresh", () => loadPage(0))),
    html.div({ class: "field" }, html.label({ for: search.id }, "Search by cancer type, finding, therapy or date"), search), content);
}
