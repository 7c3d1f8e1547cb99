// The profile in a link's fragment.

import { splitTherapies } from "./format.js";

const singleFields = ["cancer_type", "stage", "line", "endpoint", "after", "ecog", "therapy_level", "context_cancer_type"];
/** The parameters of each list of the profile: the command's flag and the API's member. */
const parametersByListField = { biomarkers: ["biomarker", "biomarkers"], context: ["context"], prior_therapies: ["prior_therapy", "prior_therapies"], qualifiers: ["qualifier", "qualifiers"] };

/**
 * Returns the profile as it is written, and the parameters that are not part of it: unknown ones, and further values of a single field.
 * @param {URLSearchParams} route
 * @returns {[object, string[]]}
 */
export function readLinkedProfile(route) {
  const profile = Object.fromEntries(singleFields.map((name) => [name, route.get(name) ?? ""]));
  for (const [field, names] of Object.entries(parametersByListField)) profile[field] = names.flatMap((name) => route.getAll(name)).filter(Boolean);
  for (const field of ["biomarkers", "context"]) profile[field] = profile[field].map((text) => ({ gene: text }));
  profile.prior_therapies = profile.prior_therapies.flatMap(splitTherapies);
  const isRead = ([name, value]) => Object.values(parametersByListField).flat().includes(name) || (singleFields.includes(name) && profile[name] === value);
  return [profile, [...route].filter((parameter) => !isRead(parameter)).map((parameter) => parameter.join("="))];
}
