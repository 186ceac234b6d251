// The client that the manual had users copy before there was a package. It must keep working, so never edit it.

import { spawn } from "node:child_process";
import { randomUUID } from "node:crypto";
import { createInterface } from "node:readline";

/** A number that JavaScript would round. */
export class Exact {
  constructor(text) { this.text = text; }
  toString() { return this.text; }
  valueOf() { throw new RangeError(`${this.text} would be rounded; use its text`); }
  toJSON = this.valueOf; // a field, so that no copy of it can pass for a plain object
}

const mark = randomUUID(); // such a number passes through JSON.parse as text that starts with this
const isSafe = (n) => Math.abs(n) <= Number.MAX_SAFE_INTEGER || /e/.test(String(n));
const digits = (text) => text.replace(/e.*|\D/gi, "").replace(/^0+|0+$/g, "");
const fits = (text, n) => (/[.e]/i.test(text) ? isSafe(n) && digits(`${n}`) === digits(text) : Number.isSafeInteger(n));
const isPlain = (it) => !Object.getPrototypeOf(Object.getPrototypeOf(it) ?? Object.prototype);

function encode(it, name, above = []) {
  const type = above.includes(it) ? "circular" : typeof it, inner = (each, key) => encode(each, key, [...above, it]);
  if ((type === "bigint" || it instanceof Exact) && /^[-+.\de]+$/i.test(`${it}`)) return `${it}`;
  if (type === "number" ? isSafe(it) : it === null || type === "string" || type === "boolean") return JSON.stringify(it);
  if (type === "object" && Array.isArray(it)) return `[${Array.from(it, inner)}]`;
  if (type === "object" && isPlain(it)) return `{${Object.keys(it).map((key) => `${encode(key)}:${inner(it[key], key)}`)}}`;
  const problem = `"${name}" is not plain JSON, or is a number that may be rounded. Nothing was sent.`;
  throw Object.assign(new TypeError(problem), { error: "InvalidInput", exit_code: 2 });
}

function decode(line) {
  let isInText = false;
  const marked = line.replace(/\\.|"|-?\d[-+.\de]*/gi, (token) => {
    if (token === '"') isInText = !isInText;
    return token === '"' || isInText || fits(token, Number(token)) ? token : `"${mark}${token}"`;
  });
  const revive = (_, it) => (typeof it === "string" && it.startsWith(mark) ? new Exact(it.slice(mark.length)) : it);
  return JSON.parse(marked, revive);
}

export function connect(onEvent) {
  const command = "trap '' INT HUP; exec bucketlog serve --stdio"; // Ctrl-C is for this program to handle
  const server = spawn("/bin/sh", ["-c", command], { stdio: ["pipe", "pipe", "inherit"] });
  const calls = new Map(), watches = new Set();
  let lastId = 0;
  const settle = (id, error, result) => {
    if (!error && calls.get(id)?.method === "watch") watches.add(id);
    error ? calls.get(id)?.reject(error) : calls.get(id)?.resolve(result);
    calls.delete(id);
  };
  const failAll = () => {
    const ended = { error: "Error", message: "bucketlog has ended; a write may be saved", exit_code: 1 };
    calls.forEach((_, id) => settle(id, Object.assign(new Error(), ended)));
    watches.forEach((id) => watches.delete(id) && onEvent({ id, event: "error", ...ended }));
  };
  server.on("error", failAll).on("close", failAll).stdin.on("error", () => {});
  createInterface({ input: server.stdout }).on("line", (line) => {
    if (server.stdout.readableEnded) return; // it died in the middle of this line
    const { id, result, error, params } = decode(line);
    if (["end", "error"].includes(params?.event)) watches.delete(params.id);
    params ? onEvent(params) : settle(id, error && Object.assign(new Error(), error.data), result);
  });
  const call = (method, params = {}) =>
    new Promise((resolve, reject) => {
      const id = ++lastId;
      const line = encode({ jsonrpc: "2.0", id, method, params }) + "\n";
      if (Buffer.byteLength(line) > 16 << 20) throw new Error("the message is over 16 MiB");
      calls.set(id, { method, resolve, reject });
      server.stdin.write(line, (error) => error && settle(id, error));
    });
  return { call, close: () => server.stdin.end() };
}
