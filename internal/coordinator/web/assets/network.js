// The network status view.

import { getStatus } from "./api.js";
import { renderFigure } from "./coverage.js";
import { createButton, createTable, createTitle, html, setChildren } from "./dom.js";
import { formatAge, formatDate, formatTime, groupBy } from "./format.js";

const refreshIntervalMs = 15_000;

function renderState(isUp, label) {
  return html.span({ class: isUp ? "state up" : "state down" }, label);
}

function renderCount(label, members, isUp) {
  const downCount = members.filter((member) => !isUp(member)).length;
  return renderFigure(`${members.length - downCount} of ${members.length}`, label, downCount > 0 ? `${downCount} down` : "none down", downCount > 0);
}

/** A coordinator of the earlier release reports only the first problem and the first warning. */
const formatConditions = ({ problem, warning, conditions = [problem, warning] }) => conditions.filter(Boolean).join(", ");

function renderNodes(title, nodes) {
  const renderNode = (node) => html.li(renderState(!needsAttention(node), `${node.name} ${formatConditions(node)}`));
  return [html.h2(title), html.ul({ class: "nodes" }, nodes.map(renderNode))];
}

function formatShare(share) {
  return share === undefined ? "–" : `${(100 * share).toFixed(1)}%`;
}

function needsAttention(node) {
  return formatConditions(node) !== "";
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
    site.name, renderState(!needsAttention(site), formatConditions(site) || "online"), site.evidence_version,
    `${formatDate(site.imported_at)} (${formatAge(site.imported_at, Date.now())})`, site.round_trip_ms ? `${site.round_trip_ms} ms` : "–",
    formatShare(site.heard_last_hour), formatShare(site.heard_last_week),
    site.online ? "now" : site.last_seen_at ? formatTime(site.last_seen_at) : "–", site.budget ?? "–", formatBackup(site), site.release ?? "–",
    ...(hasEscalations ? [String(site.escalations_last_week ?? "–")] : []),
  ]));
}

function renderRegion([region, sites], isOpen) {
  const onlineCount = sites.filter((site) => site.online).length;
  const attentionCount = sites.filter(needsAttention).length;
  const attention = attentionCount > 0 ? `, ${attentionCount} ${attentionCount === 1 ? "needs" : "need"} attention` : "";
  return html.details({ class: "region", "data-region": region, open: isOpen },
    html.summary(html.strong(region), renderState(attentionCount === 0, `${onlineCount} of ${sites.length} online${attention}`)),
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
    status.problem && html.p({ class: "notice danger" }, status.problem),
    html.p({ class: "hint" }, `As seen by this coordinator on ${formatTime(status.receivedAt)}.`),
    html.dl({ class: "figures" }, renderCount("Sites online", sites, (site) => site.online),
      renderCount("Coordinators reachable", coordinators, isReachable), renderCount("Store nodes reachable", stores, isReachable)),
    renderNodes("Store nodes", stores), renderNodes("Coordinators", coordinators),
    sites.some(needsAttention) && [html.h2("Sites that need attention"), renderSites("Sites that need attention, worst first", sites.filter(needsAttention))],
    status.slow_links && renderSlowLinks(status.slow_links),
    html.h2("Sites by region"), regions.map((region) => renderRegion(region, isOpenByRegion.get(region[0]) ?? regions.length <= 3)),
  ];
}

/** The latest status of each session. A failed request leaves it in view, also on a later visit. */
const statusBySession = new WeakMap();

export function createNetworkView(session) {
  const errorArea = html.div({ id: "network-error", role: "alert" });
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

  async function refreshStatus() {
    let failure;
    try {
      statusBySession.set(session, { ...await getStatus(), receivedAt: Date.now() });
    } catch (error) {
      failure = error;
    }
    const status = statusBySession.get(session);
    setChildren(errorArea, failure && html.div({ class: "notice danger" },
      html.p(failure.message), failure.technicalDetail && html.p("Cause: ", failure.technicalDetail),
      status && html.p(html.strong(`Below is the last known state, of ${formatTime(status.receivedAt)}.`))));
    content.classList.toggle("outdated", Boolean(failure));
    if (status) showStatus(status);
    else content.replaceChildren();
  }

  refreshStatus();
  const timer = setInterval(() => {
    if (!content.isConnected) clearInterval(timer);
    else if (!document.hidden) refreshStatus();
  }, refreshIntervalMs);
  return html.section({ class: "card network" }, html.header(createTitle("Network status"), createButton("Refresh", refreshStatus)), errorArea, content);
}
