// Finds requests by what someone knows of them.
import {ask, askList} from './api.js';
import {card, el, field, form, link, set, table} from './dom.js';
import {count, days, duration, during, instant, percent, rangeText, typedRange} from './format.js';
import {originChip} from './marks.js';
import {kindLabel, tierBar, tierLabel} from './owners.js';
import {changed, go} from './route.js';
import {slot} from './slot.js';

const MOST_FOUND = 50;
const USUAL_NS = 900e9;
const FIELDS = [
  ['Trace id', 'trace_id', '32 hex digits'],
  ['Request id', 'request_id', 'X-Request-Id'],
  ['Client', 'client', '10.0.0.7'],
  ['Endpoint', 'endpoint', 'GET /users/*'],
  ['Entering at', 'entry', ''],
  ['Front', 'front', 'web,api'],
  ['Tier', 'tier', ''],
  ['Host', 'host', ''],
  ['Slower than', 'slower_than', '50ms'],
];

/** @param {Graph} request */
function mostly({mostly: top, latency_ns}) {
  return top &&
      [kindLabel(top.kind), ` ${top.host ?? ''} `, el('span.muted', percent(top.ns / latency_ns))];
}

/**
 * Of a list's note, what says that the list lacks requests.
 * @type {(note: string) => HTMLElement|false}
 */
export const caveat = (note) => {
  const text = note.replace(/No (such )?request (matches|entered|has that).*$/, '').trim();
  return !!text && el('p.doubt', text);
};

/**
 * @param {Graph[]} requests The slowest first.
 * @param {boolean} [wide] Adds the endpoint, if any request has one.
 */
export function requestList(requests, wide) {
  const tiers = [...new Set(requests.flatMap(request => Object.keys(request.tiers)))];
  /** @type {Record<string, (request: Graph) => import('./dom.js').Child>} */
  const named = wide && requests.some(request => request.endpoint) ?
      {'Endpoint': request => request.endpoint} :
      {};
  const rows = table(requests, {
    'Start': request =>
        [link(changed({request: request.id}), 'a', instant(request.start_ns)),
         originChip(request.origin)],
    '>Latency':
        request => [duration(request.latency_ns), request.failed && el('b.failed', ' failed')],
    ...named,
    'By tier': request => tierBar(request, requests[0].latency_ns),
    'Mostly': mostly,
  });
  return [rows, el('div.keys', tiers.map(tier => tierLabel(tier)))];
}

/**
 * @type {(found: Listed<Graph>, period: Period, route: import('./route.js').Route) =>
 *     import('./dom.js').Child}
 */
function findings({rows: requests, note}, period, route) {
  if (period.to_ns <= period.from_ns)
    return el('p.muted', 'No request matches: that time has no results.');
  const when = `${days(period)} ${during(period)} UTC`;
  if (requests.length === 0) {
    return [
      el('p.muted', `No request of ${when} matches.`,
         !!route.trace_id && ' Only collectors that name routes send trace ids.',
         !!route.request_id && ' Only collectors that name clients send request ids.'),
      caveat(note)
    ];
  }
  const how = requests.length < MOST_FOUND ? `${count(requests.length)} found` :
                                             `The slowest ${MOST_FOUND} found`;
  return [el('p.muted', `${how} in ${when}.`), caveat(note), ...requestList(requests, true)];
}

/**
 * @param {import('./route.js').Route} route
 * @returns {import('./main.js').View}
 */
export function findView(route) {
  const found = slot(el('div'), findings);
  const search = form(
      'form.fields.search', go,
      FIELDS.map(([label, name, example]) => field(label, name, route[name], example)),
      field('Range (UTC)', 'range', typedRange(route.range ?? ''), 'the latest 15 minutes'),
      el('label.check',
         set(el('input'), {type: 'checkbox', name: 'failed', checked: route.failed === 'true'}),
         'Failed only'),
      set(el('button.button.primary', 'Find'), {name: 'find'}));

  /** @param {AbortSignal} signal */
  async function refresh(signal) {
    /** @type {Period&{note: string|null}} */
    const period = await ask('extent', {range: route.range}, signal);
    if (!route.range) period.from_ns = Math.max(period.from_ns, period.to_ns - USUAL_NS);
    const filters = Object.fromEntries(FIELDS.map(([, name]) => [name, route[name]]));
    const question = {
      ...filters,
      origin: 'all',
      failed: route.failed,
      range: rangeText(period),
      slowest: String(MOST_FOUND),
      brief: 'true'
    };
    const {rows, note} = period.to_ns > period.from_ns ?
        await askList('requests', question, signal) :
        {rows: [], note: ''};
    // The list is asked for only what is kept, so the extent tells of what is not.
    const expired = route.range && !note.includes(period.note ?? '') ? period.note : '';
    found.show({rows, note: `${expired} ${note}`}, period, route);
    return true;
  }
  return {title: 'Find', element: card('Find requests', search, found.element), refresh};
}
