// Turns the rows of table.js into patients, with the rules of boardlist/patients.go. Each cell is used, named in a note, or refused.

import headingsByColumn from "./columns.js";
import { groupBy } from "./format.js";
import { checkRepeatedHeader, checkSubheadings, createSubheadingsError, foldHeading, identifierPattern, isListColumn, isRowCounter, listOwnCells, placeholderPattern, qualifierPattern, readHeader } from "./header.js";
import { isGeneSymbol } from "./words.js";

const maxPatientCount = 150;
const maxNamedRowCount = 10;
/** The state of an assay that has no result. */
const noResultPattern = /^(pending|awaited|not (done|tested|performed|available)|unknown|failed|insufficient|qns)$/i;
const resultPattern = /^(\++|pos(itive)?|neg(ative)?|(not )?detected|present|absent|yes|no|mutated|wild.?type|wt)$/i;
/** The folded heading, or the blank one, of a column that can hold the result of the test to its left. */
const resultHeadingPattern = /^(test|ngs|biomarker|mutation|variant)?(results?|findings?|status|interpretation|class(ification)?|significance|call|detected)$|^$/;
/** A result other than an alteration, beside those of qualifierPattern. */
const absencePattern = /^(no?|nd|false|0|[-−–]ve|normal|equivocal|indeterminate|inconclusive|ordered|requested|sent|tbd|\?|not .*|(likely )?benign|(results? )?(pending|await).*|(no|none|nil)\b.*\b(mutation|variant|alteration|fusion|rearrangement|amplification|detected|found|identified|seen).*)$/i;
/** A result that only confirms the finding to its left, and does not narrow it. */
const alterationPattern = /^(\+|\+ve|pos(itive)?|(mutation |fusion )?detected|present|y(es)?|true|mut(ated|ant|ation)?|confirmed|actionable|(likely )?(pathogenic|oncogenic)( variant| mutation)?|tier (ii?|[12])[a-d]?|class [45])( \(((VAF )?[\d.]+ ?%|tier (ii?|[12])[a-d]?|class [45]|(likely )?pathogenic|ngs|pcr|fish|ihc)\)| (by|on) (ngs|pcr|fish|ihc)|(,| -) (VAF [1-9][\d.]* ?%|somatic|(likely )?pathogenic))?$/i;
/** A text that names a stain or an in situ hybridization, and a folded heading or cell that names nothing else. */
const [stainPattern, stainHeadingPattern] = [/\b(ihc|fish)\b/i, /^(results?(by)?)?(ihc|immunohistochemistry|f?ish|expression)(results?|status)?$/];
/** The folded heading of a column of methods. */
const assayHeadingPattern = /^(test(ing)?|assay|detection|method(s|ology)?|technique|platform|type)+$/;
/** A text that names the kind of its alteration. */
const describedFindingPattern = /fus(ion|ed)|rearrang|transloc|\bamp|gain|loss|del|express|mut|\bpos|high|deficien|dmmr|msi-h|[+%]|::|\w{3}-(abl|alk|ros1|ret|ntrk\d)\b|[a-z]\d{2,4}[a-z*]/i;
/** Pairs of a confirmation and the names alone that it narrows to a fusion, a mutation or a stain. */
const narrowingPatterns = [
  [/\bmut/i, /^(her-?2(\/neu)?|erbb2|alk|ros-?1|ret|(c-?)?met|(fgfr|ntrk)\d?)$/i],
  [/^(\+|pos)/i, /^(alk|ros-?1|nrg1|ntrk\d?|(c-?)?(met|kit|myc)|ar|mgmt|pten|mlh1|msh[26]|pms2|mdm2|cdk4|bcl[26])$/i],
  [/^(\+|pos|detected|present|y|true|confirmed)/i, /^(her-?2(\/neu)?|erbb2|pd-?l1|cd(20|30|117|274)|tmb|mmr|p16|p53|cldn18(\.2)?|folr1|dll3|trop-?2|psma|nectin-?4)$/i],
];
/** The name of a stain that is no gene symbol. */
const stainNamePattern = /^(c-?(met|kit|myc)|p16|p53|cd117|her-?2\/neu|ros-1)$/i;
/** A method that includes a stain or a hybridization, and one that includes a test for mutations. */
const [stainMethodPattern, sequencingPattern] = [/\b(ihc|immunohistochemistry|f?ish)\b/i, /\b(ngs|pcr|sequencing)\b/i];
/** A marker that has no alteration but a positive stain. */
const receptorPattern = /^(er|pr)$/i;
/** The folded heading of a column of results that names no test of its own, as "HPV status" does. */
const valueHeadingPattern = /^(test|assay|lab|final|overall|summary|clinical|acmg|yn|yesno|ngs|ihc|f?ish|pcr|molecular|(bio)?marker|mutation|variant)*(results?|findings?|status|outcome|conclusion|interpretation|class(ification)?|significance|call|detected|present|found|pos(itive)?neg(ative)?|pathogenicity|variant|score|value|level|expression)+(test|assay|lab|final|overall|summary|clinical|acmg|yn|yesno|ngs|ihc|f?ish|pcr|molecular|(bio)?marker|mutation|variant)*$/;
/** Those of them that can also describe the case. */
const caseHeadingPattern = /^(final|overall|clinical)?(status|outcome|conclusion)$/;
/** Those whose cells confirm or deny a finding. */
const verdictHeadingPattern = /result|class|significance|pathogenicity|call|detected|present|found|neg/;
/** A text with a negative result anywhere in it. */
const denialWordPattern = /\b(neg(ative)?|not (detected|found|identified|seen)|wild.?type|vus|(uncertain|unknown)( clinical)? significance|benign)\b/i;
/** Those that can belong to another test than a finding with a description. */
const methodPattern = /lab|ihc|ish|score|level|value|expression/;
/** A result that is no alteration, whatever its test. */
const normalValuePattern = /^(equivocal|(non?-?|not |un)(amplified|mutated|methylated|rearranged)|no (mutation|variant|alteration|fusion|amplification).*)$/i;
/** A marker with a category or a score that is no alteration. Beside a gene, "stable" and "0" describe the patient. */
const normalMarkerPattern = /\b((msi|mmr) (stable|mss|msi-?l|low|pmmr|proficient|intact|retained)|(her-?2|erbb2|pd-?l1|tmb|hrd|er|pr) (low|(ihc |score )?(0|[12]\+)|(<\s*1|0)\s*%))$/i;
/** An unknown heading whose cells are no result of the row's findings. */
const otherSubjectPattern = /^[#tnm]$|^[ms]\/[fn]$|\b(nr|item|mo|pi|rt|pmh|yr|unit|path|ki|age|sex|gender|dob|mrn|urn?|nhs|id|no|number|ecog|kps|ps|bmi|ward|bed|room|site|dr|md|by|gp|team|plan|lab|vaf|af|tnm|ct|mri|pet|hpv|ebv|hiv|hbv|hcv|psa|cea|ldh|afp|ca|fit|new|time|type|mdt|mtb)s?\b|\bfamily|\bhep(atitis)? ?[bc]\b|blood group|birth|address|phone|mail|country|language|account|location|department|service|meeting|fellow|registrar|resident|lateral|purity|gleason|germline|symptom|tobacco|indication|follow|next|chemo|name|date|perform|smok|pack|alcohol|weight|height|ethnic|race|allerg|comorbid|histor|histolog|grade|margin|node|nodal|metasta|mets|brain|imaging|scan|cytolog|hospital|clinic\b|cent(er|re)|insur|consult|doctor|physician|clinician|ologist|surg|nurse|present(er|ing)|refer|attending|provider|owner|method|assay|platform|panel|specimen|sample|biopsy|source|trial|consent|discuss|urgen|priorit|question|reason|decision|recommend|action|treatment|therap|regimen|drug|medication|response|alive|vital/i;
/** The heading of free text. */
const commentHeadingPattern = /note|comment|remark|summary|detail/i;
/** The heading of clinical text, whose negative results are usually those of other tests. */
const narrativeHeadingPattern = /^\s*(pathology|radiology|background|subtype|ihc)\s*$/i;
/** A text that starts with a negative result, or names a molecular test or an alteration. */
const molecularResultPattern = /^\W*(neg|not )|wild.?type|vus|significance|\b(f?ish|pcr|ngs|ihc|[dr]na|ctdna)\b|molecular|sequenc|panel|mutat|variant|fusion|rearrang|amplif/i;
/** A heading's word for a result. */
const resultWordPattern = /^(results?|mutat(ed|ions?)|sequencing|detected)$/i;
/** A heading's word that names no subject. */
const methodWordPattern = /^(panel|assay|lab|test|path|pathology|liquid|tissue|biopsy|specimen|sample|next|gen|generation|by|pcr|ngs|f?ish|ihc|gene|fusion|status|type|details?|summary|date|yes|no|y|n)$/i;
/** A text with an abbreviated negative result. */
const shortDenialPattern = /\bwt\b|[-−–](ve)?([\s,;\/]|$)/i;
/** A cell that is only the negative result of a test. */
const deniedResultPattern = /^(neg(ati[a-z]*)?|[-−–]ve|wild.?typ[a-z]*|wt|vus|absent|undetected|(not|nicht|niet|non|no|não|nao|pas|ikke|ej) (be )?(d[eé]t[eé]c?t|gedetect|found|identif|seen|mut|amplif|nachgew|nachweis|aangetoond|rilevat|påvis)\S*|(no|keine?|geen) mutati\S*( \S+)?)\W*$/i;
/** A number other than 0, a date or a time. None is the result of a gene. */
const quantityPattern = /^([1-9]|0\d)[\d\s.,:\/%-]*$/;
/** The name of a test that is no gene symbol. */
const markerPattern = /^(her-?2|pd-?l1|msi|mmr|tmb|hrd|er|pr|brca|erbb2|cd274|ntrk|ras|idh|fgfr)$/i;
/** A list whose items are single words. */
const wordListPattern = /^\S+(([,;/]| and) \S+)*$/;
/** A text that can have a heading, and one that has a heading on its own line. */
const [headingPattern, sectionPattern] = [/[\n:]/, /:\s*\n/];
/** profile.CellSeparator, which ends the scope of a heading. */
export const cellSeparator = "‖";
/** A text whose last item is only a gene symbol. */
const symbolPattern = /(^|[,;/\n]|\band )[^\S\n]*[a-z][a-z\d]*(-l?\d)?$/i;
/** The ways in which a row identifies its patient, in ascending order of strength. */
const [noIdentity, counterIdentity, labelIdentity] = [0, 1, 2];

export const hasText = (text) => text.trim() !== "";
const endsWithSymbol = (text) => symbolPattern.test(text) && !/\b(mss|[dp]mmr)$/i.test(text);
const findCell = (row, index) => row.cells.find((cell) => cell.column === index);
const formatColumnIndex = (index) => (index < 26 ? "" : formatColumnIndex(Math.floor(index / 26) - 1)) + String.fromCharCode(65 + (index % 26));

function classifyIdentity(row, header) {
  if (row.cells.some((cell) => isIdentifier(cell.column, header))) return labelIdentity;
  return row.cells.some((cell) => header.columns.get(cell.column) === "label") ? counterIdentity : noIdentity;
}

/** Returns whether the column at index names the patient, also if it is not read. */
function isIdentifier(index, header) {
  return (header.columns.get(index) === "label" && !isRowCounter(index, header)) || identifierPattern.test(foldHeading(header.headings.get(index) ?? ""));
}

/** Returns whether row, which starts a group, can continue the patient above: it shares a merged cancer type or identifier, and has no identifier of its own. */
function sharesPatientCell({ cells }, header) {
  return cells.some(({ column, isMergedAbove }) => isMergedAbove && (header.columns.get(column) === "cancer_type" || isIdentifier(column, header))) &&
    !cells.some(({ column, isMergedAbove }) => isIdentifier(column, header) && (!isMergedAbove || header.columns.get(column) === "label"));
}

/** Returns the rows of each patient. A label that is merged over several rows joins them. A hidden row is a group of its own. */
function groupRows(rows, header) {
  const { columns, headings } = header;
  const groups = [];
  let group, visibleTexts; // of the current label and its last visible row
  for (const row of rows) {
    if (!row.cells.some((cell) => cell.isMergedAbove && columns.get(cell.column) === "label")) group = undefined;
    if (row.isHidden) {
      groups.push([row]);
      continue;
    }
    if (group) {
      const cells = listOwnCells(row).filter((cell) => !cell.isMergedAbove || visibleTexts.get(cell.column) !== cell.text);
      const second = cells.find(({ column }) => columns.has(column) && !isListColumn(columns.get(column)) && !isRowCounter(column, header));
      if (second) throw new Error(`row ${row.number} continues the patient above, but has its own "${headings.get(second.column)}"; give it its own label, or merge that cell too`);
      group.push({ ...row, cells });
    } else {
      groups.push(group = [row]);
    }
    visibleTexts = new Map(row.cells.map((cell) => [cell.column, cell.text]));
  }
  return groups;
}

/** Returns whether the result text adds nothing to test. A stain or a hybridization confirms only a described finding. */
function confirmsFinding(text, test) {
  const finding = test.split(/[,;\n]/).at(-1).trim().replace(/ gene$/, "");
  if (!alterationPattern.test(text) || narrowingPatterns.some(([result, name]) => result.test(text) && name.test(finding))) return false;
  if (/^fusion/i.test(text)) return !isNameAlone(finding);
  const partners = finding.toUpperCase().split("-");
  return !stainPattern.test(text) || receptorPattern.test(test) || describedFindingPattern.test(finding) || (partners.length === 2 && partners.every(isGeneSymbol));
}

/** Returns whether a cell, which is not read, names a stain or a hybridization as the method of a gene alone, or is positive under such a heading. */
function isStainOfGene({ column: index, text }, row, header) {
  const heading = foldHeading(header.headings.get(index) ?? "");
  const isStainMethod = assayHeadingPattern.test(heading) && stainMethodPattern.test(text) && !sequencingPattern.test(text);
  if (!isStainMethod && !alterationPattern.test(text)) return false;
  const test = findCell(row, findTestIndex(index, header))?.text ?? "";
  const isStain = isStainMethod || [heading, heading.replace(foldHeading(test), "")].some((other) => stainHeadingPattern.test(other));
  return isStain && isNameAlone(test) && !receptorPattern.test(test);
}

/** Returns whether the cell at index can say that the test in a column to its left found nothing or has no result. The coordinator reads a negative result in a column of findings itself. */
function canDenyFinding(index, row, { columns, headings, continuedIndexes }, resultIndexes) {
  const heading = foldHeading(headings.get(index) ?? "");
  const isResultHeading = resultHeadingPattern.test(heading);
  let leftIndex = index - 1;
  while (!columns.has(index) && isResultHeading && heading !== "" && leftIndex > 0 && !columns.has(leftIndex)) leftIndex--; // a method or a date can lie between them
  const [text, left] = [index, leftIndex].map((position) => findCell(row, position)?.text);
  if (columns.get(leftIndex) !== "findings" || continuedIndexes.has(index) || !left || placeholderPattern.test(left) || noResultPattern.test(left)) return false;
  const [leftHeading, isSymbol, isPlaceholder] = [foldHeading(headings.get(leftIndex)), endsWithSymbol(left), placeholderPattern.test(text)];
  const isTestHeading = leftHeading === "biomarker";
  if (columns.has(index)) {
    if (columns.get(index) !== "findings" || heading === leftHeading) return false;
    if (isPlaceholder) return resultIndexes.has(index) || (isTestHeading && isResultHeading) || (isSymbol && (isTestHeading || isResultHeading));
    return noResultPattern.test(text) && (isResultHeading || isTestHeading);
  }
  const isCaseStatus = heading === "status" && !isTestHeading && leftHeading !== "mutation"; // beside a report, Status is that of the case
  if (isCaseStatus && (!isSymbol || leftIndex < index - 1)) return !isPlaceholder && qualifierPattern.test(text);
  if (isPlaceholder) return isResultHeading && heading !== "";
  if (isSymbol && isResultHeading && heading !== "" && (heading !== "status" || isTestHeading)) return !confirmsFinding(text, left);
  const isNamedTest = isSymbol && leftHeading.startsWith("biomarker");
  return ((isResultHeading || isNamedTest) && qualifierPattern.test(text)) || (isResultHeading && (noResultPattern.test(text) || absencePattern.test(text)));
}

/** Returns the index of the nearest column of findings to the left of a result at index, or else to its right. */
function findTestIndex(index, { columns }) {
  const indexes = [...columns.keys()].filter((other) => columns.get(other) === "findings");
  return indexes.findLast((other) => other < index) ?? indexes.find((other) => other > index);
}

const isEmpty = (text) => !text || placeholderPattern.test(text) || noResultPattern.test(text);

/** Returns whether a cell, in any column of results, would be dropped although it can deny or narrow the test that another cell names. */
function canDenyDistantTest({ column: index, text }, row, header) {
  const heading = foldHeading(header.headings.get(index) ?? "");
  if (!valueHeadingPattern.test(heading)) return false;
  const testIndex = findTestIndex(index, header);
  const test = findCell(row, testIndex)?.text;
  if (isEmpty(test)) return false;
  const testHeading = foldHeading(header.headings.get(testIndex));
  const isSymbol = endsWithSymbol(test) && wordListPattern.test(test);
  const isNamedTest = isSymbol || testHeading === "biomarker" || testHeading === "mutation";
  const isNormal = !isEmpty(text) && (qualifierPattern.test(text) || denialWordPattern.test(text) || normalValuePattern.test(text) || normalMarkerPattern.test(`${test} ${text}`));
  if (!isSymbol && methodPattern.test(heading) && (!isNamedTest || !isNormal)) return false;
  if (header.columns.has(index)) return testHeading === "biomarker" && isSymbol && isEmpty(text);
  if (caseHeadingPattern.test(heading) || header.columns.get(index - 1) === "prior_therapies") return isNamedTest && isNormal;
  if ((testHeading === "biomarker" && heading.startsWith("result")) || (isSymbol && !isEmpty(text) && (testHeading === "biomarker" || heading === "variant"))) return !confirmsFinding(text, test);
  if (!isEmpty(text) && verdictHeadingPattern.test(heading) && !methodPattern.test(heading)) return !confirmsFinding(text, test);
  return isNormal || (isNamedTest && (noResultPattern.test(text) || absencePattern.test(text)));
}

const isTestName = (word) => isGeneSymbol(word.toUpperCase()) || markerPattern.test(word);
const isNameAlone = (text) => isTestName(text) || stainNamePattern.test(text);
const listWords = (text) => text.toUpperCase().match(/[\p{L}\p{N}]+/gu) ?? [];

/** Returns whether text is a negative result under a heading that names only a result, a method or test itself. */
function deniesOwnTest(heading, text, test) {
  if (denialWordPattern.test(test) || shortDenialPattern.test(test)) return false;
  const [isName, testWords] = [isTestName(test), listWords(test)];
  const words = listWords(heading).filter((word) => !methodWordPattern.test(word));
  return words.length > 0 && words.every((word) => resultWordPattern.test(word) || (testWords.includes(word) && (isName || (isTestName(word) && !markerPattern.test(word))))) &&
    (deniedResultPattern.test(text) || qualifierPattern.test(text) || normalValuePattern.test(text) || (isName && (absencePattern.test(text) || denialWordPattern.test(text))));
}

/** Returns whether text, under a heading of clinical text, names neither test nor a molecular result. */
function isUnrelatedNarrative(heading, text, test) {
  const words = new Set(listWords(text));
  return narrativeHeadingPattern.test(heading) && !molecularResultPattern.test(text) && !listWords(test).some((word) => words.has(word));
}

/**
 * Returns whether a cell, under a heading that names neither a result nor another subject, can be the result of the row's test.
 * Beside the name of a test alone, any value but a confirmation can be, because its language is unknown.
 */
function canBeUnlabelledResult({ column: index, text }, row, header) {
  const [heading, testIndex] = [(header.headings.get(index) ?? "").replaceAll("_", " "), findTestIndex(index, header)];
  const [folded, test] = [foldHeading(heading), findCell(row, testIndex)?.text];
  const hasOwnTest = heading.split(/[^\p{L}\p{N}]+/u).some((word) => word === word.toUpperCase() && isTestName(word)) || markerPattern.test(heading);
  if (Object.values(headingsByColumn).flat().includes(folded) || valueHeadingPattern.test(folded) || isEmpty(test)) return false;
  if (!placeholderPattern.test(text) && deniesOwnTest(heading, text, test)) return true;
  if (otherSubjectPattern.test(heading) || hasOwnTest) return false;
  if (deniedResultPattern.test(text) || (denialWordPattern.test(text) && !commentHeadingPattern.test(heading) && !isUnrelatedNarrative(heading, text, test))) return true;
  if (heading === "" || commentHeadingPattern.test(heading)) return false;
  if (isTestName(test)) return !confirmsFinding(text, test) && (markerPattern.test(test) || !quantityPattern.test(text));
  return ["biomarker", "mutation"].includes(foldHeading(header.headings.get(testIndex))) && (qualifierPattern.test(text) || absencePattern.test(text) || noResultPattern.test(text));
}

/** Returns whether a cell only names a test, and has nothing in the next column, in which other rows have results. */
function lacksResult({ column: index, text }, row, { columns, headings }, resultIndexes) {
  return columns.get(index) === "findings" && resultIndexes.has(index + 1) && foldHeading(headings.get(index + 1) ?? "").startsWith("result") && !findCell(row, index + 1) &&
    endsWithSymbol(text) && !isEmpty(text);
}

/** Returns the text of the cells of findings in a patient's rows. A heading can continue in its column or merged heading, and ends at another column. */
function joinFindings(cells, rows, { continuedIndexes }) {
  return cells.slice(1).reduce((joined, { column, text }) => {
    const isOwnColumn = rows.length === 1 && !continuedIndexes.has(column);
    if (!isOwnColumn && sectionPattern.test(joined)) throw new Error(`row ${rows[0].number}: a heading in one cell of findings may apply to the next cell; put the patient's findings into one cell`);
    return joined + (isOwnColumn && headingPattern.test(joined) ? ` ${cellSeparator} ` : "; ") + text;
  }, cells[0]?.text ?? "");
}

/** resultIndexes are the columns in which some cell is only a result, such as "positive". */
function buildPatient(rows, header, resultIndexes) {
  const { columns, headings, continuedIndexes } = header;
  const notes = [];
  const cells = rows.flatMap((row) => listOwnCells(row).filter(({ column, text, problem, isStruck }) => {
    if (canDenyFinding(column, row, header, resultIndexes)) {
      throw new Error(`row ${row.number}, column ${formatColumnIndex(column)}: "${text}" can be the result of the test to its left; write the test and its result in one cell, or empty this cell`);
    }
    if (canDenyDistantTest({ column, text }, row, header) || (!columns.has(column) && isStainOfGene({ column, text }, row, header))) {
      throw new Error(`row ${row.number}, column ${formatColumnIndex(column)}: "${text}" can be the result of the test in column ${formatColumnIndex(findTestIndex(column, header))}; write the test and its result in one cell, or empty this cell`);
    }
    if (!columns.has(column) && canBeUnlabelledResult({ column, text }, row, header)) {
      throw new Error(`row ${row.number}, column ${formatColumnIndex(column)}: "${text}" can be the result of the test in column ${formatColumnIndex(findTestIndex(column, header))}; write that test with its result, as in "KRAS mutated" or "KRAS negative", and remove this column if the list is still refused`);
    }
    if (lacksResult({ column, text }, row, header, resultIndexes)) {
      throw new Error(`row ${row.number}, column ${formatColumnIndex(column)}: the test has no result in the next column; give its result, or empty this cell`);
    }
    if (isStruck && !row.isHidden && ![undefined, "label"].includes(columns.get(column))) {
      throw new Error(`row ${row.number}, column ${formatColumnIndex(column)}: the cell has struck-through text; delete that text, or hide the row`);
    }
    if (problem || [undefined, "label", "cancer_type"].includes(columns.get(column))) return true;
    const canBeResult = () => {
      const left = columns.get(column - 1) === "findings" && findCell(row, column - 1);
      return Boolean(left) && (resultIndexes.has(column) || endsWithSymbol(left.text));
    };
    if (placeholderPattern.test(text)) return continuedIndexes.has(column) && canBeResult();
    if (columns.get(column) !== "findings" || !noResultPattern.test(text) || continuedIndexes.has(column) || rows.length > 1 || canBeResult()) return true;
    notes.push(`No result: "${headings.get(column)}" (${text}).`);
    return false;
  }));
  const unreadable = cells.find((cell) => cell.problem && columns.has(cell.column));
  if (unreadable) throw new Error(`row ${rows[0].number}, column ${formatColumnIndex(unreadable.column)}: ${unreadable.problem}`);
  const listCells = (column) => cells.filter((cell) => columns.get(cell.column) === column);
  const values = Object.fromEntries(Object.keys(headingsByColumn).filter((column) => column !== "label").map((column) => [column, listCells(column).map((cell) => cell.text).join("; ")]));
  values.findings = joinFindings(listCells("findings"), rows, header);
  const unread = new Set(listCells(undefined).map((cell) => (headings.has(cell.column) ? `"${headings.get(cell.column)}"` : `column ${formatColumnIndex(cell.column)} (no heading)`)));
  if (unread.size > 0) notes.push(`Not read: ${[...unread].join(", ")}.`);
  return { rowNumber: rows[0].number, label: listCells("label").map((cell) => cell.label ?? cell.text).join(" "), values, notes };
}

/** Returns why patient, which starts in row, is no patient, or undefined. */
function findSkipReason(row, patient, { columns }) {
  if (row.isHidden) return "hidden";
  const isBanner = listOwnCells(row).length === 1 && new Set(row.cells.map((cell) => columns.get(cell.column))).size > 2;
  const isTotal = /^(grand |sub-?)?total\b/i.test(row.cells[0].text) && row.cells.slice(1).every((cell) => cell.isMergedLeft || /^\d+( patients?)?$/i.test(cell.text));
  return !Object.values(patient.values).some(hasText) || isBanner || isTotal ? "no tumor profile" : undefined;
}

function describeSkippedRows([reason, rows]) {
  const rest = rows.length > maxNamedRowCount ? ` and ${rows.length - maxNamedRowCount} more` : "";
  return `Not read (${reason}): row ${rows.slice(0, maxNamedRowCount).map((row) => row.number).join(", ")}${rest}.`;
}

/** Returns {patients: [{rowNumber, label, values, notes}], unusedHeadings, notes}. values holds the only cells that may be sent to a coordinator. */
export function buildList(titleRows, [headerRow, ...rows], sheetNotes) {
  const header = readHeader(headerRow);
  checkSubheadings(titleRows.find((row) => row.number === headerRow.number - 1), rows[0], header);
  const resultIndexes = new Set(rows.flatMap((row) => row.cells).filter((cell) => resultPattern.test(cell.text)).map((cell) => cell.column));
  const skipped = titleRows.filter((row) => listOwnCells(row).length > 1).map(({ number }) => ({ number, reason: "above the header" }));
  const patients = [];
  let previousIdentity = noIdentity;
  for (const group of groupRows(rows.filter((row) => !checkRepeatedHeader(row, header)), header)) {
    const patient = buildPatient(group, header, resultIndexes);
    const reason = findSkipReason(group[0], patient, header);
    if (reason) {
      skipped.push({ number: patient.rowNumber, reason });
      continue;
    }
    const identity = classifyIdentity(group[0], header);
    if (sharesPatientCell(group[0], header)) {
      throw new Error(`row ${patient.rowNumber} has no label, and shares a merged cell with the row above; give each patient a label under the heading Label, merged over the patient's rows`);
    }
    // A spreadsheet copies and exports a merged range as one value and blank cells.
    if (!patient.values.cancer_type && identity < previousIdentity) {
      throw new Error(`row ${patient.rowNumber} has neither a label nor a cancer type; move its cells to the patient that it continues, or give it a label`);
    }
    if (patients.length === 1 && !patients[0].values.cancer_type && previousIdentity === noIdentity && identity > noIdentity) throw createSubheadingsError(patients[0].rowNumber);
    previousIdentity = identity;
    if (!patient.values.cancer_type && header.hasCancerType) patient.notes.push("The list gives no cancer type.");
    if (patients.push(patient) > maxPatientCount) throw new Error(`the list exceeds the limit of ${maxPatientCount} patients`);
  }
  if (patients.length === 0) throw new Error("the list has no patient below its header");
  for (const [label, namesakes] of groupBy(patients, (patient) => patient.label)) {
    for (const patient of namesakes) {
      if (label === "" || namesakes.length > 1) patient.label = label === "" ? `Row ${patient.rowNumber}` : `${label} (row ${patient.rowNumber})`;
    }
  }
  return { patients, unusedHeadings: header.unusedHeadings, notes: [...groupBy(skipped, (row) => row.reason).map(describeSkippedRows), ...header.notes, ...sheetNotes] };
}
