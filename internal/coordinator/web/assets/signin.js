// The sign-in view.

import { listIssuers } from "./api.js";
import { createAlert, createTitle, html, setChildren } from "./dom.js";
import { clearDrafts } from "./drafts.js";
import { getLiveOrigin } from "./failover.js";

const returnHashKey = "oncopool.returnHash";

function saveReturnHash() {
  sessionStorage.setItem(returnHashKey, location.hash);
}

/** A sign-out at another origin cannot reach this one's storage, so the drafts do not stay behind. */
function prepareSignIn({ currentTarget: link }) {
  if (link.origin === location.origin) saveReturnHash();
  else clearDrafts();
}

/** A sign-in at another origin starts at that origin's page, because only its storage can keep the URL fragment. */
function getSignInURL(issuer) {
  const url = new URL(issuer.sign_in_url, getLiveOrigin());
  return url.origin === location.origin ? url.href : `${url.origin}/#${new URLSearchParams({ sign_in: issuer.name, route: location.hash.slice(1) })}`;
}

/** Continues the sign-in that another origin's page has started with the fragment parameters. */
export function forwardToProvider(parameters) {
  history.replaceState(null, "", `/#${parameters.get("route") ?? ""}`);
  saveReturnHash();
  location.replace(`/auth/login?${new URLSearchParams({ issuer: parameters.get("sign_in") })}`);
}

/** Removes and returns the URL fragment from which the browser went to a provider, or "". */
export function takeReturnHash() {
  const hash = sessionStorage.getItem(returnHashKey) ?? "";
  sessionStorage.removeItem(returnHashKey);
  return hash;
}

const maxIssuerCount = 6;

/** onToken receives a typed token. */
export function createSignInView(errorMessage, onToken) {
  const issuerList = html.div({ class: "issuers" });
  const renderIssuer = (issuer) => html.a({ class: "button primary", href: getSignInURL(issuer), onclick: prepareSignIn }, `Sign in with ${issuer.hospital} (${issuer.name})`);
  const showIssuers = (issuers) => {
    const showMatches = (text) => setChildren(issuerList, issuers.filter((issuer) => `${issuer.hospital} ${issuer.name}`.toLowerCase().includes(text)).slice(0, maxIssuerCount).map(renderIssuer));
    if (issuers.length > maxIssuerCount) {
      issuerList.before(html.div({ class: "field" }, html.label({ for: "hospital" }, `Find your hospital among ${issuers.length}`),
        html.input({ id: "hospital", type: "search", oninput: (event) => showMatches(event.target.value.trim().toLowerCase()) })));
    }
    showMatches("");
  };
  listIssuers().then(showIssuers, (error) => setChildren(issuerList, createAlert(error.message)));
  const input = html.input({ id: "token", type: "password", required: true, autocomplete: "off", "aria-describedby": "token-hint" });
  const handleSubmit = (event) => {
    event.preventDefault();
    onToken(input.value.trim());
  };
  return html.section({ class: "card sign-in" }, createTitle("Sign in"),
    html.p("Ask the alliance's hospitals how patients with a similar tumor responded. No patient record leaves its hospital."),
    errorMessage && createAlert(errorMessage), issuerList,
    html.form({ class: "field", onsubmit: handleSubmit }, html.label({ for: "token" }, "Access token"),
      html.p({ id: "token-hint", class: "hint" }, "From the operator. Kept until you close this tab."),
      html.div({ class: "input-row" }, input, html.button("Sign in"))));
}
