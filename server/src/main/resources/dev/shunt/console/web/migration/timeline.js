import { h, s } from '../lib/dom.js';
import { amount, count, duration } from '../lib/words.js';

const NAMES = {
  planning: 'Planning',
  estimate: 'Estimate',
  recovery: 'Recovery',
  backfill: 'Backfill',
  start: 'Start',
  epoch: 'Wait for an epoch',
  checkpoint: 'Checkpoint',
  rehearsal: 'Rehearsal',
  check: 'Check on real keys',
  swap: 'Swap',
};

/** A bar for each span, all on one scale of time. */
export function timeline({ spans }) {
  const start = Math.min(...spans.map((span) => span.started_at_millis));
  const length = Math.max(1, ...spans.map((span) => span.started_at_millis + span.millis - start));
  const percent = (millis) => `${((100 * millis) / length).toFixed(1)}%`;
  return h('ol.timeline', {}, spans.map(({ kind, started_at_millis: began, millis, stage }) =>
    h('li', {},
      h('span', {}, NAMES[kind]),
      s('svg.bar', { 'aria-hidden': 'true' },
        s(stage ? 'rect.saved' : 'rect.expected', { x: percent(began - start), width: percent(Math.max(millis, length / 100)), height: '100%' })),
      h('time.quiet', {}, duration(millis / 1000)),
      stage && h('p.quiet', {}, inWords(stage)))));
}

const inWords = (stage) => [
  stage.views.join(', ') || count(stage.backfills, 'store'),
  `: ${amount(stage.rows_read)} rows, ${duration(stage.core_millis / 1000)} of processor time.`,
  Number.isInteger(stage.slowest_node) && ` Node ${stage.slowest_node} was busy longest, for ${duration(stage.slowest_millis / 1000)}.`,
];
