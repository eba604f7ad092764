// Shows the view that the address names, and keeps it fresh.
import {ApiError, useToken} from './api.js';
import {el, fill, link, set} from './dom.js';
import {fleetView} from './fleet.js';
import {latencyView} from './latency.js';
import {requestView} from './request.js';
import {changed, currentRoute} from './route.js';

/**
 * @typedef {object} View
 * @property {string} title
 * @property {HTMLElement} element
 * @property {(signal: AbortSignal) => Promise<boolean>} refresh True if the data may change.
 */

const REFRESH_MS = 2000;
const main = /** @type {HTMLElement} */ (document.querySelector('main'));
const nav = /** @type {HTMLElement} */ (document.querySelector('nav'));
let showing = new AbortController();

/** @param {string} refusal */
function tokenForm(refusal) {
  const input = document.createElement('input');
  set(input, {
    type: 'password',
    autocomplete: 'current-password',
    required: true,
    autofocus: true,
    pattern: '[ -~]+'
  });
  const form =
      el('form.card.token', el('h2', 'This stitcher needs a token'), el('p.muted', refusal),
         el('label', 'Token', input), el('button', 'Open'));
  form.onsubmit = (event) => {
    event.preventDefault();
    useToken(input.value.trim());
    show();
  };
  return form;
}

/**
 * @param {View} view
 * @param {AbortSignal} signal
 */
async function keepFresh(view, signal) {
  const problem = set(el('div.banner.bad'), {role: 'alert'});
  main.ariaBusy = 'true';
  for (let again = true; again; await new Promise(wake => setTimeout(wake, REFRESH_MS))) {
    if (signal.aborted) return;
    if (document.hidden && problem.isConnected) continue;
    let error = null;
    again = await view.refresh(signal).catch(thrown => {
      error = thrown;
      return !(error instanceof ApiError) || error.status === 0 || error.status >= 429;
    });
    if (signal.aborted) return;
    const {status, message} = /** @type {Partial<ApiError>} */ (error ?? {});
    main.ariaBusy = 'false';
    fill(problem, message, status && !again && link('#', 'a', 'Start again'));
    if (status === 401) {
      fill(main, tokenForm(message ?? ''));
    } else if (!problem.isConnected) {
      fill(main, problem, view.element);
    }
  }
}

/** @param {string} name */
function showTabs(name) {
  /** @type {(text: string, view: string) => HTMLElement} */
  const tab = (text, view) => {
    const href = changed({view, request: '', kind: '', step: '', hosts: ''});
    return link(href, name === view ? 'a.current' : 'a', text);
  };
  fill(
      nav, tab('Latency', ''), name === 'request' && el('a.current', 'Request'),
      tab('Fleet', 'fleet'));
}

function show() {
  showing.abort();
  showing = new AbortController();
  const route = currentRoute();
  const name = route.request ? 'request' : route.view === 'fleet' ? 'fleet' : '';
  const view = {'request': requestView, 'fleet': fleetView, '': latencyView}[name](route);
  if (!document.title.startsWith(view.title)) scrollTo(0, 0);
  document.title = `${view.title} · stitch`;
  showTabs(name);
  keepFresh(view, showing.signal);
}

addEventListener('hashchange', show);
show();
