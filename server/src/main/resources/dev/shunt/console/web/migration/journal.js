import { h } from '../lib/dom.js';
import { amount, clock, count, duration } from '../lib/words.js';

const SENTENCES = {
  queued: () => 'Queued',
  left_queue: () => 'Left the queue',
  began: ({ term }) => `Admitted, in term ${term}`,
  saved: ({ times, rows }) => `${count(times, 'checkpoint')}, with ${amount(rows)} rows in all`,
  filled: ({ rows }) => `Filled: ${amount(rows)} rows are saved`,
  resumed: ({ term }) => `Recovered and resumed, in term ${term}`,
  held: () => 'Held, and kept fresh',
  turned_back: () => 'Began to roll back',
  swapped: () => 'Swapped',
  live: () => 'Readable on every node',
  rolled_back: () => 'Rolled back',
};

export function journal(migration, steps) {
  const since = (millis) => `+${duration(Math.max(0, millis - migration.started_at_millis) / 1000)}`;
  return [
    h('ol.journal', {}, steps.map((step) => h(`li.${step.kind}`, {},
      h('span', {}, SENTENCES[step.kind](step)),
      h('time.quiet', { title: clock(step.at_millis) }, ['queued', 'began'].includes(step.kind) ? clock(step.at_millis) : since(step.at_millis))))),
    migration.refused_steps > 0
      && h('p.quiet', {}, `The fence refused ${count(migration.refused_steps, 'step')} of a deposed coordinator.`),
  ];
}
