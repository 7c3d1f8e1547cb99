// Calls to the coordinator that served the page.

const tokenKey = "oncopool.token";
const requestTimeoutMs = 8000;
const maxAttemptCount = 3;

/** An error response. status is 0 if the coordinator did not respond. */
export class ApiError extends Error {
  constructor(status, problem, retryAfterSeconds) {
    super(problem.detail ?? `The coordinator responded with status ${status}.`);
    this.status = status;
    this.fieldErrors = problem.errors ?? [];
    this.retryAfterSeconds = retryAfterSeconds || 1;
  }

  /** Whether the outcome is unknown, so that the same request should be repeated. */
  get isTransient() {
    return this.status === 0 || this.status >= 500;
  }
}

export function hasToken() {
  return sessionStorage.getItem(tokenKey) !== null;
}

export function setToken(token) {
  sessionStorage.setItem(tokenKey, token);
}

export function clearToken() {
  sessionStorage.removeItem(tokenKey);
}

/** Returns the response's exact text. Status 401 also dispatches the window event "unauthorized". */
async function requestText(method, path, body) {
  // A header cannot hold other characters, and no valid token has them.
  const token = (sessionStorage.getItem(tokenKey) ?? "").replace(/[^!-~]/g, "?");
  let response, text;
  try {
    response = await fetch(path, {
      method, body: JSON.stringify(body), headers: { Authorization: `Bearer ${token}` }, signal: AbortSignal.timeout(requestTimeoutMs),
    });
    text = await response.text();
  } catch {
    throw new ApiError(0, { detail: "The coordinator did not respond." });
  }
  if (response.ok) return text;
  const isProblem = response.headers.get("Content-Type") === "application/problem+json";
  const error = new ApiError(response.status, isProblem ? JSON.parse(text) : {}, Number(response.headers.get("Retry-After")));
  if (error.status === 401) dispatchEvent(new Event("unauthorized"));
  throw error;
}

async function requestJSON(method, path, body) {
  return JSON.parse(await requestText(method, path, body));
}

const getQueryPath = (queryId) => `/v1/queries/${encodeURIComponent(queryId)}`;

export const parseFindings = (text) => requestJSON("POST", "/v1/interpretations/findings", { text });
export const getSession = () => requestJSON("GET", "/v1/session");
export const getStatus = () => requestJSON("GET", "/v1/status");
export const listIssuers = async () => (await requestJSON("GET", "/auth/issuers")).issuers;
export const interpretProfile = (profile) => requestJSON("POST", "/v1/interpretations", { profile });
export const getAnswerText = (queryId) => requestText("GET", getQueryPath(queryId));
export const getAnswerView = (queryId) => requestJSON("GET", `${getQueryPath(queryId)}/view`);
export const getPacketsText = (queryId) => requestText("GET", `${getQueryPath(queryId)}/packets`);
export const verifyAnswer = (queryId) => requestJSON("POST", `${getQueryPath(queryId)}/verification`);

export async function listTerms(kind, text, gene = "") {
  return (await requestJSON("GET", `/v1/vocabulary/${kind}?${new URLSearchParams({ q: text, gene, limit: 12 })}`)).terms;
}

/** Returns the answer's text. Every attempt has the same queryId, so at most one answer is saved. */
export async function submitQuery(queryId, profile, onRetry) {
  for (let attemptCount = 1; ; attemptCount++) {
    try {
      return await requestText("POST", "/v1/queries", { query_id: queryId, profile });
    } catch (error) {
      if (!error.isTransient || attemptCount === maxAttemptCount) throw error;
      onRetry();
      await new Promise((resolve) => setTimeout(resolve, 1000 * error.retryAfterSeconds));
    }
  }
}
