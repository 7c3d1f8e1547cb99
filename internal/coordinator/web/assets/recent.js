// The user's latest answers, which the network keeps.

import { getAnswerHash } from "./answer.js";
import { listRecentAnswers } from "./api.js";
import { createAlert, createButton, createTitle, html, setChildren } from "./dom.js";
import { renderUnmatchedFields } from "./form.js";
import { formatTherapiesIn, formatTime, listCriteria } from "./format.js";

function renderRow(answer) {
  return html.tr(
    html.th({ scope: "row" }, html.a({ href: getAnswerHash(answer.query_id) }, listCriteria(answer.profile, answer.cancer_type_name).join(" · ")), renderUnmatchedFields(answer.profile)),
    html.td(html.p(formatTherapiesIn(answer.headline, answer.therapies)), html.p({ class: "hint" }, answer.endpoint)),
    html.td({ class: "hint" }, formatTime(answer.created_at)));
}

function renderAnswers(answers) {
  if (answers.length === 0) return html.p("You have no answers yet. ", html.a({ href: "#" }, "Ask about a patient."));
  return html.table({ class: "stacked" }, html.thead(html.tr(["Profile", "Answer for the exact profile", "Saved"].map((heading) => html.th({ scope: "col" }, heading)))),
    html.tbody(answers.map(renderRow)));
}

export function createRecentView() {
  const content = html.div({ id: "recent" }, html.p({ class: "hint", role: "status" }, "Loading…"));
  const refreshList = () => listRecentAnswers().then(renderAnswers, (error) => createAlert(error.message)).then((children) => setChildren(content, children));
  refreshList();
  return html.section({ class: "card recent" }, html.header(createTitle("My recent answers"), createButton("Refresh", refreshList)), content);
}
