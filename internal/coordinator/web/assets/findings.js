// The findings field. The coordinator reads all text; an item is a finding {gene, variant, rank, isImplied, isMatched, isOverruled, isPinned, savedMatches},
// a recognized non-alteration {text, reason}, text that was not understood {text, message},
// or text that the coordinator has not read yet {text, isUnparsed, isReread}, with a message if its request has failed.
// The items of one entered text share a sourceId and a source {text, keys, previousId, isResult, isBareResult, isCompleted, reopenedGene}. A heading or a list gives an item its meaning, so a correction reads that whole text again.

import { listTerms, parseFindings } from "./api.js";
import { createButton, html } from "./dom.js";
import { createListField, waitForPointerRelease } from "./fields.js";
import { formatBiomarker, groupBy } from "./format.js";
import { cellSeparator } from "./patients.js";
import { hasGeneSymbol } from "./words.js";

const maxMatchedCount = 2;
const maxTextLength = 8192;
const reasonLabels = { synonymous: "synonymous", benign: "benign", uncertain: "uncertain", failed: "no result", absent: "not found" };

const formatItem = (item) => item.text ?? formatBiomarker(item);
const isChecked = (item) => Boolean(item.isMatched) !== Boolean(item.isOverruled);
const getItemKey = (item) => JSON.stringify([item.gene, item.variant || undefined, item.text, item.reason]);

async function listFindingOptions(text) {
  if (/[,;]/.test(text)) return [];
  const [, gene, variant] = /^([^\s:]+)(?!::)[\s:]+(.*)$/.exec(text) ?? [];
  if (variant === undefined) return (await listTerms("genes", text)).map((term) => ({ ...term, isPrefix: true }));
  const options = (await listTerms("variants", variant, gene)).map((term) => ({ value: `${gene} ${term.value}` }));
  return variant === "" ? [{ value: gene, label: "any alteration, or type a change" }, ...options] : options;
}

const listItems = (response) => [...response.findings, ...response.non_alterations, ...response.errors];
const listLostKeys = (keys, response) => keys.filter((key) => !listItems(response).some((item) => getItemKey(item) === key));
const isAbsentOrFailed = ({ reason }) => ["absent", "failed"].includes(reason);
const isResultWithoutGene = (text, response) => response.findings.length + response.errors.length === 0 && !hasGeneSymbol(text);
/** A text whose last item is one word. */
const lastWordPattern = /(^|[,;\n])\s*[\w-]+$/;
/** A text with a heading that gives its genes a result. "PD-L1 positive:" is only that marker's result. */
const detectedHeadingPattern = /(?<!\b(?:pd-?l1|her-?2|er|pr)[ -])\b(detected|identified|found|positive)\s*:/i;
/** A text that needs a gene after it. */
const openEndPattern = /\b(in|for|of)\W*$/i;
/** The words after a result that only say how it was obtained. */
const methodSuffixPattern = /(\b(by|on|in|via|with|using|per)\b|[(,]).*/is;
/** A test for the mutations of many genes. */
const mutationTestPattern = /\b(ngs|dna|panel|sequencing|mutations|alterations)\b/i;
/** Another specimen, marker or kind of alteration. */
const otherTestPattern = /\b(ct[dr]na|rna|germline|plasma|liquid|amplifications|fusions|other|her-?2|pd-?l1|msi|mmr|tmb|hrd|er|pr)\b/i;
/** A variant that is only a region of its gene. */
const regionPattern = /^(exon|codon|[A-Z])\d+$/;
/** The groups of genes that a report usually gives one result. */
const geneGroupPatterns = [/^([KNH]?RAS|BRAF)$/, /^BRCA[12]$/, /^IDH[12]$/, /^NTRK[123]$/, /^(KIT|PDGFRA)$/, /^(ER|PR|ERBB2|HER2)$/, /^(MLH1|MSH[26]|PMS2)$/];
/** The drivers of which a tumor seldom has two. */
const driverPattern = /^([KNH]RAS|BRAF|EGFR|ALK|ROS1|RET|MET|ERBB2|KIT|NTRK[123]?)$/;

/** Returns the gene of an item's key, unless the item has a variant. */
function getBareGene(key) {
  const [gene, variant] = JSON.parse(key);
  return variant ? undefined : gene;
}

/** Returns whether a result without a gene names its own test or subject, so that it is complete. A classification never is. */
function hasOwnSubject(text, response) {
  const subject = text.replace(methodSuffixPattern, "");
  return (mutationTestPattern.test(subject) || otherTestPattern.test(subject)) && !openEndPattern.test(text) && response.non_alterations.every(isAbsentOrFailed);
}

/** Returns whether text, whose items have keys, has only the names of genes. */
function hasOnlyGenes({ text, keys }) {
  const words = text.toUpperCase().split(/(?:[\s,;/&+]|\b(?:AND|OR|GENES?)\b)+/).filter(Boolean);
  return keys.every(getBareGene) && (words.length <= keys.length || words.every(hasGeneSymbol));
}

/** Returns the genes that the text of source names without a result after its last other item. */
function listTrailingGenes(source) {
  const genes = source.keys.filter((key) => JSON.parse(key)[0]).map(getBareGene);
  if (hasOnlyGenes(source)) return genes;
  const parts = source.text.split(/[,;/&\n]|\b(?:and|or|genes?)\b/i).map((part) => part.trim()).filter(Boolean);
  return genes.slice(genes.findLastIndex((gene, index) => !gene || !/^[\w-]+$/.test(parts.at(index - genes.length) ?? "")) + 1);
}

/** Returns whether the last finding of source is an exon or a codon without a result after it. */
function endsWithRegion({ text, keys }) {
  const [, variant] = keys.map((key) => JSON.parse(key)).findLast(([gene]) => gene) ?? [];
  return /\d\)?$/.test(text) && regionPattern.test(variant ?? "");
}

/** Returns whether resultText, which names its own test, can also be the result of the genes or the region that end source. */
function canDenyTrailingGenes(source, resultText) {
  const subject = /\bmutations\b/i.test(resultText) ? resultText.replace(/fusions|amplifications/gi, "") : resultText;
  return hasOnlyGenes(source) || (!otherTestPattern.test(subject) && (listTrailingGenes(source).length > 0 || endsWithRegion(source)));
}

/** Returns the gene with which a reading starts, if its result is normal, absent or missing. */
function findUnalteredGene({ text, response }) {
  const [{ gene, variant } = {}] = response.findings;
  if (["wildtype", "negative", "proficient"].includes(variant)) return gene;
  const getFirstWord = (other) => /^\w*/.exec(other)[0].toUpperCase();
  const word = getFirstWord(text);
  const isUnaltered = response.non_alterations.some((item) => isAbsentOrFailed(item) && getFirstWord(item.text) === word);
  return isUnaltered && (hasGeneSymbol(word) || geneGroupPatterns.some((pattern) => pattern.test(word))) && !response.findings.some((item) => item.gene === word) ? word : undefined;
}

/** Returns whether genes, which were entered without a result directly before a finding of gene, can be a list that ends with it. */
function canShareResult(genes, gene) {
  return geneGroupPatterns.some((pattern) => pattern.test(gene) && pattern.test(genes.at(-1))) || genes.filter((other) => driverPattern.test(other)).length > 1;
}

/** Returns source with only the gene as its text, if it is a reopened gene that a score can complete. */
const stripReopenedSource = (source) => ({ ...source, text: source.reopenedGene ?? source.text });

/** Returns whether an entry has no meaning without a gene before it, as "IHC 3+". */
const requiresGene = ({ text, response }) => response.findings.length + response.non_alterations.length === 0 && !hasGeneSymbol(text);

/**
 * Returns {text, response} of the entry source and the later entry text as one text, or undefined if that has the meaning of the separate entries.
 * An entry without a finding, such as "wild type", can describe only an adjacent entry, for which isAdjacent is true.
 */
async function loadJointReading(source, { text, response }, isAdjacent) {
  if (!isAdjacent && response.findings.length === 0 && !response.non_alterations.some((item) => item.reason === "uncertain")) return undefined;
  if (source.text.length + text.length + cellSeparator.length + 2 > maxTextLength) return undefined;
  const parseJoined = async (separator) => ({ text: source.text + separator + text, response: await parseFindings(source.text + separator + text) });
  const separateKeys = [...source.keys, ...listItems(response).map(getItemKey)];
  const hasNewItem = (items) => items.some((item) => !separateKeys.includes(getItemKey(item)));
  const joint = await parseJoined(` ${cellSeparator} `);
  if (hasNewItem(joint.response.findings)) return joint;
  if (!isAdjacent) return undefined;
  if (source.isBareResult || (source.isResult && hasOnlyGenes({ text, keys: listItems(response).map(getItemKey) }))) { // it can head this entry
    const headed = await parseJoined("; ");
    return hasNewItem(headed.response.errors) ? headed : undefined;
  }
  if (!isResultWithoutGene(text, response) || !hasNewItem(joint.response.errors)) return undefined;
  // Only a gene alone takes the result. A complete finding is never reversed.
  const statement = lastWordPattern.test(source.text) && await parseJoined(" ");
  if (statement && hasNewItem(statement.response.findings) && !hasNewItem(statement.response.errors) &&
    listLostKeys(source.keys, statement.response).every(getBareGene)) return detectedHeadingPattern.test(source.text) ? joint : { ...statement, isCompleted: true };
  return hasOwnSubject(text, response) && !canDenyTrailingGenes(source, text) ? undefined : joint;
}

const formatAlteration = (gene) => `${gene} alteration`;
const formatParameter = ({ gene, variant }) => [gene, variant].filter(Boolean).join(":");

/** Sets the rank of a finding from a link or a saved answer. */
async function loadRank(item) {
  const { findings } = await parseFindings(formatParameter(item));
  item.rank = findings[0]?.rank ?? Number.MAX_SAFE_INTEGER;
}

/** Sets isImplied for the findings of one gene. The coordinator omits a finding that another one in its text implies. */
async function loadImplications(items) {
  const { findings, errors } = items.length > 1 ? await parseFindings(items.map(formatParameter).join("; ")) : { findings: items, errors: [] };
  for (const item of items) item.isImplied = errors.length === 0 && findings.length > 0 && !findings.map(getItemKey).includes(getItemKey(item));
}

/** Loads what orders findings. savedMatches are the matched findings of a saved answer: its context stays pinned only if it outranks one, which the user must have chosen. */
async function loadOrder(findings) {
  const unranked = new Set(findings.filter((item) => !item.isPinned || item.savedMatches).flatMap((item) => [item, ...item.savedMatches ?? []]).filter((item) => item.rank === undefined));
  await Promise.all([...[...unranked].map(loadRank), ...groupBy(findings, (item) => item.gene).map(([, items]) => loadImplications(items))]);
  for (const item of findings.filter(({ savedMatches }) => savedMatches)) Object.assign(item, { isPinned: item.savedMatches.some((matched) => item.rank < matched.rank), savedMatches: undefined });
}

export function createFindingsField(onChange) {
  let pendingTexts = Promise.resolve();
  let lastSourceId;
  let editedGene; // of a complete finding that Edit shows as a gene alone
  const field = createListField({
    id: "finding", label: "Findings", hint: "Enter the whole report. Up to two are matched, drivers first; the rest are context.", placeholder: "e.g. BRAF V600E, MSI-H",
    listOptions: listFindingOptions, formatItem, renderControls, addText, onRemove: handleRemoval,
  });

  const listFindings = (isMatched) => field.items.filter((item) => item.gene !== undefined && Boolean(item.isMatched) === isMatched);
  const listAllFindings = () => field.items.filter((item) => item.gene !== undefined);

  function handleChange() {
    const freeCount = maxMatchedCount - listFindings(true).filter((item) => item.isPinned).length;
    listAllFindings().filter((item) => !item.isPinned).sort((a, b) => Boolean(a.isImplied) - Boolean(b.isImplied) || a.rank - b.rank)
      .forEach((item, index) => Object.assign(item, { isMatched: index < freeCount, isOverruled: false }));
    waitForPointerRelease().then(() => field.setItems(field.items)); // before the preview marks the invalid items
    onChange();
  }

  /** A removal can free a slot for a saved answer's context, or for a finding that the removed one implied. */
  function handleRemoval() {
    lastSourceId = field.items.at(-1)?.sourceId;
    const findings = listAllFindings();
    if (findings.some((item) => item.savedMatches || item.isImplied)) {
      for (const item of findings) item.isImplied = false;
      // After a failure the choice stays as the Match boxes and the preview show it.
      pendingTexts = pendingTexts.then(() => loadOrder(listAllFindings())).then(() => findings.some((item) => field.items.includes(item)) && handleChange(), () => {});
    }
    handleChange();
  }

  const listRemovedKeys = (source) => source.keys.filter((key) => !field.items.some((item) => getItemKey(item) === key));

  /** Returns the reading of entry together with the latest other entry that it changes, whose items are joinedItems, or else entry. A removed item changes nothing. */
  async function joinEarlierEntry(entry) {
    const groups = groupBy(field.items.filter((item) => item.source && item.sourceId !== entry.sourceId), (item) => item.sourceId);
    const readings = await Promise.all(groups.map(async ([sourceId, joinedItems]) => {
      const [{ source }] = joinedItems;
      const removedKeys = [...listRemovedKeys(source), ...entry.removedKeys];
      const joint = await loadJointReading(requiresGene(entry) ? stripReopenedSource(source) : source, entry, sourceId === entry.previousId);
      const removedGenes = joint && listLostKeys(removedKeys, joint.response).map(getBareGene);
      if (!removedGenes?.every(Boolean)) return undefined;
      removedKeys.push(...joint.response.findings.filter((item) => removedGenes.includes(item.gene)).map(getItemKey));
      const isEntryLost = listItems(joint.response).map(getItemKey).every((key) => source.keys.includes(key) || removedKeys.includes(key));
      return !isEntryLost && { ...entry, ...joint, previousId: source.previousId, removedKeys, joinedItems };
    }));
    const itemsBySourceId = new Map(groups);
    return joinRelatedGenes(await joinListedGenes(readings.findLast(Boolean) ?? entry, itemsBySourceId), itemsBySourceId);
  }

  /** Returns reading together with the entries of genes alone that directly precede it, if a later result has completed its gene. They can share that result. */
  async function joinListedGenes(reading, itemsBySourceId) {
    const items = itemsBySourceId.get(reading.previousId);
    const source = items?.[0].source;
    if (!reading.isCompleted || !source || !hasOnlyGenes(source) || listRemovedKeys(source).length > 0) return reading;
    const text = `${source.text}; ${reading.text}`;
    itemsBySourceId.delete(reading.previousId);
    return joinListedGenes({ ...reading, text, response: await parseFindings(text), previousId: source.previousId, joinedItems: [...items, ...reading.joinedItems] }, itemsBySourceId);
  }

  /** Returns reading, which starts with an unaltered gene, together with the preceding entries whose last genes can share it, if the coordinator then marks them. */
  async function joinRelatedGenes(reading, itemsBySourceId) {
    const gene = findUnalteredGene(reading);
    if (!gene) return reading;
    const genes = [];
    let { text, previousId, joinedItems } = reading;
    for (let items; (items = itemsBySourceId.get(previousId)) && !joinedItems.includes(items[0]);) {
      const [{ source }] = items;
      const trailingGenes = listTrailingGenes(source);
      if (trailingGenes.length === 0 || listRemovedKeys(source).length > 0) break;
      genes.unshift(...trailingGenes);
      [text, previousId, joinedItems] = [`${source.text}; ${text}`, source.previousId, [...items, ...joinedItems]];
      if (!hasOnlyGenes(source)) break;
    }
    if (text.length > maxTextLength || !canShareResult(genes, gene)) return reading;
    const response = await parseFindings(text);
    return response.errors.length > reading.response.errors.length ? { ...reading, text, response, previousId, joinedItems } : reading;
  }

  /** Returns the coordinator's reading of the item unparsed, with its findings ordered among those of the other texts. */
  async function loadReading(unparsed) {
    const reading = await joinEarlierEntry({ ...unparsed, response: await parseFindings(unparsed.text), joinedItems: [] });
    const { sourceId, response, removedKeys, joinedItems } = reading;
    await loadOrder([...listAllFindings().filter((item) => item.sourceId !== sourceId && !joinedItems.includes(item)), ...response.findings.filter((item) => !removedKeys.includes(getItemKey(item)))]);
    return reading;
  }

  /** Replaces the item unparsed, the items of its text's earlier version and joinedItems by the items of response. */
  function applyReading(unparsed, { text, sourceId, previousId, response, removedKeys, joinedItems, isCompleted }) {
    const items = listItems(response);
    const isResult = isResultWithoutGene(text, response);
    const source = { text, keys: items.map(getItemKey), previousId, isResult, isBareResult: isResult && !hasOwnSubject(text, response), isCompleted };
    if (unparsed.isReread && joinedItems.some((item) => item.sourceId === lastSourceId)) lastSourceId = sourceId;
    const earlierItems = field.items.filter((item) => item.sourceId === sourceId || joinedItems.includes(item));
    for (const item of earlierItems) Object.assign(item, { sourceId, source });
    field.items = field.items.filter((item) => item !== unparsed && (!earlierItems.includes(item) || (!item.message && source.keys.includes(getItemKey(item)))));
    for (const item of items.filter((other) => !removedKeys.includes(getItemKey(other)))) {
      // Equal results without a gene can belong to different entries.
      if (item.message || (isResult && earlierItems.length === 1) || !field.items.map(getItemKey).includes(getItemKey(item))) field.items.push({ ...item, sourceId, source });
    }
    // An entry that only repeats earlier items takes them over, so that the next entry can describe it.
    if (!field.items.some((item) => item.sourceId === sourceId)) {
      for (const item of field.items.filter((other) => !other.message && source.keys.includes(getItemKey(other)))) Object.assign(item, { sourceId, source });
    }
  }

  /** Reads the entry after unparsed again, because it was read before unparsed was corrected or retried. visitedIds ends a cycle, which a join of distant entries can create. */
  function rereadNextEntry(unparsed) {
    const [previousId, visitedIds] = [unparsed.sourceId, [...unparsed.visitedIds ?? [], unparsed.sourceId]];
    const { sourceId, source } = field.items.find((item) => item.source?.previousId === previousId && !visitedIds.includes(item.sourceId)) ?? {};
    if (!source || field.items.some((item) => item.isUnparsed && item.sourceId === sourceId)) return;
    field.items.push({ text: source.text, isUnparsed: true, isReread: true, isCompleted: source.isCompleted, sourceId, previousId, visitedIds, removedKeys: listRemovedKeys(source) });
    parseItem(field.items.at(-1));
  }

  /** Applies reading, unless it only repeats that of an entry that is already shown. */
  function handleReading(unparsed, reading) {
    if (reading.joinedItems.some((item) => !field.items.includes(item))) return parseItem(unparsed); // one was removed during the requests
    const source = field.items.find((item) => item.source && item.sourceId === unparsed.sourceId)?.source;
    if (!unparsed.isReread) applyReading(unparsed, reading);
    else if (source && reading.joinedItems.length > 0) applyReading(unparsed, { ...reading, removedKeys: [...reading.removedKeys, ...listRemovedKeys(source)] });
    else field.items = field.items.filter((item) => item !== unparsed);
    rereadNextEntry(unparsed);
  }

  function parseItem(unparsed) {
    unparsed.message = undefined;
    pendingTexts = pendingTexts.then(async () => {
      const [reading, error] = await loadReading(unparsed).then((loaded) => [loaded], (cause) => [undefined, cause]);
      if (!field.items.includes(unparsed)) return; // it was removed, or entered for an earlier profile
      if (error) unparsed.message = error.message;
      else handleReading(unparsed, reading);
      handleChange();
    });
  }

  function appendText(text, sourceId, previousId, removedKeys) {
    lastSourceId = sourceId;
    field.items.push({ text, isUnparsed: true, sourceId, previousId, removedKeys });
    parseItem(field.items.at(-1));
    handleChange();
  }

  /** Reads correctedText instead of the text that invalid came from. The items that the user has removed stay removed. */
  function correctSource(invalid, correctedText) {
    const removedKeys = listRemovedKeys(invalid.source);
    field.items = field.items.filter((item) => !(item.message || item.isReread) || item.sourceId !== invalid.sourceId);
    appendText(correctedText, invalid.sourceId, invalid.source.previousId, removedKeys);
  }

  function addText(text) {
    const edited = field.items.find((item) => item.isEdited);
    if (edited) correctSource(edited, edited.source.text.replace(edited.text, () => text));
    else appendText(text === editedGene ? formatAlteration(text) : text, crypto.randomUUID(), lastSourceId, []);
    editedGene = undefined;
  }

  function retryFailedTexts() {
    const failed = field.items.filter((item) => item.isUnparsed && item.message);
    failed.forEach(parseItem);
    if (failed.length > 0) handleChange();
  }

  function editItem(item) {
    for (const other of field.items) other.isEdited = false;
    field.input.value = formatItem(item);
    editedGene = item.gene && !item.variant && item.source && hasGeneSymbol(item.gene) && !listTrailingGenes(item.source).includes(item.gene) ? item.gene : undefined;
    if (!item.message) return field.removeItem(item);
    item.isEdited = true;
    field.input.focus();
    handleChange();
  }

  function cancelEdit(item) {
    item.isEdited = false;
    field.input.focus();
    handleChange();
  }

  function renderControls(item) {
    if (item.reason) return html.span({ class: "match" }, `Not used: ${reasonLabels[item.reason] ?? item.reason}`);
    if (item.isUnparsed) return item.message ? createButton("Retry", retryFailedTexts, { class: "edit" }) : html.span({ class: "match" }, "Reading…");
    // An edit outlasts an empty input, because its text would otherwise lose its heading.
    if (item.isEdited) return [html.span({ class: "match" }, "The next text replaces this"), createButton("Cancel", () => cancelEdit(item), { class: "edit" })];
    const editButton = createButton("Edit", () => editItem(item), { class: "edit", "aria-label": `Edit ${formatItem(item)}` });
    // An edit must fit into the input, and have one position in the source.
    if (item.message) return item.source?.text.split(item.text).length === 2 && !/[\r\n]/.test(item.text) && editButton;
    return [html.label({ class: "match" }, html.input({
      type: "checkbox", checked: isChecked(item), "aria-label": `Match ${formatItem(item)}`,
      onchange(event) {
        for (const other of field.items) Object.assign(other, { isMatched: isChecked(other), isOverruled: false, isPinned: true, savedMatches: undefined });
        item.isMatched = event.target.checked;
        onChange();
      },
    }), "Match"), editButton];
  }

  return Object.assign(field, {
    listFindings,
    retryFailedTexts,
    /** A response can queue a further text. */
    async waitForPendingTexts() {
      for (let awaited; awaited !== pendingTexts;) await (awaited = pendingTexts);
    },
    /** A driver that is added later can displace one of biomarkers. context stays unmatched until loadOrder has compared it with them. */
    setFindings(biomarkers = [], context = []) {
      const matched = biomarkers.map((item) => ({ ...item, isMatched: true }));
      field.setItems([...matched, ...context.map((item) => ({ ...item, isMatched: false, isPinned: true, savedMatches: matched.length === maxMatchedCount ? matched : undefined }))]);
      // Each finding is a complete entry, which a later result can refine or mark. A link's gene can be a whole text.
      // The saved order is not the order of entry, so a score completes HER2 or PD-L1 only if no other gene lacks a variant.
      lastSourceId = editedGene = undefined;
      const reopenedGene = ["ERBB2", "CD274"].find((marker) => field.items.every(({ gene, variant }) => variant || gene === marker));
      for (const item of field.items.filter(({ gene }) => /^[A-Z\d-]+$/.test(gene))) {
        const entry = item.variant ? { text: formatParameter(item) } : { text: formatAlteration(item.gene), reopenedGene };
        Object.assign(item, { sourceId: crypto.randomUUID(), source: { ...entry, keys: [getItemKey(item)], previousId: lastSourceId } });
        lastSourceId = item.sourceId;
      }
    },
    /** Makes the Match boxes show the findings that the canonical profile matches, which can differ from the requested ones. */
    showMatches({ biomarkers = [], context = [] }) {
      const isListed = (item, list) => list.some((other) => formatParameter(other) === formatParameter(item));
      // A finding whose gene is matched by a broader criterion is in the context too.
      const changed = listAllFindings().filter((item) => Boolean(item.isOverruled) !==
        (item.isMatched ? (isListed(item, context) && !biomarkers.some(({ gene }) => gene === item.gene)) || (Boolean(item.isImplied) && !isListed(item, biomarkers)) : isListed(item, biomarkers)));
      for (const item of changed) item.isOverruled = !item.isOverruled;
      if (changed.length > 0) field.setItems(field.items);
    },
    /** Corrects a link's finding, whose whole text is in gene, with the coordinator's suggestion at suggestionIndex. */
    async correctLinkedFinding(item, suggestionIndex) {
      const { errors: [error] } = await parseFindings(item.gene);
      item.gene = error?.corrected_texts?.[suggestionIndex] ?? item.gene;
    },
    getState: () => ({ items: field.items }),
    setState({ items }) {
      lastSourceId = items.at(-1)?.sourceId;
      items.filter((item) => item.isUnparsed).forEach(parseItem);
      field.setItems(items);
    },
    hasPendingTexts: () => field.items.some((item) => item.isUnparsed && !item.message),
    hasUnreadItems: () => field.items.some((item) => item.message),
    showUnreadItems() {
      for (const item of field.items.filter(({ message }) => message)) {
        field.markInvalid(item);
        const suggestions = item.corrected_texts && item.suggestions;
        field.showError({ message: item.message, suggestions }, (suggestion) => {
          if (!field.items.includes(item)) return; // the button has outlasted its item
          correctSource(item, item.corrected_texts[suggestions.indexOf(suggestion)]);
        });
      }
    },
  });
}
