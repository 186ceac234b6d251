// Written by tools/node_types.py from the signatures of `serve`'s methods.

import type { At, Exact, Json, Moment, Span } from "./index.js";

export type Condition = [field: string, operator: "==" | "!=" | "<" | "<=" | ">" | ">=" | "in" | "has" | "~" | "missing", value?: unknown];

export interface Methods {
  "get": {
    params: {
      key: string;
    };
    result: Record;
  };
  "get_many": {
    params: {
      keys: string[];
      at?: At | null;
    };
    result: Record[];
  };
  "get_at": {
    params: {
      key: string;
      commit: At;
    };
    result: Record;
  };
  "get_file": {
    params: {
      key: string;
      to: string;
      at?: At | null;
      missing_ok?: boolean;
    };
    result: Record;
  };
  "log": {
    params: {
      prefix?: string | null;
      key?: string | null;
      author?: string;
      since?: Moment | null;
      until?: Moment | null;
      limit?: number | null;
      after?: number | null;
      oldest_first?: boolean;
      system?: boolean;
      brief?: boolean;
    };
    result: Commit[];
  };
  "show": {
    params: {
      commit: At;
      prefix?: string;
      limit?: number | null;
    };
    result: Difference[];
  };
  "status": {
    params: {
      offline?: boolean;
    };
    result: Status;
  };
  "leases": {
    params: {
      offline?: boolean;
    };
    result: LeaseInfo[];
  };
  "sync": {
    params: {
      to?: number | null;
      lineage?: string | null;
    };
    result: Position;
  };
  "scan": {
    params: {
      prefix?: string;
      start?: string | null;
      end?: string | null;
      reverse?: boolean;
      limit?: number | null;
      at?: At | null;
      where?: Condition[] | null;
      fields?: string[] | null;
      sort?: string[] | null;
      count?: boolean;
      group_by?: string | string[] | null;
      sum?: string | string[] | null;
    };
    result: Record[] | Group[] | Group;
  };
  "ls": {
    params: {
      prefix?: string;
      limit?: number | null;
      at?: At | null;
    };
    result: { name: string; commit: number; lineage: string }[];
  };
  "put": {
    params: {
      key: string;
      value: unknown;
      if_version?: number | null;
      if_absent?: boolean;
      message?: string;
      lease?: string;
      generation?: number;
    };
    result: Saved;
  };
  "put_file": {
    params: {
      key: string;
      file: string;
      if_version?: number | null;
      if_absent?: boolean;
      message?: string;
      lease?: string;
      generation?: number;
    };
    result: Saved;
  };
  "patch": {
    params: {
      key: string;
      fields?: unknown;
      append?: { [key: string]: unknown } | null;
      remove?: { [key: string]: unknown } | null;
      where?: Condition[] | null;
      if_exists?: boolean;
      if_version?: number | null;
      message?: string;
      lease?: string;
      generation?: number;
    };
    result: Saved;
  };
  "delete": {
    params: {
      key: string;
      if_version?: number | null;
      force?: boolean;
      message?: string;
      lease?: string;
      generation?: number;
    };
    result: Saved;
  };
  "delete_prefix": {
    params: {
      prefix: string;
      force?: boolean;
      message?: string;
      lease?: string;
      generation?: number;
    };
    result: Saved;
  };
  "commit": {
    params: {
      put?: { [key: string]: unknown } | null;
      delete?: string[] | null;
      expect?: { [key: string]: number } | null;
      add?: { [key: string]: number | bigint | Exact } | null;
      patch?: { [key: string]: unknown } | null;
      at_least?: { [key: string]: number | bigint | Exact } | null;
      at_most?: { [key: string]: number | bigint | Exact } | null;
      delete_prefix?: string[] | null;
      append?: { [key: string]: { [key: string]: unknown } } | null;
      remove?: { [key: string]: { [key: string]: unknown } } | null;
      where?: { [key: string]: Condition[] } | null;
      exists?: string[] | null;
      files?: { [key: string]: string } | null;
      submit?: Submission[] | null;
      message?: string;
      lease?: string;
      generation?: number;
    };
    result: Saved;
  };
  "add": {
    params: {
      key: string;
      amount?: number | bigint | Exact;
      at_least?: unknown;
      at_most?: unknown;
      message?: string;
      lease?: string;
      generation?: number;
    };
    result: Saved;
  };
  "outcome": {
    params: {
      id: string;
    };
    result: Outcome;
  };
  "freeze": {
    params: {
      prefix?: string;
      author?: string | null;
      message?: string;
    };
    result: Saved;
  };
  "unfreeze": {
    params: {
      prefix?: string;
      author?: string | null;
      message?: string;
    };
    result: Saved | null;
  };
  "watch": {
    params: {
      prefix?: string;
      after?: number | null;
      through?: number | null;
    };
    result: { commit: number };
  };
  "cancel": {
    params: {
      id: number;
    };
    result: boolean;
  };
  "lease": {
    params: {
      name: string;
      ttl?: Span;
      wait?: Span | null;
    };
    result: { name: string; generation: number; ttl: number; left_s: number };
  };
  "lease.renew": {
    params: {
      name: string;
      generation: number;
    };
    result: { name: string; generation: number; ttl: number; left_s: number };
  };
  "lease.release": {
    params: {
      name: string;
      generation: number;
    };
    result: null;
  };
  "jobs.list": {
    params: {
      state?: string | null;
      name?: string | null;
      limit?: number | null;
      id_prefix?: string | null;
      since?: Moment | null;
      queue?: string | null;
      runner?: string | null;
    };
    result: Job[];
  };
  "jobs.show": {
    params: {
      id: string;
    };
    result: Job | null;
  };
  "jobs.logs": {
    params: {
      id: string;
    };
    result: Output[];
  };
  "jobs.submit": {
    params: {
      name: string;
      id?: string | null;
      args?: unknown;
      queue?: string | null;
      priority?: number | null;
      delay?: Span;
      after?: string[];
      when?: "done" | "ended";
      group?: string | null;
      supersede?: boolean;
    };
    result: Job;
  };
  "jobs.cancel": {
    params: {
      id: string;
    };
    result: Job | null;
  };
  "jobs.retry": {
    params: {
      id: string;
    };
    result: Job | null;
  };
  "jobs.retry_many": {
    params: {
      state?: string | null;
      name?: string | null;
      since?: Moment | null;
      id_prefix?: string | null;
      runner?: string | null;
      dry_run?: boolean;
    };
    result: Job[];
  };
  "jobs.delete": {
    params: {
      id: string;
      dry_run?: boolean;
    };
    result: boolean;
  };
  "jobs.watch": {
    params: {
      state?: string | string[] | null;
      name?: string | null;
      id_prefix?: string | null;
      after?: number | null;
    };
    result: { commit: number };
  };
  "jobs.wait": {
    params: {
      id: string;
      timeout?: Span | null;
    };
    result: Job | null;
  };
  "jobs.wait_many": {
    params: {
      id_prefix: string;
      timeout?: Span | null;
    };
    result: Job[];
  };
  "triggers.list": {
    params: {
    };
    result: Trigger[];
  };
  "runners.aside": {
    params: {
    };
    result: Aside[];
  };
  "runners.list": {
    params: {
    };
    result: RunnerInfo[];
  };
  "runners.drain": {
    params: {
      name: string;
    };
    result: string[];
  };
  "runners.reload": {
    params: {
      name?: string | null;
    };
    result: boolean;
  };
  "runners.pause": {
    params: {
      name: string;
      message?: string;
    };
    result: boolean;
  };
  "runners.resume": {
    params: {
      name: string;
    };
    result: boolean;
  };
}

export interface Aside {
  machine: string;
  job: string | null;
  reason: string;
  since: number;
  until: number | null;
  by: string | null;
}

export interface Attempt {
  runner: string;
  generation: number;
  started_at: number;
  ended_at: number | null;
  outcome: "running" | "done" | "failed" | "timeout" | "lost" | "cancelled" | "stopped";
  exit_status: number | null;
  output: string;
  error: string;
  is_output_shared: boolean;
  queue: string | null;
  priority: number | null;
  is_output_late: boolean;
}

export interface BucketStatus {
  snapshot_commit: number;
  snapshot_bytes: number;
  log_bytes: number;
  oldest_commit: number;
  combining: boolean;
  writers: number;
  poll_s: number;
  history_s: number;
  poll_budget: number;
  is_default_budget: boolean;
  awake_machines: number | null;
  poll_dollars: number;
  waits_for_spares: boolean;
  format: number;
  features_to_read: string[];
  features_to_write: string[];
}

export interface Change {
  key: string;
  value: Json;
  deleted: boolean;
  commit: number;
  lineage: string;
}

export interface Commit {
  commit: number;
  lineage: string;
  time: number;
  author: string;
  message: string;
  kind: "commit" | "import" | "rewind" | "recover";
  changes: Change[];
  system_changes: Change[];
  went_back_to: number | null;
  is_partial: boolean;
  count: number | null;
  job: string | null;
}

export interface Difference {
  key: string;
  value: Json;
  deleted: boolean;
  old_value: Json;
  old_version: number;
  commit: number;
}

export interface Group {
  group?: { [key: string]: Json };
  count: number;
  sum?: { [key: string]: Json };
  commit: number;
  lineage: string;
}

export interface Job {
  id: string;
  name: string;
  args: Json;
  state: "pending" | "running" | "done" | "failed" | "lost" | "cancelled";
  queue: string | null;
  priority: number | null;
  submitted_at: number;
  due_at: number | null;
  commit: number;
  attempts: Attempt[];
  created: boolean;
  after: string[];
  when: "done" | "ended";
  reason: string | null;
  submitted_by: string | null;
  cancelled_by: string | null;
  is_hook: boolean;
  group: string | null;
  superseded_by: string | null;
}

export interface LeaseInfo {
  name: string;
  kind: string;
  generation: number;
  holder: string;
  pid: number;
  ttl: number;
  granted_at: number;
  state: "held" | "abandoned" | "broken" | "unchecked";
  broken_by: string | null;
}

export interface LineageChanged {
  commit: number;
  lineage: string;
  cause: string;
  went_back_to: number;
}

export interface MirrorStatus {
  url: string;
  copies: number;
  poll_s: number;
  state: "current" | "behind" | "unreachable";
  problem: string | null;
}

export interface OnDemandStatus {
  keep: string[];
  cached_bytes: number;
  cache_limit_bytes: number;
  is_narrow: boolean;
  why_wide: string | null;
}

export interface Outcome {
  saved: boolean;
  commit: number | null;
  lineage: string | null;
  reason: string | null;
}

export interface Output {
  attempt: number;
  text: string;
}

export interface Position {
  commit: number;
  lineage: string;
  digest: string;
}

export interface Problem {
  kind: string;
  subject: string;
  message: string;
  advice: string;
  commit: number | null;
}

export interface Record {
  key: string;
  value: Json;
  version: number;
  commit: number;
  lineage: string;
}

export interface RunnerInfo {
  name: string;
  state: "up" | "draining" | "silent" | "paused" | "aside";
  queues: string[];
  definitions: string[];
  running: string[];
  version: string | null;
  concurrency: number | null;
  lag_s: number | null;
  aside: Aside[];
}

export interface Saved {
  commit: number;
  lineage: string;
  totals?: { [key: string]: Json };
  deleted?: number | null;
}

export interface Status {
  commit: number;
  lineage: string;
  digest: string;
  url: string;
  path: string;
  state: "current" | "offline" | "unreachable" | "diverged";
  problem: string | null;
  confirmed_age_s: number | null;
  changed_at: number;
  disk_bytes: number;
  bucket: BucketStatus | null;
  kept_copies: string[];
  copy_of: string | null;
  oldest_job: string | null;
  oldest_job_s: number;
  oldest_lease: string | null;
  oldest_lease_s: number;
  overdue_schedules: { [key: string]: number };
  mirror: MirrorStatus | null;
  on_demand: OnDemandStatus | null;
  second_pass_at: number | null;
  is_expiry_late: boolean;
  unretired: { [key: string]: string };
  problems: Problem[];
}

export interface Submission {
  name: string;
  id?: string | null;
  args?: unknown;
  queue?: string | null;
  priority?: number | null;
  delay?: Span;
  after?: string[];
  when?: "done" | "ended";
  group?: string | null;
  supersede?: boolean;
}

export interface Trigger {
  name: string;
  prefix: string;
  job: string;
  cursor: number;
  state: "idle" | "due" | "busy" | "history_gone";
  job_id: string | null;
  due_since: number | null;
}
