import { createError } from './errors.js';

export type Segment = string | number | bigint;

/** A path such as `'users/8812/orders'`, or its segments. Each element of a list stays one segment, whatever its text. */
export type Coordinate = string | readonly Segment[];

/** The escapes of a slash, a dot, a percent sign and the control characters. Other percent signs are ordinary text. */
const ESCAPE = '%(?:2[5EF]|[01][0-9A-F]|7F|[89][0-9A-F])';
const ESCAPES = new RegExp(ESCAPE, 'g');
const RESERVED_CHARACTERS = new RegExp(`[/\\p{Cc}]|(?=${ESCAPE})%`, 'gu');

/** Returns the path of `coordinate`. In a list it percent-encodes the text that a segment cannot hold. */
export function formatCoordinate(coordinate: Coordinate): string {
  if (typeof coordinate === 'string') {
    return coordinate;
  }
  if (!Array.isArray(coordinate)) {
    throw createError('INVALID_COORDINATE', `coordinate is ${String(coordinate)}; expected a string or an array`);
  }
  return Array.from(coordinate, formatSegment).join('/');
}

/** Returns the segments from which {@link formatCoordinate} has made `path`. */
export function splitCoordinate(path: string): string[] {
  return path
    .split('/')
    .map((segment) => segment.replace(ESCAPES, (match) => String.fromCharCode(Number.parseInt(match.slice(1), 16))));
}

export function formatSegment(segment: Segment): string {
  if (typeof segment === 'bigint' || Number.isSafeInteger(segment)) {
    return String(segment);
  }
  if (typeof segment !== 'string' || segment === '') {
    throw createError(
      'INVALID_COORDINATE',
      `a segment is '${String(segment)}'; expected a non-empty string, a safe integer or a bigint`,
    );
  }
  return segment.replace(segment === '.' || segment === '..' ? /\./g : RESERVED_CHARACTERS, escapeCharacter);
}

function escapeCharacter(character: string): string {
  return `%${character.charCodeAt(0).toString(16).toUpperCase().padStart(2, '0')}`;
}
