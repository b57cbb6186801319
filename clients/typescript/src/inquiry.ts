import { askInTheClear, askOverTls, type Bulletin } from "./bulletin.js";
import { type Directory, shuffled } from "./directory.js";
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

  constructor(readonly addr: string) {}
}

/**
 * Finds out which certificates are revoked before a new client sends its key, by the rules of the Go client. Only the
 * given addresses count, since a revoked node would list another. See journal/asking-before-the-key.md.
 */
export class Inquiry {
  readonly #settings: Settings;
  readonly #sources: Source[];
  /** The cluster of a client that asks again. */
  readonly #againIn: string | undefined;
  /** Is 0 for a single address, which has nobody to vouch for it, and is asked only where the doors are. */
  readonly #enough: number;
  readonly #gapMs: number;
  readonly #changed = new Condition();
  readonly #running = new Set<AbortController>();
  /** For how long the doors say that they may be busy. */
  #crowdMs = 0;

  /** A running client asks again: these doors in turn, until one of its cluster that hears a leader has answered. */
  constructor(settings: Settings, again?: { addrs: string[]; cluster: string }) {
    this.#settings = settings;
    this.#againIn = again?.cluster;
    this.#sources = (again?.addrs ?? shuffled([...new Set(settings.addrs)])).map((addr) => new Source(addr));
    const given = this.#sources.length;
    this.#enough = given > 1 && !again ? Math.min(Math.floor(given / 2) + 1, MOST_ANSWERS) : 0;
    this.#gapMs = again ? Math.min(ASK_GAP_MS, settings.leaseMs / 6 / given) : ASK_GAP_MS;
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
    const answers = this.#sources.flatMap(({ answer }) => answer ?? []);
    return answers.find((b) => b.current && b.cluster === cluster && !this.#settings.revoked.has(b.signer));
  }

  async run(signal: AbortSignal, waitingFor: (obstacle: string) => void): Promise<void> {
    if (this.#enough === 0 && !this.#againIn && !this.#settings.discover) return;
    const began = performance.now();
    try {
      for (let [askedAt, pauseMs] = [began, 0]; ; ) {
        const open = this.#sources.filter(({ answer }) => !answer).sort((a, b) => a.asks - b.asks);
        const [now, next, counted] = [performance.now(), open[0], this.#sources.length - open.length];
        const restRefuse = open.every(({ refuses }) => refuses);
        if (!next || (counted > 0 && (counted >= this.#enough || restRefuse))) return;
        const againMs = next.running > 0 ? ASK_AGAIN_MS + 2 * pauseMs : pauseMs;
        const due = askedAt + this.#gapMs + this.#crowdMs + (this.#enough > 0 && next.asks > 0 ? againMs : 0);
        if (this.#enough === 0 && next.asks > 0 && (this.#running.size === 0 || now >= due)) return;
        const each = open.map(({ addr, failure }) => `${addr}: ${failure}`).join("; ");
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
      const orOverTls = this.#enough > 0 || this.#againIn;
      const answer = (await askInTheClear(question)) ?? (orOverTls ? await askOverTls(question) : undefined);
      if (answer && !source.answer) this.#take(source, answer);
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
    const { revoked } = this.#settings;
    if (this.#againIn && (revoked.has(answer.signer) || !["", this.#againIn].includes(answer.cluster))) return;
    for (const holder of answer.all("revoked")) revoked.add(holder);
    if (!this.#againIn || answer.current) source.answer = answer;
    if (this.#againIn) return;
    this.#crowdMs = Math.max(this.#crowdMs, Math.min(Number(answer.all("crowd")[0]) || 0, ASK_LIMIT_MS));
  }
}

/**
 * Call this once an address has taken a connection, and before the key goes there. It takes at most 1.5 s, and at most
 * a sixth of the lease.
 */
export async function askAgain(directory: Directory, addr: string, signal: AbortSignal): Promise<void> {
  const again = { addrs: directory.doorsToAskAgain(addr), cluster: directory.cluster };
  if (again.addrs.length > 0) await new Inquiry(directory.settings, again).run(signal, () => {});
}
