import type { Change, Group, Job, LineageChanged, Methods, Record } from "./methods.js";

export type * from "./methods.js";

/** A number that JavaScript would round. Arithmetic, `JSON.stringify` and `structuredClone` throw on it. */
export class Exact {
  constructor(text: string);
  readonly text: string;
  valueOf(): never;
}

export type Json = null | boolean | number | Exact | string | Json[] | { [key: string]: Json };

/** Seconds, or text such as "90s" or "1h". */
export type Span = number | string;

/** Unix seconds, a time ago such as "1h", or a date such as "2027-01-31T14:00". */
export type Moment = number | string;

/** A commit's number, a time ago or a date. */
export type At = number | string;

/** The fields of the `Error` with which `serve` fails a call. */
export interface Failure {
  error: string;
  message: string;
  exit_code: number;
  key?: string;
  rule?: "schema" | "writes" | "freeze";
  field?: string;
  /** After `OutcomeUnknown`, give this to `outcome`. */
  id?: string;
}

/** Its `id` is that of the watch's `Reply`. */
export type WatchEvent = { id: number } & (
  | ({ event: "put" | "delete"; ends_commit: boolean } & Change)
  | ({ event: "lineage"; ends_commit: boolean } & LineageChanged)
  | ({ event: "job"; job: string; ends_commit: boolean } & Omit<Job, "id">)
  | { event: "end"; commit: number }
  | ({ event: "error" } & Omit<Failure, "id">)
);

export interface Reply<T> extends Promise<T> {
  /** For `cancel`, and to tell one watch's events from another's. */
  readonly id: number;
}

/** A `max_staleness` of 0 is current, and null is offline. */
export type Params<M extends keyof Methods> = Methods[M]["params"] & { max_staleness?: Span | null };

type Arguments<M extends keyof Methods> = {} extends Params<M> ? [params?: Params<M>] : [params: Params<M>];

export interface Connection {
  call(method: "scan", params?: Params<"scan"> & { count?: false; group_by?: null; sum?: null }): Reply<Record[]>;
  call(method: "scan", params: Params<"scan"> & { group_by: string | string[] }): Reply<Group[]>;
  call(method: "scan", params: Params<"scan"> & { group_by?: null } & ({ count: true } | { sum: string | string[] })): Reply<Group>;
  call<M extends keyof Methods>(method: M, ...params: Arguments<M>): Reply<Methods[M]["result"]>;
  /** Waits and watches are cancelled, and other calls are answered. */
  close(): void;
}

/** Starts `bucketlog serve` in the current folder's checkout, or that of BUCKETLOG_DIR. */
export function connect(onEvent?: (event: WatchEvent) => void): Connection;
