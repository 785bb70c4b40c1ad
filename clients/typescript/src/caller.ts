import { randomUUID } from 'node:crypto';
import { setMaxListeners } from 'node:events';
import { type AttemptFailure, classifyAttempt } from './attempt.js';
import { computeBackoffMs, RetryBudget, sleep } from './backoff.js';
import type { Balancer } from './balancer.js';
import { ConditionFailedError, createError, OutcomeUnknownError } from './errors.js';
import { Hedger } from './hedger.js';
import { History } from './history.js';
import {
  type ArcstoreOptions,
  type CallOptions,
  MAX_TIMEOUT_MS,
  rejectUnknownOptions,
  validateCount,
  validateHeaderValue,
  validateTimeout,
  type WriteOptions,
} from './options.js';
import { Servers } from './servers.js';
import type { Cancellation, Transport } from './transport.js';

const DEFAULT_TIMEOUT_MS = 15_000;
const DEFAULT_MAX_CONNECTIONS = 64;

/** An attempt gets a third of its call's timeout, but at least this, so that a hung server leaves time for another. */
const MIN_ATTEMPT_TIMEOUT_MS = 1000;

export interface Call {
  path: string;
  body: string;
  /** A member of every successful response. */
  requiredField: string;
  /** The coordinates that the call uses, if it names any. It goes to an owner of the first. */
  coordinates?: readonly string[];
  /** Whether the call is a read that a healthy node answers at once, so that a late one is repeated at another. */
  isPage?: boolean;
  /** How long the server may hold each attempt. The timeouts start after that. */
  waitMs?: number;
  /**
   * Whether the call is one operation with `if_version`. A version never recurs, so once that condition has failed, no
   * earlier attempt can take effect; and had one done so, its key would have yielded a success.
   */
  isCompareAndSet?: boolean;
}

/** Runs calls with failover, timeouts and retries. The Python client has the same rules. */
export class Caller {
  readonly timeoutMs: number;
  readonly #servers: Servers;
  readonly #hedger: Hedger;
  readonly #history = new History();
  readonly #discoversNodes: boolean;
  readonly #balancer: Balancer<Transport>;
  readonly #budget = new RetryBudget();
  readonly #headers: Record<string, string>;
  #isClosed = false;

  constructor({
    urls,
    token,
    ca,
    timeoutMs,
    maxConnections = DEFAULT_MAX_CONNECTIONS,
    discoverNodes = true,
    ...rest
  }: ArcstoreOptions) {
    rejectUnknownOptions(rest);
    if (!Array.isArray(urls) || urls.length === 0) {
      throw createError('INVALID_REQUEST', 'urls must be an array with at least one URL');
    }
    validateCount('maxConnections', maxConnections);
    this.timeoutMs = validateTimeout(timeoutMs ?? DEFAULT_TIMEOUT_MS);
    this.#headers = {
      authorization: `Bearer ${validateHeaderValue('token', token)}`,
      'content-type': 'application/json',
    };
    this.#discoversNodes = discoverNodes;
    this.#servers = new Servers(urls, ca, maxConnections);
    this.#balancer = this.#servers.balancer;
    this.#hedger = new Hedger(this.#balancer, this.#budget);
  }

  runRead<Result>(call: Call, options: CallOptions): Promise<Result> {
    return this.#runCall(call, undefined, options);
  }

  runWrite<Result>(call: Call, { idempotencyKey, ...options }: WriteOptions): Promise<Result> {
    return this.#runCall(call, validateHeaderValue('idempotencyKey', idempotencyKey ?? randomUUID()), options);
  }

  async close(): Promise<void> {
    this.#isClosed = true;
    await this.#servers.close();
  }

  async #runCall<Result>(call: Call, idempotencyKey: string | undefined, options: CallOptions): Promise<Result> {
    const { timeoutMs = this.timeoutMs, signal, ...rest } = options;
    rejectUnknownOptions(rest);
    if (signal) {
      // Node.js 20 would warn of a leak once more than ten calls share a signal.
      setMaxListeners(0, signal);
    }
    const { waitMs = 0 } = call;
    const deadline = performance.now() + waitMs + validateTimeout(timeoutMs);
    // The monotonic clock stops while the machine is suspended, but the key expires.
    const wallClockDeadline = Date.now() + MAX_TIMEOUT_MS;
    const attemptTimeoutMs = waitMs + Math.max(MIN_ATTEMPT_TIMEOUT_MS, timeoutMs / 3);
    const { routes } = this.#servers;
    const hashes = routes && call.coordinates?.map((coordinate) => routes.computeHash(coordinate));
    let owners = routes && hashes?.[0] !== undefined ? routes.findOwners(hashes[0]) : [];
    let isAmbiguous = false;
    let error: unknown;

    for (let retryIndex = 0; !signal?.aborted && !this.#isClosed; retryIndex++) {
      const first = this.#balancer.selectServer(owners, retryIndex > 0);
      const sendRequest = (target: Transport, cancellation?: Cancellation) => {
        // Only a first attempt at an owner asks to be refused, which reveals outdated routes.
        const isForwarded = retryIndex > 0 || target !== first || !owners.includes(target);
        const headers = this.#createHeaders(idempotencyKey, hashes, isForwarded);
        const remainingMs = Math.min(attemptTimeoutMs, deadline - performance.now());
        return target.sendRequest({ path: call.path, headers, body: call.body }, remainingMs, signal, cancellation);
      };
      const { server, outcome } =
        call.isPage && routes
          ? await this.#hedger.sendRequest(first, owners, sendRequest)
          : { server: first, outcome: await sendRequest(first) };
      if ('history' in outcome && outcome.history) {
        this.#history.recordHeader(outcome.history);
      }
      const attempt = classifyAttempt(server.url, outcome, call.requiredField);
      if ('result' in attempt) {
        const { history: furtherEntries, ...result } = attempt.result as { history?: string };
        if (furtherEntries) {
          this.#history.recordHeader(furtherEntries);
        }
        // Only nodes have a history.
        if (this.#discoversNodes && !this.#history.isEmpty) {
          this.#servers.refreshRoutes(server, this.#headers);
        }
        this.#balancer.recordResponse(server);
        this.#budget.recordSuccess();
        return result as Result;
      }
      isAmbiguous ||= attempt.isAmbiguous;
      error = attempt.error;
      if (signal?.aborted) {
        break;
      }
      if (attempt.owners && retryIndex === 0) {
        this.#servers.expireRoutes();
        owners = this.#servers.findServers(attempt.owners);
        continue;
      }
      // The address of a node may have passed to another cluster, or the node may have missed a rotation.
      if (routes && retryIndex === 0 && attempt.error.code === 'UNAUTHENTICATED') {
        attempt.kind = 'server';
      }
      const delayMs = this.#planRetry(server, attempt, retryIndex, deadline);
      if (delayMs === undefined) {
        break;
      }
      await sleep(delayMs, signal);
      if (performance.now() >= deadline || Date.now() >= wallClockDeadline) {
        break;
      }
    }

    error = signal?.aborted ? signal.reason : (error ?? createError('UNAVAILABLE', 'the client is closed'));
    // An error describes only its own attempt.
    const isSettled = !isAmbiguous || (call.isCompareAndSet && error instanceof ConditionFailedError);
    throw idempotencyKey === undefined || isSettled ? error : new OutcomeUnknownError(idempotencyKey, error);
  }

  #createHeaders(
    idempotencyKey: string | undefined,
    hashes: number[] | undefined,
    isForwarded: boolean,
  ): Record<string, string> {
    const headers: Record<string, string> = Object.assign({}, this.#headers);
    if (idempotencyKey) {
      headers['idempotency-key'] = idempotencyKey;
    }
    if (!this.#history.isEmpty) {
      headers['arcstore-history'] = this.#history.formatHeader(hashes);
    }
    if (isForwarded) {
      headers['arcstore-forward'] = 'true';
    }
    return headers;
  }

  /** Records `failure`, and returns the delay before the next attempt, if there is one. */
  #planRetry(server: Transport, failure: AttemptFailure, retryIndex: number, deadline: number): number | undefined {
    const isServerFailure = failure.kind === 'server' || failure.kind === 'certificate';
    if (isServerFailure) {
      this.#balancer.recordFailure(server);
      this.#servers.expireRoutes();
    } else {
      this.#balancer.recordResponse(server);
    }
    const isFailover = isServerFailure && this.#balancer.hasHealthyServer();
    if (failure.kind === 'final' || (failure.kind === 'certificate' && !isFailover)) {
      return undefined;
    }
    const delayMs = computeBackoffMs(retryIndex, isFailover ? 0 : failure.retryAfterMs);
    // An unsent request has loaded no server. When a server dies, all of its calls must move, however many they are.
    const isFree = failure.isUnanswered && (!failure.isAmbiguous || (isFailover && retryIndex === 0));
    return performance.now() + delayMs < deadline && (isFree || this.#budget.takeToken()) ? delayMs : undefined;
  }
}
