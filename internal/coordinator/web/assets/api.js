// The calls of the HTTP API.

import { addFailoverOrigins, fetchWithFailover, probeStandby } from "./failover.js";

const tokenKey = "oncopool.token";
const lookupHedgeDelayMs = 700;
const consultationHedgeDelayMs = 1500; // above six fast queries in sequence

let sessionController = new AbortController();
let hasFollowUps; // undefined while a coordinator may refuse the member follow_up

export function hasToken() {
  return sessionStorage.getItem(tokenKey) !== null;
}

export function setToken(token) {
  sessionStorage.setItem(tokenKey, token);
}

export function clearToken() {
  sessionStorage.removeItem(tokenKey);
}

function createHeaders() {
  // A header cannot hold other characters, and no valid token has them.
  return { Authorization: `Bearer ${(sessionStorage.getItem(tokenKey) ?? "").replace(/[^!-~]/g, "?")}` };
}

/** Aborts every request and delay. Their promises never settle, so no work of one sign-in continues under the next. */
export function cancelPendingWork() {
  sessionController.abort();
  sessionController = new AbortController();
}

/** Returns a promise that settles like promise, unless cancelPendingWork is called first. */
export function bindToSession(promise) {
  const { signal } = sessionController;
  return promise.finally(() => signal.aborted && new Promise(() => {}));
}

export const waitInSession = (delayMs) => bindToSession(new Promise((resolve) => setTimeout(resolve, delayMs)));

/** Returns the response's exact text. Status 401 also dispatches the window event "unauthorized". */
function requestText(method, path, body, hedgeDelayMs = lookupHedgeDelayMs) {
  const options = { method, body: JSON.stringify(body), headers: createHeaders(), signal: sessionController.signal };
  return bindToSession(bindToSession(fetchWithFailover(path, options, hedgeDelayMs)).catch((error) => {
    if (error.status === 401) dispatchEvent(new Event("unauthorized")); // its listener can end the session
    throw error;
  }));
}

async function requestJSON(...parameters) {
  return JSON.parse(await requestText(...parameters));
}

const getQueryPath = (queryId) => `/v1/queries/${encodeURIComponent(queryId)}`;

export const getDefinition = (knownVersion) => requestJSON("GET", `/v1/definition?known_version=${knownVersion}`);
export const getStatus = () => requestJSON("GET", "/v1/status", undefined, consultationHedgeDelayMs);
export const listIssuers = async () => (await requestJSON("GET", "/auth/issuers")).issuers;
export const interpretProfile = (profile) => requestJSON("POST", "/v1/interpretations", { profile });
export const listRecentAnswers = (offset) => requestJSON("GET", `/v1/recent-answers?offset=${offset}`, undefined, consultationHedgeDelayMs);
export const getAnswerText = (queryId) => requestText("GET", getQueryPath(queryId));
export const getConsultation = (queryId, hasFixedLevel) => requestJSON("GET", `${getQueryPath(queryId)}/consultation${hasFixedLevel ? "?fixed_level=true" : ""}`, undefined, consultationHedgeDelayMs);
export const submitConsultation = (queryId, profile) => requestJSON("POST", "/v1/consultations", { query_id: queryId, profile, follow_up: hasFollowUps }, consultationHedgeDelayMs);
export const getFollowUp = (queryId) => requestJSON("GET", `${getQueryPath(queryId)}/follow-up`, undefined, consultationHedgeDelayMs);
export const getPacketsText = (queryId) => requestText("GET", `${getQueryPath(queryId)}/packets`);
export const verifyAnswer = (queryId) => requestJSON("POST", `${getQueryPath(queryId)}/verification`);

/** Signs in at a second coordinator, so that it can take part of a board list. */
export const prepareStandby = () => probeStandby("/v1/session", { headers: createHeaders() });

/** Also adds the coordinators that later calls can fail over to. */
export async function getSession() {
  const session = await requestJSON("GET", "/v1/session");
  hasFollowUps = session.has_follow_ups;
  addFailoverOrigins(document.querySelector("meta[name=failover-origins]").content.split(" ").filter(Boolean));
  return session;
}
