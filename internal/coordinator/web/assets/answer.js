// The view of one saved answer, on screen and in print.

import { renderCoverage } from "./coverage.js";
import { createButton, createTitle, html } from "./dom.js";
import { renderNextSteps } from "./escalation.js";
import { renderUnmatchedFields } from "./form.js";
import { formatTherapy, formatTime, listCriteria } from "./format.js";
import { renderForestPlot } from "./plot.js";

export function getAnswerHash(queryId) {
  return `#${new URLSearchParams({ query: queryId })}`;
}

/** Returns a function that writes the answer's therapies in a text by their display names. */
function createNameFormatter(answer, view) {
  const names = new Set([...view.ranked, ...view.unranked, ...answer.warnings].map((item) => item.therapy));
  return (text) => text.replace(/[\w-]+/g, (word) => (names.has(word) ? formatTherapy(word) : word)).replace(/^./, (letter) => letter.toUpperCase());
}

function renderVerdict(answer, view, formatNames) {
  const isSuggestion = answer.status === "suggestion";
  return html.section({ class: isSuggestion ? "verdict" : `verdict ${view.unranked.length > 0 ? "undecided" : "escalation"}` }, html.h2(formatNames(view.headline)),
    view.caveats.map((caveat) => html.p(formatNames(caveat))),
    !isSuggestion && [html.ul(view.reasons.map((reason) => html.li(reason.text))),
      html.p({ class: "disclaimer" }, "Refer the case for expert review. This is not evidence against any therapy.")]);
}

function renderToolbar(link) {
  const status = html.span({ class: "hint", role: "status" });
  const copyLink = () => navigator.clipboard.writeText(link).then(
    () => status.replaceChildren("Copied"), () => status.replaceChildren("Copy the link at the end of the answer"));
  return html.div({ class: "actions screen-only" }, status, createButton("Copy link", copyLink), createButton("Print", () => print()));
}

/** view holds the answer's texts. interpretation is undefined if it could not be loaded, and onSubmit if the user may not submit. */
export function renderAnswer(answer, view, interpretation, onSubmit) {
  const link = new URL(`/${getAnswerHash(answer.query_id)}`, location).href;
  const formatNames = createNameFormatter(answer, view);
  return html.article({ id: "answer", class: "card answer" },
    html.header(html.p({ class: "hint" }, html.span({ class: "print-only" }, "oncopool · "), `Answer saved ${formatTime(answer.created_at)}`), renderToolbar(link)),
    createTitle(listCriteria(answer.profile, interpretation?.cancer_type_name).join(" · ")), renderUnmatchedFields(answer.profile),
    renderVerdict(answer, view, formatNames),
    view.warnings.length > 0 && html.ul({ class: "notice caveats", "aria-label": "Warnings" }, view.warnings.map((warning) => html.li(formatNames(warning)))),
    view.ranked.length + view.unranked.length > 0 ? renderForestPlot(view, formatNames) : html.p({ class: "hint" }, `Endpoint: ${view.endpoint}`),
    onSubmit !== undefined && renderNextSteps(answer, view, interpretation?.broader ?? [], onSubmit),
    renderCoverage(answer, view),
    html.footer({ class: "hint" },
      html.p("Query id ", html.code(answer.query_id)),
      html.p("Permanent link ", html.a({ id: "permanent-link", href: link }, link)),
      html.p("Packets SHA-256 ", html.code(answer.packets_sha256))));
}
