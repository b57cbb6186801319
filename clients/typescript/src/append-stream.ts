import type { Door } from "./door.js";
import { NoAnswerError } from "./errors.js";
import { UNLIMITED } from "./frames/flow.js";
import type { Answer } from "./frames/unanswered.js";
import type { Session } from "./gen/driftproof/v1/driftproof_pb.js";
import type { Copy } from "./outbox.js";
import { Condition } from "./waiting.js";

/** Carries requests of many batches to a door, which answers them in order. It calls back whenever it has changed. */
export interface AppendStream {
  /** How many requests may be unanswered. */
  readonly mostRequests: number;
  /** The credit before any answer. */
  readonly firstCredit: number;
  /** The storage set of each slot, if the door has told them. */
  readonly slotSets: Buffer | undefined;
  /** A new stream would cost the door less. */
  readonly outdated: boolean;
  /** The door has had all that was sent for some seconds, and has answered none of it. */
  readonly held: boolean;
  send(copies: readonly Copy[], cost: number): void;
  /** Returns the next answer if that has come. Once there is no more to come, it throws why. */
  receive(): Answer | undefined;
  close(): void;
}

/** Sends appends over gRPC, for as long as there is no connection for frames. */
export class GrpcAppends implements AppendStream {
  /** A request costs the door much, so further appends gather behind these. */
  readonly mostRequests = 4;
  readonly firstCredit = UNLIMITED.bytes;
  readonly slotSets = undefined;
  readonly held = false;
  readonly #door: Door;
  readonly #changed: () => void;
  readonly #requests: (readonly Copy[])[] = [];
  readonly #queued = new Condition();
  readonly #answers: Answer[] = [];
  readonly #stop = new AbortController();
  #ended: { why: unknown } | undefined;

  constructor(door: Door, session: Session, changed: () => void) {
    this.#door = door;
    this.#changed = changed;
    door.frames.watchers.add(changed);
    this.#call(session).catch((why: unknown) => {
      this.#ended = { why };
      changed();
    });
  }

  async #call(session: Session): Promise<never> {
    await this.#door.ask(
      async (service, options) => {
        for await (const { stored, failures, sets } of service.appendStream(this.#coded(session), options)) {
          this.#door.answers++;
          this.#answers.push({ stored, failures, sets, credit: UNLIMITED });
          this.#changed();
        }
      },
      { signal: this.#stop.signal, traffic: "appends" },
    );
    throw new NoAnswerError("it ended the stream");
  }

  async *#coded(session: Session) {
    while (!this.#stop.signal.aborted) {
      const copies = this.#requests.shift();
      if (copies) yield { session, batches: copies.map(({ outbox, batch }) => outbox.coded(batch)) };
      else await this.#queued.wait();
    }
  }

  get outdated(): boolean {
    return this.#door.frames.open;
  }

  send(copies: readonly Copy[]): void {
    this.#door.frames.dialIfDue();
    this.#requests.push(copies);
    this.#queued.notify();
  }

  receive(): Answer | undefined {
    if (this.#answers.length === 0 && this.#ended) throw this.#ended.why;
    return this.#answers.shift();
  }

  close(): void {
    this.#door.frames.watchers.delete(this.#changed);
    this.#stop.abort();
    this.#queued.notify();
  }
}
