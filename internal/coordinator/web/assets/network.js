// The network status view.

import { getStatus } from "./api.js";
import { renderFigure } from "./coverage.js";
import { createAlert, createButton, createTable, createTitle, html, setChildren } from "./dom.js";
import { formatAge, formatDate, formatTime, groupBy } from "./format.js";

const refreshIntervalMs = 15_000;

function renderState(isUp, label) {
  return html.span({ class: isUp ? "state up" : "state down" }, label);
}

function renderCount(label, members, isUp) {
  const downCount = members.filter((member) => !isUp(member)).length;
  return renderFigure(`${members.length - downCount} of ${members.length}`, label, downCount > 0 ? `${downCount} down` : "none down", downCount > 0);
}

function renderNodes(title, nodes) {
  const renderNode = ({ name, problem, warning }) => html.li(renderState(!problem && !warning, [name, problem ?? warning].filter(Boolean).join(" ")));
  return [html.h2(title), html.ul({ class: "nodes" }, nodes.map(renderNode))];
}

function formatShare(share) {
  return share === undefined ? "–" : `${(100 * share).toFixed(1)}%`;
}

function needsAttention(site) {
  return Boolean(site.problem ?? site.warning);
}

function formatBackup({ last_backup_at: backedUpAt, release }) {
  if (backedUpAt) return formatAge(backedUpAt, Date.now());
  return release ? "never" : "–";
}

function renderSites(caption, sites) {
  // Only auditors get the escalations.
  const hasEscalations = sites.some((site) => site.escalations_last_week !== undefined);
  const headings = [
    "Site", "State", "Evidence version", "Imported", "Round trip", "Heard, last hour", "Heard, last week", "Last seen", "Budget", "Backup age", "Release",
    ...(hasEscalations ? ["Escalations while absent, last week"] : []),
  ];
  return createTable(caption, headings, sites.map((site) => [
    site.name, renderState(!needsAttention(site), site.problem ?? site.warning ?? "online"), site.evidence_version,
    `${formatDate(site.imported_at)} (${formatAge(site.imported_at, Date.now())})`, site.round_trip_ms ? `${site.round_trip_ms} ms` : "–",
    formatShare(site.heard_last_hour), formatShare(site.heard_last_week),
    site.online ? "now" : site.last_seen_at ? formatTime(site.last_seen_at) : "–", site.budget ?? "–", formatBackup(site), site.release ?? "–",
    ...(hasEscalations ? [String(site.escalations_last_week ?? "–")] : []),
  ]));
}

function renderRegion([region, sites], isOpen) {
  const onlineCount = sites.filter((site) => site.online).length;
  return html.details({ class: "region", "data-region": region, open: isOpen },
    html.summary(html.strong(region), renderState(onlineCount === sites.length, `${onlineCount} of ${sites.length} online`)),
    renderSites(`Sites of ${region}`, sites));
}

function renderSlowLinks(links) {
  return [html.h2("Slow links"), createTable("Slow links", ["From", "To", "Round trip"], links.map((link) => [link.from, link.to, `${link.round_trip_ms} ms`]))];
}

/** isOpenByRegion holds the state of each region that is already shown. */
function renderStatus(status, isOpenByRegion) {
  const [sites, coordinators, stores] = [status.sites, status.coordinators, status.stores].map((members) => members ?? []);
  const regions = groupBy(sites, (site) => site.region).sort(([a], [b]) => a.localeCompare(b));
  const isReachable = (node) => node.reachable && !node.unresponsive;
  return [
    html.p({ class: "hint" }, `As seen by this coordinator on ${formatTime(Date.now())}.`),
    html.dl({ class: "figures" }, renderCount("Sites online", sites, (site) => site.online),
      renderCount("Coordinators reachable", coordinators, isReachable), renderCount("Store nodes reachable", stores, isReachable)),
    renderNodes("Store nodes", stores), renderNodes("Coordinators", coordinators),
    sites.some(needsAttention) && [html.h2("Sites that need attention"), renderSites("Sites that need attention, worst first", sites.filter(needsAttention))],
    status.slow_links && renderSlowLinks(status.slow_links),
    html.h2("Sites by region"), regions.map((region) => renderRegion(region, isOpenByRegion.get(region[0]) ?? regions.length <= 3)),
  ];
}

export function createNetworkView() {
  const content = html.div({ id: "network" }, html.p({ class: "hint", role: "status" }, "Loading…"));
  const listControls = () => [...content.querySelectorAll("summary, .table-scroller")];
  const getControlName = (control) => control.ariaLabel ?? control.parentElement.dataset.region;

  /** Keeps the open regions, the tables' scroll positions and the focus. */
  function showStatus(status) {
    const states = new Map(listControls().map((control) => [getControlName(control), { top: control.scrollTop, left: control.scrollLeft, isFocused: control === document.activeElement }]));
    setChildren(content, renderStatus(status, new Map([...content.querySelectorAll(".region")].map((details) => [details.dataset.region, details.open]))));
    for (const control of listControls()) {
      const state = states.get(getControlName(control));
      control.scrollTo(state);
      if (state?.isFocused) control.focus({ preventScroll: true });
    }
  }

  const refreshStatus = () => getStatus().then(showStatus, (error) => setChildren(content, createAlert(error.message)));
  refreshStatus();
  const timer = setInterval(() => {
    if (!content.isConnected) clearInterval(timer);
    else if (!document.hidden) refreshStatus();
  }, refreshIntervalMs);
  return html.section({ class: "card network" }, html.header(createTitle("Network status"), createButton("Refresh", refreshStatus)), content);
}
