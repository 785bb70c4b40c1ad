import type { Caller } from './caller.js';
import { type Coordinate, formatCoordinate } from './coordinate.js';
import { stringifyJson } from './json.js';
import { type Condition, rejectUnknownOptions, type WriteOptions } from './options.js';
import type { BatchResult, Numeric, Schema } from './types.js';

export interface DeleteOptions extends Condition {
  /** Also deletes every descendant. */
  recursive?: boolean | undefined;
}

/** At most one can be set. Without either, a put clears the expiry time, and a patch or an increment keeps it. */
export interface Expiry {
  ttlSeconds?: number | undefined;
  /** A `Date`, or an RFC 3339 time as in a document that was read. */
  expiresAt?: Date | string | undefined;
}

export interface StoreOptions extends Condition, Expiry {}

export interface IncrementOptions extends StoreOptions {
  /** The batch fails with a `ConditionFailedError` if the sum is below this. */
  min?: Numeric | undefined;
  /** The same if the sum is above this. */
  max?: Numeric | undefined;
  /** Treats an absent document as `{}`, instead of failing with a `NotFoundError`. */
  createIfAbsent?: boolean | undefined;
}

type OperationFields = Omit<Schema<'Operation'>, 'coordinate' | 'by' | 'min' | 'max'> &
  Partial<Record<'by' | 'min' | 'max', Numeric | undefined>>;

/** Operations that take effect in order, and all or none. Each document is serialized when it is added. */
export class Batch {
  readonly #caller: Caller;
  readonly #path: string;
  readonly #operations: string[] = [];
  readonly #coordinates: string[] = [];
  #isCompareAndSet = false;
  #hasWrite = false;

  constructor(caller: Caller, path: string) {
    this.#caller = caller;
    this.#path = path;
  }

  put(coordinate: Coordinate, document: unknown, options: StoreOptions = {}): this {
    return this.#addOperation(coordinate, options, { op: 'put', document });
  }

  /** Like {@link put}, but the batch fails if the document exists. */
  create(coordinate: Coordinate, document: unknown, expiry: Expiry = {}): this {
    return this.put(coordinate, document, { ...expiry, ifAbsent: true });
  }

  /** Applies a JSON Merge Patch to a document that must exist. */
  patch(coordinate: Coordinate, mergePatch: object, options: StoreOptions = {}): this {
    return this.#addOperation(coordinate, options, { op: 'patch', document: mergePatch });
  }

  delete(coordinate: Coordinate, { recursive, ...condition }: DeleteOptions = {}): this {
    return this.#addOperation(coordinate, condition, { op: 'delete', recursive });
  }

  /** Adds `amount` to the number at the JSON Pointer `field`, exactly. A missing member counts as 0. */
  increment(
    coordinate: Coordinate,
    field: string,
    amount: Numeric,
    { min, max, createIfAbsent, ...condition }: IncrementOptions = {},
  ): this {
    return this.#addOperation(coordinate, condition, {
      op: 'increment',
      field,
      by: amount,
      min,
      max,
      create_if_absent: createIfAbsent,
    });
  }

  /** Returns the document in the result, with the effects of the earlier operations. */
  get(coordinate: Coordinate, condition: Condition = {}): this {
    return this.#addOperation(coordinate, condition, { op: 'get' });
  }

  /** Only tests `condition`. */
  check(coordinate: Coordinate, condition: Condition): this {
    return this.#addOperation(coordinate, condition, { op: 'check' });
  }

  /** Operations that change nothing need no idempotency key, so a token with the read role can send their gets. */
  async commit({ idempotencyKey, ...options }: WriteOptions = {}): Promise<BatchResult> {
    const body = `{"operations":[${this.#operations.join(',')}]}`;
    const call = {
      path: this.#path,
      body,
      requiredField: 'version',
      coordinates: this.#coordinates,
      isCompareAndSet: this.#isCompareAndSet,
    };
    return this.#hasWrite || idempotencyKey !== undefined
      ? this.#caller.runWrite(call, { idempotencyKey, ...options })
      : this.#caller.runRead(call, options);
  }

  #addOperation(
    coordinate: Coordinate,
    { ifVersion, ifAbsent, ifExists, if: predicates, ttlSeconds, expiresAt, ...rest }: StoreOptions,
    fields: OperationFields,
  ): this {
    rejectUnknownOptions(rest);
    const path = formatCoordinate(coordinate);
    this.#operations.push(
      stringifyJson({
        ...fields,
        coordinate: path,
        if_version: ifVersion,
        if_absent: ifAbsent,
        if_exists: ifExists,
        if: predicates,
        ttl_seconds: ttlSeconds,
        expires_at: expiresAt,
      }),
    );
    this.#coordinates.push(path);
    this.#isCompareAndSet = this.#operations.length === 1 && ifVersion !== undefined;
    this.#hasWrite ||= fields.op !== 'get' && fields.op !== 'check';
    return this;
  }
}
