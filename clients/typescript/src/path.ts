import { create } from "@bufbuild/protobuf";
import { BinaryWriter, WireType } from "@bufbuild/protobuf/wire";
import { ConnectError } from "@connectrpc/connect";
import type { Directory } from "./directory.js";
import type { Request } from "./door.js";
import { AppendManyRequestSchema, ErrorSchema } from "./gen/driftproof/v1/driftproof_pb.js";

// Longer than a change of door takes.
const DOUBT_AFTER_MS = 5000;
// Or three leases, if that is more.
const LONGEST_MS = 10_000;
export const ADVICE = "renewals are confirmed, but no connection carries appends: check the network's MTU";
// It fills at least one packet, even where frames are jumbo. No message has a field of this number.
const PADDING = { no: 2047, bytes: 9 << 10 };

/** A large request that the door answers by itself. */
export const wideProbe: Request<unknown> = (service, options) => {
  const request = create(AppendManyRequestSchema);
  const data = new BinaryWriter().bytes(new Uint8Array(PADDING.bytes)).finish();
  request.$unknown = [{ no: PADDING.no, wireType: WireType.LengthDelimited, data }];
  return service.appendMany(request, options).catch((failure: unknown) => {
    if (ConnectError.from(failure).findDetails(ErrorSchema).length === 0) throw failure; // a refusal is an answer too
  });
};

/**
 * Notices a network that carries renewals and not appends, as one does that drops full packets. It times one
 * pipeline's want of a connection. Only time in which renewals are confirmed counts.
 *
 * An append that waits could mean a slow service. So once streams keep failing, a large probe goes in their place.
 */
export class Path {
  inDoubt = false;
  readonly #directory: Directory;
  #silentSince: number | undefined;
  #brokenForMs = 0;
  #countedAt = 0;

  constructor(directory: Directory) {
    this.#directory = directory;
  }

  worked(): void {
    this.inDoubt = false;
    this.#silentSince = undefined;
    this.#brokenForMs = 0;
  }

  failed(waitingSince: number): void {
    if (this.inDoubt) return;
    this.#countedAt = performance.now();
    this.#silentSince ??= waitingSince;
    this.inDoubt = this.#countedAt - this.#silentSince >= DOUBT_AFTER_MS;
  }

  /** Takes a confirmation, and says whether the shards must go to a worker that can store their events. */
  renewed(): boolean {
    if (!this.inDoubt) return false;
    const { leaseMs, logger } = this.#directory.settings;
    const [before, last] = [this.#brokenForMs, this.#countedAt];
    this.#countedAt = performance.now();
    this.#brokenForMs += Math.min(this.#countedAt - last, leaseMs / 2);
    if (before < leaseMs && this.#brokenForMs >= leaseMs) logger.warn(`driftproof: ${ADVICE}`, {});
    return this.#brokenForMs >= Math.max(LONGEST_MS, 3 * leaseMs);
  }
}
