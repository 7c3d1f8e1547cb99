// Session and routing. The URL fragment selects the view: #query=ID, #board, #recent, #network, a profile for the form, or nothing.
// It can also carry token=TOKEN or error=MESSAGE, which are removed from the URL at once, or sign_in=ISSUER.

import { cancelPendingWork, clearToken, getSession, hasToken, setToken } from "./api.js";
import { createBoard } from "./board.js";
import { createButton, html, setChildren, setDocumentTitle } from "./dom.js";
import { clearDrafts, openDrafts } from "./drafts.js";
import { pollFollowUps } from "./follow-up.js";
import { readLinkedProfile } from "./link.js";
import { createNetworkView } from "./network.js";
import { loadModule, resetParser } from "./parser.js";
import { createRecentView } from "./recent.js";
import { createSignInView, forwardToProvider, takeReturnHash } from "./signin.js";
import { createWorkspace } from "./workspace.js";

const maxErrorLength = 300;
const [main, navigation, account] = ["main", "navigation", "account"].map((id) => document.getElementById(id));
let session;
let workspace;
let board; // created on its first visit, and kept so that its queries continue behind another view
let boardPosition; // when another view replaced the board

const views = [
  { name: "board", label: "Board list", role: "clinician", getElement: () => (board ??= createBoard(openDrafts(session))) },
  { name: "recent", label: "Recent", role: "clinician", getElement: createRecentView },
  { name: "network", label: "Network", getElement: () => createNetworkView(session) },
];

/** title never names a profile, because the tab's history keeps it after a sign-out. */
function showView(view, title) {
  setDocumentTitle(title);
  if (view.isConnected) return;
  if (board?.isConnected) boardPosition = { top: scrollY, focused: document.activeElement };
  main.replaceChildren(view);
}

/** Removes everything of the signed-in person from the document. The drafts remain for that person's next sign-in. */
function endSession() {
  session = workspace = board = boardPosition = undefined;
  for (const element of [main, navigation, account]) element.replaceChildren();
  cancelPendingWork();
  resetParser();
}

function showSignIn(errorMessage) {
  endSession();
  showView(createSignInView(errorMessage, signIn), "Sign in");
  main.querySelector(errorMessage ? "#token" : "h1").focus();
}

function signIn(token) {
  setToken(token);
  startSession();
}

function signOut() {
  clearToken();
  clearDrafts();
  history.replaceState(null, "", "/");
  showSignIn();
}

async function startSession() {
  endSession();
  showView(html.p({ class: "card progress", role: "status" }, "Signing in…"), "Sign in");
  try {
    session = await getSession();
  } catch (error) {
    if (!error.isTransient) clearToken();
    showSignIn(`Sign-in failed. ${error.message.replace(/^Authorization: ./, (prefix) => prefix.at(-1).toUpperCase())}`);
    return;
  }
  workspace = createWorkspace(session, openDrafts(session));
  setChildren(account, html.span(html.bdi(session.subject), " · ", html.bdi(session.hospital), " ", html.span({ class: "tag" }, session.role)),
    createButton("Sign out", signOut, { id: "sign-out" }));
  if (session.role === "clinician") pollFollowUps(); // each read of an auditor is saved in the store
  showRoute();
}

/** A "+" encodes a space only between words. Elsewhere, and between receptors, it is an unescaped sign, as in HER2+ and ER+PR-. */
function readRoute() {
  return new URLSearchParams(location.hash.slice(1).replace(/\+(?![\w(<>-]|%(?:28|2B|3C|3E|E2))|(?<=[EPH]R)\+(?=[EP]R|HER)/gi, "%2B"));
}

function showRoute() {
  const route = readRoute();
  const allowedViews = views.filter(({ role = session.role }) => role === session.role);
  const view = allowedViews.find(({ name }) => route.has(name));
  const queryLabel = session.role === "clinician" ? "New query" : "Audit";
  setChildren(navigation, html.a({ href: "#", "aria-current": !view && "page", onclick: workspace.startNewQuery }, queryLabel),
    allowedViews.map((listed) => html.a({ href: `#${listed.name}`, "aria-current": listed === view && "page" }, listed.label)));
  if (view) {
    showView(view.getElement(), view.label);
    main.querySelector("h1").focus();
    if (board?.isConnected && board.contains(boardPosition?.focused)) {
      boardPosition.focused.focus();
      scrollTo(0, boardPosition.top);
    }
  } else {
    showView(workspace.element, "Query");
    if (route.get("query")) workspace.openAnswer(route.get("query"), route.has("fixed_level"));
    else if (session.role === "clinician" && route.size > 0) workspace.prefillForm(...readLinkedProfile(route));
    else workspace.showIntroduction();
  }
}

function handleLocation() {
  const route = readRoute();
  const [token, errorMessage] = [route.get("token"), new URLSearchParams(location.hash.slice(1)).get("error")];
  if (token !== null || errorMessage !== null) {
    // Encoding the other parameters again would write a space as "+", which readRoute can take for a sign.
    const remaining = location.hash.slice(1).split("&").filter((parameter) => parameter && !["token", "error"].some((name) => new URLSearchParams(parameter).has(name))).join("&");
    const returnHash = takeReturnHash();
    history.replaceState(null, "", `/${remaining ? `#${remaining}` : returnHash}`);
  }
  if (token !== null) signIn(token);
  else if (errorMessage !== null) showSignIn(`Sign-in failed: ${errorMessage.slice(0, maxErrorLength)}`);
  else if (route.has("sign_in")) forwardToProvider(route);
  else if (session) showRoute();
  else if (hasToken()) startSession();
  else showSignIn();
}

// The second click of a double click would submit again, or reach the button that has replaced the first.
main.addEventListener("click", (event) => {
  if (event.detail > 1 && event.target.closest("button")) event.stopPropagation();
}, { capture: true });
addEventListener("hashchange", handleLocation);
// The back/forward cache keeps this document, while another one in the tab can sign out or change the drafts.
addEventListener("pagehide", endSession);
addEventListener("pageshow", (event) => event.persisted && handleLocation());
addEventListener("unauthorized", () => {
  if (!session) return;
  clearToken();
  showSignIn("Your session has expired or was revoked. Sign in again.");
});
loadModule("parser").catch(() => {}); // it loads during the sign-in, and the form reports a failure
handleLocation();
