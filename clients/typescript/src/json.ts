import { randomUUID } from 'node:crypto';
import { createError, describeError } from './errors.js';

const NUMBER = /^-?(?:0|[1-9]\d*)(?:\.\d+)?(?:[eE][+-]?\d+)?$/;

/** Up to 15 digits with an exponent of up to two always fit a double. A match may be inside a string. */
const LONG_NUMBER = /((?:^|[:,[])\s*)(-?\d(?:[\d.]{15}|[\d.]{0,14}[eE][+-]?\d{3})[\d.eE+-]*)/g;

const STRING_OR_NUMBER = /"[^"\\]*(?:\\.[^"\\]*)*"|-?\d[\d.eE+-]*/g;

/** Prefixes a number while it passes through the native parser or serializer as a string. It never leaves the process. */
const MARKER = randomUUID();
const MARKED_STRING = new RegExp(`"${MARKER}([^"]+)"`, 'g');

/** A JSON number with a fraction or an exponent that a `number` would round. It is written back unchanged. */
export class ExactNumber {
  readonly text: string;

  constructor(text: string) {
    if (!NUMBER.test(text)) {
      throw new SyntaxError(`text is '${text}'; expected a JSON number`);
    }
    this.text = text;
    Object.freeze(this);
  }

  toString(): string {
    return this.text;
  }

  toJSON(): string {
    return this.text;
  }
}

/** Like `JSON.parse`, but an unsafe integer becomes a `bigint`, and any other number that would change an {@link ExactNumber}. */
export function parseJson(text: string): unknown {
  const markedText = text.replace(
    LONG_NUMBER,
    (_match, prefix: string, literal: string) => prefix + markToken(literal),
  );
  if (markedText.length === text.length) {
    return JSON.parse(text);
  }
  try {
    return restoreNumbers(JSON.parse(markedText));
  } catch {
    // A mark inside a string is always a syntax error. Telling the strings apart takes a slower pass.
    return restoreNumbers(JSON.parse(text.replace(STRING_OR_NUMBER, markToken)));
  }
}

/** The inverse of {@link parseJson}. It refuses the values that `JSON.stringify` would silently turn into `null` or `{}`. */
export function stringifyJson(value: unknown): string {
  let text: string | undefined;
  try {
    text = JSON.stringify(value, replaceValue);
  } catch (cause) {
    throw createError('INVALID_DOCUMENT', describeError(cause), { cause });
  }
  if (text === undefined) {
    throw createError('INVALID_DOCUMENT', `a value of type ${typeof value} has no JSON form`);
  }
  return text.replace(MARKED_STRING, '$1');
}

function replaceValue(this: Record<string, unknown>, key: string, converted: unknown): unknown {
  const original = this[key];
  if (typeof original === 'bigint' || original instanceof ExactNumber) {
    return MARKER + original.toString();
  }
  if (
    (typeof converted === 'number' && !Number.isFinite(converted)) ||
    (original instanceof Date && converted === null) ||
    converted instanceof Map ||
    converted instanceof Set ||
    converted instanceof Promise
  ) {
    throw new TypeError(`the value at key '${key}' is ${original}, which has no JSON form`);
  }
  return converted;
}

function markToken(token: string): string {
  return !NUMBER.test(token) || fitsDouble(token) ? token : `"${MARKER}${token}"`;
}

/** A reviver would make `JSON.parse` several times slower. */
function restoreNumbers(value: unknown): unknown {
  if (typeof value === 'string' && value.startsWith(MARKER)) {
    const literal = value.slice(MARKER.length);
    return isIntegerLiteral(literal) ? BigInt(literal) : new ExactNumber(literal);
  }
  if (Array.isArray(value)) {
    return value.map(restoreNumbers);
  }
  if (typeof value === 'object' && value !== null) {
    const members = value as Record<string, unknown>;
    for (const name of Object.keys(members)) {
      members[name] = restoreNumbers(members[name]);
    }
  }
  return value;
}

/** Returns whether the nearest double, when serialized, has the value of `literal`. */
function fitsDouble(literal: string): boolean {
  const value = Number(literal);
  if (isIntegerLiteral(literal)) {
    return Number.isSafeInteger(value);
  }
  const shortest = String(value);
  return shortest === literal || getSignificantDigits(shortest) === getSignificantDigits(literal);
}

function isIntegerLiteral(literal: string): boolean {
  return !/[.eE]/.test(literal);
}

function getSignificantDigits(literal: string): string | undefined {
  return /[1-9](?:\d*[1-9])?/.exec(literal.replace(/\.|[eE].*/g, ''))?.[0];
}
