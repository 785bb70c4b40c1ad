import { createError } from './errors.js';
import type { Predicate } from './types.js';

/** Half of the time for which the server keeps an idempotency key. */
export const MAX_TIMEOUT_MS = 300_000;

export interface ArcstoreOptions {
  /** Some nodes, through which the client finds the others; or gateways. Off loopback, a URL must be `https`. */
  urls: readonly string[];
  token: string;
  /** The PEM certificate of the cluster's authority. Default: the authorities that Node.js trusts. */
  ca?: string | Uint8Array | undefined;
  /** The default of {@link CallOptions.timeoutMs}, which is otherwise 15,000. */
  timeoutMs?: number | undefined;
  /** For each node or gateway. Further calls wait for a connection. Default: 64. */
  maxConnections?: number | undefined;
  /** If false, all calls go to `urls`, which forward them. For nodes behind a proxy. Default: true. */
  discoverNodes?: boolean | undefined;
}

export interface CallOptions {
  /** For the whole call, retries included. At most 300,000. */
  timeoutMs?: number | undefined;
  /** Rejects the call with its reason, or with an `OutcomeUnknownError` if a write has been sent. */
  signal?: AbortSignal | undefined;
}

export interface WriteOptions extends CallOptions {
  /** Default: a random key for each call. Pass one to repeat a write across calls or processes. */
  idempotencyKey?: string | undefined;
}

/** At most one of `ifVersion`, `ifAbsent` and `ifExists` can be set. */
export interface Condition {
  ifVersion?: string | undefined;
  ifAbsent?: boolean | undefined;
  ifExists?: boolean | undefined;
  /** All must hold. */
  if?: readonly Predicate[] | undefined;
}

/** A misspelt condition must not become an unconditional write. */
export function rejectUnknownOptions(unknownOptions: object): void {
  for (const name in unknownOptions) {
    throw createError('INVALID_REQUEST', `the option '${name}' is unknown`);
  }
}

export function validateTimeout(timeoutMs: number): number {
  if (!(typeof timeoutMs === 'number' && timeoutMs > 0 && timeoutMs <= MAX_TIMEOUT_MS)) {
    throw createError('INVALID_REQUEST', `timeoutMs is ${timeoutMs}; expected above 0 and at most ${MAX_TIMEOUT_MS}`);
  }
  return timeoutMs;
}

export function validateCount(name: string, count: number): void {
  if (!Number.isSafeInteger(count) || count < 1) {
    throw createError('INVALID_REQUEST', `${name} is ${count}; expected a positive integer`);
  }
}

/** The message omits `value`, which can be a secret. */
export function validateHeaderValue(name: string, value: string): string {
  if (typeof value !== 'string' || !/^[!-~]([ -~]*[!-~])?$/.test(value)) {
    throw createError('INVALID_REQUEST', `${name} must be printable ASCII text without outer whitespace`);
  }
  return value;
}

export function parseUrl(text: string): URL {
  const url = URL.canParse(text) ? new URL(text) : undefined;
  if (!url || !/^https?:$/.test(url.protocol) || url.href !== url.origin + url.pathname) {
    throw createError('INVALID_REQUEST', 'each of urls must have the form http[s]://HOST[:PORT][/PATH]');
  }
  if (url.protocol === 'http:' && !/^(localhost|127(\.\d+){3}|\[::1\])$/.test(url.hostname)) {
    throw createError('INVALID_REQUEST', `urls has ${text}, which would expose the token; use https off loopback`);
  }
  return url;
}
