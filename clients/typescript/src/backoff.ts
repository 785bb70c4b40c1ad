import { setTimeout } from 'node:timers/promises';

const MAX_TOKENS = 100;
const TOKENS_PER_SUCCESS = 0.1;
const TOKENS_PER_SECOND = 10;
const FIRST_BACKOFF_MS = 20;
const MAX_BACKOFF_MS = 1000;

/** A token bucket that keeps an outage from multiplying the load of a client. A retry takes one token. */
export class RetryBudget {
  #tokenCount = MAX_TOKENS;
  #refillTime = performance.now();

  recordSuccess(): void {
    this.#tokenCount = Math.min(MAX_TOKENS, this.#tokenCount + TOKENS_PER_SUCCESS);
  }

  takeToken(): boolean {
    const now = performance.now();
    this.#tokenCount = Math.min(MAX_TOKENS, this.#tokenCount + ((now - this.#refillTime) / 1000) * TOKENS_PER_SECOND);
    this.#refillTime = now;
    if (this.#tokenCount < 1) {
      return false;
    }
    this.#tokenCount -= 1;
    return true;
  }
}

/** Exponential, with full jitter. A server's `Retry-After` is extended by up to a half. */
export function computeBackoffMs(retryIndex: number, retryAfterMs = 0): number {
  const backoffMs = Math.min(MAX_BACKOFF_MS, FIRST_BACKOFF_MS * 2 ** retryIndex);
  return retryAfterMs + Math.random() * Math.max(backoffMs, retryAfterMs / 2);
}

/** Returns early, and without an error, if `signal` is aborted. */
export async function sleep(delayMs: number, signal: AbortSignal | undefined): Promise<void> {
  await setTimeout(delayMs, undefined, { signal }).catch(() => undefined);
}
