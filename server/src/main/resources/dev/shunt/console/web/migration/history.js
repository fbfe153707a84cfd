import { h, patch } from '../lib/dom.js';
import { bar, table } from '../lib/parts.js';
import { link } from '../lib/route.js';
import { amount, bytes, date, duration } from '../lib/words.js';
import { progressOf } from '../model/progress.js';
import { classTags, counted, phasePill, subjects } from './labels.js';

const HEADINGS = ['Migration', 'Outcome', 'Changes', 'Took#', 'Estimate#', '', 'Rows#', 'Estimate#', 'Disk#', 'Bound#'];

export function historyPage(cluster) {
  const element = h('div.page', {});
  const render = () => patch(element,
    h('h1', {}, 'Migrations'),
    h('p.quiet', {}, 'What each was expected to take when it was admitted, against what it took.'),
    h('div.card', {}, cluster.migrations.length === 0
      ? h('p.quiet', {}, 'There has been none yet.')
      : table(HEADINGS, cluster.migrations.toReversed().map(row))));
  return { element, render };
}

function row(migration) {
  const { id, author, tables, estimate, late } = migration;
  const seconds = migration.elapsed_millis / 1000;
  const longest = Math.max(seconds, estimate.seconds, 0.001);
  const { rows, expected } = progressOf(migration);
  const quiet = (text) => h('span.quiet', {}, text);
  return [
    [h('a', { href: link({ page: 'graph', migration: id }) }, h('b.serial', {}, id), subjects(tables)),
      h('div.quiet', {}, `${author}, ${date(migration.started_at_millis)}`, migration.message && `: ${migration.message}`)],
    h('span', { title: migration.detail }, phasePill(migration), late && [' ', h('span.pill.warn', {}, 'late')]),
    [classTags(tables), h('div.quiet', {}, counted(migration))],
    duration(seconds),
    quiet(duration(estimate.seconds)),
    h('div.against', { title: 'What it took, above its estimate' },
      bar(['saved', seconds / longest]), bar(['expected', estimate.seconds / longest])),
    amount(rows),
    quiet(amount(expected)),
    bytes(migration.disk_bytes),
    quiet(bytes(estimate.disk_bytes)),
  ];
}
