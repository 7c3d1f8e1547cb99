// The view of one patient's consultation, on screen and in print. A result is {answer, view, cancer_type_name, relaxed, endpoints}.
// From method 6 on, a consultation is one result, whose view has a brief. An earlier one can also have a broader result.

import { renderCoverage } from "./coverage.js";
import { createButton, createTitle, html } from "./dom.js";
import { renderEndpoints } from "./endpoints.js";
import { getLiveOrigin } from "./failover.js";
import { renderFollowUpLinks } from "./follow-up.js";
import { createNameFormatter, formatBiomarker, formatCount, formatFindingsIn, formatInternalNames, formatTherapy, formatTime, listCriteria } from "./format.js";
import { renderCurves, renderOtherEndpoints, renderTherapyTable } from "./options.js";
import { renderForestPlot } from "./plot.js";

export function getAnswerHash(queryId) {
  return `#${new URLSearchParams({ query: queryId })}`;
}

export function getPermanentLink(queryId) {
  return new URL(`/${getAnswerHash(queryId)}`, getLiveOrigin()).href;
}

export function getVerdictClass({ answer, view }) {
  if (view.brief) return view.brief.verdict === "tentative" ? "suggestion tentative" : view.brief.verdict;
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

/** Returns the criteria of the answer's profile, with each finding of its context that the strata match. */
export function describePatient({ answer: { profile }, view, cancer_type_name: cancerTypeName }) {
  const isMatched = ({ gene }) => view.brief?.matched.biomarkers?.some((matched) => matched.gene === gene);
  const biomarkers = [...profile.biomarkers ?? [], ...(profile.context ?? []).filter(isMatched)];
  return listCriteria({ ...profile, biomarkers }, cancerTypeName).join(" · ");
}

function renderHeader(answer, id, link) {
  return html.header(
    html.p({ class: "hint" }, html.span({ class: "print-only" }, "oncopool · "), `Answer saved ${formatTime(answer.created_at)}`),
    id === "answer" && renderToolbar(link));
}

function renderFooter(answer, id, link) {
  return html.footer({ class: "hint" },
    html.p("Query id ", html.code(answer.query_id)),
    html.p("Permanent link ", html.a({ id: id === "answer" && "permanent-link", href: link }, link)),
    html.p("Packets SHA-256 ", html.code(answer.packets_sha256)));
}

/** parts.incomplete precedes the verdict, parts.notice follows it, and parts.closing the figures. origin is the exact query of a broader answer that is shown alone. */
export function renderAnswer(result, { id, origin, linkedId = result.answer.query_id, hasCoverage = true, ...parts }) {
  const { answer, view, relaxed, endpoints } = result;
  const link = getPermanentLink(linkedId);
  const formatNames = createNameFormatter(result);
  return html.article({ id, class: relaxed ? "card answer broader" : "card answer" },
    relaxed && html.p({ class: "notice relaxed" }, html.strong("Closest evidence, not this patient's exact profile: "), `${formatInternalNames(relaxed)}. `,
      origin && html.a({ class: "screen-only", href: getAnswerHash(origin.query_id) }, "Open the exact answer.")),
    renderHeader(answer, id, link),
    createTitle(describePatient(result)), renderNotMatched(answer),
    parts.incomplete, renderVerdict(result, formatNames), parts.notice,
    view.warnings.length > 0 && html.ul({ class: "notice caveats", "aria-label": "Warnings" }, view.warnings.map((warning) => html.li(formatNames(warning)))),
    hasFigures(view) ? renderForestPlot(view, formatNames) : html.p({ class: "hint" }, `Endpoint: ${view.endpoint}`),
    renderOtherLevel(result), endpoints && renderEndpoints(endpoints, formatNames, getAnswerHash),
    parts.closing, hasCoverage && renderCoverage(answer, view),
    renderFooter(answer, id, link));
}

/** Returns the reasons, the caveats and the next step of a view with a brief. */
function renderCaveats({ brief, caveats, reasons }, formatNames) {
  const renderList = (texts, attributes = {}) => texts.length > 0 && html.ul(attributes, texts.map((text) => html.li(formatNames(text))));
  const further = brief.further_caveats;
  // The headline has every other reason.
  const budgetReasons = reasons.filter(({ code }) => code === "budget_exhausted").map(({ text }) => text);
  return [
    renderList([...budgetReasons, ...caveats], { class: "key-caveats" }),
    further.length > 0 && [
      html.details({ class: "screen-only" }, html.summary(formatCount(further.length, "further caution")), renderList(further)),
      renderList(further, { class: "print-only" }),
    ],
    brief.next_step && html.p({ class: "disclaimer" }, brief.next_step),
  ];
}

function renderMatch({ view: { brief }, matched_cancer_type_name: cancerTypeName }) {
  return html.div(
    html.p({ class: "unmatched matched" }, html.span("Patients matched on: "), listCriteria(brief.matched, cancerTypeName).join(" · ")),
    brief.not_matched && html.p({ class: "unmatched" }, html.span("Not matched, so they can differ in: "), formatFindingsIn(brief.not_matched)));
}

/** Returns what is one click away. The coverage is open where it is the cause of an escalation. */
function renderDisclosures({ answer, view }, formatNames) {
  const { columns, other_rows: otherRows } = view.brief;
  const notes = [...view.warnings, ...view.notes];
  const renderDisclosure = (name, title, content, isOpen) => html.details({ class: name, open: isOpen }, html.summary(title), content);
  return html.section({ class: "disclosures screen-only" },
    otherRows.length > 0 && renderDisclosure("other-therapies", `Other therapies that these patients received (${otherRows.length})`,
      renderTherapyTable(columns, otherRows, formatNames)),
    renderDisclosure("answer-coverage", `Coverage: ${formatHeardSites(answer)}`, renderCoverage(answer, view),
      view.can_retry && view.brief.verdict === "escalation"),
    notes.length > 0 && renderDisclosure("method", "Method and further notes",
      html.ul({ class: "method-notes" }, notes.map((note) => html.li(formatNames(note))))));
}

function formatHeardSites({ included, abstained, refused, missing }) {
  const heardCount = included.length + abstained.length;
  return `${heardCount} of ${formatCount(heardCount + refused.length + missing.length, "site")} heard`;
}

/** Returns the answer of a result whose view has a brief. An answer without an id is in a printed pack. */
function renderBriefAnswer(result, { id, notice, closing }) {
  const { answer, view } = result;
  const { brief } = view;
  const link = getPermanentLink(answer.query_id);
  const formatNames = createNameFormatter(result);
  const [summary, explanation] = splitHeadline(view, formatNames);
  return html.article({ id, class: "card answer" }, renderHeader(answer, id, link),
    createTitle(describePatient(result)),
    html.section({ class: `verdict ${getVerdictClass(result)}` },
      html.h2(summary, explanation && html.span(`${explanation}.`)), renderCaveats(view, formatNames)),
    notice,
    brief.rows.length > 0
      ? html.section({ class: "option-figures" }, html.h2(view.endpoint), renderTherapyTable(brief.columns, brief.rows, formatNames),
        html.p({ class: "hint" }, brief.rate_notice))
      : html.p({ class: "hint" }, `Endpoint: ${view.endpoint}`),
    renderCurves(brief), renderOtherEndpoints(brief), renderMatch(result), closing,
    id && renderDisclosures(result, formatNames),
    html.p({ class: "print-only hint" }, `${formatHeardSites(answer)}. The permanent link has the other therapies, the coverage and the method.`),
    renderFooter(answer, id, link));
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
  if (exact.view.brief) {
    return [renderBriefAnswer(exact, { id: !isInPack && "answer", notice, closing: nextSteps }), renderAudit && renderAudit(exact.answer, "")];
  }
  return [
    renderAnswer(exact, { id: !isInPack && "answer", origin, linkedId: consultation.summary.query_id, incomplete: renderIncomplete(consultation), notice, closing: !broader && nextSteps, hasCoverage: !broader || hasFigures(exact.view) || exact.view.can_retry }),
    renderAudit && renderAudit(exact.answer, ""),
    broader && [renderAnswer(broader, { id: !isInPack && "broader-answer", closing: nextSteps }), renderAudit && renderAudit(broader.answer, "broader-")],
  ];
}
