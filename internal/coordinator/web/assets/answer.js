// The view of one patient's consultation, on screen and in print. A result is {answer, view, cancer_type_name, relaxed, endpoints}.

import { renderCoverage } from "./coverage.js";
import { createButton, createTitle, html } from "./dom.js";
import { renderEndpoints } from "./endpoints.js";
import { getLiveOrigin } from "./failover.js";
import { renderFollowUpLinks } from "./follow-up.js";
import { createNameFormatter, formatBiomarker, formatInternalNames, formatTherapy, formatTime, listCriteria } from "./format.js";
import { renderForestPlot } from "./plot.js";

export function getAnswerHash(queryId) {
  return `#${new URLSearchParams({ query: queryId })}`;
}

export function getPermanentLink(queryId) {
  return new URL(`/${getAnswerHash(queryId)}`, getLiveOrigin()).href;
}

export function getVerdictClass({ answer, view }) {
  if (answer.status === "suggestion") return answer.tentative ? "suggestion tentative" : "suggestion";
  return view.unranked.length > 0 ? "undecided" : "escalation";
}

const hasFigures = (view) => view.ranked.length + view.unranked.length > 0;

/** Returns the summary and the rest of the headline. @param {{summary: string, headline: string}} view @param {(text: string) => string} formatNames */
export function splitHeadline(view, formatNames) {
  const summary = formatNames(view.summary);
  return [summary, formatNames(view.headline).slice(summary.length)];
}

function renderVerdict(result, formatNames) {
  const { answer, view } = result;
  const [summary, explanation] = splitHeadline(view, formatNames);
  return html.section({ class: `verdict ${getVerdictClass(result)}` },
    html.h2(summary, explanation && html.span(`${explanation}.`)),
    view.caveats.map((caveat) => html.p(formatNames(caveat))),
    answer.status !== "suggestion" && [html.ul(view.reasons.map((reason) => html.li(formatInternalNames(reason.text)))),
      html.p({ class: "disclaimer" }, "Refer the case for expert review. This is not evidence against any therapy.")]);
}

/** @param {{profile: {qualifiers?: string[], context?: object[], prior_therapies?: string[]}, not_matched?: string[]}} answer */
export function renderNotMatched({ profile, not_matched: notMatched }) {
  const { qualifiers = [], context = [] } = profile;
  const priorTherapies = (profile.prior_therapies ?? []).filter((name) => !profile.after || notMatched.includes(`prior therapy: ${name}`));
  const statements = [...qualifiers, ...context.map(formatBiomarker)];
  if (profile.context_cancer_type) statements.unshift(`the patient's own cancer type, ${profile.context_cancer_type}`);
  if (priorTherapies.length > 0) statements.push(`prior therapies: ${priorTherapies.map(formatTherapy).join(", ")}`);
  return statements.length > 0 && html.p({ class: "unmatched" }, html.span("Not matched, so the counted patients can differ in: "), statements.join("; "));
}

/** A read of the regimens' id alone would choose the classes again. @param {{answer: {profile: object}, other_level_id?: string}} result */
function renderOtherLevel({ answer, other_level_id: queryId }) {
  const [cause, label] = answer.profile.therapy_level ? ["", "Show the same patients by drug class."] : ["These are drug classes, because the regimens have too little evidence. ", "Show the regimens."];
  return queryId && html.p({ class: "hint other-level" }, cause, html.a({ class: "screen-only", href: getAnswerHash(queryId) + (cause && "&fixed_level") }, label));
}

function renderToolbar(link) {
  const status = html.span({ class: "hint", role: "status" });
  const copyLink = () => navigator.clipboard.writeText(link).then(
    () => status.replaceChildren("Copied"), () => status.replaceChildren("Copy the link at the end of the answer"));
  return html.div({ class: "actions screen-only" }, status, createButton("Copy link", copyLink), createButton("Print", () => print()));
}

/** parts.incomplete precedes the verdict, parts.notice follows it, and parts.closing the figures. origin is the exact query of a broader answer that is shown alone. */
export function renderAnswer(result, { id, origin, linkedId = result.answer.query_id, hasCoverage = true, ...parts }) {
  const { answer, view, relaxed, endpoints } = result;
  const link = getPermanentLink(linkedId);
  const formatNames = createNameFormatter(result);
  return html.article({ id, class: relaxed ? "card answer broader" : "card answer" },
    relaxed && html.p({ class: "notice relaxed" }, html.strong("Closest evidence, not this patient's exact profile: "), `${formatInternalNames(relaxed)}. `,
      origin && html.a({ class: "screen-only", href: getAnswerHash(origin.query_id) }, "Open the exact answer.")),
    html.header(html.p({ class: "hint" }, html.span({ class: "print-only" }, "oncopool · "), `Answer saved ${formatTime(answer.created_at)}`), id === "answer" && renderToolbar(link)),
    createTitle(listCriteria(answer.profile, result.cancer_type_name).join(" · ")), renderNotMatched(answer),
    parts.incomplete, renderVerdict(result, formatNames), parts.notice,
    view.warnings.length > 0 && html.ul({ class: "notice caveats", "aria-label": "Warnings" }, view.warnings.map((warning) => html.li(formatNames(warning)))),
    hasFigures(view) ? renderForestPlot(view, formatNames) : html.p({ class: "hint" }, `Endpoint: ${view.endpoint}`),
    renderOtherLevel(result), endpoints && renderEndpoints(endpoints, formatNames, getAnswerHash),
    parts.closing, hasCoverage && renderCoverage(answer, view),
    html.footer({ class: "hint" },
      html.p("Query id ", html.code(answer.query_id)),
      html.p("Permanent link ", html.a({ id: id === "answer" && "permanent-link", href: link }, link)),
      html.p("Packets SHA-256 ", html.code(answer.packets_sha256))));
}

/** @param {{summary: {incomplete?: string}}} consultation */
export const renderIncomplete = ({ summary }) => summary.incomplete && html.p({ class: "notice incomplete" }, html.strong(summary.incomplete));

function renderSteps(steps, formatNames) {
  return steps.length > 0 && html.section({ class: "steps" }, html.h2("Broader profiles that were asked"),
    html.ol(steps.map((step) => html.li(`With ${formatInternalNames(step.relaxed)}: `, html.a({ href: getAnswerHash(step.query_id) }, formatNames(step.headline))))));
}

/**
 * Returns the exact answer and then the broader one. In a printed pack, the elements have no id.
 * continuation follows the notes of an incomplete consultation, and renderAudit(answer, idPrefix) returns the card below each answer.
 */
export function renderConsultation(consultation, { isInPack, nextSteps, continuation, renderAudit }) {
  const { exact, broader, steps, notes, origin } = consultation;
  const notice = [renderFollowUpLinks(consultation, exact.answer.query_id, getAnswerHash),
    renderSteps(steps, createNameFormatter(exact, broader)), notes.length > 0 && html.div({ class: "notice" }, notes.map((note) => html.p(formatInternalNames(note))), continuation)];
  return [
    renderAnswer(exact, { id: !isInPack && "answer", origin, linkedId: consultation.summary.query_id, incomplete: renderIncomplete(consultation), notice, closing: !broader && nextSteps, hasCoverage: !broader || hasFigures(exact.view) || exact.view.can_retry }),
    renderAudit && renderAudit(exact.answer, ""),
    broader && [renderAnswer(broader, { id: !isInPack && "broader-answer", closing: nextSteps }), renderAudit && renderAudit(broader.answer, "broader-")],
  ];
}
