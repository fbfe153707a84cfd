// Uses the console in a real browser. ConsoleIT and ConsoleLoginIT set up a cluster, run one scenario, and check the outcome.
// Usage: node console.js SCENARIO CONSOLE_URL [ARGUMENT...]
import assert from 'node:assert/strict';
import { once } from 'node:events';
import { existsSync } from 'node:fs';
import { createServer } from 'node:http';
import { delimiter, join } from 'node:path';
import { chromium } from 'playwright-core';

const [scenario, url, ...rest] = process.argv.slice(2);
const executablePath = process.env.CHROMIUM
  ?? process.env.PATH.split(delimiter).map((folder) => join(folder, 'chromium')).find(existsSync);
const browser = await chromium.launch({
  executablePath,
  args: ['--disable-background-networking', '--host-resolver-rules=MAP evil.test 127.0.0.1'],
});
const page = await browser.newPage({ viewport: { width: 1280, height: 800 }, ignoreHTTPSErrors: true });
page.setDefaultTimeout(30_000);

const faults = [];
page.on('pageerror', (error) => faults.push(error.stack));
page.on('console', (message) => message.text().includes('Content Security Policy') && faults.push(message.text()));
page.on('request', (request) => request.url().startsWith(url) || faults.push(`it fetched ${request.url()}`));

const see = (selector, hasText) => page.locator(selector, { hasText }).first().waitFor();
const button = (name) => page.getByRole('button', { name, exact: true });
const box = (name, state = '') => `.box${state}[data-name="${name}"]`;
const drawn = () => page.locator('.box').evaluateAll((boxes) => boxes.map((each) => each.dataset.name).sort());

async function logIn(user, password) {
  await page.getByLabel('User').fill(user);
  await page.getByLabel('Password').fill(password);
  await button('Log in').click();
}

const scenarios = {
  async browse() {
    const sampled = [];
    page.on('request', (request) => {
      if (request.url().endsWith('/sizes') || request.postDataJSON()?.keys) sampled.push(request.postDataJSON());
    });
    await page.goto(url);
    await page.click(box('by_shop'));
    assert.deepEqual(await drawn(), ['big_shops', 'by_shop', 'sale', 'sale_count', 'turnover']);
    await see(box('sale_count', '.faded'));
    await see('aside .facts', /Rows, about\s*[1-9]/);
    await see('aside .stores', /groups.*[1-9].* rows?, .*B, .*CPU/);
    await see('aside pre', '<img src=x>');
    assert.equal(await page.locator('aside img').count(), 0);

    await page.keyboard.press('/');
    await page.keyboard.type('takin');
    await page.keyboard.press('Enter');
    await see('aside h2', 'big_shops');
    await see(box('sale'), 'amount');
    assert.deepEqual(await page.locator('.trace a').allTextContents(), ['by_shop.total', 'sale.amount']);
    assert.deepEqual(await drawn(), ['big_shops', 'by_shop', 'sale']);

    await page.click('.segments >> text=Size');
    await see(box('turnover'), /\d k?B|no store/);
    await see(box('sale'), /[1-9][\d.]* [kM]?B/);
    assert.ok(sampled.length > 0 && sampled.every(({ relation }) => relation), 'only what is selected is sampled');

    await page.click('nav >> text=Cluster');
    await see('tbody tr', 'coordinator');
    assert.equal(await page.locator('tbody tr').count(), 2);
    await page.locator('.chart .line[d^="M"]').first().waitFor({ state: 'attached' });

    await page.evaluate(() => {
      Object.defineProperty(document, 'hidden', { value: true });
      document.dispatchEvent(new Event('visibilitychange'));
    });
    await page.waitForTimeout(300);
    await assert.rejects(page.waitForRequest(() => true, { timeout: 2500 }), 'a hidden page asks nothing');
  },

  async cancel() {
    await page.goto(url);
    await see(box('by_shop', '.backfill.edited'));
    await see(box('small_sales'), 'new');
    await page.click(box('by_shop'));
    await see('.diff .added', 'amount > 6');
    await page.click('aside .close');
    await button('Cancel').click();
    await button('Roll it back').click();
    await see('.journal', 'Rolled back');
    await see('aside', 'cancelled by console');
  },

  async promote() {
    await page.goto(url);
    await button('Promote').click();
    await button('Make it live').click();
    await see('.journal', /Admitted.*Filled.*Held.*Swapped.*Readable/);
    await page.click('nav >> text=Migrations');
    await see('tbody tr:first-child', 'done');
  },

  async revert() {
    await page.goto(url);
    await page.click('aside a:has-text("Migration")');
    await button('Revert').click();
    await see('dialog', 'small_sales');
    const reverted = await page.textContent('aside h2');
    await button('Go back').click();
    await see('aside .title', new RegExp(`Migration ${Number(reverted.match(/\d+/)) + 1}done`));
  },

  /** The graph lies in three folders. One migration is held, and one waits for it. */
  async team(held, queued) {
    await page.goto(url);
    await see(box('marts/', '.backfill'), '1 of 2 affected');
    assert.deepEqual(await drawn(), ['base/', 'marts/', 'other/']);
    await see('header', '1 running, 1 queued');
    await page.click(box('marts/'));
    await see(box('by_shop', '.edited'));
    assert.deepEqual(await drawn(), ['base/', 'by_shop', 'marts/top/', 'other/']);

    await page.click(`.under-way >> text=Migration ${queued} by bob`);
    await see('aside', `It waits for Migration ${held} by ann`);
    await see('aside', 'Nobody reads it');
    await see('aside .tag', '1 dropped');
    await button('Cancel').click();
    await button('Roll it back').click();
    await see('.journal', /Queued.*Left the queue/);
  },

  /** Every way in which another site could have the browser cancel a migration. */
  async attack(migration) {
    const site = createServer((_, response) => response.setHeader('content-type', 'text/html').end('<body>'));
    await once(site.listen(0, '127.0.0.1'), 'listening');
    const attacker = await browser.newPage();
    const request = { target: `${url}/api/cancel`, body: JSON.stringify({ migration: Number(migration) }) };

    for (const host of ['evil.test', '127.0.0.1']) {
      await attacker.goto(`http://${host}:${site.address().port}`);
      const outcome = await attacker.evaluate(async ({ target, body }) => {
        await fetch(target, { method: 'POST', mode: 'no-cors', body }).catch(() => {});
        return fetch(target, { method: 'POST', headers: { 'content-type': 'application/json' }, body })
          .then(() => 'answered', () => 'blocked');
      }, request);
      assert.equal(outcome, 'blocked');

      await attacker.setContent(`<iframe src="${url}"></iframe>`);
      assert.notEqual(await attacker.frames()[1].title(), 'Shunt', 'the console cannot be framed');

      await attacker.evaluate(({ target, body }) => {
        document.body.innerHTML = `<form method=post enctype=text/plain action="${target}">
          <input name='${body.slice(0, -1)},"padding":"' value='"}'></form>`;
        document.forms[0].submit();
      }, request);
      await attacker.getByText('Requests from other sites are refused').waitFor();
    }

    // After DNS rebinding, the attacker's page and the node are one origin to the browser.
    const rebound = url.replace('127.0.0.1', 'evil.test');
    assert.equal((await attacker.goto(rebound)).status(), 403);
    assert.equal(403, await attacker.evaluate(async ({ body }) =>
      (await fetch('/api/cancel', { method: 'POST', headers: { 'content-type': 'application/json' }, body })).status, request));
    site.close();
  },

  async login(password) {
    await page.goto(url);
    await logIn('reader', 'a guess');
    await see('[role=alert]', 'wrong');
    await logIn('reader', password);
    await see('header', 'reader (read)');
    assert.ok(await button('Cancel').isDisabled());
    await button('Log out').click();

    await logIn('analyst', password);
    await see('header', 'analyst (migrate)');
    await page.reload();
    await button('Cancel').click();
    await button('Roll it back').click();
    await see('aside', 'cancelled by analyst');
  },
};

try {
  await scenarios[scenario](...rest);
  assert.deepEqual(faults, []);
} catch (error) {
  console.error(`The page showed:\n${await page.innerText('body')}`, faults);
  throw error;
} finally {
  await browser.close();
}
