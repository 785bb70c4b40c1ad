import assert from 'node:assert/strict';
import { test } from 'node:test';
import { ExactNumber, formatCoordinate, parseJson, splitCoordinate, stringifyJson } from '../src/index.js';

test('a number has the first type that keeps its value', () => {
  const expectedValues: [string, unknown][] = [
    ['9007199254740991', 9007199254740991],
    ['9007199254740992', 9007199254740992n],
    ['-9007199254740993', -9007199254740993n],
    ['0.30000000000000004', 0.30000000000000004],
    ['1.2345678901234568E10', 12345678901.234568],
    ['1.50000000000000000000', 1.5],
    ['0.00000000000000000000', 0],
    ['1e308', 1e308],
    ['9007199254740993.0', new ExactNumber('9007199254740993.0')],
    ['9.007199254740993e3', new ExactNumber('9.007199254740993e3')],
    ['1e309', new ExactNumber('1e309')],
    ['-1E-0400', new ExactNumber('-1E-0400')],
    ['4e-324', new ExactNumber('4e-324')],
  ];
  for (const [literal, expected] of expectedValues) {
    assert.deepEqual(parseJson(` ${literal}`), expected, literal);
    assert.deepEqual(parseJson(`{"a\\"":\n${literal},"b":[${literal}, ${literal}]}`), {
      'a"': expected,
      b: [expected, expected],
    });
  }
});

test('text that resembles a number stays text', () => {
  const text = '{"a":"[12345678901234567890,","b":"\\\\","c":12345678901234567890,"__proto__":{"d":1e999}}';
  assert.equal(stringifyJson(parseJson(text)), text);
});

test('a large document with many escapes and digits is parsed', () => {
  const document = ['"'.repeat(2_000_000), new ExactNumber(`0.${'10'.repeat(1_000_000)}`)];
  assert.deepEqual(parseJson(stringifyJson(document)), document);
});

test('invalid JSON is refused beside a long number', () => {
  for (const text of ['[012345678901234567890]', '[1.2.345678901234567890]', '[12345678901234567890']) {
    assert.throws(() => parseJson(text), SyntaxError);
  }
  assert.throws(() => new ExactNumber('1,"admin":true'), SyntaxError);
});

test('a value without a JSON form is refused', () => {
  const cycle: unknown[] = [];
  cycle.push(cycle);
  for (const value of [
    Number.NaN,
    Infinity,
    new Map([[1, 2]]),
    new Set([1]),
    new Date('x'),
    Promise.resolve(),
    cycle,
  ]) {
    assert.throws(() => stringifyJson({ value }), { code: 'INVALID_DOCUMENT' });
  }
  assert.throws(() => stringifyJson(undefined), { code: 'INVALID_DOCUMENT' });
});

test('splitCoordinate inverts formatCoordinate', () => {
  const alphabet = ['', '%', '2', '5', 'F', 'E', '/', '.', '\n'];
  const pairs = alphabet.flatMap((first) => alphabet.map((second) => first + second));
  const segments = pairs.flatMap((first) => pairs.map((second) => first + second)).filter(Boolean);
  assert.deepEqual(splitCoordinate(formatCoordinate(segments)), segments);
});
