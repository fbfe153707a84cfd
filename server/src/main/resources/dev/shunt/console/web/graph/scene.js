// Chooses what the canvas draws. Hundreds of views cannot all be read at once, so each scope gets a layout of its own.
import { bytes, cores } from '../lib/words.js';
import { progressOf } from '../model/progress.js';
import { fold, folderLook, foldersAround, hasFolders } from './folders.js';

/** With more boxes than this, each has only one line. */
const MOST_ROOMY_BOXES = 60;

/** The scopes that draw the whole graph by what each box costs. */
const COSTS = { size: { measure: 'bytes', words: bytes }, cpu: { measure: 'nanos', words: cores } };

const ACTIONS = { create: 'new, ', alter: 'edited, ' };

/** A version may be held for days, so a hold is drawn first only if it was `chosen`. */
export function scopesOf(graph, { migration, relation, chosen }) {
  const folded = hasFolders(graph);
  const working = Boolean(migration) && (chosen || !folded || migration.phase !== 'held');
  return [
    folded && { name: 'folders', title: 'Folders', usual: !working },
    { name: 'all', title: 'Whole graph', usual: !working },
    { name: 'size', title: 'Size' },
    { name: 'cpu', title: 'CPU' },
    migration && { name: 'migration', title: `Migration ${migration.id}`, usual: true },
    relation && { name: 'near', title: 'Neighbours' },
    relation && { name: 'lineage', title: 'Lineage' },
  ].filter(Boolean);
}

/** Boxes, each after its inputs, and links between their positions. */
export function sceneOf(cluster, focus, scope) {
  if (scope === 'folders') return foldedScene(cluster, focus);
  const { graph } = cluster;
  const lineage = lineageOf(graph, focus);
  const names = namesIn(graph, focus, scope, lineage);
  const relations = graph.relations.filter(({ name }) => names.has(name));
  const positions = new Map(relations.map(({ name }, position) => [name, position]));
  const changes = new Map(focus.migration?.tables.map((change) => [change.name, change]));
  const roomy = relations.length <= MOST_ROOMY_BOXES;
  const costLook = Object.hasOwn(COSTS, scope) && costLookOf(cluster, COSTS[scope]);

  const boxes = relations.map(({ name, view }) => ({
    name,
    ...look(cluster, focus.migration, changes.get(name), view),
    ...(focus.column && lineage.has(name) && { caption: lineage.get(name).join(', '), wide: scope === 'lineage' }),
    ...(costLook && costLook(name)),
    selected: name === focus.relation?.name,
    faded: Boolean(lineage) && !lineage.has(name),
  }));
  const stressed = lineage ?? changes;
  const links = relations.flatMap(({ name, inputs }, to) => inputs
    .filter((input) => positions.get(input) < to && (scope !== 'migration' || changes.has(input) || changes.has(name)))
    .map((input) => ({ from: positions.get(input), to, lit: stressed.has(input) && stressed.has(name) })));
  return { boxes, links, roomy };
}

/** The costliest box is full. */
function costLookOf(cluster, { measure, words }) {
  const costs = cluster.costs(measure);
  if (!costs) return () => ({ caption: '…' });
  const most = Math.max(1, ...costs.values());
  return (name) => (costs.has(name) ? { caption: words(costs.get(name)), done: costs.get(name) / most } : { caption: 'no store', done: 0 });
}

/** Two folders that read each other have one link, as links lead only from left to right. */
function foldedScene(cluster, { migration, relation, opened }) {
  const groups = fold(cluster.graph, [...opened, ...foldersAround(relation)]);
  const positions = new Map(groups.map(({ name }, position) => [name, position]));
  const changes = new Map(migration?.tables.map((change) => [change.name, change]));
  const boxes = groups.map((group) => ({
    name: group.name,
    ...(group.folder ? folderLook(group, changes) : look(cluster, migration, changes.get(group.name), group.members[0].view)),
    selected: group.name === relation?.name,
  }));
  const links = new Map(groups.flatMap(({ inputs }, reader) => inputs
    .map((input) => positions.get(input))
    .filter((input) => input !== reader)
    .map((input) => ({ from: Math.min(input, reader), to: Math.max(input, reader) }))
    .map(({ from, to }) => [`${from} ${to}`, { from, to, lit: boxes[from].selected || boxes[to].selected }])));
  return { boxes, links: [...links.values()], roomy: boxes.length <= MOST_ROOMY_BOXES };
}

/** For each relation that is above or below the selected one, or its column, the columns that make it so. */
function lineageOf(graph, { relation, column }) {
  if (!relation) return undefined;
  const { name } = relation;
  if (!column) return new Map([name, ...graph.above(name), ...graph.below(name)].map((other) => [other, []]));
  const start = { relation: name, column };
  const columns = Map.groupBy([start, ...graph.originsOf(start), ...graph.usesOf(start)], (each) => each.relation);
  return new Map([...columns].map(([other, own]) => [other, own.map((each) => each.column)]));
}

function namesIn(graph, { migration, relation }, scope, lineage) {
  switch (scope) {
    case 'migration':
      return around(graph, migration.tables);
    case 'near':
      return new Set([relation.name, ...relation.inputs, ...graph.readersOf(relation.name)]);
    case 'lineage':
      return new Set(lineage.keys());
    default:
      return new Set(graph.relations.map(({ name }) => name));
  }
}

/** What changes; and as far as there is room, what that reads, and the readers at which the change stops. */
function around(graph, changes) {
  const changed = changes.map(({ name }) => name);
  const inputs = changes.flatMap(({ name, reads_from }) => [...reads_from, ...(graph.get(name)?.inputs ?? [])]);
  const readers = changed.flatMap((name) => graph.readersOf(name));
  return [new Set([...changed, ...inputs, ...readers]), new Set([...changed, ...inputs])]
    .find((names) => names.size <= MOST_ROOMY_BOXES) ?? new Set(changed);
}

function look(cluster, migration, change, isView) {
  if (!change) {
    const kind = isView ? 'view' : 'table';
    return { kind, caption: isView && migration ? 'untouched' : kind };
  }
  if (change.action === 'drop') return { kind: 'dropped', edited: true, caption: 'dropped' };
  const { done, expected } = progressOf(migration, change.name);
  const working = expected > 0 && migration.phase === 'filling';
  const state = cluster.lagOf(change.name).stopped ? 'catching up' : change.class;
  return {
    kind: change.class,
    edited: change.action !== 'downstream',
    done: working ? done : undefined,
    caption: (ACTIONS[change.action] ?? '') + (working ? `${state} ${Math.floor(100 * done)}%` : state),
  };
}
