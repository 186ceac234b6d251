// Starts `bucketlog serve`, and matches its replies to the calls.

import { spawn } from "node:child_process";
import { createInterface } from "node:readline";
import { decode, encode } from "./exact-json.js";

const COMMAND = "trap '' INT HUP; exec bucketlog serve --stdio"; // Ctrl-C is for this program to handle
const MOST_BYTES = 16 << 20;
const ENDED = { error: "Error", message: "bucketlog has ended; a write may be saved", exit_code: 1 };

/** @type {typeof import("./index.js").connect} */
export const connect = (onEvent = () => {}) => {
  const server = spawn("/bin/sh", ["-c", COMMAND], { stdio: ["pipe", "pipe", "inherit"] });
  /** @type {Map<number, { method: string, resolve: (result: unknown) => void, reject: (error: Error) => void }>} */
  const calls = new Map();
  /** @type {Set<number>} */
  const watches = new Set();
  let lastId = 0;

  /** @type {(id: number, error?: Error, result?: unknown) => void} */
  const settle = (id, error, result) => {
    const call = calls.get(id);
    calls.delete(id);
    if (error) return call?.reject(error);
    if (call?.method === "watch" || call?.method === "jobs.watch") watches.add(id);
    call?.resolve(result);
  };

  const failAll = () => {
    calls.forEach((_, id) => settle(id, Object.assign(new Error(), ENDED)));
    watches.forEach((id) => watches.delete(id) && onEvent({ id, event: "error", ...ENDED }));
  };

  server.on("error", failAll).on("close", failAll);
  server.stdin.on("error", () => {}); // each write's own callback has it
  createInterface({ input: server.stdout }).on("line", (line) => {
    if (server.stdout.readableEnded) return; // it died in the middle of this line
    const { id, result, error, params } = decode(line);
    if (["end", "error"].includes(params?.event)) watches.delete(params.id);
    params ? onEvent(params) : settle(id, error && Object.assign(new Error(), error.data), result);
  });

  /** @type {(method: string, params?: object) => import("./index.js").Reply<any>} */
  const call = (method, params = {}) => {
    const id = ++lastId;
    const reply = new Promise((resolve, reject) => {
      const line = encode({ jsonrpc: "2.0", id, method, params }) + "\n";
      if (Buffer.byteLength(line) > MOST_BYTES) throw new Error("the message is over 16 MiB");
      calls.set(id, { method, resolve, reject });
      server.stdin.write(line, (error) => error && settle(id, error));
    });
    return Object.assign(reply, { id });
  };

  return { call, close: () => void server.stdin.end() };
};
