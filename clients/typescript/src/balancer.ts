const FAILURE_COOLDOWN_MS = 5000;
const SLOWNESS_COOLDOWN_MS = 1000;

/**
 * Chooses the first healthy owner, or else alternates between the healthy seeds, or else between the other nodes. A
 * failed server gets one call per cooldown, until it answers again.
 */
export class Balancer<Server> {
  readonly seeds: readonly Server[];
  #nodes: readonly Server[] = [];
  readonly #cooldownEnds = new Map<Server, number>();
  #nextIndex = Math.floor(Math.random() * 2 ** 16);
  #probeCount = 0;

  constructor(seeds: readonly Server[]) {
    this.seeds = seeds;
  }

  setNodes(nodes: readonly Server[]): void {
    this.#nodes = nodes;
    for (const server of this.#cooldownEnds.keys()) {
      if (!nodes.includes(server) && !this.seeds.includes(server)) {
        this.#cooldownEnds.delete(server);
      }
    }
  }

  hasHealthyServer(): boolean {
    return [this.seeds, this.#nodes].some((servers) => servers.some((server) => !this.#cooldownEnds.has(server)));
  }

  /** A retry never probes a failed server while there is a healthy one. */
  selectServer(owners: readonly Server[], isRetry: boolean): Server {
    const server = this.#findServer(owners, (candidate) => {
      const cooldownEnd = this.#cooldownEnds.get(candidate);
      return cooldownEnd === undefined || (!isRetry && performance.now() >= cooldownEnd);
    });
    if (server && !this.#cooldownEnds.has(server)) {
      return server;
    }
    const failed = [...new Set([...owners, ...this.seeds, ...this.#nodes])];
    const probed = server ?? (failed[this.#probeCount++ % failed.length] as Server);
    this.recordFailure(probed);
    return probed;
  }

  /** Returns a healthy server other than `late`, if there is one. */
  findAlternative(owners: readonly Server[], late: Server): Server | undefined {
    return this.#findServer(owners, (candidate) => candidate !== late && !this.#cooldownEnds.has(candidate));
  }

  recordFailure(server: Server): void {
    this.#cooldownEnds.set(server, performance.now() + FAILURE_COOLDOWN_MS);
  }

  recordSlowness(server: Server): void {
    this.#cooldownEnds.set(server, performance.now() + SLOWNESS_COOLDOWN_MS);
  }

  recordResponse(server: Server): void {
    this.#cooldownEnds.delete(server);
  }

  #findServer(owners: readonly Server[], isUsable: (server: Server) => boolean): Server | undefined {
    return owners.find(isUsable) ?? this.#findNext(this.seeds, isUsable) ?? this.#findNext(this.#nodes, isUsable);
  }

  #findNext(servers: readonly Server[], isUsable: (server: Server) => boolean): Server | undefined {
    for (let count = 0; count < servers.length; count++) {
      const server = servers[this.#nextIndex++ % servers.length] as Server;
      if (isUsable(server)) {
        return server;
      }
    }
    return undefined;
  }
}
