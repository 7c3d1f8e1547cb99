// Reads the cells of an .xlsx workbook in the browser, so that the file is not uploaded.
// The Content-Security-Policy forbids DOMParser, so the few elements that hold values are found by a tokenizer.

import { builtInFormats, formatNumber } from "./number-format.js";

const maxUnzippedSize = 16 << 20;
const maxMergedCellCount = maxUnzippedSize / 64;
const maxColumnCount = 16_384;
const entities = { amp: "&", lt: "<", gt: ">", quot: '"', apos: "'" };

/** Returns the members of a ZIP archive, from its central directory. */
function listMembers(buffer) {
  const view = new DataView(buffer);
  const [readUint16, readUint32] = [(offset) => view.getUint16(offset, true), (offset) => view.getUint32(offset, true)];
  let endOffset = buffer.byteLength - 22;
  while (readUint32(endOffset) !== 0x06054b50) endOffset--;
  let offset = readUint32(endOffset + 16);
  return Array.from({ length: readUint16(endOffset + 10) }, () => {
    const [nameLength, headerOffset] = [readUint16(offset + 28), readUint32(offset + 42)];
    const dataOffset = headerOffset + 30 + readUint16(headerOffset + 26) + readUint16(headerOffset + 28);
    const member = {
      name: new TextDecoder().decode(new Uint8Array(buffer, offset + 46, nameLength)),
      isDeflated: readUint16(offset + 10) === 8, data: new Uint8Array(buffer, dataOffset, readUint32(offset + 20)),
    };
    offset += 46 + nameLength + readUint16(offset + 30) + readUint16(offset + 32);
    return member;
  });
}

/** budget.byteCount is what all members together may still expand to. */
async function readMemberText({ isDeflated, data }, budget) {
  const stream = new Blob([data]).stream();
  const reader = (isDeflated ? stream.pipeThrough(new DecompressionStream("deflate-raw")) : stream).getReader();
  const chunks = [];
  for (let result = await reader.read(); !result.done; result = await reader.read()) {
    if ((budget.byteCount -= result.value.length) < 0) throw new Error(`its content exceeds the limit of ${maxUnzippedSize >> 20} MiB`);
    chunks.push(result.value);
  }
  return new Blob(chunks).text();
}

function decodeText(text) {
  return text.replace(/&(#?)(\w+);/g, (_, isNumeric, name) => (isNumeric ? String.fromCodePoint(Number(`0${name}`)) : entities[name]))
    .replace(/_x([0-9A-F]{4})_/g, (_, code) => String.fromCharCode(parseInt(code, 16)));
}

/** Yields each start tag with the text that follows it. It skips phonetic runs, which are no part of a value. */
function* listStartTags(xml) {
  let isPhonetic = false;
  for (const [, slash, name, attributes = "", text] of xml.matchAll(/<(\/?)(?:\w+:)?(\w+)([\s/][^<>]*)?>([^<]*)/g)) {
    const getAttribute = (key) => {
      const value = new RegExp(`[\\s:]${key}=(["'])(.*?)\\1`).exec(attributes)?.[2];
      return value && decodeText(value);
    };
    if (name === "rPh") isPhonetic = !slash;
    else if (!slash && !isPhonetic) yield { name, getAttribute, text: attributes.endsWith("/") ? "" : text };
  }
}

const findTags = (xml, tagName) => [...listStartTags(xml)].filter(({ name }) => name === tagName);
const isTrue = (value) => value === "1" || value === "true";

const isStrike = ({ name, getAttribute }) => name === "strike" && isTrue(getAttribute("val") ?? "1");

/** Returns {text, isStruck} for each element tagName of xml. */
function parseRichTexts(xml, tagName) {
  const items = [];
  for (const tag of listStartTags(xml)) {
    if (tag.name === tagName) items.push({ text: "", isStruck: false });
    else if (tag.name === "t") items.at(-1).text += decodeText(tag.text);
    else if (isStrike(tag)) items.at(-1).isStruck = true;
  }
  return items;
}

const listCellStyles = (xml) => findTags(xml.split(/<\/?(?:\w+:)?cellXfs\b/)[1] ?? "", "xf");

/** Returns for each style index whether its font is struck through. */
function parseStruckStyles(xml) {
  const fonts = parseRichTexts(xml.split(/<\/?(?:\w+:)?fonts\b/)[1] ?? "", "font");
  return listCellStyles(xml).map((tag) => fonts[tag.getAttribute("fontId") ?? 0]?.isStruck);
}

/** Returns the number format's code for each style index. */
function parseFormatCodes(xml) {
  const codes = { ...builtInFormats, ...Object.fromEntries(findTags(xml, "numFmt").map((tag) => [tag.getAttribute("numFmtId"), tag.getAttribute("formatCode")])) };
  return listCellStyles(xml).map((tag) => codes[tag.getAttribute("numFmtId")]);
}

/** Returns the column index and the row number of a reference such as B2. */
function parseReference(reference) {
  const [, letters, digits] = /^([A-Z]{1,3})(\d+)$/.exec(reference) ?? [];
  if (!letters) throw new Error(`the cell reference "${reference}" is not valid`);
  return [[...letters].reduce((sum, letter) => 26 * sum + letter.charCodeAt(0) - 64, 0) - 1, Number(digits)];
}

function convertCell({ column, type = "n", styleIndex, value, hasFormula, hasStruckRun }, book) {
  // A library that cannot calculate stores no result, or 0 with a request to recalculate. Only a text result can be empty.
  if (hasFormula && (value === undefined || (value === "" && type !== "str") || (value === "0" && type === "n" && book.isCalculationPending))) {
    return { column, text: "", problem: "the formula has no stored result; open the workbook in a spreadsheet program, recalculate it and save it" };
  }
  if (!value) return { column, text: "" };
  const shared = type === "s" ? book.sharedStrings[Number(value)] : { text: value };
  if (shared === undefined) throw new Error("a cell refers to none of the shared strings");
  const isStruck = hasStruckRun || shared.isStruck || book.struckStyles[styleIndex];
  if (type === "n") return { column, text: value, isStruck, label: formatNumber(value, book.formatCodes[styleIndex], book.is1904) };
  if (type === "b") return { column, text: isTrue(value) ? "TRUE" : "FALSE" };
  return { column, text: shared.text.trim(), isStruck };
}

/** Copies the first cell of each range, such as B2:C3, to the range's other cells in rows. */
function applyMergedRanges(rows, references) {
  const indexByNumber = new Map(rows.map((row, index) => [row.number, index]));
  const cellMaps = rows.map((row) => new Map(row.cells.map((cell) => [cell.column, cell])));
  let cellCount = 0;
  for (const reference of references) {
    const [[firstColumn, firstNumber], [lastColumn, lastNumber] = [firstColumn, firstNumber]] = reference.split(":").map(parseReference);
    const first = cellMaps[indexByNumber.get(firstNumber)]?.get(firstColumn);
    for (let index = indexByNumber.get(firstNumber); first && rows[index]?.number <= lastNumber; index++) {
      if ((cellCount += lastColumn - firstColumn + 1) > maxMergedCellCount) throw new Error(`the cell count of the merged ranges exceeds the limit of ${maxMergedCellCount}`);
      for (let column = firstColumn; column <= lastColumn; column++) {
        const hasConflict = (cellMaps[index].get(column) ?? first).text !== first.text;
        const problem = hasConflict ? "the cell stores another value than its merged range displays; unmerge the range" : first.problem;
        cellMaps[index].set(column, { ...first, column, problem, isMergedLeft: column > firstColumn, isMergedAbove: rows[index].number > firstNumber });
      }
    }
  }
  return rows.map((row, index) => ({ ...row, cells: [...cellMaps[index].values()].sort((a, b) => a.column - b.column) }));
}

function parseSheet(xml, book) {
  const [prologue, sheetData = "", rest] = xml.split(/<\/?(?:\w+:)?sheetData\b/);
  if (rest === undefined ? /<(?:\w+:)?row\b/.test(sheetData) : !/worksheet>\s*$/.test(rest)) throw new Error("a sheet is truncated");
  const rows = [];
  for (const { name, getAttribute, text } of listStartTags(sheetData)) {
    const cell = rows.at(-1)?.cells.at(-1);
    if (name === "row") {
      rows.push({ number: Number(getAttribute("r") ?? (rows.at(-1)?.number ?? 0) + 1), isHidden: isTrue(getAttribute("hidden")), cells: [] });
    } else if (name === "c") {
      const column = getAttribute("r") ? parseReference(getAttribute("r"))[0] : (cell?.column ?? -1) + 1;
      rows.at(-1).cells.push({ column, type: getAttribute("t"), styleIndex: getAttribute("s") ?? 0 });
    } else if (name === "f") {
      cell.hasFormula = true;
    } else if (isStrike({ name, getAttribute })) {
      cell.hasStruckRun = true;
    } else if (name === "v" || name === "t") {
      cell.value = (cell.value ?? "") + decodeText(text);
    }
  }
  for (const row of rows) row.cells = row.cells.map((cell) => convertCell(cell, book)).filter((cell) => cell.text !== "" || cell.problem);
  const mergedRows = applyMergedRanges(rows.filter((row) => row.cells.length > 0), findTags(rest ?? "", "mergeCell").map((tag) => tag.getAttribute("ref")));
  const hiddenFlags = new Uint8Array(maxColumnCount);
  for (const { getAttribute } of findTags(prologue, "col").slice(0, maxColumnCount)) {
    if (isTrue(getAttribute("hidden"))) hiddenFlags.fill(1, getAttribute("min") - 1, Number(getAttribute("max")));
  }
  for (const cell of mergedRows.flatMap((row) => row.cells)) cell.isColumnHidden = hiddenFlags[cell.column] === 1;
  return mergedRows;
}

async function readArchive(buffer) {
  const budget = { byteCount: maxUnzippedSize };
  const resolveName = (name, base = "/") => new URL(name.replaceAll("\\", "/"), `file://${base}`).pathname.toLowerCase();
  const members = new Map(listMembers(buffer).map((member) => [resolveName(member.name), member]));
  const readPart = (name) => (members.has(name) ? readMemberText(members.get(name), budget) : Promise.reject(new Error(`the part "${name}" is missing`)));
  const readRelationships = async (source) => findTags(await readPart(source.replace(/[^/]*$/, "_rels/$&.rels")), "Relationship")
    .map(({ getAttribute }) => ({ id: getAttribute("Id"), kind: getAttribute("Type").split("/").at(-1), target: resolveName(getAttribute("Target"), source) }));
  const workbookName = (await readRelationships("/")).find(({ kind }) => kind === "officeDocument")?.target;
  const [workbook, relationships] = [await readPart(workbookName), await readRelationships(workbookName)];
  const readOptionalPart = (partKind) => {
    const name = relationships.find(({ kind }) => kind === partKind)?.target;
    return members.has(name) ? readPart(name) : "";
  };
  const styles = await readOptionalPart("styles");
  const book = {
    sharedStrings: parseRichTexts(await readOptionalPart("sharedStrings"), "si"), formatCodes: parseFormatCodes(styles), struckStyles: parseStruckStyles(styles),
    is1904: isTrue(findTags(workbook, "workbookPr")[0]?.getAttribute("date1904")), isCalculationPending: isTrue(findTags(workbook, "calcPr")[0]?.getAttribute("fullCalcOnLoad")),
  };
  const sheets = [];
  for (const { getAttribute } of findTags(workbook, "sheet")) {
    const xml = await readPart(relationships.find(({ id }) => id === getAttribute("id"))?.target);
    sheets.push({ name: getAttribute("name"), isHidden: (getAttribute("state") ?? "visible") !== "visible", hasComments: /<(?:\w+:)?legacyDrawing\b/.test(xml), rows: parseSheet(xml, book) });
  }
  return sheets;
}

/** Returns each sheet as {name, isHidden, hasComments, rows}, with the rows that table.js describes. */
export function readSheets(buffer) {
  return readArchive(buffer).catch((error) => {
    throw new Error(`the file is not a valid .xlsx workbook: ${error.message}`);
  });
}
