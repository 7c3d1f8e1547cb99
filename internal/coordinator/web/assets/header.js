// Reads the header of a board list and recognizes further headers, with the rules of boardlist/header.go.

import headingsByColumn from "./columns.js";
import { groupBy } from "./format.js";
import { findUnknownText, hasGeneSymbol, isTypicalOf, resemblesColumn } from "./words.js";

const columnByHeading = new Map(Object.entries(headingsByColumn).flatMap(([column, headings]) => headings.map((heading) => [heading, column])));
/** The values that fold to a heading, such as the gene ID3. */
const valuePattern = /\d|^(no|failed)\W*$/i;
/** The folded headings of a patient's identifiers, also those that are not in headingsByColumn. */
export const identifierPattern = /^(pt|pat|patient|full|first|last|family|given|sur|fore)?s?(name|initials|mrn|dob|dateofbirth)$|^(pt|patient|hospital)(no|number|id)$/;
/** A group heading whose cells are not alterations. */
export const qualifierPattern = /^\W*(not (detected|found)|undetected|absent|ruled.out|excluded( by| on|$)|(pertinent )?neg(atives?)?|wild.?type|wt|vus|(variants? of )?(uncertain|unknown) significance|benign)\b|^\(?[-−–]\)?$/i;
/** A group heading whose cells are not failed therapies or finished assays. A title can start with the same words. */
const statusPattern = /^\W*(ongoing|current|planned)\b/i;
/** A text about the meeting or the document, which says nothing about a column. */
const titlePattern = /\b(board|meeting|conference|mdt|mtb|agenda|cases|patients|room|hospital|clinic|cent(er|re)|department|oncology|confidential|page|dr|prof|chair|held on)\b|^\W*((current )?as (of|at)|current (list|week|version)|date|(last )?updated|printed|version|week)\b/i;
/** A group heading that leaves the meaning of its columns unchanged. */
const neutralPattern = /^(\W*(molecular|genomics?|genetics?|pathology|tumou?r|somatic|pathogenic|detected|positive|clinical|disease|profil(e|ing)|results?|reports?|data|details|information|findings|biomarkers|mutations|alterations|ngs|prior|previous|treatments?|therapy|therapies|history|and|required|optional|free text)\b)+\W*$/i;
/** A cell that has no value. Joined to another cell, it would be a result. */
export const placeholderPattern = /^([-–—]|n\/?a|none|nil)$/i;
/** A weekday, a label with its value, or a name with an initial. None of them heads a column. */
const remarkPattern = /\b(Mon|Tues?|Wed(nes)?|Thu(rs?)?|Fri|Sat(ur)?|Sun)(day)?\b|:\s*\S|\b[A-Z]\.? [A-Z][a-z]/;
/** The ICD-10 code of a neoplasm. */
const diagnosisCodePattern = /^[CD]\d\d/;
/** A text that starts with a date, or with a workbook's serial number of one. */
const datePattern = /^\W*((mon|tue|wed|thu|fri|sat|sun)[a-z]*\W+)?(\d{4}|\d\d?[./-]\d\d?[./-]\d|(\d\d?(st|nd|rd|th)?\W*)?(jan(uary)?|feb(ruary)?|mar(ch)?|apr(il)?|may|june?|july?|aug(ust)?|sep(t|tember)?|oct(ober)?|nov(ember)?|dec(ember)?)\b)/i;

export const foldHeading = (heading) => heading.normalize("NFKC").toLowerCase().replace(/\P{L}/gu, "");
/** A heading such as "Biomarkers (-)" is unknown, because its cells are not alterations. "Biomarkers (+/-)" is known. */
const findColumn = (heading) => (/(^|[^+/\s])\s*[-−–](\s*[)\]]|[\s:]*$)/.test(heading) ? undefined : columnByHeading.get(foldHeading(heading)));
const isSentColumn = (column) => column !== undefined && column !== "label";
const repeatsHeading = (cell, { headings, continuedIndexes }) => !continuedIndexes.has(cell.column) && cell.text.toLowerCase() === headings.get(cell.column)?.toLowerCase();
export const isListColumn = (column) => column === "findings" || column === "prior_therapies";
export const listOwnCells = (row) => row.cells.filter((cell) => !cell.isMergedLeft);
/** Returns whether the column at index is a label that can number the rows instead of the patients. */
export const isRowCounter = (index, { headings }) => foldHeading(headings.get(index) ?? "") === "no";

export function isHeader(row) {
  const known = listOwnCells(row).map((cell) => findColumn(cell.text)).filter(Boolean);
  return known.length > 1 && (known.includes("cancer_type") || known.includes("findings"));
}

/** Returns {headings, columns, continuedIndexes, unusedHeadings, hasCancerType, notes}. The first two are maps by column index, and continuedIndexes are the further columns of merged headings. */
export function readHeader(row) {
  const headings = new Map(row.cells.map((cell) => [cell.column, cell.text]));
  const columns = new Map(row.cells.map((cell) => [cell.column, findColumn(cell.text)]).filter(([, column]) => column));
  const findingsCells = row.cells.filter((cell) => columns.get(cell.column) === "findings");
  if (findingsCells.some((cell) => !cell.isColumnHidden)) {
    for (const cell of findingsCells.filter(({ isColumnHidden }) => isColumnHidden)) columns.delete(cell.column); // it can hold an earlier report
  }
  const cellsByColumn = new Map(groupBy(listOwnCells(row), (cell) => columns.get(cell.column)));
  for (const [column, [first, second]] of cellsByColumn) {
    if (column && column !== "label" && column !== "findings" && second) throw new Error(`the columns "${first.text}" and "${second.text}" mean the same; keep one`);
  }
  const unusedHeadings = (cellsByColumn.get(undefined) ?? []).map((cell) => cell.text);
  if (unusedHeadings.length > 0 && !(cellsByColumn.has("cancer_type") && cellsByColumn.has("findings"))) {
    throw new Error(`the header has the unknown column "${unusedHeadings[0]}", so it needs both Cancer type and Findings; rename or add the missing one`);
  }
  return {
    headings, columns, continuedIndexes: new Set(row.cells.filter((cell) => cell.isMergedLeft).map((cell) => cell.column)), unusedHeadings, hasCancerType: cellsByColumn.has("cancer_type"),
    notes: row.cells.filter((cell) => cell.isColumnHidden && isSentColumn(columns.get(cell.column))).map((cell) => `The hidden column "${cell.text}" is read.`),
  };
}

/** Tolerates the headings that are also values, such as the assay NGS in an unused column or the surname Case. */
function isAnotherHeader(row, header) {
  const cells = listOwnCells(row).map((cell) => {
    const isValue = valuePattern.test(cell.text);
    return { ...cell, isValue, named: isValue ? undefined : findColumn(cell.text), expected: header.columns.get(cell.column) };
  });
  const usedCells = cells.filter((cell) => cell.expected);
  const isCertainHeading = (cell) => repeatsHeading(cell, header) || (!cell.isValue && identifierPattern.test(foldHeading(cell.text))) ||
    (isSentColumn(cell.expected) && cell.named && cell.named !== cell.expected);
  if (["cancer_type", "findings"].every((column) => cells.some((cell) => cell.named === column))) return true;
  return cells.length > 1 && usedCells.some((cell) => isSentColumn(cell.expected)) && (usedCells.some(isCertainHeading) || usedCells.filter((cell) => cell.named).length > 1);
}

/** Returns whether row repeats the header. It refuses another header, below which a name could be in a column that is sent. */
export function checkRepeatedHeader(row, header) {
  const known = row.cells.filter((cell) => findColumn(cell.text));
  const isSame = (cell) => findColumn(cell.text) === header.columns.get(cell.column);
  if (isHeader(row) && known.every((cell) => isSame(cell) || repeatsHeading(cell, header)) && known.filter(isSame).length === header.columns.size) return true;
  if (isAnotherHeader(row, header)) throw new Error(`row ${row.number} is a second header with other columns; give all patients the same columns`);
  if (hasOnlyUnknownText(row, header)) throw new Error(`row ${row.number} has no term that fits its column, so it may be a second header; correct or remove it, and give all patients the same columns`);
  return false;
}

/** Returns whether row has unknown words in several columns of the profile, and profile text in none. */
function hasOnlyUnknownText(row, { columns }) {
  const cells = listOwnCells(row).map(({ column, text }) => [columns.get(column), text]).filter(([column]) => isSentColumn(column) && !row.isHidden);
  return !cells.some(([column, text]) => isTypicalOf(column, text) || (column === "cancer_type" && diagnosisCodePattern.test(text))) &&
    cells.filter(([column, text]) => !text.startsWith("#") && /\p{L}/u.test(findUnknownText(column, text))).length > 1 &&
    !cells.some(([column, text]) => column === "cancer_type" && resemblesColumn(column, text)); // the search for a correction is slow, so it comes last
}

/** Returns whether the cells of a row that has missingCount fields too few are certainly under their own headings. */
export function isAligned(cells, missingCount, { columns, hasCancerType }) {
  let isAnchored = false; // a shifted cell shifts all that follow it, so the cells before one that is certainly not shifted need no comparison
  return cells.some(({ column, text }) => columns.get(column) === (hasCancerType ? "cancer_type" : "findings") && resemblesColumn(columns.get(column), text)) &&
    cells.toReversed().every(({ column: index, text }) => {
      const column = columns.get(index);
      const isTypical = isSentColumn(column) && resemblesColumn(column, text);
      if (isSentColumn(column) && !isTypical && findUnknownText(column, text)) return false;
      if (isAnchored || placeholderPattern.test(text) || (!isSentColumn(column) && /^\d{1,3}$/.test(text))) return true;
      isAnchored = isTypical;
      // The dictionaries share words, so only a stage, a line or an endpoint outweighs a word of the cell's own column.
      return ![...columns].some(([laterIndex, later]) => laterIndex > index && laterIndex <= index + missingCount &&
        isSentColumn(later) && later !== column && (!isTypical || (later !== "cancer_type" && !isListColumn(later))) &&
        isTypicalOf(later, text) && !findUnknownText(later, text));
    });
}

/**
 * Returns whether row has a cell in a further column of a heading, as subheadings do, and not the one cancer type of a patient.
 * A CSV file has a merged heading as one heading and blank cells. Under a repeated heading, row must also lack a label.
 * A cell for which isTitle returns true is no subheading.
 */
function dividesHeading(row, { columns, headings, continuedIndexes, hasCancerType }, isTitle = () => false) {
  const cells = listOwnCells(row).filter((cell) => !cell.isMergedAbove);
  const keyCount = cells.filter((cell) => columns.get(cell.column) === (hasCancerType ? "cancer_type" : "label")).length;
  const isUnlabelled = !row.cells.some((cell) => columns.get(cell.column) === "label");
  const isFurtherColumn = (index) => isListColumn(columns.get(index - 1)) &&
    (continuedIndexes.has(index) || !headings.has(index) || (isUnlabelled && columns.get(index) === columns.get(index - 1) && hasCancerType));
  return cells.some((cell) => isFurtherColumn(cell.column) && !isTitle(cell)) && (keyCount === 0 || (keyCount > 1 && hasCancerType));
}

/** Returns whether text, above the header, changes the meaning of column. "Planned for 8 Jan" does so only above therapies. */
function isQualifier(text, column) {
  const isStatus = statusPattern.test(text) && !titlePattern.test(text) && (column === "prior_therapies" || !/\d/.test(text));
  return isListColumn(column) && (isStatus || qualifierPattern.test(text));
}

/** Returns whether row, which is directly above the header, has headings of list columns and not only a title or a date. */
function hasGroupHeadings(row, header) {
  const { columns } = header;
  const cells = listOwnCells(row);
  const hasTitleText = ({ text }) => titlePattern.test(text) || datePattern.test(text);
  const isTitle = (cell) => {
    // Any text above a column that is not read is a title, unless it forms a pair with a heading on its left.
    const isPaired = cells.some((left) => left.column === cell.column - 1 && !hasTitleText(left));
    return !isQualifier(cell.text, columns.get(cell.column - 1)) && (hasTitleText(cell) || (!columns.has(cell.column) && !isPaired));
  };
  // A patient above the header is named in a note.
  const isPatient = cells.some(({ column, text }) => columns.get(column) === "findings" && hasGeneSymbol(text)) &&
    cells.some(({ column, text }) => columns.get(column) === "cancer_type" && !neutralPattern.test(text) && isTypicalOf("cancer_type", text));
  // One remark to the right of a title, such as a name or a weekday, is no heading unless it has a word of the notation.
  const others = cells.slice(1).filter((cell) => !hasTitleText(cell) && isSentColumn(columns.get(cell.column)));
  const isRemark = (cell) => others.length === 1 && others[0] === cell && cells[0].column === 0 && !findColumn(cells[0].text) && !isListColumn(columns.get(0)) &&
    remarkPattern.test(cell.text) && !isTypicalOf("findings", cell.text) && !isTypicalOf("any", cell.text);
  const isUnknownHeading = (cell) => isListColumn(columns.get(cell.column)) && !isPatient && !hasTitleText(cell) && !isRemark(cell) && !neutralPattern.test(cell.text) && !statusPattern.test(cell.text);
  return dividesHeading(row, header, isTitle) ||
    cells.some((cell) => ((cell.column > 0 || !hasTitleText(cell)) && isQualifier(cell.text, columns.get(cell.column))) || (isUnknownHeading(cell) && (cell.column > 0 || cells.length > 1)));
}

export function createSubheadingsError(rowNumber) {
  return new Error(`row ${rowNumber} may be a second level of headings; use one header row, and state a negative result in its cell, or complete the row if it is a patient`);
}

/** Refuses a second level of headings, such as Detected and Not detected, which changes the meaning of a column. Both rows are optional. */
export function checkSubheadings(rowAbove, rowBelow, header) {
  if (rowAbove && hasGroupHeadings(rowAbove, header)) throw createSubheadingsError(rowAbove.number);
  if (rowBelow && dividesHeading(rowBelow, header)) throw createSubheadingsError(rowBelow.number);
}
