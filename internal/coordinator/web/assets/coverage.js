// Which sites an answer heard from, and how old their evidence is.

import { html, svg } from "./dom.js";
import { formatAge, formatCount, formatCoverage, formatDate, groupBy } from "./format.js";

const maxListedSiteCount = 10;
const maxListedRegionCount = 12;
const stateLabels = { included: "included", abstained: "abstained (too few matches)", refused: "refused", missing: "missing" };
const reasonLabels = {
  budget_exhausted: "Disclosure budget spent", paused: "Paused by the hospital", requester_limit: "Your share of the site's budget is spent",
  offline: "Offline", late: "No reply in time", invalid_reply: "Invalid reply",
};

export function renderFigure(value, label, note, isFailing) {
  return html.div({ class: isFailing ? "figure failing" : "figure" }, html.dt(label), html.dd(html.strong(value), " ", html.span(note)));
}

function renderRequirement(label, share, required) {
  const isFailing = share < required;
  return renderFigure(formatCoverage(share), label, `${isFailing ? "below the " : ""}${formatCoverage(required)} required`, isFailing);
}

function renderEvidenceAge({ evidence_age: age, created_at: createdAt }) {
  if (!age) return renderFigure("None", "Oldest evidence", "no site was included");
  const dates = new Set([age.oldest, age.newest].map(formatDate));
  return renderFigure(formatAge(age.oldest, createdAt), "Oldest evidence, when asked", `imported ${[...dates].join(" to ")}`);
}

const countHeard = (region) => region.included + region.abstained;

function renderRegion(region) {
  const description = Object.keys(stateLabels).map((state) => `${region[state]} ${state}`).join(", ");
  let offset = 0;
  const segments = Object.keys(stateLabels).map((state) => {
    const width = (100 * region[state]) / region.enrolled;
    offset += width;
    return svg.rect({ class: state, x: `${offset - width}%`, width: `${width}%`, height: "100%" });
  });
  return html.li(html.span({ title: region.region }, region.region), svg.svg({ role: "img" }, svg.title(description), segments),
    html.span(`${countHeard(region)}/${region.enrolled}`));
}

/** Renders the first maxCount items, and the rest in a closed disclosure whose summary gives their count. */
function renderTruncated(items, maxCount, noun, render) {
  const rest = items.slice(maxCount);
  return [render(items.slice(0, maxCount)), rest.length > 0 && html.details(html.summary(formatCount(rest.length, `more ${noun}`)), render(rest))];
}

function renderUnheardSites(answer) {
  const unheard = [...answer.missing, ...answer.refused];
  const relevant = unheard.filter((site) => site.may_hold_cases);
  const otherCount = unheard.length - relevant.length;
  if (unheard.length === 0) return false;
  return html.div({ class: "unheard" },
    relevant.length > 0 && html.h3(`${formatCount(relevant.length, "site")} not heard that may hold matching cases`),
    groupBy(relevant, (site) => site.reason).map(([reason, sites]) => html.div(html.strong(`${reasonLabels[reason] ?? reason}: `),
      renderTruncated(sites, maxListedSiteCount, "site", (part) => html.span(part.map((site) => `${site.site} (${site.region})`).join(", "))))),
    otherCount > 0 && html.p({ class: "hint" }, `${formatCount(otherCount, "site")} not heard could not have contributed to this profile.`));
}

export function renderCoverage(answer) {
  const { coverage } = answer;
  const regions = [...answer.regions].sort((a, b) => countHeard(a) / a.enrolled - countHeard(b) / b.enrolled);
  return html.section({ class: "coverage" }, html.h2("Coverage"),
    html.dl({ class: "figures" }, renderRequirement("Sites heard", coverage.site, coverage.required_site),
      renderRequirement("Patients heard, estimated", coverage.evidence, coverage.required_evidence), renderEvidenceAge(answer)),
    renderUnheardSites(answer),
    html.h3("Sites heard by region", regions.length > maxListedRegionCount && ", lowest first"),
    html.ul({ class: "legend" }, Object.entries(stateLabels).map(([state, label]) => html.li({ class: state }, `${answer[state].length} ${label}`))),
    renderTruncated(regions, maxListedRegionCount, "region", (part) => html.ul({ class: "regions" }, part.map(renderRegion))));
}
