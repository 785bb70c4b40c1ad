interface ErrorDetails extends ErrorOptions {
  operationIndex?: number | undefined;
  index?: string | undefined;
}

/** A failed call. A write has had no effect and never will, unless this is an {@link OutcomeUnknownError}. */
export class ArcstoreError extends Error {
  /** The error code of the HTTP API, or `UNEXPECTED_RESPONSE` if another server has answered. */
  readonly code: string;

  /** The operation that has made its batch fail, if the server has named one. */
  readonly operationIndex: number | undefined;

  constructor(code: string, message: string, options?: ErrorDetails) {
    super(`${code}: ${message}`, options);
    this.operationIndex = options?.operationIndex;
    this.name = new.target.name;
    this.code = code;
  }
}

/** `INVALID_COORDINATE`, `INVALID_DOCUMENT`, `INVALID_REQUEST`, `NOT_LOCAL` or `TOO_LARGE`. */
export class InvalidRequestError extends ArcstoreError {}
export class UnauthenticatedError extends ArcstoreError {}
export class ForbiddenError extends ArcstoreError {}
/** The document of a patch or an increment, a feed or an index is absent. */
export class NotFoundError extends ArcstoreError {}
/** The changes at the cursor of a feed are lost. Start again from a scan. */
export class CursorExpiredError extends ArcstoreError {}
export class ConditionFailedError extends ArcstoreError {}

/** Another document has the values that the operation at `operationIndex` gives its own in a unique index. */
export class UniqueViolationError extends ArcstoreError {
  /** The name of that index. */
  readonly index: string | undefined;

  constructor(code: string, message: string, options?: ErrorDetails) {
    super(code, message, options);
    this.index = options?.index;
  }
}

export class OverloadedError extends ArcstoreError {}
/** An operator has drained the nodes, which refuse writes until the resume. */
export class DrainingError extends ArcstoreError {}
/** No server could complete the call within its timeout and the retry budget. */
export class UnavailableError extends ArcstoreError {}
export class DiskFullError extends ArcstoreError {}
export class DataDamagedError extends ArcstoreError {}

/** The write may have been applied, or may be later. `cause` is the failure that ended the retries. */
export class OutcomeUnknownError extends ArcstoreError {
  /** A repetition of the write with this key, within 10 minutes of the first attempt, has no second effect. */
  readonly idempotencyKey: string;

  constructor(idempotencyKey: string, cause: unknown) {
    super('OUTCOME_UNKNOWN', `the write may have been applied; its last failure was: ${describeError(cause)}`, {
      cause,
    });
    this.idempotencyKey = idempotencyKey;
  }
}

const ERROR_CLASSES = new Map<string, typeof ArcstoreError>([
  ['INVALID_COORDINATE', InvalidRequestError],
  ['INVALID_DOCUMENT', InvalidRequestError],
  ['INVALID_REQUEST', InvalidRequestError],
  ['NOT_LOCAL', InvalidRequestError],
  ['TOO_LARGE', InvalidRequestError],
  ['UNAUTHENTICATED', UnauthenticatedError],
  ['FORBIDDEN', ForbiddenError],
  ['NOT_FOUND', NotFoundError],
  ['CONDITION_FAILED', ConditionFailedError],
  ['UNIQUE_VIOLATION', UniqueViolationError],
  ['CURSOR_EXPIRED', CursorExpiredError],
  ['OVERLOADED', OverloadedError],
  ['DRAINING', DrainingError],
  ['UNAVAILABLE', UnavailableError],
  ['DISK_FULL', DiskFullError],
  ['DATA_DAMAGED', DataDamagedError],
]);

export function createError(code: string, message: string, options?: ErrorDetails): ArcstoreError {
  return new (ERROR_CLASSES.get(code) ?? ArcstoreError)(code, message, options);
}

export function describeError(error: unknown): string {
  if (error instanceof AggregateError) {
    return error.errors.map(describeError).join('; ');
  }
  return error instanceof Error ? error.message : String(error);
}
