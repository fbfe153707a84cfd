import { clusterPage } from './cluster/page.js';
import { graphPage } from './graph/page.js';
import { header } from './header.js';
import { Refused, call } from './lib/api.js';
import { h, patch } from './lib/dom.js';
import { route } from './lib/route.js';
import { logIn } from './login.js';
import { historyPage } from './migration/history.js';
import { Cluster } from './model/cluster.js';

const main = document.querySelector('main');
const trouble = document.querySelector('#trouble');

async function identify() {
  for (;;) {
    try {
      return await call('self');
    } catch (error) {
      if (error instanceof Refused && error.needsLogin) {
        patch(trouble);
        await logIn(main);
      } else {
        patch(trouble, h('p', {}, error.message));
        await new Promise((resolve) => setTimeout(resolve, 2000));
      }
    }
  }
}

const cluster = new Cluster(await identify(), render);

/** A page has an `element` that it keeps, and brings that up to date in `render(place)`. */
const pages = { graph: graphPage(cluster), history: historyPage(cluster), cluster: clusterPage(cluster) };

function render() {
  const place = route();
  const name = Object.hasOwn(pages, place.page) ? place.page : 'graph';
  patch(document.querySelector('header'), header(cluster, name));
  patch(trouble, cluster.trouble && h('p', {}, cluster.trouble, cluster.isKnown && ' This is the last that was known.'));
  if (!cluster.isKnown) return;
  if (main.firstChild !== pages[name].element) main.replaceChildren(pages[name].element);
  pages[name].render(place);
}

main.replaceChildren();
addEventListener('hashchange', render);
render();
cluster.watch();
