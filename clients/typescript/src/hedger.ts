import type { RetryBudget } from './backoff.js';
import type { Balancer } from './balancer.js';
import type { Cancellation, HttpResponse, Transport, TransportFailure } from './transport.js';

const MIN_DELAY_MS = 20;
const DELAY_PER_MEAN_LATENCY = 4;
const SAMPLE_WEIGHT = 1 / 16;

export interface Attempt {
  server: Transport;
  outcome: HttpResponse | TransportFailure;
}

/** Repeats a late page at another node, and takes the first result. */
export class Hedger {
  readonly #balancer: Balancer<Transport>;
  readonly #budget: RetryBudget;
  #meanLatencyMs = MIN_DELAY_MS;

  constructor(balancer: Balancer<Transport>, budget: RetryBudget) {
    this.#balancer = balancer;
    this.#budget = budget;
  }

  /** Without a result, it returns the failure that came last. */
  sendRequest(
    first: Transport,
    owners: readonly Transport[],
    send: (server: Transport, cancellation: Cancellation) => Promise<Attempt['outcome']>,
  ): Promise<Attempt> {
    const delayMs = Math.max(MIN_DELAY_MS, Math.ceil(DELAY_PER_MEAN_LATENCY * this.#meanLatencyMs));
    return new Promise((resolve) => {
      const pending = new Set<Cancellation>();
      const startAttempt = async (server: Transport) => {
        const cancellation: Cancellation = {};
        const attemptTime = performance.now();
        pending.add(cancellation);
        const outcome = await send(server, cancellation);
        const isResult = 'status' in outcome && outcome.status === 200;
        if (!pending.delete(cancellation) || (!isResult && pending.size > 0)) {
          return;
        }
        clearTimeout(timer);
        if (isResult) {
          const latencyMs = Math.min(performance.now() - attemptTime, delayMs);
          this.#meanLatencyMs += SAMPLE_WEIGHT * (latencyMs - this.#meanLatencyMs);
        }
        if (isResult && server !== first) {
          this.#balancer.recordSlowness(first);
        }
        for (const other of pending) {
          other.cancel?.();
        }
        pending.clear();
        resolve({ server, outcome });
      };
      const hedgeIfPending = () => {
        const second = pending.size > 0 ? this.#balancer.findAlternative(owners, first) : undefined;
        // When a node stops, all of its pages must move, however many they are.
        if (second && (first.lastResponseTime < performance.now() - delayMs / 2 || this.#budget.takeToken())) {
          void startAttempt(second);
        }
      };
      // After a pause of this process, the response may be waiting to be read.
      const timer = setTimeout(() => setImmediate(hedgeIfPending), delayMs);
      void startAttempt(first);
    });
  }
}
