// The user's latest answers, which the network keeps.

import { getAnswerHash } from "./answer.js";
import { listRecentAnswers } from "./api.js";
import { createAlert, createButton, createTitle, html, setChildren } from "./dom.js";
import { renderFollowUpLinks } from "./follow-up.js";
import { renderUnmatchedFields } from "./form.js";
import { formatInternalNames, formatTherapiesIn, formatTime, listCriteria } from "./format.js";

const minSearchedIdLength = 6;
const maxPhraseWordCount = 4;

function renderRow(answer) {
  return html.tr(
    html.th({ scope: "row" }, html.a({ href: getAnswerHash(answer.query_id) }, listCriteria(answer.profile, answer.cancer_type_name).join(" · ")), renderUnmatchedFields(answer.profile, false)),
    html.td(answer.relaxed && html.p({ class: "notice relaxed" }, html.strong("Not this patient's exact profile: "), formatInternalNames(answer.relaxed)),
      html.p({ class: "headline" }, formatTherapiesIn(answer.headline, answer.therapies)), html.p({ class: "hint" }, answer.endpoint), renderFollowUpLinks(answer, answer.query_id, getAnswerHash)),
    html.td({ class: "hint" }, formatTime(answer.created_at)));
}

/** A hyphen joins its parts, so that "PD-L1" equals "PDL1" and a date is one word. */
const listSearchWords = (text) => text.toLowerCase().replaceAll("-", "").match(/[\p{L}\d]+/gu) ?? [];

/** Returns each word of the row with the next ones appended. The sentences that every follow-up has are not searched. */
function listPhrases(answer, element) {
  const parts = element.querySelectorAll("th > a, .unmatched, .headline, .hint, .follow-up strong, .follow-up.changed a, .follow-up.unchanged a");
  const { biomarkers = [], context = [] } = answer.profile;
  const texts = [...parts].map((part) => part.textContent)
    .concat([...biomarkers, ...context].map(({ gene }) => gene), new Date(answer.created_at).toLocaleDateString("sv"));
  return texts.flatMap((text) => (text.toLowerCase().match(/[\p{L}\d]+/gu) ?? [])
    .map((_, index, words) => words.slice(index, index + maxPhraseWordCount).join("")));
}

/** Reports whether each word of text starts a phrase of the row, or text is a link to queryId or its start. */
function matchesSearch(queryId, { phrases }, text) {
  const linkedId = new URLSearchParams(text.split("#")[1]).get("query");
  if (linkedId) return linkedId === queryId || linkedId.startsWith(`${queryId}:`);
  return (text.length >= minSearchedIdLength && queryId.startsWith(text))
    || listSearchWords(text).every((word) => phrases.some((phrase) => phrase.startsWith(word)));
}

export function createRecentView() {
  const content = html.div({ id: "recent" });
  const search = html.input({ id: "recent-search", type: "text", autocomplete: "off", spellcheck: "false", oninput: showRows });
  /** @type {Map<string, {element: HTMLElement, phrases: string[]}>} By query id, because a new answer shifts the pages. */
  const rows = new Map();
  /** @type {{next_offset?: number, is_truncated?: boolean}} */
  let lastPage = {};
  let isLoading = false;
  /** @type {{alert: HTMLElement, isAbove: boolean} | undefined} The alert is beside the control that has started the request. */
  let failure;

  /** @param {number} offset */
  async function loadPage(offset) {
    if (isLoading) return;
    isLoading = true;
    failure = undefined;
    showRows();
    try {
      const page = await listRecentAnswers(offset);
      if (offset === 0) rows.clear();
      for (const answer of page.answers) {
        const element = renderRow(answer);
        rows.set(answer.query_id, { element, phrases: listPhrases(answer, element) });
      }
      lastPage = page;
    } catch (error) {
      failure = { alert: createAlert(error.message), isAbove: offset === 0 || search.value.trim() !== "" };
    }
    isLoading = false;
    showRows();
  }

  /** The search text stays in the browser, so a search loads every page. */
  function showRows() {
    const text = search.value.trim();
    const canLoadMore = !isLoading && lastPage.next_offset !== undefined;
    if (text && canLoadMore && !failure) return loadPage(lastPage.next_offset);
    const matches = [...rows].filter(([queryId, row]) => matchesSearch(queryId, row, text)).map(([, row]) => row.element);
    const headings = ["Profile", "Answer", "Saved"].map((heading) => html.th({ scope: "col" }, heading));
    const emptyNotice = rows.size > 0 ? html.p("No answer matches.") : html.p("You have no answers yet. ", html.a({ href: "#" }, "Ask about a patient."));
    return setChildren(content, failure?.isAbove && failure.alert,
      matches.length > 0 ? html.table({ class: "stacked" }, html.thead(html.tr(headings)), html.tbody(matches)) : !isLoading && !failure && emptyNotice,
      isLoading && html.p({ class: "hint", role: "status" }, "Loading…"), failure?.isAbove === false && failure.alert,
      canLoadMore && createButton("Show earlier answers", () => loadPage(lastPage.next_offset), { id: "recent-more" }),
      lastPage.is_truncated && html.p({ class: "hint" }, `Only your latest ${rows.size} answers are listed. An earlier one still opens by its link or query id.`));
  }

  loadPage(0);
  return html.section({ class: "card recent" }, html.header(createTitle("My recent answers"), createButton("Refresh", () => loadPage(0))),
    html.div({ class: "field" }, html.label({ for: search.id }, "Search by cancer type, finding, therapy, date, link or query id"), search), content);
}
