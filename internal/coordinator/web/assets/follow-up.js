// The follow-ups of an answer, in any view. One loop refreshes the pending ones that are in the document.
// The element of one that is no longer pending fires the event followupend.

import { getFollowUp, waitInSession } from "./api.js";
import { html, setChildren } from "./dom.js";
import { formatDate, formatTherapiesIn } from "./format.js";

/** @typedef {{state: string, first_query_id: string, message: string, query_id?: string, headline?: string, therapies?: string[], expires_at?: string}} FollowUp */

const pollIntervalMs = 5000;
const requestIntervalMs = 250; // limits the load of a board list
const classSuffix = /:c$/;
const titles = { none: "No follow-up", pending: "Follow-up pending", unchanged: "Follow-up: unchanged", changed: "Follow-up: changed", expired: "Follow-up expired" };

/** @type {WeakMap<Element, (current: FollowUp) => void>} */
const updatersByElement = new WeakMap();

/** An update changes followUp too, so that an export has it. @param {FollowUp} followUp @param {string} scope @param {(queryId: string) => string} getHash */
function renderFollowUp(followUp, scope, getHash) {
  const element = html.div({ "aria-live": "polite", "data-query-id": followUp.first_query_id });
  const updateState = (current) => {
    const { state, message, headline, therapies = [], query_id: queryId, expires_at: expiresAt } = Object.assign(followUp, current);
    element.className = `follow-up ${state}`;
    setChildren(element,
      html.p(html.strong(titles[state], scope ? ` (${scope}). ` : ". "), message, state === "pending" && ` It waits until ${formatDate(expiresAt)}.`),
      queryId && html.p(html.a({ href: getHash(queryId) }, formatTherapiesIn(headline, therapies))));
  };
  updatersByElement.set(element, (current) => {
    updateState(current);
    element.dispatchEvent(new Event("followupend", { bubbles: true }));
  });
  updateState(followUp);
  return element;
}

/** @param {string} queryId @param {string} exactId */
function isBroader(queryId, exactId) {
  return queryId.replace(classSuffix, "") !== exactId.replace(classSuffix, "");
}

/** Returns how a query of a consultation differs from the asked profile. @param {string} queryId @param {string} exactId @param {FollowUp[]} followUps */
function describeScope(queryId, exactId, followUps) {
  const hasClassLevel = followUps.some((other) => other.first_query_id === `${queryId}:c`);
  return [isBroader(queryId, exactId) && "broader profile", classSuffix.test(queryId) && "by drug class", hasClassLevel && "by regimen"].filter(Boolean).join(", ");
}

/** @param {{follow_ups?: FollowUp[], follow_up_of?: string}} links @param {string} exactId @param {(queryId: string) => string} getHash */
export function renderFollowUpLinks({ follow_ups: followUps = [], follow_up_of: firstId }, exactId, getHash) {
  return [
    firstId && html.div({ class: "follow-up" }, html.p("The network asked again after missing sites returned. ", html.a({ href: getHash(firstId) }, "Open the first answer."))),
    followUps.map((followUp) => renderFollowUp(followUp, describeScope(followUp.first_query_id, exactId, followUps), getHash)),
  ];
}

/** Returns the cell of an export, as `oncopool query --file` writes it. @param {FollowUp[]} followUps @param {string} exactId */
export function summarizeFollowUps(followUps = [], exactId = "") {
  const describeChange = ({ state, headline, therapies = [], first_query_id: firstId }) =>
    (state === "changed" ? ` (${isBroader(firstId, exactId) ? "broader profile: " : ""}${formatTherapiesIn(headline, therapies)})` : "");
  return followUps.map((followUp) => `follow-up ${followUp.state}${followUp.query_id ? `: ${followUp.query_id}` : ""}${describeChange(followUp)}`).join("; ");
}

/** Runs until the session ends. */
export async function pollFollowUps() {
  const listPending = () => [...document.querySelectorAll(".follow-up.pending")];
  for (;;) {
    await waitInSession(pollIntervalMs);
    for (const queryId of new Set(listPending().map((element) => element.dataset.queryId))) {
      const listElements = () => listPending().filter((element) => element.dataset.queryId === queryId);
      if (document.hidden || listElements().length === 0) continue;
      const [{ value: current }] = await Promise.allSettled([getFollowUp(queryId), waitInSession(requestIntervalMs)]); // the next round repeats a failure
      if (current && current.state !== "pending") listElements().forEach((element) => updatersByElement.get(element)(current));
    }
  }
}
