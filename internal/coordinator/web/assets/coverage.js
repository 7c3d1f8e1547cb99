// Which sites an answer heard from, and how old their evidence is.

import { html, svg } from "./dom.js";
import { formatAge, formatCount, formatDate } from "./format.js";

const maxListedSiteCount = 10;
const maxListedRegionCount = 12;
const stateLabels = { included: "included", abstained: "abstained (too few matches)", refused: "refused", missing: "missing" };

export function renderFigure(value, label, note, isFailing) {
  return html.div({ class: isFailing ? "figure failing" : "figure" }, html.dt(label), html.dd(html.strong(value), " ", html.span(note)));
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

function renderUnheardSites({ label, sites }) {
  return html.div(html.strong(`${label}: `),
    renderTruncated(sites, maxListedSiteCount, "site", (part) => html.span(part.map((site) => `${site.site} (${site.region})`).join(", "))));
}

export function renderCoverage(answer, view) {
  const regions = [...answer.regions].sort((a, b) => countHeard(a) / a.enrolled - countHeard(b) / b.enrolled);
  return html.section({ class: "coverage" }, html.h2("Coverage"),
    html.dl({ class: "figures" }, view.coverage.map((figure) => renderFigure(figure.value, figure.label, figure.note, figure.is_failing)), renderEvidenceAge(answer)),
    view.unheard_sites.length > 0 && html.div({ class: "unheard" }, view.unheard_sites.map(renderUnheardSites)),
    answer.withheld_site_count > 0 && html.p(`${formatCount(answer.withheld_site_count, "abstaining site")} had at most 10 matching patients each, whom this answer did not need.`),
    html.h3("Sites heard by region", regions.length > maxListedRegionCount && ", lowest first"),
    html.ul({ class: "legend" }, Object.entries(stateLabels).map(([state, label]) => html.li({ class: state }, `${answer[state].length} ${label}`))),
    renderTruncated(regions, maxListedRegionCount, "region", (part) => html.ul({ class: "regions" }, part.map(renderRegion))));
}
