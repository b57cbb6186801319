/// <reference types="node" preserve="true" />
/// <reference lib="esnext.disposable" preserve="true" />

export { type Data, type Events, limits, type Message } from "./checks.js";
export { type AcquireOptions, Client, type WorkOptions } from "./client.js";
export type { Block, Item, PageOptions, Share } from "./dealt.js";
export { AppendError, DriftproofError, type ErrorCode, LostEventsError, TrimmedError } from "./errors.js";
export type { AppendOptions, Lease } from "./lease.js";
export type { Producer, ProducerOptions } from "./producer.js";
export type { Abortable, FeedOptions, FeedPage, MarkedEvent, ReadOptions, ShardInfo, StoredEvent } from "./reads.js";
export type { ClientOptions, Logger, Wait } from "./settings.js";
export { type Appender, resumeSource, type Source, type SourceInfo } from "./source.js";
export { type Handler, shutdownSignal } from "./worker.js";
