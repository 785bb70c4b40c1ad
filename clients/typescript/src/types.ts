import type { Coordinate, Segment } from './coordinate.js';
import type { ExactNumber } from './json.js';
import type { components } from './openapi.js';

export type Schema<Name extends keyof components['schemas']> = components['schemas'][Name];

/** A JSON number with all of its digits. */
export type Numeric = number | bigint | ExactNumber;

/** An increment has its sum as `value`. A get has the `document` and its `version`, unless that is absent. */
export interface OperationResult extends Omit<Schema<'OperationResult'>, 'value'> {
  value?: Numeric;
}

export interface BatchResult extends Omit<Schema<'BatchResult'>, 'results'> {
  /** One for each operation. */
  results: OperationResult[];
}

export type Predicate = Schema<'Predicate'>;

export interface VersionedDocument<T = unknown> extends Schema<'VersionedDocument'> {
  document: T;
}

export interface SubringResult<T = unknown> extends Schema<'SubringResult'> {
  documents: VersionedDocument<T>[];
}

export interface ScanPage<T = unknown> extends Schema<'ScanPage'> {
  documents: VersionedDocument<T>[];
}

export interface QueryPage<T = unknown> extends Schema<'QueryPage'> {
  documents: VersionedDocument<T>[];
}

/** `T` has the document type of each subring. */
export type Page<T extends unknown[] = unknown[]> = Omit<Schema<'Page'>, 'subrings'> & {
  subrings: { [Index in keyof T]: SubringResult<T[Index]> };
};

/** A path relative to the coordinate of a read, and the selection of its descendants. */
export interface Subring extends Omit<Schema<'Subring'>, 'path' | 'after' | 'before'> {
  path?: Coordinate | undefined;
  /** Exclusive lower bound of the child segment. */
  after?: Segment | undefined;
  /** Exclusive upper bound of the child segment. */
  before?: Segment | undefined;
}
