import { openSession } from './lib/api.js';
import { h } from './lib/dom.js';

/** Shows the form until a password is accepted. */
export function logIn(container) {
  return new Promise((resolve) => {
    const user = h('input', { name: 'user', autocomplete: 'username', autocapitalize: 'none', required: true });
    const password = h('input', { name: 'password', type: 'password', autocomplete: 'current-password', required: true });
    const problem = h('p.problem', { role: 'alert' });
    async function onsubmit(event) {
      event.preventDefault();
      try {
        await openSession(user.value, password.value);
        resolve();
      } catch (error) {
        problem.textContent = error.message;
        password.select();
      }
    }
    container.replaceChildren(h('form.login.card', { onsubmit },
      h('span.brand', {}, h('img', { src: 'icon.svg', alt: '' }), 'Shunt'),
      h('p.quiet', {}, 'Log in with the user and password that you use for SQL.'),
      h('label', {}, 'User', user),
      h('label', {}, 'Password', password),
      problem,
      h('button.primary', {}, 'Log in')));
    user.focus();
  });
}
