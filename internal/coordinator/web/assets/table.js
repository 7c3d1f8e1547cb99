// Reads a board list and writes its export, with the rules of the Go package boardlist. Nothing here makes a request.

import headingsByColumn from "./columns.js";
import { readSheets } from "./workbook.js";

const maxPatientCount = 150;
const maxFileSize = 2 << 20;
const maxHeaderRow = 20;
const noHeaderMessage = "no header row was found; expected the columns Label, Cancer type, Findings, Stage, Line and Prior therapies";
const columnByHeading = new Map(Object.entries(headingsByColumn).flatMap(([column, headings]) => headings.map((heading) => [heading, column])));

const hasText = (cell) => cell.trim() !== "";
const listColumns = (headings) => headings.map((heading) => columnByHeading.get(heading.normalize("NFKC").toLowerCase().replace(/\P{L}/gu, "")));

function isHeader(cells) {
  const known = listColumns(cells).filter(Boolean);
  return known.length > 1 && (known.includes("cancer_type") || known.includes("findings"));
}

function checkSize(size) {
  if (size > maxFileSize) throw new Error(`the file exceeds the limit of ${maxFileSize >> 20} MiB`);
}

/** Returns the rows, {number, cells}, of CSV text whose lines end with LF. The last row has isMalformed if a quote is misplaced. */
function parseCSV(text, separator) {
  const cellPattern = new RegExp(`(?: *"([^"]*(?:""[^"]*)*)"|([^"${separator}\\n]*))([${separator}\\n]|$)`, "y");
  const rows = [{ number: 1, cells: [] }];
  for (let lineNumber = 1; ;) {
    const [whole, quoted, plain, terminator] = cellPattern.exec(text) ?? [];
    if (whole === undefined) return [...rows.slice(0, -1), { ...rows.at(-1), isMalformed: true }];
    rows.at(-1).cells.push(plain ?? quoted.replaceAll('""', '"'));
    lineNumber += whole.split("\n").length - 1;
    if (terminator === "") return rows;
    if (terminator === "\n") rows.push({ number: lineNumber, cells: [] });
  }
}

/** Refuses a row whose cells may be shifted, because part of a label could then be sent as a cancer type. */
function checkRows(rows, separator) {
  const expectedCount = rows[0].cells.length;
  for (const { number, cells, isMalformed } of rows) {
    if (isMalformed) throw new Error(`row ${number} has a misplaced or unclosed double quote`);
    if (cells.length > expectedCount || (cells.length < expectedCount && separator !== "\t")) {
      throw new Error(`the cell count of row ${number} is ${cells.length}, but the header's is ${expectedCount}; ` +
        `put a value that contains ${JSON.stringify(separator)} in double quotes, and remove a row that is no patient`);
    }
  }
  return rows;
}

function buildPatient(columns, { number, cells }) {
  const getValue = (column) => cells.filter((cell, index) => columns[index] === column && hasText(cell)).map((cell) => cell.trim()).join(column === "label" ? " " : "; ");
  const { label, ...values } = Object.fromEntries(Object.keys(headingsByColumn).map((column) => [column, getValue(column)]));
  return { label: label || `Row ${number}`, values };
}

function buildList([{ cells: headings }, ...rows]) {
  const columns = listColumns(headings);
  const unusedHeadings = headings.filter((heading, index) => !columns[index] && hasText(heading)).map((heading) => heading.trim());
  const repeatedIndex = columns.findIndex((column, index) => column && column !== "label" && column !== "findings" && columns.indexOf(column) < index);
  if (repeatedIndex >= 0) throw new Error(`the columns "${headings[columns.indexOf(columns[repeatedIndex])]}" and "${headings[repeatedIndex]}" mean the same; keep one`);
  if (unusedHeadings.length > 0 && !(columns.includes("cancer_type") && columns.includes("findings"))) {
    throw new Error(`the header has the unknown column "${unusedHeadings[0]}", so it needs both Cancer type and Findings; rename or add the missing one`);
  }
  const patientRows = rows.filter(({ cells }) => !isHeader(cells) || listColumns(cells).join() !== columns.join());
  if (patientRows.length === 0) throw new Error("the list has no patient below its header");
  if (patientRows.length > maxPatientCount) throw new Error(`the list exceeds the limit of ${maxPatientCount} patients`);
  return { patients: patientRows.map((row) => buildPatient(columns, row)), unusedHeadings };
}

/** Returns {patients: [{label, values}], unusedHeadings}. values holds the only cells that may be sent to a coordinator. */
export function parseListText(text) {
  checkSize(text.length);
  const lines = text.split(/\r\n|\r|\n/);
  for (const [index, line] of lines.slice(0, maxHeaderRow).entries()) {
    const separator = [..."\t,;|"].find((candidate) => isHeader(parseCSV(line, candidate)[0].cells));
    if (!separator) continue;
    const rows = parseCSV("\n".repeat(index) + lines.slice(index).join("\n"), separator);
    return buildList(checkRows(rows.filter((row) => row.isMalformed || row.cells.some(hasText)), separator));
  }
  throw new Error(noHeaderMessage);
}

/** Returns the same as parseListText, for a CSV or .xlsx file. */
export async function readListFile(file) {
  checkSize(file.size);
  if (await file.slice(0, 4).text() !== "PK\x03\x04") {
    // Unlike Blob.text, a FileReader follows a byte-order mark.
    const text = await new Promise((resolve, reject) => {
      Object.assign(new FileReader(), { onload: (event) => resolve(event.target.result), onerror: (event) => reject(event.target.error) }).readAsText(file);
    });
    if (text.includes("\ufffd")) throw new Error('the file is not UTF-8 text; save it as "CSV UTF-8", or as .xlsx without a password');
    return parseListText(text);
  }
  const tables = (await readSheets(await file.arrayBuffer())).flatMap((rows) => {
    const headerIndex = rows.findIndex((row) => row.number <= maxHeaderRow && isHeader(row.cells));
    return headerIndex < 0 ? [] : [rows.slice(headerIndex).filter((row) => row.cells.some(hasText))];
  });
  if (tables.length !== 1) throw new Error(tables.length === 0 ? noHeaderMessage : "several sheets hold a list; keep one, or copy and paste that sheet");
  return buildList(tables[0]);
}

/** An apostrophe keeps a spreadsheet from running a cell as a formula or converting it. The byte-order mark declares UTF-8 to Excel. */
export function formatCSV(records) {
  const formatCell = (cell) => `"${/^\s*[-=+@]|^\d[\d\s.,:/eE+%-]*$/.test(cell) ? "'" : ""}${cell.replaceAll('"', '""')}"`;
  return `\ufeff${records.map((cells) => `${cells.map(formatCell).join(",")}\r\n`).join("")}`;
}
