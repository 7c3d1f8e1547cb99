// The queries that could give a suggestion where an answer has none.

import { createButton, html } from "./dom.js";
import { listCriteria } from "./format.js";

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
export function renderNextSteps(answer, view, broaderProfiles, onSubmit) {
  const createOption = (title, note, profile) => createButton([html.strong(title), " ", html.span(note)], () => onSubmit(profile));
  const options = [
    view.can_retry && createOption("Ask again", "Same profile, once the sites are back. This answer stays saved.", answer.profile),
    ...(view.can_broaden ? broaderProfiles : []).map(({ profile }) => createOption(describeRelaxation(answer.profile, profile), listCriteria(profile).join(" · "), profile)),
  ].filter(Boolean);
  return options.length > 0 && html.section({ class: "next-steps screen-only" }, html.h2("What to try next"), html.div(options));
}
