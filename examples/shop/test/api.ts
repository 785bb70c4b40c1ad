import assert from 'node:assert/strict';
import { setTimeout } from 'node:timers/promises';

export class ShopApi {
  readonly #url: string;

  constructor(url: string) {
    this.#url = url;
  }

  sendRequest(method: string, path: string, body?: object): Promise<Response> {
    const content = body && { body: JSON.stringify(body), headers: { 'content-type': 'application/json' } };
    return fetch(this.#url + path, { method, ...content });
  }

  /** Asserts the status 200, and returns the body, if there is one. */
  async fetchJson(method: string, path: string, body?: object) {
    const response = await this.sendRequest(method, path, body);
    const text = await response.text();
    assert.equal(response.status, 200, `${method} ${path}: ${text}`);
    return text && JSON.parse(text);
  }
}

export async function waitUntil(condition: () => Promise<boolean>): Promise<void> {
  const deadline = performance.now() + 120_000;
  while (!(await condition())) {
    assert.ok(performance.now() < deadline, 'the condition is still false after 120 s');
    await setTimeout(50);
  }
}
