// The queries that could give a suggestion where a consultation has none. They go beyond the automatic steps, so the clinician chooses.

import { createButton, html } from "./dom.js";
import { listCriteria } from "./format.js";

const endpointTitles = { response: "By response", no_next_treatment_6m: "By no next treatment at 6 months", alive_12m: "By survival at 12 months" };

function describeRelaxation(profile, { profile: broader, cancer_type_name: cancerTypeName }) {
  const [before, after] = [listCriteria(profile), listCriteria(broader)];
  const removed = before.filter((criterion) => !after.includes(criterion)).join(", ");
  const added = after.filter((criterion) => !before.includes(criterion)).join(", ");
  if (profile.after && !broader.after) return "Any earlier therapy";
  if (profile.line && !broader.line) return "Any line of therapy";
  if (profile.stage && !broader.stage) return "Any stage";
  if (profile.cancer_type !== broader.cancer_type) return broader.cancer_type ? `All of ${cancerTypeName}` : "Any cancer type";
  return added ? `${added} instead of ${removed}` : `Without ${removed}`;
}

/** interpretation is of the exact profile, or undefined. onSubmit starts a new query for a profile. */
export function renderNextSteps({ profile, exact, broader, steps, can_retry: canRetry, other_endpoints: otherEndpoints = [] }, interpretation, onSubmit) {
  const createOption = (title, note, chosen) => createButton([html.strong(title), " ", html.span(note)], () => onSubmit(chosen));
  // An offer that relaxes nothing beyond the automatic steps has fewer patients than they had.
  const widest = interpretation?.relaxations.find(({ name }) => steps.at(-1)?.query_id.split(":").includes(name))?.profile;
  const isCovered = (offered) => widest !== undefined && ["cancer_type", "biomarkers", "stage", "line", "after", "ecog"]
    .every((name) => [profile, widest].some((asked) => JSON.stringify(asked[name]) === JSON.stringify(offered[name])));
  const offers = (broader ?? exact).view.can_broaden ? (interpretation?.broader ?? []).filter((offer) => !isCovered(offer.profile)) : [];
  const options = [
    canRetry && createOption("Ask again", "Same profile, once the sites are back. This answer stays saved.", profile),
    ...otherEndpoints.map((endpoint) => createOption(endpointTitles[endpoint], "Same profile, with an outcome that the hospitals may record.", { ...profile, endpoint })),
    ...offers.map((offer) => createOption(describeRelaxation(profile, offer), listCriteria(offer.profile, offer.cancer_type_name).join(" · "), offer.profile)),
  ].filter(Boolean);
  return options.length > 0 && html.section({ class: "next-steps screen-only" }, html.h2("What to try next"), html.div(options));
}
