// The network status view.

import { getStatus } from "./api.js";
import { renderFigure } from "./coverage.js";
import { createAlert, createButton, createTable, createTitle, html, setChildren } from "./dom.js";
import { formatAge, formatDate, formatTime, groupBy } from "./format.js";

function renderState(isUp, label) {
  return html.span({ class: isUp ? "state up" : "state down" }, label);
}

function renderCount(label, members, isUp) {
  const downCount = members.filter((member) => !isUp(member)).length;
  return renderFigure(`${members.length - downCount} of ${members.length}`, label, downCount > 0 ? `${downCount} down` : "none down", downCount > 0);
}

function renderNodes(title, nodes) {
  return [html.h2(title), html.ul({ class: "nodes" }, nodes.map((node) => html.li(renderState(node.reachable, [node.name, !node.reachable && " unreachable"]))))];
}

function renderRegion([region, sites], isOpen) {
  const onlineCount = sites.filter((site) => site.online).length;
  const isComplete = onlineCount === sites.length;
  return html.details({ class: "region", open: isOpen || !isComplete },
    html.summary(html.strong(region), renderState(isComplete, `${onlineCount} of ${sites.length} online`)),
    createTable(`Sites of ${region}`, ["Site", "State", "Evidence version", "Imported", "Age"], sites.map((site) => [
      site.name, renderState(site.online && !site.paused, site.online ? (site.paused ? "paused" : "online") : "offline"), site.evidence_version,
      formatDate(site.imported_at), formatAge(site.imported_at, Date.now()),
    ])));
}

function renderStatus(status) {
  const [sites, coordinators, stores] = [status.sites, status.coordinators, status.stores].map((members) => members ?? []);
  const regions = groupBy(sites, (site) => site.region).sort(([a], [b]) => a.localeCompare(b));
  const isReachable = (node) => node.reachable;
  return [
    html.p({ class: "hint" }, `As seen by this coordinator on ${formatTime(Date.now())}.`),
    html.dl({ class: "figures" }, renderCount("Sites online", sites, (site) => site.online),
      renderCount("Coordinators reachable", coordinators, isReachable), renderCount("Store nodes reachable", stores, isReachable)),
    renderNodes("Store nodes", stores), renderNodes("Coordinators", coordinators),
    html.h2("Sites by region"), regions.map((region) => renderRegion(region, regions.length <= 3)),
  ];
}

export function createNetworkView() {
  const content = html.div({ id: "network" });
  const refreshStatus = () => getStatus().then(renderStatus, (error) => createAlert(error.message)).then((children) => setChildren(content, children));
  refreshStatus();
  return html.section({ class: "card network" }, html.header(createTitle("Network status"), createButton("Refresh", refreshStatus)), content);
}
