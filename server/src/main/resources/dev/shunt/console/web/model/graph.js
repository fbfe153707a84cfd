/** The tables and views, each after its inputs. During a migration they are the new version's, and then those it drops. */
export class Graph {
  #relations = new Map();
  #readers = new Map();
  #columnReaders = new Map();

  constructor({ live, next = live, impact }) {
    for (const relation of [...next.relations, ...live.relations]) {
      if (!this.#relations.has(relation.name)) this.#add(relation);
    }
    /** What the running migration does to each relation that it lists. */
    this.effects = new Map(impact?.effects.map((effect) => [effect.name, effect]));
  }

  #add(relation) {
    this.#relations.set(relation.name, relation);
    relation.inputs.forEach((input) => append(this.#readers, input, relation.name));
    for (const { name, from } of relation.columns) {
      from.forEach((origin) => append(this.#columnReaders, keyOf(origin), { relation: relation.name, column: name }));
    }
  }

  get relations() {
    return [...this.#relations.values()];
  }

  get(name) {
    return this.#relations.get(name);
  }

  readersOf(name) {
    return this.#readers.get(name) ?? [];
  }

  above(name) {
    return reach(name, (other) => this.get(other).inputs);
  }

  below(name) {
    return reach(name, (other) => this.readersOf(other));
  }

  /** The columns that this one's values come from, however indirectly, nearest first. */
  originsOf(start) {
    const inputs = ({ relation, column }) => this.get(relation)?.columns.find(({ name }) => name === column)?.from ?? [];
    return reach(start, inputs, keyOf);
  }

  usesOf(start) {
    return reach(start, (column) => this.#columnReaders.get(keyOf(column)) ?? [], keyOf);
  }

  /** The views that filter, join or group on this column. */
  decidedBy(column) {
    return this.readersOf(column.relation)
      .filter((reader) => this.get(reader).rows_from.some((origin) => keyOf(origin) === keyOf(column)));
  }
}

const keyOf = ({ relation, column }) => JSON.stringify([relation, column]);

function append(lists, key, value) {
  if (!lists.has(key)) lists.set(key, []);
  lists.get(key).push(value);
}

function reach(start, neighbours, key = (item) => item) {
  const found = new Map([[key(start), start]]);
  for (const item of found.values()) {
    neighbours(item).forEach((next) => found.set(key(next), next));
  }
  return [...found.values()].slice(1);
}
