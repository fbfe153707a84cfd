// A migration's rows are those read plus those written, and their totals are estimates.

/** Cheapest first. */
export const CLASSES = {
  metadata: 'No row is read or written',
  backfill: 'Filled in beside the live state',
  rebuild: 'Stopped, and computed again',
  green: 'Built beside the old one, then swapped',
};

export const hasEnded = (phase) => ['done', 'rolled_back', 'refused'].includes(phase);
export const isAtRest = (phase) => hasEnded(phase) || phase === 'held';

const rowsOf = (tables, name) => tables
  .filter((table) => name === undefined || table.name === name)
  .reduce((sum, table) => sum + table.rows_read + table.rows_written, 0);

/** Of one view, or without a name of the whole. `saved` is the share that a failover would keep. */
export function progressOf(migration, name) {
  const saved = rowsOf(migration.work, name);
  const rows = saved + rowsOf(migration.unsaved_work, name);
  const expected = name === undefined ? rowsOf([migration.estimate]) : rowsOf(migration.estimate.tables, name);
  const complete = ['held', 'swapping', 'done'].includes(migration.phase);
  // Never all, as only the end of the fills shows that nothing is left.
  const share = (part) => (complete ? 1 : Math.min(0.99, part / Math.max(1, expected)));
  return { rows, expected, done: share(rows), saved: share(saved) };
}

/** Until a tenth is done, the estimate knows more than the pace so far. Not positive once that has passed. */
export function secondsLeft(migration) {
  const { done } = progressOf(migration);
  const elapsed = migration.elapsed_millis / 1000;
  return (done < 0.1 ? migration.estimate.seconds : elapsed / done) - elapsed;
}

/** What is dropped is neither kept nor built, so it is shown apart from the classes. */
export const kindOf = (change) => (change.action === 'drop' ? 'dropped' : change.class);

/** Pairs of a class, or `dropped`, and the changes that have it. */
export const byClass = (tables) => [...Object.keys(CLASSES), 'dropped']
  .map((name) => [name, tables.filter((table) => kindOf(table) === name)])
  .filter(([, changes]) => changes.length > 0);
