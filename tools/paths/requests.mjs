#!/usr/bin/env node
// Times re-reads, verification, completion, the web page and CDS Hooks on a running local cluster, one request at a time.
// Usage: requests.mjs CLUSTER_DIRECTORY CDS_PORT. It needs oncopool and chromium on PATH.

import { execFileSync, spawn } from "node:child_process";
import { generateKeyPairSync, randomUUID, sign } from "node:crypto";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { setTimeout as sleep } from "node:timers/promises";

const [clusterDirectory, cdsPort] = process.argv.slice(2);
const { tokens, nodes } = JSON.parse(readFileSync(`${clusterDirectory}/cluster.json`));
const apiUrl = nodes.find((node) => node.api_url).api_url;
const scratchDirectory = mkdtempSync(`${tmpdir()}/paths-`);

async function measurePath(name, runCount, runOnce) {
  const durations = [];
  for (let index = 0; index < runCount; index++) {
    const start = performance.now();
    const result = await runOnce(index);
    durations.push(typeof result === "number" ? result : performance.now() - start);
  }
  durations.sort((a, b) => a - b);
  console.log(`${name}: median ${durations[runCount >> 1].toFixed(1)} ms, maximum ${durations.at(-1).toFixed(1)} ms of ${runCount}`);
}

async function fetchText(url, token, body) {
  const response = await fetch(url, { method: body === undefined ? "GET" : "POST", body, headers: { Authorization: `Bearer ${token}`, "Content-Type": "application/json" } });
  const text = await response.text();
  if (!response.ok) throw new Error(`${url}: status ${response.status}: ${text}`);
  return text;
}

async function measureAPI() {
  const { query_id: id } = JSON.parse(await fetchText(`${apiUrl}/v1/queries`, tokens.clinician, '{"profile": {"cancer_type": "NSCLC", "biomarkers": [{"gene": "EGFR"}]}}'));
  const url = `${apiUrl}/v1/queries/${id}`;
  const [answerFile, packetsFile] = [`${scratchDirectory}/answer.json`, `${scratchDirectory}/packets.json`];
  writeFileSync(answerFile, await fetchText(url, tokens.clinician));
  writeFileSync(packetsFile, await fetchText(`${url}/packets`, tokens.auditor));
  await measurePath("GET answer", 200, () => fetchText(url, tokens.clinician));
  await measurePath("GET packets", 200, () => fetchText(`${url}/packets`, tokens.auditor));
  await measurePath("POST verification", 200, () => fetchText(`${url}/verification`, tokens.auditor, ""));
  for (const command of [["version"], ["get", "--cluster", clusterDirectory, id], ["get", "--packets", "--cluster", clusterDirectory, id],
    ["verify", "--cluster", clusterDirectory, id], ["verify", "--answer", answerFile, "--packets", packetsFile]]) {
    await measurePath(`oncopool ${command.slice(0, 2).join(" ")}`, 20, () => execFileSync("oncopool", command));
  }
  for (const search of ["cancer_types?q=l", "cancer_types?q=lung adenocarcinomma", "genes?q=E", "genes?q=EGRF", "variants?gene=EGFR&q=L"]) {
    await measurePath(search, 100, () => fetchText(`${apiUrl}/v1/vocabulary/${search}`, tokens.clinician));
  }
  for (const contextCount of [0, 32]) {
    const context = Array.from({ length: contextCount }, (_, index) => ({ gene: "TP53", variant: `p.Arg${100 + index}His` }));
    const body = JSON.stringify({ profile: { cancer_type: "LUAD", biomarkers: [{ gene: "EGFR", variant: "L858R" }], context } });
    await measurePath(`interpretation, ${contextCount} context findings`, 100, () => fetchText(`${apiUrl}/v1/interpretations`, tokens.clinician, body));
  }
  return id;
}

/** Times a navigation in a new browser context, with an empty cache, until the answer's coverage is in the document. */
async function measurePage(queryId) {
  const browser = spawn("chromium", ["--headless", "--no-sandbox", "--disable-background-networking", "--remote-debugging-pipe", `--user-data-dir=${scratchDirectory}/browser`],
    { stdio: ["ignore", "ignore", "ignore", "pipe", "pipe"] });
  const resolvers = [];
  let buffer = "";
  browser.stdio[4].on("data", (data) => {
    const messages = (buffer + data).split("\0");
    buffer = messages.pop();
    for (const message of messages.map((text) => JSON.parse(text))) resolvers[message.id]?.(message.result);
  });
  const callBrowser = (method, params, sessionId) => new Promise((resolve) =>
    browser.stdio[3].write(`${JSON.stringify({ id: resolvers.push(resolve) - 1, method, params, sessionId })}\0`));
  const expression = `new Promise((resolve, reject) => setInterval(() => document.querySelector(".coverage") ? resolve(performance.now()) : performance.now() > 10000 && reject(), 2))`;
  try {
    await measurePath("web page with a saved answer", 10, async () => {
      const { browserContextId } = await callBrowser("Target.createBrowserContext");
      const { targetId } = await callBrowser("Target.createTarget", { url: "about:blank", browserContextId });
      const { sessionId } = await callBrowser("Target.attachToTarget", { targetId, flatten: true });
      await callBrowser("Page.navigate", { url: `${apiUrl}/#token=${tokens.clinician}&query=${queryId}` }, sessionId);
      const evaluation = await callBrowser("Runtime.evaluate", { expression, awaitPromise: true }, sessionId);
      if (!evaluation?.result.value) throw new Error("the page showed no answer within 10 s");
      await callBrowser("Target.disposeBrowserContext", { browserContextId });
      return evaluation.result.value;
    });
  } finally {
    callBrowser("Browser.close");
    await once(browser, "exit");
  }
}

function buildHookRequest(hook, variantCount) {
  const buildConcept = (code, display) => ({ coding: [{ code, display }] });
  const buildBundle = (resources) => ({ resourceType: "Bundle", entry: resources.map((resource, index) => ({ resource: { id: `r${index}`, subject: { reference: "Patient/p" }, ...resource } })) });
  const variants = Array.from({ length: variantCount }, (_, index) => ({
    resourceType: "Observation", status: "final", code: buildConcept("69548-6"), effectiveDateTime: "2020-01-05", valueCodeableConcept: buildConcept("LA9633-4", "Present"),
    component: [["48018-6", buildConcept("HGNC:1", index ? `ZNF${index}` : "EGFR")], ["48005-3", buildConcept("NP_1.1:p.Leu858Arg")]]
      .map(([code, valueCodeableConcept]) => ({ code: buildConcept(code), valueCodeableConcept })),
  }));
  const draftOrders = buildBundle([{ resourceType: "MedicationRequest", status: "draft", medicationCodeableConcept: { text: "osimertinib" } }]);
  return JSON.stringify({ hook, hookInstance: randomUUID(), context: { patientId: "p", selections: ["MedicationRequest/r0"], draftOrders },
    prefetch: { conditions: buildBundle([{ resourceType: "Condition", code: { text: "Lung adenocarcinoma" } }]), observations: buildBundle(variants) } });
}

async function measureCDSHooks() {
  const { publicKey, privateKey } = generateKeyPairSync("ed25519");
  const [issuer, baseUrl] = ["https://ehr.example", `http://127.0.0.1:${cdsPort}`];
  writeFileSync(`${scratchDirectory}/keys.json`, JSON.stringify({ keys: [{ ...publicKey.export({ format: "jwk" }), kid: "key" }] }));
  writeFileSync(`${scratchDirectory}/mapping.toml`, "version = 1\ndrugs.osimertinib = 'egfr_inhibitor'\n");
  const service = spawn("oncopool", ["cds-hooks", "--cluster", clusterDirectory, "--listen", `127.0.0.1:${cdsPort}`, "--issuer", issuer,
    "--jwks", `${scratchDirectory}/keys.json`, "--mapping", `${scratchDirectory}/mapping.toml`], { stdio: "ignore" });
  const signToken = (aud) => {
    const iat = Math.floor(Date.now() / 1000);
    const content = [{ alg: "EdDSA", typ: "JWT", kid: "key" }, { iss: issuer, aud, iat, exp: iat + 60, jti: randomUUID() }]
      .map((part) => Buffer.from(JSON.stringify(part)).toString("base64url")).join(".");
    return `${content}.${sign(null, Buffer.from(content), privateKey).toString("base64url")}`;
  };
  try {
    await sleep(2000); // The service refuses a token whose iat precedes its start.
    for (const [id, hook, expectedText] of [["profile", "patient-view", "L858R"], ["outcomes", "order-select", "query="]]) {
      for (const variantCount of [5, 200, 2000, 20000]) {
        const [url, body] = [`${baseUrl}/cds-services/oncopool-${id}`, buildHookRequest(hook, variantCount)];
        await measurePath(`${hook}, ${variantCount} variants, ${body.length} bytes`, variantCount > 2000 ? 3 : 10, async () => {
          const cards = await fetchText(url, signToken(url), body);
          if (!cards.includes(expectedText)) throw new Error(`expected "${expectedText}" in ${cards.slice(0, 1000)}`);
        });
      }
    }
  } finally {
    service.kill();
  }
}

try {
  await measurePage(await measureAPI());
  await measureCDSHooks();
} finally {
  rmSync(scratchDirectory, { recursive: true, maxRetries: 5 });
}
