import { setImmediate } from "node:timers/promises";
import { SHARDS_PER_CALL } from "./checks.js";
import type { Request } from "./door.js";
import type { Doors } from "./doors.js";
import type { SettleResponse } from "./gen/driftproof/v1/driftproof_pb.js";
import type { Outbox } from "./outbox.js";
import { pause } from "./waiting.js";

const ASK_AGAIN_MS = 25;

/**
 * Learns what became of the appends that were pending when their leases were lost. Under one token a number is bound
 * to one batch, so a batch is stored exactly if it lies below the token's end.
 */
export class Settling {
  /** The one in which the session was opened. */
  epoch = 0n;
  readonly #doors: Doors;
  readonly #abandoned = new AbortController();
  #outboxes: Outbox[] = [];
  #running: Promise<void> | undefined;

  constructor(doors: Doors) {
    this.#doors = doors;
  }

  get pending(): boolean {
    return this.#outboxes.length > 0;
  }

  add(outbox: Outbox): void {
    if (!outbox.anySent) outbox.giveUp(true);
    else if (this.#outboxes.push(outbox) === 1) this.#running = this.#run();
  }

  async wait(): Promise<void> {
    await this.#running;
  }

  abandon(): void {
    this.#abandoned.abort();
  }

  async #run(): Promise<void> {
    const { signal } = this.#abandoned;
    await setImmediate();
    try {
      while (this.pending) {
        let leases: Outbox["ref"][] = [];
        const settle: Request<SettleResponse> = (service, options) => {
          // If a try has failed, the set of its leases may have stopped. So those that it left out go first.
          this.#outboxes.push(...this.#outboxes.splice(0, leases.length));
          leases = this.#outboxes.slice(0, SHARDS_PER_CALL).map((outbox) => outbox.ref);
          return service.settle({ leases, epochs: leases.map(() => this.epoch) }, options);
        };
        const reply = await this.#doors.call(settle, { signal });
        for (const [index, outbox] of this.#outboxes.splice(0, leases.length).entries()) {
          const settlement = reply.settlements[index];
          if (settlement?.ended) outbox.settle(Number(settlement.end), Number(settlement.saves));
          else this.#outboxes.push(outbox);
        }
        if (this.pending) await pause(ASK_AGAIN_MS, signal);
      }
    } catch {
      for (const outbox of this.#outboxes) outbox.giveUp(false);
      this.#outboxes = [];
    }
  }
}
