// The explanation of "insufficient evidence, escalate", and the queries that could resolve it.

import { createButton, html } from "./dom.js";
import { formatCount, formatCoverage, listCriteria } from "./format.js";

const explainers = {
  site_coverage: ({ coverage }) =>
    `Only ${formatCoverage(coverage.site)} of the network's sites were heard, and ${formatCoverage(coverage.required_site)} are required.`,
  evidence_coverage: () => "Sites that were not heard may hold too many of the matching patients.",
  budget_exhausted: () => "Sites with matching patients have spent their disclosure budget. A broader profile may cost them nothing.",
  decisive_site_missing: () => "The evidence is sparse, and a site that was not heard could change the result.",
  too_few_sites: ({ included }) =>
    included.length === 0 ? "No site that was heard has enough matching patients." : `Only ${formatCount(included.length, "site")} reported matching patients, which is too few.`,
  too_few_patients: () => "No therapy was given to enough matching patients to be ranked.",
  no_clear_benefit: () => "No therapy stands out from the average response rate.",
};

export function renderEscalation(answer) {
  return html.section({ class: "verdict escalation" }, html.h2("Insufficient evidence, escalate"),
    html.ul(answer.reasons.map((reason) => html.li(explainers[reason]?.(answer) ?? reason))),
    html.p({ class: "disclaimer" }, "No therapy is suggested. Refer the case for expert review. This is not evidence against any therapy."));
}

function describeRelaxation(profile, broader) {
  const [before, after] = [listCriteria(profile), listCriteria(broader)];
  const removed = before.filter((criterion) => !after.includes(criterion)).join(", ");
  const added = after.filter((criterion) => !before.includes(criterion)).join(", ");
  if (profile.line && !broader.line) return "Any line of therapy";
  if (profile.stage && !broader.stage) return "Any stage";
  if (profile.cancer_type && !broader.cancer_type) return "Any cancer type";
  return added ? `${added} instead of ${removed}` : `Without ${removed}`;
}

/** broaderProfiles comes from the interpretation. onSubmit starts a new query for a profile. */
export function renderNextSteps(answer, broaderProfiles, onSubmit) {
  const createOption = (title, note, profile) => createButton([html.strong(title), " ", html.span(note)], () => onSubmit(profile));
  const isSiteCoverageLow = answer.reasons.includes("site_coverage");
  // A spent budget does not recover with time.
  const canRetry = [...answer.missing, ...answer.refused].some((site) => site.reason !== "budget_exhausted" && (site.may_hold_cases || isSiteCoverageLow));
  // A refusal can depend on the profile, but an outage does not.
  const canBroaden = !isSiteCoverageLow || answer.refused.length > 0;
  const options = [
    canRetry && createOption("Ask again", "Same profile, once the sites are back. This answer stays saved.", answer.profile),
    ...(canBroaden ? broaderProfiles : []).map(({ profile }) => createOption(describeRelaxation(answer.profile, profile), listCriteria(profile).join(" · "), profile)),
  ].filter(Boolean);
  return options.length > 0 && html.section({ class: "next-steps screen-only" }, html.h2("What to try next"), html.div(options));
}
