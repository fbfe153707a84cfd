import { h } from '../lib/dom.js';
import { facts, section } from '../lib/parts.js';
import { graphLink } from '../lib/route.js';
import { amount, bytes, cores, count, duration } from '../lib/words.js';
import { kindOf } from '../model/progress.js';
import { classTag } from '../migration/labels.js';
import { diffBlock, sqlBlock } from './sql.js';

/** The panel of one table or view. */
export function relationPanel(cluster, { relation, column, migration }) {
  const { graph } = cluster;
  const { name, view, path, sql } = relation;
  const change = migration?.tables.find((table) => table.name === name);
  const effect = change && migration.phase !== 'queued' && cluster.status.migrations.includes(migration) ? graph.effects.get(name) : undefined;
  return [
    h('div.title', {}, h('h2', {}, name),
      h('a.close', { href: graphLink({ view: undefined, column: undefined }), 'aria-label': 'Close' }, '×')),
    h('p.quiet', {}, view ? 'View' : 'Table', ` in ${path}, with ${count(graph.below(name).length, 'view')} below it`),
    effect && change.action === 'create' ? h('p', {}, 'It cannot be read until the swap.') : vitals(cluster, name),
    change && section(`In migration ${migration.id}`,
      h('p', {}, classTag(kindOf(change)), ' ', change.reason),
      change.obstacle !== '' && h('p.quiet', {}, `Not cheaper: ${change.obstacle}`),
      effect?.diff.length > 0 && diffBlock(effect.diff)),
    storeList(cluster.sizeOf(name)?.stores ?? [], name),
    section('Columns', h('ul.columns', {}, relation.columns.map((each) =>
      columnRow(graph, { relation: name, column: each.name }, each.type, each.name === column, effect)))),
    relationLinks('Reads', relation.inputs),
    relationLinks('Read by', graph.readersOf(name)),
    section(effect?.diff.length > 0 ? 'SQL after the migration' : 'SQL', sqlBlock(sql)),
  ];
}

function vitals(cluster, name) {
  const { stopped, seconds } = cluster.lagOf(name);
  const size = cluster.sizeOf(name);
  const stored = size?.stores.reduce((sum, { usage }) => sum + usage.bytes, 0);
  const failure = cluster.failureOf(name);
  return facts(
    failure ? ['Failed', failure.reason] : [stopped ? 'Catching up' : 'Lag', duration(seconds)],
    ['Rows, about', size ? amount(size.rows) : '…'],
    ['Stored', !size ? '…' : size.stores.length > 0 ? bytes(stored) : 'nothing']);
}

function storeList(stores, name) {
  const item = ({ kind, relations, usage }) => h('li', {},
    h('div', {}, h('b', {}, kind), h('span', {}, `${count(usage.rows, 'row')}, ${bytes(usage.bytes)}, ${cores(usage.nanos)}`)),
    usage.heaviest?.rows > 1 && h('p.quiet', {}, `Heaviest key ${usage.heaviest.text}, with ${count(usage.heaviest.rows, 'row')}`),
    relations.length > 1 && h('p.quiet', {}, `Shared with ${relations.filter((other) => other !== name).join(', ')}`));
  return stores.length > 0 && section('Stores', h('ul.stores', {}, stores.toSorted((a, b) => b.usage.bytes - a.usage.bytes).map(item)));
}

function columnRow(graph, column, type, selected, effect) {
  const mark = ['added', 'changed'].find((kind) => effect?.columns[kind].includes(column.column));
  const href = graphLink(selected ? { column: undefined } : { column: column.column, scope: 'lineage' });
  return h('li', {},
    h('a', { href, 'aria-current': selected && 'true', title: 'Trace this column' },
      h('span', {}, column.column, mark && h('em', {}, mark)), h('span.quiet', {}, type)),
    selected && trace(graph, column));
}

function trace(graph, column) {
  const step = ({ relation, column: name }) =>
    h('a', { href: graphLink({ view: relation, column: name }) }, `${relation}.`, h('wbr', {}), h('b', {}, name));
  const group = (title, links) => links.length > 0 && [h('h4', {}, `${title} (${links.length})`), h('div', {}, links)];
  const groups = [
    group('Comes from', graph.originsOf(column).map(step)),
    group('Goes into', graph.usesOf(column).map(step)),
    group('Decides the rows of', graph.decidedBy(column).map(relationLink)),
  ].filter(Boolean);
  return h('div.trace', {}, groups.length > 0 ? groups : h('h4', {}, 'It comes from no column, and no view uses it'));
}

const relationLink = (view) => h('a', { href: graphLink({ view, column: undefined }) }, view);

const relationLinks = (title, names) => names.length > 0 && section(title, h('div.chips', {}, names.map(relationLink)));
