import { spawn } from 'node:child_process';
import { createInterface } from 'node:readline';
import { Caller } from './caller.js';
import { describeError } from './errors.js';

export interface TestStoreOptions {
  /** The `arcstore` launcher. Default: the variable `ARCSTORE_COMMAND`, or else `arcstore` on `PATH`. */
  command?: string | undefined;
}

/** A running `arcstore dev` with temporary data. It also stops when this process ends. */
export interface TestStore {
  readonly url: string;
  readonly token: string;
  /** The address of the node, for the command line. */
  readonly seeds: readonly string[];
  /** Replaces the store with an empty one that has the same URL and token. */
  reset(): Promise<void>;
  /** Resolves once the process has exited and its data is deleted. */
  stop(): Promise<void>;
}

export async function startTestStore(options: TestStoreOptions = {}): Promise<TestStore> {
  const command = options.command ?? (process.env.ARCSTORE_COMMAND || 'arcstore');
  const child = spawn(command, ['dev', '--json', '--stop-at-end-of-input'], { stdio: ['pipe', 'pipe', 'inherit'] });
  const exit = new Promise<string>((resolve) => {
    child.once('error', (error) => resolve(describeError(error)));
    child.once('close', (code, signal) => resolve(`it exited with ${code ?? signal}`));
  });
  const firstLine = new Promise<string>((resolve) => createInterface(child.stdout).once('line', resolve));
  const access = JSON.parse(await Promise.race([firstLine, exit.then(() => '{}')]));
  if (access.url === undefined) {
    throw new Error(
      `cannot start '${command} dev': ${access.message ?? (await exit)}; ARCSTORE_COMMAND or the option command names the launcher`,
    );
  }
  // A test that forgets to stop the store must still end.
  child.stdout.destroy();
  child.unref();

  const caller = new Caller({ urls: [access.url], token: access.token, timeoutMs: 60_000 });
  return {
    url: access.url,
    token: access.token,
    seeds: access.seeds,
    async reset() {
      await caller.runRead({ path: '/dev/reset', body: '', requiredField: 'status' }, {});
    },
    async stop() {
      child.ref();
      child.stdin.destroy();
      await Promise.all([exit, caller.close()]);
    },
  };
}
