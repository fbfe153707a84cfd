import { h } from '../lib/dom.js';
import { bar, facts, section } from '../lib/parts.js';
import { graphLink, link } from '../lib/route.js';
import { amount, bytes, clock, count, date, duration } from '../lib/words.js';
import { byClass, hasEnded, kindOf, progressOf, secondsLeft } from '../model/progress.js';
import { actionsFor } from './actions.js';
import { journal } from './journal.js';
import { classTags, counted, phasePill } from './labels.js';
import { othersUnderWay, waitingFor } from './queue.js';
import { timeline } from './timeline.js';

export function migrationPanel(cluster, migration) {
  const { id, author, phase, tables, estimate, started_at_millis: started } = migration;
  const ended = hasEnded(phase);
  return [
    h('div.title', {}, h('h2', {}, `Migration ${id}`), phasePill(migration),
      ended && h('a.close', { href: link({ page: 'graph' }), 'aria-label': 'Close' }, '×')),
    h('p.quiet', {}, `By ${author}, `, ended ? date(started) : `since ${clock(started)}`,
      migration.commit && [', at ', h('code', { title: migration.commit }, migration.commit.replace(/(?<=^\w{8})\w+/, ''))]),
    migration.message && h('p', {}, h('b', {}, migration.message)),
    migration.undoes.map((sentence) => h('p.problem', {}, sentence)),
    outlook(cluster, migration),
    phase !== 'queued' && facts(
      [ended ? 'Took' : 'Worked for', duration(migration.elapsed_millis / 1000)],
      ['Estimate', duration(estimate.seconds)],
      ['Disk', bytes(migration.disk_bytes)]),
    h('div.actions', {}, actionsFor(cluster, migration)),
    othersUnderWay(cluster, migration),
    section('Journal', journal(migration, cluster.journalOf(migration))),
    migration.timeline?.spans.length > 0 && section('Timeline', timeline(migration.timeline)),
    section('Changes',
      h('p', {}, counted(migration)),
      h('p', {}, classTags(tables), !ended && h('span.quiet', {}, ` ${untouched(cluster.graph, tables)} untouched in the whole graph`)),
      h('ul.rows', {}, byClass(tables).reverse().map(([, changes]) => changes.map((each) => changeRow(migration, each))))),
  ];
}

const untouched = (graph, tables) =>
  graph.relations.filter(({ name, view }) => view && !tables.some((table) => table.name === name)).length;

function outlook(cluster, migration) {
  switch (migration.phase) {
    case 'queued':
      return waitingFor(migration);
    case 'refused':
      return h('pre', {}, migration.detail);
    case 'filling':
      return filling(cluster, migration);
    case 'held':
      return h('p', {}, 'The new version is fresh in the schema ', h('code', {}, 'held'), ', and waits for you. ',
        h('code', {}, 'shunt diff'), ' shows the rows that would change.');
    case 'rolling_back':
      return h('p', {}, `The stopped views are catching up under their old definitions, as ${migration.detail}.`);
    case 'rolled_back':
      return h('p', {}, `The version before it stayed live, as ${migration.detail}.`);
    default:
      return h('p', {}, migration.phase === 'done' ? 'Its definitions went live.' : 'Reads are turning to the new version.');
  }
}

function filling(cluster, migration) {
  const { rows, expected, done, saved } = progressOf(migration);
  const left = secondsLeft(migration);
  const stopped = cluster.status.catching_up?.views.length;
  const pace = (1000 * rows) / Math.max(1, migration.elapsed_millis);
  return h('div.progress', { role: 'progressbar', 'aria-valuenow': Math.floor(100 * done) },
    h('p.spread', {}, h('b', {}, `${Math.floor(100 * done)}%`),
      left > 0 ? `about ${duration(left)} left` : 'longer than estimated'),
    h('div', { title: 'The darker part is in a checkpoint, and would survive a failover' },
      bar(['unsaved', done], ['saved', saved])),
    h('p.quiet', {}, `${amount(rows)} of about ${amount(expected)} rows, at ${amount(pace)}/s`),
    stopped && h('p.problem', {}, `${count(stopped, 'view')} stopped, and catching up.`));
}

function changeRow(migration, change) {
  const { name, reason } = change;
  const kind = kindOf(change);
  const { rows, expected, done } = progressOf(migration, name);
  return h(`li.${kind}`, { title: reason },
    h('a', { href: graphLink({ view: name, column: undefined }) }, h(`i.swatch.${kind}`, {}), name),
    migration.phase === 'filling' && expected > 0
      ? bar(['own', done])
      : h('span.quiet', {}, kind === 'dropped' ? kind : rows > 0 ? count(rows, 'row') : 'no rows'));
}
