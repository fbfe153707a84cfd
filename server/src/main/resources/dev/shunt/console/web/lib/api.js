const TOKEN = 'shunt-token';
const PATIENCE_MILLIS = 60_000;

/** The node answered, and said no. */
export class Refused extends Error {
  constructor(status, message) {
    super(message);
    this.needsLogin = status === 401;
  }
}

export async function call(name, request = {}) {
  const token = sessionStorage.getItem(TOKEN);
  const response = await fetch(`api/${name}`, {
    method: 'POST',
    headers: { 'content-type': 'application/json', ...(token && { authorization: `Bearer ${token}` }) },
    body: JSON.stringify(request),
    signal: AbortSignal.timeout(PATIENCE_MILLIS),
  }).catch(() => {
    throw new Error('This node does not answer. Every other node serves the same console.');
  });
  if (!response.ok) throw new Refused(response.status, sentence(await response.text()) || response.statusText);
  return response.json();
}

function sentence(text) {
  return text.trim().replace(/^./, (first) => first.toUpperCase()).replace(/[^.]$/, '$&.');
}

export async function openSession(user, password) {
  sessionStorage.setItem(TOKEN, (await call('login', { user, password })).token);
}

export async function logOut() {
  try {
    await call('logout');
  } finally {
    sessionStorage.removeItem(TOKEN);
    location.reload();
  }
}
