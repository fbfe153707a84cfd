import { Refused, call } from '../lib/api.js';
import { Graph } from './graph.js';
import { isAtRest } from './progress.js';

const POLL_MILLIS = { resting: 2000, migrating: 400 };
const SIZES_FRESH_MILLIS = 60_000;
const COSTS_FRESH_MILLIS = 10_000;
const INGEST_SAMPLES = 5;
export const SAMPLES_KEPT_MILLIS = 15 * 60_000;

/** Something that costs the cluster work, and so is fetched only when `key` says that it may have changed. */
class Kept {
  #key;
  value;

  async renew(key, fetch) {
    if (key === this.#key) return false;
    this.#key = key;
    try {
      const value = await fetch();
      if (key === this.#key) this.value = value;
      return true;
    } catch (error) {
      this.#key = undefined;
      throw error;
    }
  }
}

/** What the page knows of the cluster. Only the vitals are polled, and only while the page can be seen. */
export class Cluster {
  vitals;
  samples = [];
  /** Why the last poll failed. */
  trouble;
  #graph = new Kept();
  #history = new Kept();
  #journal = new Kept();
  #sizes = new Kept();
  #costs = new Kept();
  #changed;
  #wake = () => {};

  constructor(self, changed) {
    this.self = self;
    this.#changed = changed;
  }

  get isKnown() {
    return Boolean(this.vitals && this.graph && this.#history.value);
  }

  get status() {
    return this.vitals.status;
  }

  get graph() {
    return this.#graph.value;
  }

  get mayMigrate() {
    return ['migrate', 'admin'].includes(this.self.role);
  }

  /** Those that have ended, in that order, then the running, then the queued. */
  get migrations() {
    const unfinished = this.status.migrations;
    return [...this.#history.value.migrations.filter(({ id }) => !unfinished.some((each) => each.id === id)), ...unfinished];
  }

  /** Rows a second. */
  get ingest() {
    const recent = this.samples.slice(-INGEST_SAMPLES);
    return recent.length < 2 ? 0 : rate(recent[0], recent.at(-1));
  }

  /** The groups of views that give an error on every read, each with the reason. */
  get failures() {
    return [
      ...this.status.failing.map(({ views, error, row }) => ({ views, reason: `${error} for the row ${row}` })),
      ...this.status.set_aside.filter((group) => group.failed),
    ];
  }

  failureOf(name) {
    return this.failures.find(({ views }) => views.includes(name));
  }

  lagOf(name) {
    const { catching_up, migrations, lag_seconds } = this.status;
    const migration = migrations.find(({ tables }) => tables.some((table) => table.name === name));
    const stopped = Boolean(catching_up?.views.includes(name));
    const sources = this.status.sources.filter(source => source.feeds.includes(name));
    const sourceLag = Math.max(0, ...sources.map(source => source.lag_seconds));
    return { stopped, seconds: sourceLag + (stopped ? (migration?.elapsed_millis ?? 0) / 1000 : lag_seconds) };
  }

  /** Its rows and its stores, once they are fetched. Only one relation is sampled at a time, so little work can outlive the page. */
  sizeOf(name) {
    const key = [name, this.status.live_version, Math.floor(Date.now() / SIZES_FRESH_MILLIS)].join();
    this.#fetchAside(this.#sizes, key, async () => {
      const [{ relations }, { stores }] = await Promise.all([call('sizes', { relation: name }), call('stores', { relation: name, keys: true })]);
      return { name, rows: relations[0]?.rows ?? 0, stores };
    });
    return this.#sizes.value?.name === name ? this.#sizes.value : undefined;
  }

  /** Each relation's `bytes` or `nanos`, for which nothing is sampled. A shared store is divided among its owners. */
  costs(measure) {
    const key = [this.status.live_version, Math.floor(Date.now() / COSTS_FRESH_MILLIS)].join();
    this.#fetchAside(this.#costs, key, () => call('stores'));
    if (!this.#costs.value) return undefined;
    const costs = new Map();
    for (const { relations, usage } of this.#costs.value.stores) {
      relations.forEach((name) => costs.set(name, (costs.get(name) ?? 0) + usage[measure] / relations.length));
    }
    return costs;
  }

  journalOf({ id, phase }) {
    const { generation, checkpoint } = this.status;
    const key = [id, phase, generation, isAtRest(phase) || checkpoint].join();
    this.#fetchAside(this.#journal, key, async () => ({ id, ...(await call('journal', { migration: id })) }));
    return this.#journal.value?.id === id ? this.#journal.value.steps : [];
  }

  /** If it fails it is tried again at the next poll, which is also what reports trouble. */
  #fetchAside(kept, key, fetch) {
    if (document.hidden) return;
    kept.renew(key, fetch).then((renewed) => renewed && this.#changed(), () => {});
  }

  pollNow() {
    this.#wake();
  }

  async watch() {
    document.addEventListener('visibilitychange', () => this.pollNow());
    for (;;) {
      if (!document.hidden) await this.#poll();
      const migrating = this.vitals?.status.migrations.some(({ phase }) => !isAtRest(phase) && phase !== 'queued');
      await new Promise((resolve) => {
        this.#wake = resolve;
        if (!document.hidden) setTimeout(resolve, migrating ? POLL_MILLIS.migrating : POLL_MILLIS.resting);
      });
    }
  }

  async #poll() {
    try {
      const vitals = await call('vitals', { since_millis: this.samples.at(-1)?.at_millis ?? 0 });
      const { live_version, migrations } = vitals.status;
      const unfinished = migrations.map(({ id, phase }) => (phase === 'queued' ? -id : id));
      await Promise.all([
        this.#graph.renew([live_version, unfinished.filter((id) => id > 0)].join(), async () => new Graph(await call('prospect'))),
        this.#history.renew([vitals.last_migration, unfinished, vitals.fenced_steps].join(), () => call('history')),
      ]);
      this.vitals = vitals;
      this.samples = [...this.samples, ...vitals.samples]
        .filter((sample) => sample.at_millis > vitals.at_millis - SAMPLES_KEPT_MILLIS);
      this.trouble = undefined;
    } catch (error) {
      if (error instanceof Refused && error.needsLogin) location.reload();
      this.trouble = error.message;
    }
    this.#changed();
  }
}

/** Rows a second between two samples. */
export const rate = (earlier, later) =>
  (1000 * (later.committed_rows - earlier.committed_rows)) / (later.at_millis - earlier.at_millis);
