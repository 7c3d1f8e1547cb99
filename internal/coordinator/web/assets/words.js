// Decides which cells of a board list are profile text, with the rules of boardlist/words.go. No other cell is sent.

import builtinWords from "./builtin-words.js";

const maxSuggestionCount = 3;
const maxWordLength = 128;
const minFoldedLength = 8;
const maxRunLength = 3;
const minLabelCodeLength = 3;
const wordPattern = /[\p{L}\p{N}]+/gu;
const partPattern = /\p{Lu}{2,}|\p{Lu}?\p{Ll}+|\p{L}+/gu;
const joinedGenePattern = /^([a-z][a-z\d]+?)([a-z]\d{2,4}[a-z]?|(ex|exon|del)\d\d?|mut|wt|amp|viii|pos|neg)$/i;
const notationPatterns = [
  /^[AC-IK-NP-TVWY]+(del|dup)?$/,
  /^([a-z]{1,2}|[a-z]{0,3}(del|ins|dup|fs|ext)[a-z]*|(ala|arg|asn|asp|cys|gln|glu|gly|his|ile|leu|lys|met|phe|pro|ser|thr|trp|tyr|val|ter|ext)+|[acgt]+)$/i,
];
const codePattern = /^([A-Z]{2,7}\d{1,4}[A-Z]?\d?|[ACGT]{3,})$/;
const numberedNamePattern = /\b[a-z]+[ -]?\d+(-\d{4})?[a-z]?\b/gi;
const longNotationPattern = new RegExp([
  /\b([nx][mpcgr]_?|ens[gtp]|lrg_|rs|cos[mv]|loc)\d+(\.\d+)?/,
  /\b([cg]\. ?|chr\w\w?:(g\.)?)[-*acgt]?\d+([-+_*]+\d+)*/,
  /\b([a-z]{2}\d{6}|rp\d+-\w+)\.\d\d?\b|\b\d{1,3}\.\d{5,}\b/,
  /(\bp\.?|\b|_|del|ins|dup)([a-z]|ala|arg|asn|asp|cys|gln|glu|gly|his|ile|leu|lys|met|phe|pro|ser|thr|trp|tyr|val|ter)\d{4}\b/,
  /\b\d{5}([-+_]\d+)*(del|ins|dup|[acgt]>)|\d{4,7} ?(m?iu|units?|mg|mcg|ug)\b|\b\d{5} ?(u|x|reads)\b|\bcodon-?\d{4}\b/,
  /(\bp\.?|\b|_)([a-z]|ala|arg|asn|asp|cys|gln|glu|gly|his|ile|leu|lys|met|phe|pro|ser|thr|trp|tyr|val|ter)\d{5}([*=_]|[ac-ik-np-tvwy]\b|[a-z]{0,3}fs|del|dup|(ala|arg|asn|asp|cys|gln|glu|gly|his|ile|leu|lys|met|phe|pro|ser|thr|trp|tyr|val|ter)\b)/,
].map((pattern) => pattern.source).join("|"), "gi");
const recordNumberPattern = /[a-z]*\d{5,}\w*|\b[a-z]{2,}-?\d{4}\b|\b[a-z]+\d\d-\d{4}\b|\b\d{3}[ .-]\d{2,3}[ .-]\d{4}\b|\b\d\d?[./-]\d\d?[./-](19|20)\d\d\b|\b(19|20)\d\d[./-]\d\d?[./-]\d\d?\b/i;
const labelCodePattern = /^\p{L}+[ _/-]?\d{2,}\p{L}?$|^\p{L}+\d$|^\p{Lu}([. ]*\p{Lu}){1,2}$/u;
const shortLabelPattern = /^(\d{3,4}|\d{2,4}[a-or-z]|([a-z]|pt|pat|patient|case|id|no)[ .#_-]+\d{1,4})$/i;
const labelPrefixPattern = /\b[a-z]*0*(\d{3,4})\b/gi;
const yearPattern = /^(19|20)\d\d$/;
const measurePattern = /\b(codons?|exons?|position|[tc]ps|score|tmb|pd-?l1|cn|number|depth|lu)[\s:=<>≥≤(]*\d+|\d+([._/]\d+)+|\d{3,}[-+]\d+|\d+ ?(%|(mg|mcg|g|gy|mut[a-z]*|cop[a-z]+|reads|bp)\b)|\b(psma[ -]617|(lu|lutetium)[ -]177)\b/gi;
const digitGroupsPattern = /\d(?:[ ./-]?\d){4,}/g;
const wordlessPattern = /^[^\p{L}\p{N}]*(n\W?a[^\p{L}\p{N}]*)?$/iu;
const valuePatterns = {
  stage: /^(stage\W*)?y?[cp]?(iv|i{1,3}|[0-4x])(\.0|\W?[a-es]\d?)?\W*$/i,
  line: /^\W*((l|line)\W*)?(\d\d?(\.0|st|nd|rd|th)?|first|second|third)\W*((l|line)\W*)?$/i,
  findings: /\b(t|inv|del)\(\d|[A-Z]\d{1,4}([A-Z]\b|\*)/,
  prior_therapies: /^\d\+\d$/,
  endpoint: /^(response|no.next.treatment|alive)/i,
};
const columnNouns = { cancer_type: "cancer type", findings: "word or gene", prior_therapies: "therapy" };
const spellings = { ae: "e", oe: "e", ks: "x", k: "c", y: "i", ph: "f", th: "t" };

const normalizeText = (text) => text.replaceAll("™", "").normalize("NFKD").replace(/\p{Mn}/gu, "").trim();
const listMatches = (text, pattern) => text.match(pattern) ?? [];
const joinWords = (text) => listMatches(text, wordPattern).join("");
const foldWord = (word) => (word.length < minFoldedLength ? word.toLowerCase()
  : word.toLowerCase().replace(/ae|oe|ks|k|y|ph|th/g, (letters) => spellings[letters]).replace(/(e|a|o|um)$/, ""));

const { symbols: symbolList, ...builtinWordsByColumn } = builtinWords;
const symbols = new Set(symbolList);
/** By column, a map from the result of foldWord to the word. */
const dictionaries = {};

/** Adds the words of each column, as GET /v1/profile-words returns them. */
export function addWords(wordsByColumn) {
  for (const [column, words] of Object.entries(wordsByColumn)) {
    dictionaries[column] ??= new Map();
    for (const word of words) dictionaries[column].set(foldWord(word), word);
  }
}
addWords(builtinWordsByColumn);

const hasWord = (column, word) => dictionaries[column]?.has(foldWord(word)) ||
  (column === "findings" && (symbols.has(word) || dictionaries.findings.has(joinedGenePattern.exec(word)?.[1].toLowerCase())));
const isListed = (word) => Object.keys(dictionaries).some((column) => hasWord(column, word));

export const isGeneSymbol = (word) => symbols.has(word);
export const hasGeneSymbol = (text) => listMatches(text, wordPattern).some(isGeneSymbol);

function isKnown(word) {
  return isListed(word) || codePattern.test(word) || valuePatterns.stage.test(word) || listMatches(word, /\p{L}+/gu).every((letters) => isListed(letters) ||
    (letters !== word && notationPatterns.some((pattern) => pattern.test(letters))) || listMatches(letters, partPattern).every((part) => /^[a-zα-ω]$/i.test(part) || isListed(part)));
}

/** Returns whether text has a word of column's dictionary, or is a usual value of it. */
export function isTypicalOf(column, text) {
  const normalized = normalizeText(text);
  return valuePatterns[column]?.test(normalized) ||
    listMatches(normalized, wordPattern).some((word) => hasWord(column, word) || listMatches(word, partPattern).some((part) => part.length > 2 && hasWord(column, part)));
}

/** Returns whether word is in parentheses and abbreviates the text before them. */
function isAcronymIn(word, text) {
  const end = text.indexOf(`(${word})`);
  if (end < 0 || !/^[A-Z]{2,6}$/.test(word)) return false;
  const before = text.slice(0, end).toUpperCase();
  let index = before.search(new RegExp(`\\b${word[0]}`));
  return index >= 0 && [...word.slice(1)].every((letter) => (index = before.indexOf(letter, index + 1)) >= 0);
}

/** Returns text with ";" instead of its listed names with a number and the long numbers of the notation. */
function removeNotation(text) {
  return text.replace(numberedNamePattern, (name) => (isListed(joinWords(name)) ? ";" : name)).replace(longNotationPattern, ";");
}

/** Returns the first word that keeps the cell from being sent in column, or its text if no word belongs there, or "". */
export function findUnknownText(column, cell) {
  const text = normalizeText(cell);
  if (text.toUpperCase() === "#N/A" && ["stage", "line", "endpoint"].includes(column)) return text; // the coordinator would read this failed lookup as "N/A"
  if (wordlessPattern.test(text) || (["stage", "line"].includes(column) && (/^\d{1,3}$/.test(text) || isTypicalOf(column, text)))) return "";
  return listMatches(text, wordPattern).find((word) => !isKnown(word) && !isAcronymIn(word, text)) ?? recordNumberPattern.exec(removeNotation(text))?.[0] ??
    (isTypicalOf(column, text) || isTypicalOf("any", text) ? "" : text);
}

/** Returns the Levenshtein distance. */
function computeDistance(first, second) {
  let row = Array.from({ length: second.length + 1 }, (_, index) => index);
  for (const letter of first) {
    const previous = row;
    row = [previous[0] + 1];
    for (let index = 0; index < second.length; index++) row.push(Math.min(previous[index] + (letter === second[index] ? 0 : 1), previous[index + 1] + 1, row[index] + 1));
  }
  return row.at(-1);
}

/** Returns the words of column that are nearest to word. Two exchanged letters are nearest. */
function listSuggestions(column, word) {
  const genericNames = column === "prior_therapies" ? listSuggestions("generic_names", word) : []; // the dictionary also has their misspellings
  if (genericNames.length > 0) return genericNames;
  const [folded, maxDistance] = [word.toLowerCase(), Math.min(Math.floor(word.length / 4), 2)];
  const sortLetters = (text) => [...text].sort().join("");
  return [...dictionaries[column]?.values() ?? []].filter((candidate) => Math.abs(candidate.length - folded.length) <= maxDistance).sort().map((candidate) => {
    const distance = computeDistance(folded, candidate);
    return { candidate, distance: distance === 2 && sortLetters(folded) === sortLetters(candidate) ? 0 : distance };
  }).filter(({ distance }) => distance <= maxDistance).sort((first, second) => first.distance - second.distance).slice(0, maxSuggestionCount)
    .map(({ candidate }) => (word === word.toUpperCase() ? candidate.toUpperCase() : candidate));
}

/** Returns whether text is typical of column, or would be after a correction of its first unknown word. */
export const resemblesColumn = (column, text) => isTypicalOf(column, text) || listSuggestions(column, findUnknownText(column, text)).length > 0;

/** Returns the first number of cell that is also in label, in any grouping of its digits. */
function findLabelNumber(cell, label) {
  const labelNumbers = [digitGroupsPattern, /\d{5,}/g].flatMap((pattern) => listMatches(normalizeText(label), pattern)).map((number) => number.replace(/\D/g, ""));
  return listMatches(normalizeText(cell), digitGroupsPattern).find((number) => {
    const digits = number.replace(/\D/g, "");
    return labelNumbers.some((other) => digits.includes(other) || other.includes(digits));
  });
}

/** Returns each sequence of up to maxRunLength words of text, with the characters between them. */
function listWordRuns(text) {
  const words = [...text.matchAll(wordPattern)];
  return words.flatMap((first, index) => words.slice(index, index + maxRunLength).map((last) => text.slice(first.index, last.index + last[0].length)));
}

/** Returns the first code or initials of cell that are also in label and are no term of column, or a label with a digit that cell has in parentheses. */
function findLabelText(column, cell, label) {
  if (label.length >= minLabelCodeLength && /\d/.test(label) && cell.toLowerCase().includes(`(${label.toLowerCase()})`)) return label;
  const labelKeys = new Set(listWordRuns(normalizeText(label)).map((run) => joinWords(run).toLowerCase()));
  return listWordRuns(normalizeText(cell)).find((run) => {
    const key = joinWords(run);
    return labelKeys.has(key.toLowerCase()) && labelCodePattern.test(run) && !isListed(key) && !valuePatterns.stage.test(key) && !isTypicalOf(column, key);
  });
}

/** Returns the first short number or code of label that cell has outside a listed name, the notation and a measure. */
function findShortLabel(cell, label) {
  const listCodes = (text) => listWordRuns(text).filter((run) => shortLabelPattern.test(run));
  const formatKey = (run) => listMatches(run.toUpperCase(), wordPattern).join(" ");
  const labelCodes = [label, label.replace(labelPrefixPattern, "$1")].map(normalizeText).flatMap(listCodes);
  const isYear = (run) => yearPattern.test(run) && run !== label && !(label.split(" ").includes(run) && cell.includes(`(${run})`));
  const labelKeys = new Set(labelCodes.filter((run) => !isYear(run)).map(formatKey));
  return listCodes(removeNotation(normalizeText(cell).replace(measurePattern, ";"))).find((run) => labelKeys.has(formatKey(run)));
}

/** Returns {row, errors}: the values of the patient with label, without the cells that may not be sent, and an error for each of them. */
export function withholdUnknownCells(values, label) {
  const [row, errors] = [{ ...values }, []];
  for (const [column, cell] of Object.entries(values)) {
    const unknown = findUnknownText(column, cell) || findLabelNumber(cell, label) || findLabelText(column, cell, label) || findShortLabel(cell, label);
    if (!unknown) continue;
    const match = [...cell.matchAll(wordPattern)].find(([word]) => word === unknown);
    errors.push({
      field: column, message: `unknown ${columnNouns[column] ?? column} ${JSON.stringify(unknown.slice(0, maxWordLength))}; the cell is not sent until that is corrected or removed`,
      suggestions: match && listSuggestions(column, unknown).map((word) => cell.slice(0, match.index) + word + cell.slice(match.index + unknown.length)),
    });
    row[column] = "";
  }
  return { row, errors };
}
