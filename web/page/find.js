// Finds requests by what someone knows of them.
import {ask, askLines} from './api.js';
import {card, el, field, form, link, set, table} from './dom.js';
import {count, day, duration, during, instant, percent, rangeText, typedRange} from './format.js';
import {kindLabel, tierBar, tierLabel} from './owners.js';
import {changed, go} from './route.js';
import {slot} from './slot.js';

const MOST_FOUND = 50;
const USUAL_NS = 900e9;
const FIELDS = [
  ['Trace id', 'trace_id', '32 hex digits'],
  ['Client', 'client', '10.0.0.7'],
  ['Endpoint', 'endpoint', 'GET /users/*'],
  ['Tier', 'tier', ''],
  ['Host', 'host', ''],
  ['Slower than', 'slower_than', '50ms'],
];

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
    'Start': request => link(changed({request: request.id}), 'a', instant(request.start_ns)),
    '>Latency':
        request => [duration(request.latency_ns), request.failed && el('b.failed', ' failed')],
    ...named,
    'By tier': request => tierBar(request, requests[0].latency_ns),
    'Mostly': ({blame: [top], latency_ns}) => top &&
        [
          kindLabel(top.kind), ` ${top.host ?? ''} `, el('span.muted', percent(top.ns / latency_ns))
        ],
  });
  return [rows, el('div.keys', tiers.map(tier => tierLabel(tier)))];
}

/** @type {(requests: Graph[], period: Period, byTrace: boolean) => import('./dom.js').Child} */
function findings(requests, period, byTrace) {
  const when = `${day(period.to_ns)} ${during(period)} UTC`;
  if (requests.length === 0) {
    return el(
        'p.muted', `No request of ${when} matches.`,
        byTrace && ' Only collectors that name routes send trace ids.');
  }
  const how = requests.length < MOST_FOUND ? `${count(requests.length)} found` :
                                             `The slowest ${MOST_FOUND} found`;
  return [el('p.muted', `${how} in ${when}.`), ...requestList(requests, true)];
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
         set(el('input'), {type: 'checkbox', name: 'failed', checked: !!route.failed}),
         'Failed only'),
      set(el('button.button.primary', 'Find'), {name: 'find'}));

  /** @param {AbortSignal} signal */
  async function refresh(signal) {
    /** @type {Period} */
    const period = await ask('extent', {range: route.range}, signal);
    if (!route.range) period.from_ns = Math.max(period.from_ns, period.to_ns - USUAL_NS);
    const filters = Object.fromEntries(FIELDS.map(([, name]) => [name, route[name]]));
    const question = {
      ...filters,
      failed: route.failed,
      range: rangeText(period),
      slowest: String(MOST_FOUND),
      brief: 'true'
    };
    found.show(
        period.to_ns > period.from_ns ? await askLines('requests', question, signal) : [], period,
        !!route.trace_id);
    return false;
  }
  return {title: 'Find', element: card('Find requests', search, found.element), refresh};
}
