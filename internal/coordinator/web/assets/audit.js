// The auditor's section of an answer. Packets are read only on request, because each read is logged.

import { getAnswerText, getPacketsText, verifyAnswer } from "./api.js";
import { createAlert, createButton, createTable, downloadText, html, setChildren } from "./dom.js";
import { formatInternalNames, formatTherapy, listCriteria } from "./format.js";

async function computeDigest(text) {
  const digest = await crypto.subtle.digest("SHA-256", new TextEncoder().encode(text));
  return [...new Uint8Array(digest)].map((byte) => byte.toString(16).padStart(2, "0")).join("");
}

function renderPacketTable(therapies, packets, label) {
  if (packets.length === 0) return html.p("No site released a packet for this profile.");
  const countCourses = (packet, index) => packet.responders[index] + packet.non_responders[index];
  const hasCounts = (packet, index) => packet.responders[index] !== 0 || packet.non_responders[index] !== 0;
  const indexes = [...therapies.keys()].filter((index) => packets.some((packet) => hasCounts(packet, index)));
  return [
    html.p({ class: "hint" }, "Each cell is responders / treated. Therapies that no site reported are omitted."),
    createTable(label, ["Site", "Version", "Patients", ...indexes.map((index) => formatTherapy(therapies[index])), "Noise variance", "Release id"],
      packets.map((packet) => [
        packet.site, packet.evidence_version, packet.patient_count,
        ...indexes.map((index) => (hasCounts(packet, index) ? `${packet.responders[index]} / ${countCourses(packet, index)}` : "–")),
        packet.noise_variance, html.code(packet.release_id),
      ])),
  ];
}

/** A consultation has a table for each stratum. The document's own packets are those of the first. */
function renderPackets({ therapies, packets, strata = [] }, answer) {
  if (!answer.strata) return renderPacketTable(therapies, packets, "Packets");
  return [{ ...answer.strata[0], packets }, ...strata].map(({ role, profile, packets: stratumPackets }) => {
    const title = `${role.replaceAll("_", " ")}: ${[...listCriteria(profile), formatInternalNames(profile.endpoint ?? "response")].join(" · ")}`;
    return [html.h3(title), renderPacketTable(therapies, stratumPackets, `Packets of ${title}`)];
  });
}

/** idPrefix distinguishes the elements of two cards. */
export function renderAudit(answer, idPrefix) {
  const [answerFileName, packetsFileName] = ["answer", "packets"].map((kind) => `${kind}-${answer.query_id.replaceAll(":", "_")}.json`);
  const status = html.div({ id: `${idPrefix}verification`, role: "status" });
  const packetsArea = html.div({ id: `${idPrefix}packets` });
  let packetsText;
  const loadPackets = async () => (packetsText ??= await getPacketsText(answer.query_id));
  const createAction = (label, run, attributes) => createButton(label, () => {
    status.querySelector(".request-error")?.remove(); // a failed verification stays
    run().catch((error) => setChildren(status, html.div({ class: error.status !== undefined && "request-error" }, createAlert(error.message))));
  }, attributes);

  async function runVerification() {
    setChildren(status, html.p("Verifying…"));
    const [result, digest] = await Promise.all([verifyAnswer(answer.query_id), loadPackets().then(computeDigest)]);
    if (!result.verified) throw new Error(`Verification failed: ${result.message}`);
    if (digest !== answer.packets_sha256) throw new Error(`Verification failed: the packets have the SHA-256 ${digest}, which is not the answer's.`);
    setChildren(status, html.p({ class: "notice success" }, html.strong("Verified. "),
      "The coordinator reproduced the answer byte for byte, and this browser confirmed the packets' SHA-256."));
  }

  return html.section({ class: "card audit screen-only" }, html.h2("Audit of ", html.code(answer.query_id)),
    html.p({ class: "hint" }, !answer.strata && "Each other outcome is a separate answer, with an audit under its own link. ",
      "Packets are confidential and can reveal patients' outcomes. Each read is logged."),
    html.div({ class: "actions" },
      createAction("Verify", runVerification, { id: `${idPrefix}verify`, class: "primary" }),
      createAction("Show packets", async () => setChildren(packetsArea, renderPackets(JSON.parse(await loadPackets()), answer)), { id: `${idPrefix}show-packets` }),
      createAction("Download answer", async () => downloadText(answerFileName, "application/json", await getAnswerText(answer.query_id))),
      createAction("Download packets", async () => downloadText(packetsFileName, "application/json", await loadPackets()))),
    status, packetsArea,
    html.p({ class: "hint" }, "To recompute without trusting the coordinator: ", html.code(`oncopool verify --answer ${answerFileName} --packets ${packetsFileName}`)));
}
