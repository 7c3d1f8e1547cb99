// Reads a board list and writes its export, with the rules of the Go package boardlist. Nothing here makes a request.
// A row is {number, cells, isHidden}, and a cell {column, text, label, isMergedLeft, isMergedAbove, isColumnHidden, problem}. Blank cells are omitted.

import { isAligned, isHeader, readHeader } from "./header.js";
import { buildList, hasText } from "./patients.js";
import { readSheets } from "./workbook.js";

export const maxFileSize = 2 << 20;
const maxHeaderRow = 20;
const noHeaderMessage = "no header row was found; expected the columns Label, Cancer type, Findings, Stage, Line and Prior therapies";

function checkSize(size) {
  if (size > maxFileSize) throw new Error(`the file exceeds the limit of ${maxFileSize >> 20} MiB`);
}

/**
 * Yields the rows of text, whose lines end with LF, with their fieldCount. It stops at a row with isMalformed.
 * A quote inside a field is text. A spreadsheet's clipboard does not escape a leading quote either, so between tabs no field is malformed.
 */
function* parseRecords(text, separator, firstNumber) {
  const fieldPattern = separator === "\t" ? /(?: *"([^"\t]*(?:""[^"\t]*)*)" *|([^\t\n]*))([\t\n]|$)/y
    : new RegExp(`(?: *"([^"]*(?:""[^"]*)*)" *|(?! *")([^${separator}\\n]*))([${separator}\\n]|$)`, "y");
  for (let number = firstNumber, row = { number, cells: [], fieldCount: 0 }; ;) {
    const [whole, quoted, plain, terminator] = fieldPattern.exec(text) ?? [];
    if (whole === undefined) return yield { ...row, isMalformed: true };
    const cell = { column: row.fieldCount++, text: (plain ?? quoted.replaceAll('""', '"')).trim() };
    if (hasText(cell.text)) row.cells.push(cell);
    number += whole.split("\n").length - 1;
    if (terminator === separator) continue;
    if (row.fieldCount > 1 || row.cells.length > 0 || row.number === firstNumber) yield row;
    if (terminator === "") return undefined;
    row = { number, cells: [], fieldCount: 0 };
  }
}

/**
 * Refuses a row whose cells may be shifted. A short row between tabs can lack only its empty last cells, as editors
 * trim them, or any cell, as a browser copies no tab for a merged one. Its content must tell which.
 */
function checkRecords(rows, separator) {
  const expectedCount = rows[0].fieldCount;
  const remedy = separator === "\t" ? "give each row all its tabs, unmerge its cells or use an .xlsx file, remove a line break in a cell"
    : `put a value that contains "${separator}" or a line break in double quotes`;
  const header = readHeader(rows[0]);
  for (const { number, cells, fieldCount, isMalformed } of rows) {
    if (isMalformed) throw new Error(`row ${number} has a misplaced or unclosed double quote`);
    if (cells.length > 0 && fieldCount !== expectedCount && !(separator === "\t" && fieldCount < expectedCount && isAligned(cells, expectedCount - fieldCount, header))) {
      throw new Error(`the cell count of row ${number} is ${fieldCount}, but the header's is ${expectedCount}; ${remedy}, and remove a row that is no patient`);
    }
  }
  return rows.filter((row) => row.cells.length > 0);
}

/** Returns the result of buildList. */
export function parseListText(text) {
  checkSize(text.length);
  const lines = text.split(/\r\n|\r|\n/);
  for (const index of lines.slice(0, maxHeaderRow).keys()) {
    const rest = lines.slice(index).join("\n");
    const separator = [..."\t,;|"].find((candidate) => isHeader(parseRecords(rest, candidate, 1).next().value));
    if (!separator) continue;
    const titleRows = lines.slice(0, index).map((line, lineIndex) => parseRecords(line, separator, lineIndex + 1).next().value);
    return buildList(titleRows, checkRecords([...parseRecords(rest, separator, index + 1)], separator), []);
  }
  throw new Error(noHeaderMessage);
}

/** Reads the one visible sheet that has a header, and names the others. */
async function readWorkbookList(file) {
  const findHeaderIndex = ({ rows }) => rows.findIndex((row) => row.number <= maxHeaderRow && isHeader(row));
  const sheets = await readSheets(await file.arrayBuffer());
  const [listSheet, ...otherLists] = sheets.filter((sheet) => !sheet.isHidden && findHeaderIndex(sheet) >= 0);
  if (!listSheet || otherLists.length > 0) throw new Error(listSheet ? "several sheets hold a list; keep one, or copy and paste that sheet" : noHeaderMessage);
  const notes = sheets.filter((sheet) => sheet !== listSheet && sheet.rows.length > 0)
    .map((sheet) => `The sheet "${sheet.name}" is not read, because it ${sheet.isHidden ? "is hidden" : "has no header"}.`);
  if (listSheet.hasComments) notes.unshift("The sheet's comments and form controls are not read.");
  const headerIndex = findHeaderIndex(listSheet);
  return buildList(listSheet.rows.slice(0, headerIndex), listSheet.rows.slice(headerIndex), notes);
}

/** Returns the result of buildList for a CSV or .xlsx file. */
export async function readListFile(file) {
  checkSize(file.size);
  if (await file.slice(0, 4).text() === "PK\x03\x04") return readWorkbookList(file);
  // Unlike Blob.text, a FileReader follows a byte-order mark.
  const text = await new Promise((resolve, reject) => {
    Object.assign(new FileReader(), { onload: (event) => resolve(event.target.result), onerror: (event) => reject(event.target.error) }).readAsText(file);
  });
  if (text.includes("\ufffd")) throw new Error('the file is not UTF-8 text; save it as "CSV UTF-8", or as .xlsx without a password');
  return parseListText(text);
}

/** An apostrophe keeps a spreadsheet from running a cell as a formula or converting it. The byte-order mark declares UTF-8 to Excel. */
export function formatCSV(records) {
  const formatCell = (cell) => `"${/^\s*[-=+@]|^\d[\d\s.,:/eE+%-]*$/.test(cell) ? "'" : ""}${cell.replaceAll('"', '""')}"`;
  return `\ufeff${records.map((cells) => `${cells.map(formatCell).join(",")}\r\n`).join("")}`;
}
