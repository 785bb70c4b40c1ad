import { type ArcstoreError, createError, describeError } from './errors.js';
import { parseJson } from './json.js';
import type { HttpResponse, TransportFailure } from './transport.js';
import type { Schema } from './types.js';

/** What a failed attempt means for its call. */
export interface AttemptFailure {
  error: ArcstoreError;
  /** Whether a write of this attempt may take effect. */
  isAmbiguous: boolean;
  /** `server`: the URL is to blame. `overload`: only waiting helps. `certificate`: only another URL helps. `route`: one of `owners` helps. */
  kind: 'final' | 'server' | 'overload' | 'certificate' | 'route';
  owners?: string[];
  /** Whether there was no response at all. */
  isUnanswered?: boolean;
  retryAfterMs?: number;
}

export type AttemptResult = { result: unknown } | AttemptFailure;

/** `requiredField` distinguishes a result from the 200 of another server. */
export function classifyAttempt(
  url: string,
  outcome: HttpResponse | TransportFailure,
  requiredField: string,
): AttemptResult {
  if ('cause' in outcome) {
    const { cause, isSent } = outcome;
    const isTlsError = !isSent && /CERT|SIGNATURE|^ERR_SSL/.test(String((cause as { code?: unknown } | null)?.code));
    return {
      error: createError('UNAVAILABLE', `${url}: ${describeError(cause)}`, { cause }),
      isAmbiguous: isSent,
      kind: isTlsError ? 'certificate' : 'server',
      isUnanswered: true,
    };
  }
  const { status } = outcome;
  const body = parseObject(outcome.body);
  if (status === 200 && requiredField in body) {
    return { result: body };
  }
  const retryAfterMs = 1000 * (Number(outcome.retryAfter) || 0);
  const { error: code, message, operation_index: operationIndex, owners } = body as Partial<Schema<'Error'>>;
  if (status < 400 || typeof code !== 'string' || !/^[A-Z_]+$/.test(code) || typeof message !== 'string') {
    const description = `${url} has answered with status ${status} and a body that is not Arcstore's`;
    const isRefusal = status >= 300 && status < 500 && status !== 408 && status !== 429;
    return isRefusal
      ? { error: createError('UNEXPECTED_RESPONSE', description), isAmbiguous: false, kind: 'final' }
      : { error: createError('UNAVAILABLE', description), isAmbiguous: true, kind: 'server', retryAfterMs };
  }
  if (code === 'OUTCOME_UNKNOWN') {
    return { error: createError('UNAVAILABLE', message), isAmbiguous: true, kind: 'server' };
  }
  if (code === 'NOT_OWNER' && Array.isArray(owners)) {
    return { error: createError('UNAVAILABLE', message), isAmbiguous: false, kind: 'route', owners };
  }
  const index = typeof body.index === 'string' ? body.index : undefined;
  const kind = code === 'UNAVAILABLE' ? 'server' : code === 'OVERLOADED' ? 'overload' : 'final';
  return { error: createError(code, message, { operationIndex, index }), isAmbiguous: false, kind, retryAfterMs };
}

function parseObject(text: string): Record<string, unknown> {
  try {
    return Object(parseJson(text));
  } catch {
    return {};
  }
}
