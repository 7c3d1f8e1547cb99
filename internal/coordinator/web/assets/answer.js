// The view of one saved answer, on screen and in print.

import { renderCoverage } from "./coverage.js";
import { createButton, createTitle, html } from "./dom.js";
import { renderEscalation, renderNextSteps } from "./escalation.js";
import { renderUnmatchedFields } from "./form.js";
import { formatList, formatTherapy, formatTime, formatWarning, listCriteria } from "./format.js";
import { renderForestPlot } from "./plot.js";

const reversalFactors = { sites: "the hospitals that gave each therapy", stage: "stage", line: "line of therapy" };

export function getAnswerHash(queryId) {
  return `#${new URLSearchParams({ query: queryId })}`;
}

function renderSuggestion(answer) {
  const leaders = answer.ranking.filter((entry, index) => index === 0 || entry.tied_with_leader).map((entry) => formatTherapy(entry.therapy));
  const isClear = answer.separation === "clear";
  return html.section({ class: "verdict" },
    html.h2(leaders.length > 1 ? `${formatList(leaders)} are tied for first` : `${leaders[0]} ranks first`, " ",
      leaders.length === 1 && html.span({ class: isClear ? "tag" : "tag caution" }, isClear ? "clear lead" : "uncertain lead")),
    html.p({ class: "disclaimer" }, "These are observed response rates, not proof of benefit. Patients were not randomized."),
    !(answer.profile.stage && answer.profile.line) && html.p({ class: "hint" }, "Giving both stage and line would compare more similar patients."));
}

function listCaveats(answer) {
  const { ranking, reversal_possible: factors } = answer;
  return [
    ...answer.warnings.map(formatWarning),
    answer.reordered_within_sites && `${formatTherapy(ranking[0].therapy)} is listed first because it did better than ` +
      `${formatTherapy(ranking[1].therapy)} at the sites that gave both, although the pooled rates favor the latter.`,
    factors.length > 0 && `The order could reverse: differences in ${formatList(factors.map((factor) => reversalFactors[factor] ?? factor), "disjunction")} could explain the lead.`,
    answer.separation === "close" && factors.length === 0 && !ranking.some((entry) => entry.tied_with_leader) &&
      "A therapy with too little evidence to be ranked may be as good as the first.",
    answer.missing_could_change_top && "Sites that were not heard could change the order.",
    ...answer.withheld.map((therapy) => `${formatTherapy(therapy)} is not ranked: the profile lacks its target, and few matching patients received it.`),
  ].filter(Boolean);
}

function renderToolbar(link) {
  const status = html.span({ class: "hint", role: "status" });
  const copyLink = () => navigator.clipboard.writeText(link).then(
    () => status.replaceChildren("Copied"), () => status.replaceChildren("Copy the link at the end of the answer"));
  return html.div({ class: "actions screen-only" }, status, createButton("Copy link", copyLink), createButton("Print", () => print()));
}

/** interpretation is undefined if it could not be loaded, and onSubmit if the user may not submit. */
export function renderAnswer(answer, interpretation, onSubmit) {
  const link = new URL(`/${getAnswerHash(answer.query_id)}`, location).href;
  const isSuggestion = answer.status === "suggestion";
  const caveats = listCaveats(answer);
  return html.article({ id: "answer", class: "card answer" },
    html.header(html.p({ class: "hint" }, html.span({ class: "print-only" }, "oncopool · "), `Answer saved ${formatTime(answer.created_at)}`), renderToolbar(link)),
    createTitle(listCriteria(answer.profile, interpretation?.cancer_type_name).join(" · ")), renderUnmatchedFields(answer.profile),
    isSuggestion ? renderSuggestion(answer) : renderEscalation(answer),
    caveats.length > 0 && html.ul({ class: "notice caveats", "aria-label": "Warnings" }, caveats.map((caveat) => html.li(caveat))),
    isSuggestion ? renderForestPlot(answer) : onSubmit !== undefined && renderNextSteps(answer, interpretation?.broader ?? [], onSubmit),
    renderCoverage(answer),
    html.footer({ class: "hint" },
      html.p("Query id ", html.code(answer.query_id)),
      html.p("Permanent link ", html.a({ id: "permanent-link", href: link }, link)),
      html.p("Packets SHA-256 ", html.code(answer.packets_sha256))));
}
