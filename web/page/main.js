// Shows the view that the address names, keeps it fresh, and says so when it is not.
import {ApiError, useToken} from './api.js';
import {el, fill, form, link, set} from './dom.js';
import {findView} from './find.js';
import {fleetView} from './fleet.js';
import {clock} from './format.js';
import {withHealth} from './health.js';
import {incidentsView} from './incidents.js';
import {latencyView} from './latency.js';
import {withLinks} from './notes.js';
import {profileView} from './profile.js';
import {requestView} from './request.js';
import {changed, currentRoute} from './route.js';
import {servicesView} from './services.js';
import {slot, textIsSelected} from './slot.js';

/**
 * @typedef {object} View
 * @property {string} title
 * @property {HTMLElement} element
 * @property {(signal: AbortSignal, ready?: () => void) => Promise<boolean>} refresh True if the
 *     data may change. It may call `ready` once only the foot of the view is still to come.
 */

const REFRESH_MS = 2000;
const OVERDUE_MS = 3000;
const GIVE_UP_MS = 40000;
const main = /** @type {HTMLElement} */ (document.querySelector('main'));
const nav = /** @type {HTMLElement} */ (document.querySelector('nav'));
let showing = new AbortController();
/** @type {Refresher|undefined} */
let refresher;

/** @param {string} refusal */
function tokenForm(refusal) {
  const input = set(el('input'), {
    name: 'token',
    type: 'password',
    autocomplete: 'current-password',
    required: true,
    autofocus: true,
    pattern: '[ -~]+'
  });
  /** @param {Record<string, string>} values */
  const submit = ({token}) => {
    useToken(token);
    show();
  };
  return form(
      'form.card.token', submit, el('h2', 'This stitcher needs a token'), el('p.muted', refusal),
      el('label', 'Token', input), el('button', 'Open'));
}

/**
 * Refreshes one view until `signal` ends that. A frozen stitcher fails no call, so time is watched
 * too.
 */
class Refresher {
  shownAt = 0;         // When the last whole answer was asked for.
  dueAt = Date.now();  // When the next one should be.
  giveUpAt = Infinity;
  attempt = new AbortController();
  again = true;
  top = 0;  // Where the reader had scrolled to, on coming back.
  /** @type {Partial<ApiError>|null} */
  error = null;
  banner = slot(set(el('div.banner.bad'), {role: 'alert'}), () => this.problem());
  paused = set(el('div.paused', 'Paused while text is selected'), {hidden: true});

  /**
   * @param {View} view
   * @param {AbortSignal} signal
   * @param {Refresher} [before] Its view stays on the page until this one has an answer.
   */
  constructor(view, signal, before) {
    this.view = view;
    this.signal = signal;
    if (before?.again && before.isTroubled() && !before.isRefused()) {
      Object.assign(this, {error: before.error, dueAt: before.dueAt});
    }
  }

  isRefused() {
    return this.error instanceof ApiError && this.error.status > 0 && this.error.status < 429;
  }

  isTroubled() {
    return this.banner.element.hasChildNodes();
  }

  problem() {
    if (this.error && this.isRefused())
      return [...withLinks(this.error.message ?? ''), link('#', 'a.way-out', 'Start again')];
    const late = Date.now() - this.dueAt;
    if (!this.error && (!this.again || late < OVERDUE_MS || !this.paused.hidden)) return [];
    const message =
        this.error?.message ?? `This stitcher has not answered for ${Math.floor(late / 1000)} s.`;
    const since = clock(Math.floor(this.shownAt / 1000) * 1e9);
    return [
      message.replace(/\.?$/, '.'), this.shownAt > 0 && ` Not live: this is from ${since} UTC.`
    ];
  }

  showState() {
    const pausing = this.again && textIsSelected();
    if (pausing || document.hidden) {
      this.dueAt = Math.max(this.dueAt, Date.now());
      this.giveUpAt = Date.now() + GIVE_UP_MS;
    }
    if (Date.now() > this.giveUpAt) this.attempt.abort();
    this.paused.hidden = !pausing;
    this.banner.show();
    const troubled = this.isTroubled();
    main.classList.toggle('stale', troubled && this.again);
    if (this.error?.status !== 401 && troubled) this.mount();
  }

  mount() {
    if (this.banner.element.isConnected) return;
    // The control that led to this view has a twin in it.
    const name = document.activeElement?.getAttribute('name');
    main.ariaBusy = 'false';
    fill(main, this.banner.element, this.paused, this.view.element);
    if (this.top) scrollTo(0, this.top);
    if (name) document.getElementsByName(name)[0]?.focus();
  }

  async refresh() {
    const askedAt = Date.now();
    this.attempt = new AbortController();
    this.giveUpAt = askedAt + GIVE_UP_MS;
    this.signal.onabort = () => this.attempt.abort();
    try {
      this.again = await this.view.refresh(this.attempt.signal, () => {
        if (!this.signal.aborted && !this.top) this.mount();
      });
      this.error = null;
      this.shownAt = askedAt;
    } catch (error) {
      this.error = /** @type {Error} */ (error);
      // What is refused now may be there soon, such as an endpoint that is idle.
      this.again = this.error.status !== 401 && (this.shownAt > 0 || !this.isRefused());
    }
    this.dueAt = Date.now() + REFRESH_MS;
  }

  async run() {
    main.ariaBusy = 'true';
    const watch = setInterval(() => this.showState(), 250);
    this.signal.addEventListener('abort', () => clearInterval(watch));
    while (this.again && !this.signal.aborted) {
      await this.refresh();
      if (this.signal.aborted) return;
      if (this.error?.status === 401) {
        main.ariaBusy = 'false';
        fill(main, tokenForm(this.error.message ?? ''));
      } else {
        this.mount();
      }
      this.showState();
      while (Date.now() < this.dueAt || document.hidden)
        await new Promise(wake => setTimeout(wake, 100));
    }
  }
}

/** @type {Record<string, (route: import('./route.js').Route) => View>} */
const VIEWS = {
  latency: latencyView,
  request: requestView,
  incidents: route => withHealth(incidentsView(route)),
  services: route => withHealth(servicesView(route)),
  profile: route => withHealth(profileView(route)),
  find: route => withHealth(findView(route)),
  fleet: fleetView
};

const tabs = slot(nav, (/** @type {string} */ name) => {
  /** @type {(text: string, view: string) => HTMLElement} */
  const tab = (text, view) => {
    const own = {
      request: '',
      kind: '',
      step: '',
      hosts: '',
      trace_id: '',
      request_id: '',
      client: '',
      failed: '',
      slower_than: '',
      ...view === 'incidents' && {range: '', baseline: '', percentile: '', entry: '', endpoint: ''},
      // The filters of these two views are their own. Those that came with an incident stay.
      ...['find', 'services'].includes(name) && view !== name &&
          {
            ...!currentRoute().incident && {endpoint: '', entry: ''},
                ...view !== 'profile' && {tier: ''}, host: ''
          }
    };
    return link(
        changed({view, ...own}), name === (view || 'latency') ? 'a.tab.current' : 'a.tab', text);
  };
  return [
    tab('Latency', ''), name === 'request' && el('a.current', 'Request'),
    tab('Incidents', 'incidents'), tab('Services', 'services'), tab('Profile', 'profile'),
    tab('Find', 'find'), tab('Fleet', 'fleet')
  ];
});

function show() {
  showing.abort();
  showing = new AbortController();
  if (textIsSelected()) getSelection()?.removeAllRanges();
  const route = currentRoute();
  const name = route.request ?
      'request' :
      Object.keys(VIEWS).find(each => each === route.view && each !== 'request') ?? 'latency';
  const view = VIEWS[name](route);
  const moved = !document.title.startsWith(view.title);
  const top = moved ? history.state?.top ?? 0 : 0;
  if (moved) scrollTo(0, 0);
  document.title = `${view.title} · stitch`;
  tabs.show(name);
  refresher = new Refresher(view, showing.signal, refresher);
  refresher.top = top;
  refresher.run();
}

// The browser would restore the position before the view has its height again.
history.scrollRestoration = 'manual';
addEventListener('click', () => history.replaceState({top: scrollY}, ''), true);
// Timers sleep in a hidden tab, so what has passed is not the stitcher's delay.
document.addEventListener('visibilitychange', () => {
  if (refresher) refresher.dueAt = Math.max(refresher.dueAt, Date.now());
});
addEventListener('hashchange', show);
show();
