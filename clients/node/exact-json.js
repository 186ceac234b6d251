// JSON that neither rounds a number nor drops a value, as JavaScript's own does.

import { randomUUID } from "node:crypto";

/** A number that JavaScript would round. */
export class Exact {
  /** @param {string} text */
  constructor(text) {
    this.text = text;
  }

  toString() {
    return this.text;
  }

  /** @returns {never} */
  valueOf() {
    throw new RangeError(`${this.text} would be rounded; use its text`);
  }

  toJSON = this.valueOf; // a field, so that no copy of it can pass for a plain object
}

const mark = randomUUID(); // such a number passes through JSON.parse as text that starts with this

/** @param {number} n */
const isSafe = (n) => Math.abs(n) <= Number.MAX_SAFE_INTEGER || /e/.test(String(n));

/** @param {string} text */
const digits = (text) => text.replace(/e.*|\D/gi, "").replace(/^0+|0+$/g, "");

/** @type {(text: string, n: number) => boolean} */
const fits = (text, n) => (/[.e]/i.test(text) ? isSafe(n) && digits(`${n}`) === digits(text) : Number.isSafeInteger(n));

/** @param {object} it */
const isPlain = (it) => !Object.getPrototypeOf(Object.getPrototypeOf(it) ?? Object.prototype);

/** @type {(it: any, name?: string | number, above?: unknown[]) => string} */
export const encode = (it, name, above = []) => {
  const type = above.includes(it) ? "circular" : typeof it;
  /** @type {(each: unknown, key: string | number) => string} */
  const inner = (each, key) => encode(each, key, [...above, it]);
  if ((type === "bigint" || it instanceof Exact) && /^[-+.\de]+$/i.test(`${it}`)) return `${it}`;
  if (type === "number" ? isSafe(it) : it === null || type === "string" || type === "boolean") return JSON.stringify(it);
  if (type === "object" && Array.isArray(it)) return `[${Array.from(it, inner)}]`;
  if (type === "object" && isPlain(it)) return `{${Object.keys(it).map((key) => `${encode(key)}:${inner(it[key], key)}`)}}`;
  const problem = `"${name}" is not plain JSON, or is a number that may be rounded. Nothing was sent.`;
  throw Object.assign(new TypeError(problem), { error: "InvalidInput", exit_code: 2 });
};

/** @param {string} line */
export function decode(line) {
  let isInText = false;
  const marked = line.replace(/\\.|"|-?\d[-+.\de]*/gi, (token) => {
    if (token === '"') isInText = !isInText;
    return token === '"' || isInText || fits(token, Number(token)) ? token : `"${mark}${token}"`;
  });
  return JSON.parse(marked, (_, it) => (typeof it === "string" && it.startsWith(mark) ? new Exact(it.slice(mark.length)) : it));
}
