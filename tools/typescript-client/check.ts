// Submits a query to one coordinator and re-reads it from another, through the
// types that check.sh generates from the served OpenAPI description.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import createClient from "openapi-fetch";
import type { paths } from "./schema.js";

const cluster: { tokens: { clinician: string }; nodes: { api_url?: string }[] } = JSON.parse(readFileSync(process.argv[2], "utf8"));
const [first, second] = cluster.nodes
  .filter((node) => node.api_url)
  .map((node) => createClient<paths>({ baseUrl: node.api_url, headers: { Authorization: `Bearer ${cluster.tokens.clinician}` } }));

const submitted = await first.POST("/v1/queries", {
  body: { profile: { cancer_type: "NSCLC", biomarkers: [{ gene: "EGFR", variant: "p.Leu858Arg" }] } },
});
assert.ok(submitted.data, submitted.error?.detail);
assert.deepEqual(submitted.data.profile.biomarkers, [{ gene: "EGFR", variant: "L858R" }]);

const reread = await second.GET("/v1/queries/{query_id}", { params: { path: { query_id: submitted.data.query_id } } });
assert.deepEqual(reread.data, submitted.data);

const regimens = await first.POST("/v1/queries", { body: { profile: { cancer_type: "NSCLC", after: "Paraplatin", therapy_level: "regimen" } } });
assert.ok(regimens.data, regimens.error?.detail);
assert.deepEqual([regimens.data.profile.after, regimens.data.profile.therapy_level], ["carboplatin", "regimen"]);

const rejected = await first.POST("/v1/queries", { body: { profile: { cancer_type: "LAUD" } } });
assert.equal(rejected.error?.errors?.[0].suggestions?.[0], "LUAD");

console.log(`submitted and re-read ${submitted.data.query_id}: ${submitted.data.message}`);
