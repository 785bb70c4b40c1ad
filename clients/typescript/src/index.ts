export type { Batch, DeleteOptions, Expiry, IncrementOptions, StoreOptions } from './batch.js';
export { Arcstore, type CountOptions, type ListOptions, type ScanOptions } from './client.js';
export { type Coordinate, formatCoordinate, type Segment, splitCoordinate } from './coordinate.js';
export {
  ArcstoreError,
  ConditionFailedError,
  CursorExpiredError,
  DataDamagedError,
  DiskFullError,
  DrainingError,
  ForbiddenError,
  InvalidRequestError,
  NotFoundError,
  OutcomeUnknownError,
  OverloadedError,
  UnauthenticatedError,
  UnavailableError,
  UniqueViolationError,
} from './errors.js';
export type { Change, ChangesOptions, Feed, FeedOptions, FeedPage, FeedReadOptions } from './feed.js';
export { ExactNumber, parseJson, stringifyJson } from './json.js';
export type { ArcstoreOptions, CallOptions, Condition, WriteOptions } from './options.js';
export type { QueryCountOptions, QueryOptions } from './query.js';
export { startTestStore, type TestStore, type TestStoreOptions } from './test-store.js';
export type {
  BatchResult,
  Numeric,
  OperationResult,
  Page,
  Predicate,
  QueryPage,
  ScanPage,
  Subring,
  SubringResult,
  VersionedDocument,
} from './types.js';
