// As much of RESP as it takes to find where values end, and to rewrite commands.

/** @typedef {(Buffer | string)[]} Command */

const CRLF = Buffer.from("\r\n");

/** @param {Command[]} commands */
export function encode(commands) {
  const parts = [];
  for (const command of commands) {
    parts.push(Buffer.from(`*${command.length}\r\n`));
    for (const word of command) {
      const bytes = typeof word === "string" ? Buffer.from(word, "latin1") : word;
      parts.push(Buffer.from(`$${bytes.length}\r\n`), bytes, CRLF);
    }
  }
  return Buffer.concat(parts);
}

/** Gives a word as a string with one character for each byte. @param {Buffer | string | undefined} word */
export const text = (word = "") => (typeof word === "string" ? word : word.toString("latin1"));

/** @param {string} line */
export const errorReply = (line) => Buffer.from(`-${line.replace(/[\r\n]/g, " ")}\r\n`);

/** Gives an error's text, and "" for any other reply. @param {Buffer} reply */
export const errorOf = (reply) => (reply[0] === 0x2d ? reply.toString("utf8", 1, reply.length - 2) : "");

/** Collects bytes, and hands them out as whole values. */
export class Splitter {
  /** @type {Buffer[]} */
  #chunks = [];

  /** @param {Buffer} chunk */
  add(chunk) {
    this.#chunks.push(chunk);
  }

  /** @returns {Buffer | undefined} */
  next() {
    const bytes = this.#chunks.length === 1 ? this.#chunks[0] : Buffer.concat(this.#chunks);
    const end = valueEnd(bytes);
    this.#chunks = end === bytes.length ? [] : [bytes.subarray(end)];
    return end === 0 ? undefined : bytes.subarray(0, end);
  }
}

/** Gives 0 if the first value is not whole yet. @param {Buffer} bytes */
function valueEnd(bytes) {
  let at = 0;
  for (let left = 1; left > 0; left--) {
    const lineEnd = bytes.indexOf(0x0a, at);
    if (lineEnd < 0) return 0;
    const kind = String.fromCharCode(bytes[at]);
    const count = "$=*~%".includes(kind) ? Number(bytes.toString("latin1", at + 1, lineEnd - 1)) : -1;
    at = lineEnd + 1;
    if (count < 0) continue;
    if (kind === "$" || kind === "=") at += count + 2;
    else left += kind === "%" ? 2 * count : count;
  }
  return at <= bytes.length ? at : 0;
}

/** Gives the words of a whole command. @param {Buffer} bytes @returns {Command} */
export function wordsOf(bytes) {
  const words = [];
  for (let at = bytes.indexOf(0x0a) + 1; at < bytes.length; ) {
    const start = bytes.indexOf(0x0a, at) + 1;
    const end = start + Number(bytes.toString("latin1", at + 1, start - 2));
    words.push(bytes.subarray(start, end));
    at = end + 2;
  }
  return words;
}
