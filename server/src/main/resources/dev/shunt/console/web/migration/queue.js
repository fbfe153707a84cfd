import { h } from '../lib/dom.js';
import { section } from '../lib/parts.js';
import { graphLink } from '../lib/route.js';
import { phasePill, subjects } from './labels.js';

export const migrationLink = (id, ...more) =>
  h('a', { href: graphLink({ migration: id, scope: undefined }) }, `Migration ${id}`, more);

/** The other migrations that are running or queued. */
export function othersUnderWay(cluster, shown) {
  const others = cluster.status.migrations.filter(({ id }) => id !== shown.id);
  return others.length > 0 && section('Also under way', h('ul.rows.under-way', {}, others.map((migration) =>
    h('li', { title: subjects(migration.tables) }, migrationLink(migration.id, ` by ${migration.author}`), phasePill(migration)))));
}

export const waitingFor = ({ waiting_for: blockers }) => [
  blockers.map(({ migration, author, reason }) => (migration === 0
    ? h('p', {}, `It waits for a large transaction, as ${reason}.`)
    : h('p', {}, 'It waits for ', migrationLink(migration), ` by ${author}, as ${reason}.`))),
  h('p.quiet', {}, 'It is planned again when its turn comes.'),
];
