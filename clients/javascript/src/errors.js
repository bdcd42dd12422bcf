// What an error says about the attempt that got it. Only its code counts: see clients/SPEC.md.

/** This attempt did not run. At these bare words a client would send its pipeline again, and that would get new ids. */
export const REFUSED = ["TRYAGAIN", "CLUSTERDOWN"];
/** The register's clock does not fit the id. */
export const MISDATED = ["IDEXPIRED", "IDAHEAD"];
/** This attempt did not run, and nothing is said of earlier ones. */
export const BARRED = [...MISDATED, "IDREUSED", "NOSCRIPT", "NOAUTH", "NOPERM", "OOM", "DAMAGED"];
/** The command's own failure, which changed nothing. */
export const FAILED = ["ERR", "WRONGTYPE", "CROSSSLOT", "EXECABORT"];

/** It quotes no other error unless the id is the caller's, since libraries act on words such as NOSCRIPT wherever they stand. */
const UNKNOWN = "UNKNOWN the write may or may not have taken effect; resolve id=";

export const UNKNOWN_FLUSH = "UNKNOWN the flush may have deleted keys, or may yet";

/** @param {string} error */
export function codeOf(error) {
  // Nodes of the previous release give only the sentence.
  if (error.endsWith(" (IDAHEAD)") || error.startsWith("ERR the operation id is dated ")) return "IDAHEAD";
  const [first, second] = error.split(" ", 2);
  return first === "ERR" && REFUSED.includes(second) ? second : first;
}

/** Gives the time that ends a NOTAPPLIED, or 0. @param {string} error */
export const fenceOf = (error) => Number(/ (\d+)$/.exec(error)?.[1] ?? 0);

/** @param {string} error */
export const masked = (error) => (REFUSED.includes(error.split(" ", 1)[0]) ? `ERR ${error}` : error);

/** @param {string} id */
export const unknown = (id) => UNKNOWN + id;

/** @param {unknown} error */
export const messageOf = (error) => (error instanceof Error ? error.message : String(error));

/** Gives the id of the write if an error says that its outcome is unknown. @param {unknown} error */
export function unknownId(error) {
  const message = messageOf(error);
  return message.startsWith(UNKNOWN) ? message.slice(UNKNOWN.length).split(" (", 1)[0] : undefined;
}
