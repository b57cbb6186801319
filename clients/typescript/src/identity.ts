// Lets a worker prove that an earlier one on its machine is dead. journal/takeover.md has the argument.
// The format of the files is that of the Go client, in internal/client/identity.

import { spawn } from "node:child_process";
import { createHash, randomUUID } from "node:crypto";
import { once } from "node:events";
import { type FileHandle, mkdir, open, readdir, readFile, rename, statfs, unlink } from "node:fs/promises";
import { dirname, join, resolve } from "node:path";
import { DriftproofError, messageOf } from "./errors.js";
import type { Logger } from "./settings.js";
import { pause, sharedController } from "./waiting.js";

const LINE = 64;
/** ext4, XFS, Btrfs, ZFS, F2FS, tmpfs and overlayfs, whose locks the kernel keeps by itself. */
const LOCAL = [0xef53, 0x58465342, 0x9123683e, 0x2fc12fc1, 0xf2f52010, 0x01021994, 0x794c7630];
const KEEP_UNPROVEN_MS = 7_200_000;
const TAKEOVER_WAIT_MS = 2000;
const LEAST_LOOK_PAUSE_MS = 100;

interface Id {
  readonly secret: bigint;
  readonly opened: bigint;
}

interface Close {
  readonly session: Id;
  readonly lastRenewal: bigint;
}

interface Cluster {
  readonly id: string;
  readonly logger: Logger;
  close(request: Close, signal: AbortSignal): Promise<unknown>;
}

const ignore = () => undefined;

/** A client's locked file, which names its sessions. It does nothing unless `takeOver` has made that file. */
export class Identity {
  readonly #lines = new Map<bigint, string>();
  /** Other files, with their contents at the first look. */
  readonly #watched = new Map<string, string | undefined>();
  readonly #stop = sharedController();
  #file: FileHandle | undefined;
  #path = "";
  #boot = "";
  #cluster = "";
  #header = "";
  #dirty = false;
  #written: Promise<unknown> = Promise.resolve();

  /** Makes the file, and ends the sessions of clients that have died. */
  async takeOver(folder: string, cluster: Cluster): Promise<void> {
    if (!folder) return;
    try {
      await this.#create(folder, cluster.id);
    } catch (error) {
      const message = "driftproof: the identity folder cannot be used, so a crash will cost a lease time";
      return cluster.logger.warn(message, { folder, error: messageOf(error) });
    }
    const looked = new AbortController();
    void this.#watch(cluster, looked);
    await pause(TAKEOVER_WAIT_MS, looked.signal);
  }

  /** Records a session's latest renewal, which is 0 at first. It does not wait for the disk. */
  note({ secret, opened }: Id, renewal: bigint): void {
    this.#lines.set(secret, `${[secret, opened, renewal].map((n) => `${n}`.padStart(21)).join("")}\n`);
    this.#changed();
  }

  forget({ secret }: Id): void {
    this.#lines.delete(secret);
    this.#changed();
  }

  /** Removes the file. None of its sessions' leases may count as held any more. */
  async close(): Promise<void> {
    const file = this.#file;
    this.#file = undefined;
    this.#stop.abort();
    if (!file) return;
    await Promise.allSettled([unlink(this.#path), this.#written]);
    await file.close();
  }

  async #create(folder: string, cluster: string): Promise<void> {
    this.#boot = (await readFile("/proc/sys/kernel/random/boot_id", "utf8")).trim();
    if (!this.#boot) throw new Error("the kernel's boot id is hidden");
    this.#cluster = cluster;
    this.#path = resolve(folder, `${randomUUID()}.identity`);
    await mkdir(folder, { mode: 0o700, recursive: true });
    const unlocked = `${this.#path}.new`; // nobody looks at it under this name
    const file = await open(unlocked, "wx", 0o600);
    try {
      this.#header = await this.#lock(file);
      await rename(unlocked, this.#path);
    } catch (error) {
      await Promise.allSettled([unlink(unlocked), file.close()]);
      throw error;
    }
    this.#file = file;
  }

  /** Returns the header that a file has if it was written where it now is. */
  async #lock(file: FileHandle): Promise<string> {
    const { type } = await statfs(`/proc/self/fd/${file.fd}`);
    if (!LOCAL.includes(type >>> 0)) {
      throw new Error(`its file system, of type 0x${type.toString(16)}, is not known to be local`);
    }
    // Node has no flock. The lock belongs to the open file, and so outlasts the program that takes it.
    const [code] = await once(spawn("flock", ["-xn", "3"], { stdio: ["ignore", "ignore", "ignore", file.fd] }), "exit");
    if (code !== 0) throw new Error("the program flock could not lock the file");
    const { dev, ino } = await file.stat({ bigint: true });
    const place = createHash("sha256").update(`${this.#boot} ${dev} ${ino} ${this.#cluster}`).digest("hex");
    return `${`driftproof-identity-1 ${place}`.slice(0, LINE - 1)}\n`;
  }

  #changed(): void {
    const file = this.#file;
    if (!file || this.#dirty) return;
    this.#dirty = true;
    const write = async () => {
      this.#dirty = false;
      const { bytesWritten } = await file.write([this.#header, ...this.#lines.values()].join(""), 0);
      await file.truncate(bytesWritten);
    };
    this.#written = this.#written.then(write).catch(ignore); // a file that is out of date costs only the takeover
  }

  /** A client that was killed may keep its lock for seconds, so a locked file is watched until it changes. */
  async #watch(cluster: Cluster, looked: AbortController): Promise<void> {
    const [folder, began] = [dirname(this.#path), performance.now()];
    for (const entry of await readdir(folder, { withFileTypes: true }).catch(() => [])) {
      const path = join(folder, entry.name);
      if (path !== this.#path && path.endsWith(".identity") && entry.isFile()) this.#watched.set(path, undefined);
    }
    await this.#endDead(cluster);
    looked.abort();
    while (this.#watched.size > 0) {
      await pause(Math.max((performance.now() - began) / 4, LEAST_LOOK_PAUSE_MS), this.#stop.signal);
      if (!this.#file) return;
      await this.#endDead(cluster);
    }
  }

  /** Ends all the sessions together, so that none is dealt the shards of another. */
  async #endDead(cluster: Cluster): Promise<void> {
    const { signal } = this.#stop;
    const end = async ([path, closes]: [string, Close[]]) => {
      try {
        await Promise.all(closes.map((r) => cluster.close(r, signal)));
      } catch (error) {
        // A client with the right key may follow.
        if (signal.aborted || (error instanceof DriftproofError && error.code === "denied")) return;
        const message = "driftproof: a dead worker's session was not ended, so its shards wait for its lease";
        cluster.logger.warn(message, { error: messageOf(error) });
      }
      await unlink(path).catch(ignore);
    };
    const dead = new Map<string, Close[]>();
    for (const [path, before] of [...this.#watched]) {
      this.#watched.delete(path);
      const closes = await this.#examine(path, before).catch(ignore); // what cannot be read proves nothing
      if (closes) dead.set(path, closes);
    }
    await Promise.all([...dead].map(end));
  }

  async #examine(path: string, before: string | undefined): Promise<Close[] | undefined> {
    const file = await open(path, "r");
    try {
      const header = await this.#lock(file).catch(ignore);
      const text = await file.readFile("latin1");
      if (!header) {
        if (text.length > LINE && text === (before ?? text)) this.#watched.set(path, text);
        return undefined;
      }
      if (text.startsWith(header)) {
        return [...text.matchAll(/^ +(\d+) +(\d+) +(\d+)$/gm)].map(([, secret = "", opened = "", renewal = ""]) => ({
          session: { secret: BigInt(secret), opened: BigInt(opened) },
          lastRenewal: BigInt(renewal),
        }));
      }
      if (Date.now() - (await file.stat()).mtimeMs > KEEP_UNPROVEN_MS) await unlink(path);
      return undefined;
    } finally {
      await file.close();
    }
  }
}
