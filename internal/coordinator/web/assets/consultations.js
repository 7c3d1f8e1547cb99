// Submits or reads a consultation until it is complete. The drafts hold the profile of each submission that is
// not complete, so that a reload or a later visit continues it under the same query id.

import { getConsultation, submitConsultation, waitInSession } from "./api.js";

const maxFailureCount = 3;
const maxResponseCount = 6; // a consultation has at most six queries in sequence, and a request has time for at least one
const minRepeatIntervalMs = 500;

export function openConsultations(drafts) {
  const readUnresolved = () => new Map(drafts.load("unresolvedQueries"));
  const isUnresolved = (queryId) => readUnresolved().has(queryId);

  /** Returns a new query id, which loadConsultation submits with profile. */
  function createQuery(profile) {
    const queryId = crypto.randomUUID();
    drafts.save("unresolvedQueries", [...readUnresolved(), [queryId, profile]]);
    return queryId;
  }

  /** Every attempt has the same queryId, so each part of the consultation is saved at most once. */
  async function submitWithRetries(queryId, profile, onRetry) {
    for (let failureCount = 1; ; failureCount++) {
      try {
        return await submitConsultation(queryId, profile);
      } catch (error) {
        if (!error.isTransient || failureCount === maxFailureCount) throw error;
        onRetry?.();
        await waitInSession(1000 * error.retryAfterSeconds);
      }
    }
  }

  /** onPartial receives each incomplete consultation that another request follows. The result can still be incomplete. */
  async function loadConsultation(queryId, { onPartial, onRetry, hasFixedLevel }) {
    const profile = hasFixedLevel ? undefined : readUnresolved().get(queryId);
    const sendRequest = () => (profile ? submitWithRetries(queryId, profile, onRetry) : getConsultation(queryId, hasFixedLevel));
    let consultation = await sendRequest();
    for (let responseCount = 1; consultation.is_incomplete && !consultation.is_refused && responseCount < maxResponseCount; responseCount++) {
      onPartial(consultation);
      await waitInSession(minRepeatIntervalMs);
      try {
        consultation = await sendRequest();
      } catch {
        break; // the notes of the earlier response name the missing parts
      }
    }
    if (profile && !consultation.is_incomplete) drafts.save("unresolvedQueries", [...readUnresolved()].filter(([id]) => id !== queryId));
    return consultation;
  }

  return { createQuery, isUnresolved, loadConsultation };
}
