// Text forms of the API's values.

const abbreviations = new Map([
  ...["egfr", "alk", "braf", "mek", "her2", "parp", "kras", "vegf"].map((word) => [word, word.toUpperCase()]), ["pd1", "PD-1"],
]);

/** vocabulary.ClinicalGeneNames. A saved answer is shown without the parser's module. */
const clinicalGeneNames = new Map(Object.entries({
  CD274: "PD-L1", ERBB2: "HER2", FOLH1: "PSMA", MKI67: "Ki-67", MS4A1: "CD20", TACSTD2: "TROP2", TNFRSF17: "BCMA", TNFRSF8: "CD30",
}));
// The name of a fusion keeps its symbols.
const renamedGenePattern = new RegExp(`(?<!::)\\b(${[...clinicalGeneNames.keys()].join("|")})\\b(?!::)(:(?=\\S))?`, "g");

export const formatGene = (symbol) => clinicalGeneNames.get(symbol) ?? symbol;

const endpointNames = new Map([["no_next_treatment_6m", "no next treatment at 6 months"], ["alive_12m", "survival at 12 months"]]);

/** "egfr_inhibitor" becomes "EGFR inhibitor". */
export function formatTherapy(name) {
  const text = name.split("_").map((word) => abbreviations.get(word) ?? word).join(" ").replace(/^anti /, "anti-").replace("BRAF MEK", "BRAF/MEK").replace("cdk4 6", "CDK4/6");
  return text.charAt(0).toUpperCase() + text.slice(1);
}

/** Returns the items of a list of therapies, as input.SplitTherapies does: a comma in parentheses or in "1,000 mg" is no separator. */
export function splitTherapies(text) {
  const items = text.match(/(?:\((?:[^()\r\n]|\([^()\r\n]*\))*\)|\[[^[\]\r\n]*\]|\d(?:,\d{3}\b|,\d+ ?mg)+|[^,;\r\n])+/g) ?? [];
  return items.map((item) => item.trim()).filter(Boolean);
}

/** Returns text with the API's names of classes and of genes as display names. An OncoTree code has no lowercase letter. */
export function formatInternalNames(text) {
  return text.replace(/\b[A-Za-z][a-z\d]*(_[a-z\d]+)+\b/g, (name) => endpointNames.get(name) ?? formatTherapy(name.toLowerCase()))
    .replace(renamedGenePattern, (_, symbol, colon) => formatGene(symbol) + (colon ? " " : ""));
}

/** Returns formatInternalNames of text, with a space in place of the colon of each finding. */
export const formatFindingsIn = (text) => formatInternalNames(text).replace(/(?<!:)\b([A-Z][A-Z\d-]+):(?=\w)/g, "$1 ");

/** Returns text as a sentence, with each of therapyNames and each internal name written as its display name. */
export function formatTherapiesIn(text, therapyNames) {
  return formatInternalNames(text.replace(/[\w-]+/g, (word) => (therapyNames.includes(word) ? formatTherapy(word) : word))).replace(/^./, (letter) => letter.toUpperCase());
}

/** Returns formatTherapiesIn for the therapies that the given results of a consultation mention. */
export function createNameFormatter(...results) {
  const items = results.filter(Boolean).flatMap(({ answer, view, endpoints }) => [...view.ranked, ...view.unranked, ...answer.warnings, ...(endpoints?.rows ?? [])]);
  // The name of a regimen is already for display, and can contain that of another row.
  const hasRegimens = results.some((result) => result?.answer.profile.therapy_level);
  const therapyNames = items.map((item) => item.therapy).filter((name) => !hasRegimens || name?.includes("_"));
  const formatText = (text) => formatTherapiesIn(text, therapyNames);
  return results[0]?.view.brief ? (text) => formatFindingsIn(formatText(text)) : formatText;
}

export function formatWarning({ message, therapy }) {
  return formatInternalNames(therapy ? message.replace(therapy, () => formatTherapy(therapy)) : message);
}

export function formatBiomarker({ gene, variant }) {
  return variant ? `${formatGene(gene)} ${variant}` : formatGene(gene);
}

/** Returns the matched criteria of a canonical profile. */
export function listCriteria(profile, cancerTypeName) {
  return [
    cancerTypeName ? cancerTypeName + (profile.cancer_type.includes("_") ? "" : ` (${profile.cancer_type})`) : profile.cancer_type ?? "Any cancer type",
    ...(profile.biomarkers ?? []).map((biomarker) => formatBiomarker(biomarker) + (biomarker.variant ? "" : " (any alteration)")),
    profile.stage && `stage ${profile.stage}`,
    profile.line && `line ${profile.line}${profile.line === 3 ? " or later" : ""}`,
    profile.after && `after ${profile.after.includes("_") ? formatTherapy(profile.after) : profile.after}`,
    profile.ecog && `ECOG ${profile.ecog}`,
  ].filter(Boolean);
}

export function formatCount(count, noun) {
  return `${count.toLocaleString("en")} ${noun}${count === 1 ? "" : "s"}`;
}

export function formatDate(time) {
  return new Date(time).toLocaleDateString("en-GB", { day: "numeric", month: "short", year: "numeric" });
}

export function formatTime(time) {
  return `${formatDate(time)}, ${new Date(time).toLocaleTimeString("en-GB", { hour: "2-digit", minute: "2-digit", timeZoneName: "short" })}`;
}

export function formatAge(time, referenceTime) {
  const dayCount = Math.floor((new Date(referenceTime) - new Date(time)) / 86_400_000);
  return dayCount < 1 ? "under 1 day" : formatCount(dayCount, "day");
}

export function groupBy(items, getKey) {
  const groups = new Map();
  for (const item of items) {
    const key = getKey(item);
    if (!groups.has(key)) groups.set(key, []);
    groups.get(key).push(item);
  }
  return [...groups];
}
