// The graph folded by folder: one box for all that lies below each folder that has not been opened.
import { count } from '../lib/words.js';
import { CLASSES } from '../model/progress.js';

/** Such as ['marts/', 'marts/finance/'] for marts/finance/revenue.sql. */
const foldersOf = ({ path }) => [...path.matchAll(/\//g)].map(({ index }) => path.slice(0, index + 1));

/** A folder that holds everything, as dbt's models/ may, would make a graph of one box. */
const foldersOfAll = (graph) =>
  foldersOf(graph.relations[0] ?? { path: '' }).filter((folder) => graph.relations.every(({ path }) => path.startsWith(folder)));

export const hasFolders = (graph) => {
  const common = foldersOfAll(graph).length;
  return graph.relations.some((relation) => foldersOf(relation).length > common);
};

/**
 * Each has a `name`, its `members` and the names of its `inputs`, and is a `folder` or a single relation. Folders may read
 * each other, so they are put in order by the mean depth of their members.
 */
export function fold(graph, opened) {
  const open = new Set([...foldersOfAll(graph), ...opened]);
  const folderOf = (relation) => foldersOf(relation).find((folder) => !open.has(folder));
  const nameOf = (relation) => folderOf(relation) ?? relation.name;
  const depths = new Map();
  for (const { name, inputs } of graph.relations) {
    depths.set(name, 1 + Math.max(0, ...inputs.map((input) => depths.get(input) ?? 0)));
  }
  return [...Map.groupBy(graph.relations, nameOf)]
    .map(([name, members]) => ({
      name,
      members,
      folder: folderOf(members[0]) !== undefined,
      inputs: [...new Set(members.flatMap(({ inputs }) => inputs).map((input) => nameOf(graph.get(input))))],
      depth: members.reduce((sum, member) => sum + depths.get(member.name), 0) / members.length,
    }))
    .sort((a, b) => a.depth - b.depth);
}

/** What must be open for a relation to be seen. */
export const foldersAround = (relation) => (relation ? foldersOf(relation) : []);

/** It takes the colour of the costliest change inside it. */
export function folderLook({ members }, changes) {
  const changed = members.map(({ name }) => changes.get(name)).filter(Boolean);
  const views = members.filter(({ view }) => view).length;
  const tables = members.length - views;
  const contents = [tables > 0 && count(tables, 'table'), views > 0 && count(views, 'view')].filter(Boolean).join(', ');
  return {
    folder: true,
    kind: Object.keys(CLASSES).findLast((name) => changed.some((change) => change.class === name)) ?? 'folder',
    caption: changed.length > 0 ? `${changed.length} of ${members.length} affected` : contents,
  };
}
