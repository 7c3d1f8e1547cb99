// Reads the cell values of an .xlsx workbook in the browser, so that the file is not uploaded.
// The Content-Security-Policy forbids DOMParser, so the few elements that hold values are found by a tokenizer.

const maxUnzippedSize = 16 << 20;
const maxColumnCount = 256;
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
    if (name === "rPh") isPhonetic = !slash;
    else if (!slash && !isPhonetic) yield { name, attributes, text: attributes.endsWith("/") ? "" : text };
  }
}

function parseSharedStrings(xml) {
  const strings = [];
  for (const { name, text } of listStartTags(xml)) {
    if (name === "si") strings.push("");
    else if (name === "t") strings[strings.length - 1] += decodeText(text);
  }
  return strings;
}

function parseSheet(xml, sharedStrings) {
  const rows = [];
  let columnIndex, isShared;
  for (const { name, attributes, text } of listStartTags(xml)) {
    const [, letters, digits] = /\sr=["']([A-Z]*)(\d+)/.exec(attributes) ?? [];
    if (name === "row") {
      rows.push({ number: Number(digits ?? (rows.at(-1)?.number ?? 0) + 1), cells: [] });
      columnIndex = -1;
    } else if (name === "c") {
      columnIndex = letters ? [...letters].reduce((sum, letter) => 26 * sum + letter.charCodeAt(0) - 64, 0) - 1 : columnIndex + 1;
      isShared = /\st=["']s["']/.test(attributes);
    } else if ((name === "v" || name === "t") && text !== "") {
      if (columnIndex >= maxColumnCount) throw new Error(`a sheet exceeds the limit of ${maxColumnCount} columns`);
      const { cells } = rows.at(-1);
      while (cells.length <= columnIndex) cells.push("");
      cells[columnIndex] += isShared ? sharedStrings[Number(text)] : decodeText(text);
    }
  }
  return rows;
}

/** Returns the rows, {number, cells}, of each sheet. */
export async function readSheets(buffer) {
  try {
    const [members, budget, sheets] = [listMembers(buffer), { byteCount: maxUnzippedSize }, []];
    const stringsMember = members.find((member) => /^xl\/sharedStrings\.xml$/i.test(member.name));
    const sharedStrings = stringsMember ? parseSharedStrings(await readMemberText(stringsMember, budget)) : [];
    for (const member of members.filter(({ name }) => /^xl\/worksheets\/[^/]+\.xml$/.test(name))) {
      sheets.push(parseSheet(await readMemberText(member, budget), sharedStrings));
    }
    if (sheets.length === 0) throw new Error("it has no worksheet");
    return sheets;
  } catch (error) {
    throw new Error(`the file is not a valid .xlsx workbook: ${error.message}`);
  }
}
