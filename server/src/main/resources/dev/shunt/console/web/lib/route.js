// All that is selected is in the address, as in #graph?view=lane_daily&column=late_kg, so that it can be shared.

export function route() {
  const [page, query] = location.hash.slice(1).split('?');
  return { ...Object.fromEntries(new URLSearchParams(query)), page };
}

export function link({ page, ...choices }) {
  const query = new URLSearchParams(Object.entries(choices).filter(([, value]) => value !== undefined)).toString();
  return `#${page}${query && '?'}${query}`;
}

/** The graph as it is shown now, with these choices changed. */
export const graphLink = (choices) => link({ ...route(), page: 'graph', ...choices });

export function go(address) {
  location.hash = address;
}
