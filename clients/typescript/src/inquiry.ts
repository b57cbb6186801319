import { askInTheClear, askOverTls, type Bulletin } from "./bulletin.js";
import { names } from "./names.js";
import type { Settings } from "./settings.js";
import { Condition, onAbort, unlessAborted, within } from "./waiting.js";

// A new client needs the answers of most addresses, or MOST_ANSWERS, since some may be revoked nodes.
const MOST_ANSWERS = 3;
const ASK_GAP_MS = 500;
// It waits this much more before it adds a question to one that is under way.
const ASK_AGAIN_MS = 1000;
const ASK_LIMIT_MS = 10_000;
// A pause grows with the wait so far, so that the tries of a whole fleet soon cost less than the doors can serve.
const LONGEST_PAUSE_MS = 60_000;
const LONGEST_PAUSE_IF_REFUSED_MS = 2000;

class Source {
  asks = 0;
  running = 0;
  answer: Bulletin | undefined;
  failure = "no answer";
  refuses = false;

  /** A listed address is one that was not given. */
  constructor(
    readonly addr: string,
    readonly listed: boolean,
  ) {}
}

/**
 * Finds out which certificates are revoked before a new client sends its key, by the rules of the Go client. See
 * journal/asking-before-the-key.md.
 */
export class Inquiry {
  readonly #settings: Settings;
  readonly #sources: Source[] = [];
  /** Is 0 for a single address, which has nobody to vouch for it, and is asked only where the doors are. */
  readonly #enough: number;
  readonly #changed = new Condition();
  readonly #running = new Set<AbortController>();
  /** For how long the doors say that they may be busy. */
  #crowdMs = 0;

  constructor(settings: Settings) {
    this.#settings = settings;
    this.#add(settings.addrs, false);
    const given = this.#sources.length;
    this.#enough = given > 1 ? Math.min(Math.floor(given / 2) + 1, MOST_ANSWERS) : 0;
  }

  #add(addrs: readonly string[], listed: boolean): void {
    const fresh = [...new Set(addrs)].filter((addr) => !this.#sources.some((source) => source.addr === addr));
    for (let room = listed ? MOST_ANSWERS : Infinity; room > 0 && fresh.length > 0; room--) {
      const [addr = ""] = fresh.splice(Math.floor(Math.random() * fresh.length), 1);
      if (!listed || !this.#settings.objection(addr)) this.#sources.push(new Source(addr, listed));
    }
  }

  /** Returns the answers of given addresses, and of the other nodes that stand in for the rest. */
  #counted(): Bulletin[] {
    const counted: Bulletin[] = [];
    for (const { listed, answer } of this.#sources) {
      if (!answer) continue;
      const isNew = counted.every(({ signer, cluster }) => signer !== answer.signer && cluster === answer.cluster);
      if (!listed || (isNew && !this.#settings.revoked.has(answer.signer))) counted.push(answer);
    }
    return counted;
  }

  /** The addresses that were asked in vain. */
  get unanswered(): string[] {
    return this.#sources
      .filter(
        ({ asks, answer, running }) =>
          this.#enough > 0 && asks > 0 && !answer && (running === 0 || this.#crowdMs < ASK_GAP_MS),
      )
      .map(({ addr }) => addr);
  }

  /** Returns an answer whose list of doors the client can go by. */
  about(cluster: string): Bulletin | undefined {
    return this.#counted().find((b) => b.current && b.cluster === cluster && !this.#settings.revoked.has(b.signer));
  }

  async run(signal: AbortSignal, waitingFor: (obstacle: string) => void): Promise<void> {
    if (this.#enough === 0 && !this.#settings.discover) return;
    const began = performance.now();
    try {
      for (let [askedAt, pauseMs] = [began, 0]; ; ) {
        const [now, counted] = [performance.now(), this.#counted().length];
        const open = this.#sources.filter(({ answer }) => !answer).sort((a, b) => a.asks - b.asks);
        const [next, failed] = [open[0], open.filter(({ listed }) => !listed)];
        const restRefuse = failed.every(({ refuses }) => refuses);
        if (!next || (counted > 0 && (counted >= this.#enough || restRefuse))) return;
        const againMs = next.running > 0 ? ASK_AGAIN_MS + 2 * pauseMs : pauseMs;
        const due = askedAt + ASK_GAP_MS + this.#crowdMs + (this.#enough > 0 && next.asks > 0 ? againMs : 0);
        if (this.#enough === 0 && next.asks > 0 && (this.#running.size === 0 || now >= due)) return;
        const each = failed.map(({ addr, failure }) => `${addr}: ${failure}`).join("; ");
        if (this.#enough > 0) waitingFor(`too few addresses say which certificates are revoked (${each})`);
        if (now < due && (next.asks > 0 || this.#running.size >= Math.max(this.#enough - counted, 1))) {
          await unlessAborted(within(due - now, this.#changed.wait()), signal);
          continue;
        }
        const longest = Math.min(
          (now - began) / open.length,
          restRefuse ? LONGEST_PAUSE_IF_REFUSED_MS : LONGEST_PAUSE_MS,
        );
        [askedAt, pauseMs] = [now, Math.random() * longest];
        void this.#ask(next, signal);
      }
    } finally {
      for (const question of this.#running) question.abort();
      this.#changed.notify();
    }
  }

  async #ask(source: Source, over: AbortSignal): Promise<void> {
    const [{ addr }, controller] = [source, new AbortController()];
    const timer = setTimeout(() => controller.abort(), ASK_LIMIT_MS);
    const stop = onAbort(over, () => controller.abort());
    this.#running.add(controller);
    source.asks++;
    source.running++;
    try {
      const lookup = names.nextLookup(`asking ${addr}`); // with turns of its own, apart from those of the visits
      const question = { addr, ca: this.#settings.ca(), lookup, signal: controller.signal };
      const answer = (await askInTheClear(question)) ?? (this.#enough > 0 ? await askOverTls(question) : undefined);
      if (answer && !source.answer && (!source.listed || answer.current)) this.#take(source, answer);
    } catch (error) {
      const { code, message, errors = [error] } = error as NodeJS.ErrnoException & { errors?: unknown[] };
      source.refuses = errors.every((each) => (each as NodeJS.ErrnoException).code === "ECONNREFUSED");
      source.failure = controller.signal.aborted ? "no answer" : message || String(code);
    }
    clearTimeout(timer);
    stop();
    this.#running.delete(controller);
    source.running--;
    this.#changed.notify();
  }

  #take(source: Source, answer: Bulletin): void {
    source.answer = answer;
    this.#crowdMs = Math.max(this.#crowdMs, Math.min(Number(answer.all("crowd")[0]) || 0, ASK_LIMIT_MS));
    for (const holder of answer.all("revoked")) this.#settings.revoked.add(holder);
    if (!source.listed && this.#settings.discover) {
      this.#add(answer.all("server"), true);
      this.#add(answer.all("door"), true);
    }
  }
}
